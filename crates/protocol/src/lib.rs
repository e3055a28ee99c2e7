//! Messages and state machines of the query protocol, free of I/O and clocks.
//!
//! Each state machine takes messages and the time, and puts the frames to send into a
//! [`message::Outbox`]. The node crates connect them to sockets and disks, and the simulator runs
//! the same code over a simulated network.

pub mod aggregator;
pub mod cohort_rule;
pub mod consortium;
pub mod decision_store;
mod hedge_budget;
pub mod load;
pub mod member;
pub mod member_set;
pub mod message;
pub mod query;
pub mod tally;
pub mod time;
pub mod tuning;
pub mod value;
