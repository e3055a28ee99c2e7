//! Passes staged batches and their commits to the store.

use nilhaven_api::{ReportOutcome, StagedPosition, ValidReport};
use nilhaven_http::ReportError;
use nilhaven_protocol::message::Allowance;
use nilhaven_store::LogPosition;

use super::node::Node;
use super::reports::convert_write_error;

fn format_position(position: LogPosition) -> StagedPosition {
    StagedPosition {
        log: format!("{:x}-{:x}", position.term, position.leader),
        index: position.index,
    }
}

/// The result has no epoch, which does not identify an entry.
fn parse_position(position: &StagedPosition) -> Option<LogPosition> {
    let (term, leader) = position.log.split_once('-')?;
    Some(LogPosition {
        epoch: 0,
        term: u64::from_str_radix(term, 16).ok()?,
        leader: u64::from_str_radix(leader, 16).ok()?,
        index: position.index,
    })
}

impl Node {
    pub async fn tokenize_and_stage(
        &self,
        reports: Vec<ValidReport>,
    ) -> Result<(Vec<ReportOutcome>, Vec<StagedPosition>), ReportError> {
        // Both refuse a batch before it uses any of the import budget.
        self.check_history_for_write(false).await?;
        (self.store.wait_for_staging_capacity().await).map_err(convert_write_error)?;
        let write = |reports| self.store.stage_reports(reports);
        let (outcomes, positions) =
            (self.tokenize_and_write(reports, &[], Allowance::Import, write)).await?;
        Ok((
            outcomes,
            positions.into_iter().map(format_position).collect(),
        ))
    }

    pub async fn commit_positions(
        &self,
        positions: &[StagedPosition],
    ) -> Result<bool, ReportError> {
        let positions: Option<_> = positions.iter().map(parse_position).collect();
        let positions = positions.ok_or(ReportError::StagedBatchesLost)?;
        self.check_history_for_write(false).await?;
        (self.store.commit_staged_reports(positions).await).map_err(convert_write_error)
    }
}
