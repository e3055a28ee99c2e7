//! Amendments, erasure, restores and searches of reports.

pub(crate) mod amendment;
pub(crate) mod erasure;
pub(crate) mod recent;
pub(crate) mod restore;
pub(crate) mod retokenization;
pub(crate) mod search;
pub(crate) mod unfinished_restores;
