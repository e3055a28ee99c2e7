//! What a node knows of API tokens besides the replicated table.

pub(crate) mod cache;
pub(crate) mod inheritance;
