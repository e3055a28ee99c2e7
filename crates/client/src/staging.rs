//! The calls for staged batches.

use nilhaven_api::{
    StagedBatchRequest, StagedBatchResponse, StagedCommitRequest, StagedCommitResponse,
    StagedPosition, limits::MAX_COMMIT_POSITIONS,
};
use reqwest::Method;

use crate::request::Request;
use crate::{Client, ClientError};

impl Client {
    /// Stages a batch of reports. None is acknowledged before [`Self::commit_staged_batches`].
    pub async fn stage_reports(
        &self,
        batch: &StagedBatchRequest,
    ) -> Result<StagedBatchResponse, ClientError> {
        self.execute(Request::new(Method::POST, "v1/staged-batches").with_json(batch))
            .await
    }

    /// Waits until the batches at `positions` are acknowledged. That can take a rebuild of the
    /// member's standby tables, so the timeout applies only to each request.
    pub async fn commit_staged_batches(
        &self,
        positions: &[StagedPosition],
    ) -> Result<(), ClientError> {
        for positions in positions.chunks(MAX_COMMIT_POSITIONS) {
            let commit = StagedCommitRequest {
                positions: positions.to_vec(),
            };
            let mut response = StagedCommitResponse { committed: false };
            while !response.committed {
                let request = Request::new(Method::POST, "v1/staged-batches/commit");
                response = self.execute(request.with_json(&commit)).await?;
            }
        }
        Ok(())
    }
}
