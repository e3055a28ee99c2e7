//! The state machine of an aggregator node: its OPRF server, coordinator and acceptor.
//!
//! The [`Acceptor`] shares no state with the other parts and runs as a job, so a slow disk never
//! delays batches. It talks to the local coordinator through the same messages as to the others.

mod acceptor;
mod acceptor_queue;
mod attestation;
mod audits;
mod ballot_limit;
mod budgets;
mod collection;
mod coordinator;
mod epoch_check;
mod expiry;
mod handoffs;
mod lookup;
mod mask_sums;
mod message_quota;
mod node;
mod oprf_server;
mod peers;
mod position;
mod proposer;
mod quotas;
mod recovery;
mod recovery_source;
mod registers;
mod replay;
mod responders;
mod restart_ages;
mod run_log;
mod shares;
mod sync_monitor;
mod transitions;
mod vote;

pub use acceptor::{Acceptor, AcceptorState};
pub use audits::EXCLUSION_TIME;
pub use budgets::{BudgetUse, Budgets};
pub use coordinator::{Coordinator, CoordinatorLoad, MemberHealth};
pub use node::{AggregatorEvent, AggregatorJobOutput, AggregatorNode, AggregatorStage};
pub use position::Position;
pub use proposer::Proposer;
pub use quotas::{Quotas, Resource, Usage};
pub use recovery_source::PendingPage;
