//! The part of `GET /v1/reports` that `rebuild=true` adds.

use nilhaven_api::{Provenance, RebuildDetails};

use super::ReportRoutes;
use crate::{MemberBackend, SavedReport, Unavailable};

impl<B: MemberBackend> ReportRoutes<B> {
    pub(super) async fn list_rebuild_details(
        &self,
        saved: &[SavedReport],
    ) -> Result<Vec<RebuildDetails>, Unavailable> {
        let is_suspended = |saved: &SavedReport| !saved.suspended_identifiers.is_empty();
        let suspended = saved.iter().filter(|saved| is_suspended(saved));
        let suspended_ids = Vec::from_iter(suspended.map(|saved| saved.report_id.clone()));
        let mut suspensions = match suspended_ids.is_empty() {
            true => Vec::new().into_iter(),
            false => (self.backend.back_up_suspensions(suspended_ids).await?).into_iter(),
        };
        let details = saved.iter().filter(|saved| {
            saved.report.is_some()
                && (is_suspended(saved) || saved.provenance != Provenance::default())
        });
        let details = details.map(|saved| RebuildDetails {
            report_id: saved.report_id.clone(),
            provenance: saved.provenance,
            suspensions: is_suspended(saved).then(|| suspensions.next()?).flatten(),
        });
        Ok(details.collect())
    }
}
