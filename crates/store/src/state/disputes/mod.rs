//! Own and matched disputes, and the suspensions that they cause.

pub(crate) mod backup;
pub(crate) mod comparison;
pub(crate) mod decisions;
pub(crate) mod links;
mod retokenization;
pub(crate) mod rows;
pub(crate) mod version_4;
