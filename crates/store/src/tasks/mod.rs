//! The concurrent tasks of a node, which [`supervisor`] starts.

pub(crate) mod compaction;
pub(crate) mod handover;
pub(crate) mod maintenance;
pub(crate) mod rescoring;
pub(crate) mod scorer_agreement;
pub(crate) mod service;
pub(crate) mod staging;
pub(crate) mod supervisor;
pub(crate) mod timekeeping;
pub(crate) mod token_exchange;
