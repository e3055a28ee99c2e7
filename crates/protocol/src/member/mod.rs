//! The state machines of a member node: the [`Gateway`] asks, and the responder answers.

mod admission;
mod committee_view;
mod evaluation;
mod gateway;
mod key_check;
mod links;
mod margin;
mod responder;
mod routes;
mod submission;
mod surge;

pub use admission::Admission;
pub use evaluation::Partials;
pub use gateway::{Completion, Gateway, Query, Ticket};
pub use key_check::KeyChecks;
pub use links::{AggregatorNode, KeyState, LinkHealth};
pub use responder::{BatchError, FreshWindow, OpenedBatch};
pub use submission::Outcome;
