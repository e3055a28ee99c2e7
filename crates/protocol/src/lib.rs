//! Messages and state machines of the query protocol, free of I/O and clocks.

pub mod decision_store;
pub mod member_set;
pub mod query;
pub mod value;
