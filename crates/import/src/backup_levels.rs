//! The levels of a scoring service in a backup.

use nilhaven_api::limits::MAX_BATCH_REPORTS;
use nilhaven_api::{Provenance, ReportRecord, ReportRequest, ServiceLevel, ServiceLevelRestore};
use nilhaven_client::{Client, ClientError};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct BackupReport {
    #[serde(flatten)]
    pub report: ReportRequest,
    /// See [`ReportRecord::service_levels`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    service_levels: Vec<u8>,
    /// See [`nilhaven_api::ReportPage::token_proofs`].
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub token_proof: String,
}

impl BackupReport {
    pub fn new(record: ReportRecord, token_proof: String) -> Self {
        Self {
            report: record.report,
            service_levels: record.service_levels,
            token_proof,
        }
    }

    pub fn get_provenance(&self) -> Provenance {
        Provenance::split_token_proof(&self.token_proof).1
    }

    pub fn list_service_levels(&self) -> impl Iterator<Item = ServiceLevel> {
        let pairs = self.report.identifiers.iter().zip(&self.service_levels);
        pairs
            .filter(|(_, level)| **level > 0)
            .map(|(identifier, &level)| ServiceLevel {
                report_id: self.report.report_id.clone(),
                identifier: identifier.clone(),
                level,
            })
    }
}

/// Must follow the restore of the reports that `levels` name.
pub(crate) async fn restore_service_levels(
    client: &Client,
    levels: &[ServiceLevel],
) -> Result<(), ClientError> {
    for levels in levels.chunks(MAX_BATCH_REPORTS) {
        let restore = ServiceLevelRestore {
            levels: levels.to_vec(),
        };
        client.restore_service_levels(&restore).await?;
    }
    Ok(())
}
