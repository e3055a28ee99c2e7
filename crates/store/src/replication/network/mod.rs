//! Communication between the store nodes of one member.

pub(crate) mod links;
pub(crate) mod messages;
pub(crate) mod raft_client;
mod routes;
#[cfg(test)]
pub(crate) mod simulated;
pub(crate) mod snapshot_receiver;
pub(crate) mod snapshot_sender;
#[cfg(test)]
mod tests;
