//! The features and levels of tokens, and the queue of the scoring service.

pub(crate) mod aged_levels;
pub(crate) mod items;
pub(crate) mod job;
pub(crate) mod level_rules;
pub(crate) mod pending_levels;
pub(crate) mod queue;
pub(crate) mod queue_row;
pub(crate) mod service_levels;
pub(crate) mod tally;
