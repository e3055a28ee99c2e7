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
//! 2. *Reserve.* Each node that is still frozen syncs the number of the next generation. The *founder*,
//!    which has the highest last log ID, reports which of the other logs are prefixes of its own.
//! 3. *Prepare.* Each such node syncs the generation as its vote, and the first voters: the owners of those logs.
//! 4. *Resume.* The founder appends that membership, and campaigns. The other nodes join it.
//!
//! An acknowledged entry is on three disks and at most two are bad, so some node reports it in
//! step 1, and any higher log contains it too. The generation is the upper half of the Raft term,
//! so after step 3 every new entry outranks whatever an old disk may bring back.
//!
//! **While nodes are missing**, a majority whose disks are known to be current ([`crate::engine::attestation`]) takes
//! the same steps, if its logs and its prepared generations ([`crate::types::generation_record`]) show that the missing
//! nodes cannot form a quorum by themselves.
//!
//! **If every disk is empty or old**, only a record outside the group shows it ([`history`]).

pub(crate) mod admission;
pub(crate) mod control;
pub(crate) mod coordinator;
pub(crate) mod history;
#[cfg(test)]
mod model;
