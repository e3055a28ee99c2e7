//! Recovery on every start, from any disk.
//!
//! Raft assumes that a node never forgets, and a node cannot tell that its disk is old. So a Raft
//! ID is used for one run only, and a restart is a membership change.
//!
//! **With a leader** ([`admission`]), the new run joins as a learner, keeping its log, and replaces
//! its predecessor by joint consensus once it has caught up.
//!
//! **Without a quorum of running voters** ([`coordinator`]), the lowest-numbered node starts a new
//! *generation*. Each step needs every participant, which by default is every node:
//!
//! 1. *Freeze.* Each node stops Raft, syncs, and reports its generation and last log ID.
//! 2. *Prepare.* Each node that is still frozen syncs the highest generation plus one.
//! 3. *Resume.* The node with the highest last log ID becomes the only voter. The others join it.
//!
//! An acknowledged entry is on three disks and at most two are bad, so some node reports it in
//! step 1, and any higher log contains it too. The generation is the upper half of the Raft term,
//! so after step 2 every new entry outranks whatever an old disk may bring back.
//!
//! **While nodes are missing**, a majority whose disks are known to be current ([`attestation`]) takes
//! the same steps, if its logs show that the missing nodes cannot form a quorum by themselves.
//!
//! **If every disk is empty or old**, only a record outside the group shows it ([`history`]).

pub(crate) mod admission;
pub(crate) mod attestation;
pub(crate) mod coordinator;
pub(crate) mod history;
#[cfg(test)]
mod model;
pub(crate) mod rules;
