//! The state machine of a member node. Its gateway asks, and its responder answers.

mod committee_clock;
mod conflicts;
mod gateway;
mod input_wait;
mod links;
mod log_check;
mod node;
mod node_speed;
mod opening;
mod outcomes;
mod responder;
mod routes;
mod siblings;
mod submission;
mod ticks;
mod tokenizer;
mod trace;

pub use gateway::{Query, Ticket};
pub use links::{AggregatorAddress, KeyState, LinkHealth};
pub use log_check::{LOG_RECORD_INTERVAL, LogRecord, LogRefusal};
pub use nilhaven_time::MAX_CLOCK_DIFFERENCE_MS;
pub use node::{GatewayLoad, MemberEvent, MemberNode};
pub use opening::Outcome;
pub use responder::{DeclineCause, LevelSource};
pub use tokenizer::{Identifier, TokenizerOutput};
pub use trace::{QueryTrace, Stage, TracedOutcome};
