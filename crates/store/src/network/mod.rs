//! Communication between the store nodes of one member.

pub(crate) mod links;
pub(crate) mod messages;
pub(crate) mod raft_client;
mod routes;
pub(crate) mod service;
#[cfg(test)]
mod tests;
pub(crate) mod transfer;
