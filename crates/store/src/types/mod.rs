//! Values and pure rules that every layer uses. Nothing here opens a file or a socket.

pub(crate) mod clock;
pub(crate) mod codec;
pub(crate) mod config;
pub(crate) mod error;
pub(crate) mod generation_record;
pub(crate) mod log_ids;
pub(crate) mod recovery_rules;
pub(crate) mod report;
pub(crate) mod runtime;
pub(crate) mod status;
