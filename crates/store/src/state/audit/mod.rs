//! The audit log and approvals.

pub(crate) mod approvals;
pub(crate) mod log;
pub(crate) mod restore;
