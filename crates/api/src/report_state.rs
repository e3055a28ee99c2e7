//! The response of `GET /v1/report-state`.

use serde::{Deserialize, Serialize};

use crate::ReportState;

/// How the IDs start that `nilhaven import` derives from a row's content.
pub const DERIVED_ID_PREFIX: &str = "import-";

/// Whether a report ID is in use.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportStateResponse {
    /// `None` if no report has the ID.
    pub state: Option<ReportState>,
}
