//! Puts the gateway behind Nilhaven's own HTTP server. It serves queries and status, and refuses the rest.

use std::time::SystemTime;

use bytes::Bytes;
use nilhaven_api::{Allowance, Injection, ManifestReceipt, NodeStatus, ReportOutcome, ValidReport};
use nilhaven_http::{
    InjectionDisabled, ManifestError, MemberBackend, NodeBackend, QueryError, QueryOutcome,
    ReportError, RetractOutcome, SavedReport, Unavailable, ValidQuery,
};

use super::gateway::Gateway;

const UNSUPPORTED: &str = "a benchmark peer serves queries only";

impl NodeBackend for Gateway {
    fn is_ready(&self) -> bool {
        self.is_fully_connected()
    }

    async fn get_status(&self) -> NodeStatus {
        NodeStatus {
            ready: self.is_ready(),
            external_bytes_sent: self.get_external_byte_count(),
            ..NodeStatus::default()
        }
    }

    async fn get_manifest(&self) -> Bytes {
        Bytes::from_static(b"null")
    }

    async fn submit_manifest(&self, _: Bytes) -> Result<ManifestReceipt, ManifestError> {
        Err(ManifestError::Rejected(UNSUPPORTED.into()))
    }

    fn set_injection(&self, _: Injection) -> Result<(), InjectionDisabled> {
        Err(InjectionDisabled)
    }
}

impl MemberBackend for Gateway {
    fn get_unix_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_millis() as u64
    }

    /// A peer keeps no state by query ID, so derived IDs need not agree between nodes.
    fn get_member_secret(&self) -> [u8; 32] {
        rand::random()
    }

    async fn query(&self, query: ValidQuery) -> Result<QueryOutcome, QueryError> {
        Ok(self.answer_query(query).await)
    }

    async fn save_reports(
        &self,
        _: Vec<ValidReport>,
        _: Allowance,
    ) -> Result<Vec<ReportOutcome>, ReportError> {
        Err(ReportError::NotSaved(UNSUPPORTED.into()))
    }

    async fn get_report(&self, _: &str) -> Result<Option<SavedReport>, Unavailable> {
        Err(Unavailable(UNSUPPORTED.into()))
    }

    async fn retract_report(&self, _: &str) -> Result<RetractOutcome, ReportError> {
        Err(ReportError::NotSaved(UNSUPPORTED.into()))
    }

    async fn export_reports(
        &self,
        _: Option<String>,
        _: usize,
    ) -> Result<Vec<SavedReport>, Unavailable> {
        Err(Unavailable(UNSUPPORTED.into()))
    }
}
