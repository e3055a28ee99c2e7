//! The signed, versioned description of a consortium. This crate performs no I/O.

mod ids;

pub use ids::{MemberId, NodeId};
