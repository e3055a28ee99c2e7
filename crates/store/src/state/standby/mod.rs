//! The published standby shards, and the reports that are staged for their rebuild.

pub(crate) mod shards;
pub(crate) mod staging;
