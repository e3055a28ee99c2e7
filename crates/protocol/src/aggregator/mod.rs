//! The state machines of an aggregator node.
//!
//! A [`Coordinator`] and an [`Acceptor`] share no state, so a slow disk never delays batches. They
//! talk through the same messages as they use with other nodes.

mod absences;
mod acceptor;
mod collection;
mod coordinator;
mod peers;
mod position;
mod proposer;
mod quotas;
mod recovery;
mod recovery_source;
mod registers;
mod replay;
mod responders;
mod shares;
mod standby;
mod sync_timer;

pub use acceptor::{Acceptor, AcceptorState};
pub use coordinator::{Coordinator, MemberHealth};
pub use position::Position;
pub use proposer::Proposer;
pub use quotas::{Quotas, Resource, Usage};
pub use recovery_source::PendingPage;
