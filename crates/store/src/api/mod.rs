//! The methods of [`crate::Store`], in one module for each feature.

pub(crate) mod api_tokens;
pub(crate) mod audit;
pub(crate) mod backup;
pub(crate) mod changes;
pub(crate) mod data_management;
pub(crate) mod disputes;
pub(crate) mod fence;
pub(crate) mod history;
pub(crate) mod publishing;
pub(crate) mod query_traces;
pub(crate) mod report_age;
pub(crate) mod report_levels;
pub(crate) mod retokenization;
pub(crate) mod scoring;
pub(crate) mod sibling_clocks;
pub(crate) mod staging;
pub(crate) mod staging_window;
pub(crate) mod statistics;
pub(crate) mod store;
pub(crate) mod time;
