//! The calls that change a saved report by revision.

use nilhaven_api::{
    LevelBatchRequest, LevelChange, LevelRequest, ReportBatchResponse, ReportReceipt, ReportRequest,
};
use reqwest::Method;

use crate::request::Request;
use crate::{Client, ClientError};

impl Client {
    /// Replaces a saved report with `report`, whose `revision` must exceed the saved one. An outdated
    /// revision or a retracted ID is the problem `report_id_conflict`.
    pub async fn amend_report(&self, report: &ReportRequest) -> Result<ReportReceipt, ClientError> {
        self.execute(Request::for_report_id(Method::PUT, &report.report_id)?.with_json(report))
            .await
    }

    /// Changes one report's own level. An outdated revision or a retracted ID is the problem
    /// `report_id_conflict`.
    pub async fn change_level(&self, change: &LevelChange) -> Result<ReportReceipt, ClientError> {
        change.validate()?;
        let LevelChange {
            revision, level, ..
        } = *change;
        let mut request = Request::new(Method::PUT, "v1/report-levels");
        request.path_segments.push(&change.report_id);
        self.execute(request.with_json(&LevelRequest { revision, level }))
            .await
    }

    /// Changes up to 1,000 levels. A conflict or an unknown ID is the outcome of its change, not an error.
    pub async fn change_levels(
        &self,
        batch: &LevelBatchRequest,
    ) -> Result<Vec<ReportReceipt>, ClientError> {
        let request = Request::new(Method::POST, "v1/report-levels")
            .with_json(batch)
            .with_result_count(batch.levels.len());
        let response: ReportBatchResponse = self.execute(request).await?;
        Ok(response.results)
    }
}
