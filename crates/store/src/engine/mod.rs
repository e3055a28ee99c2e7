//! Encrypted `fjall` databases in a data directory. It knows nothing of what their rows mean.

pub(crate) mod attestation;
pub(crate) mod batch_sequence;
pub(crate) mod database;
pub(crate) mod database_check;
pub(crate) mod deferred_removal;
pub(crate) mod directory;
pub(crate) mod encryption;
pub(crate) mod executor;
pub(crate) mod read_errors;
pub(crate) mod release_files;
pub(crate) mod rewritable;
pub(crate) mod rewrite_changes;
pub(crate) mod write_behind;
pub(crate) mod write_monitor;
