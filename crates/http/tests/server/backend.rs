//! A backend that records its calls and returns what the test sets.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, ThreadId};

use bytes::Bytes;
use futures::Stream;
use nilhaven_api::{
    Allowance, CONFIG_TOKEN_NAME, Caller, Credential, DecisionRecord, IdentifierResult, Injection,
    ManifestReceipt, NodeStatus, ReportOutcome, ReportState, TokenFreshness, ValidReport, Verdict,
};
use nilhaven_http::{
    AggregatorBackend, InjectionDisabled, ManifestError, MemberBackend, NodeBackend, QueryError,
    QueryOutcome, ReportError, RetractOutcome, SavedReport, Unavailable, ValidQuery,
};
use parking_lot::Mutex;
use tokio::sync::RwLock;

pub const COMMITTEE_UNIX_MS: u64 = 0x0194_3f2e_7c00;

#[derive(Default)]
pub struct MockBackend {
    pub member_secret: [u8; 32],
    pub status: Mutex<NodeStatus>,
    pub status_count: AtomicUsize,
    pub lacks_revocations: AtomicBool,
    pub is_token_revoked: AtomicBool,
    /// The holders of named tokens, whose secrets are their names.
    pub callers: Mutex<Vec<Caller>>,
    pub approvals: Mutex<nilhaven_api::StoredApprovals>,
    pub is_behind: AtomicBool,
    pub lacks_committee_time: AtomicBool,
    pub token_check_count: AtomicUsize,
    /// The thread of the latest lookup of a named token.
    pub token_thread: Mutex<Option<ThreadId>>,
    /// The thread of the latest query.
    pub query_thread: Mutex<Option<ThreadId>>,
    /// Token checks that need the store do not complete while a test holds the write lock.
    pub lease_lock: RwLock<()>,
    /// The same for the token checks of queries.
    pub confirmation_lock: RwLock<()>,
    pub queries: Mutex<Vec<ValidQuery>>,
    /// Replaces the default answer, which is `clear` for every identifier.
    pub query_result: Mutex<Option<Result<QueryOutcome, QueryError>>>,
    /// If set, a query with another number of identifiers conflicts.
    pub decided_identifier_count: Mutex<Option<usize>>,
    /// If set, a query with other identifiers conflicts.
    pub decided_identifiers: Mutex<Option<Vec<nilhaven_api::NormalizedIdentifier>>>,
    /// Whether release 0.5.0 has decided those.
    pub has_former_format: Mutex<bool>,
    /// Queries do not complete while a test holds the write lock.
    pub query_lock: RwLock<()>,
    pub completed_query_count: Mutex<usize>,
    pub admission_refusal: Mutex<Option<QueryOutcome>>,
    /// Saving a report blocks its thread while a test holds this lock.
    pub save_lock: Mutex<()>,
    pub reports: Mutex<BTreeMap<String, SavedReport>>,
    pub audit_events: Mutex<Vec<nilhaven_api::AuditEvent>>,
    pub is_audit_log_unavailable: AtomicBool,
    /// `None` is an unknown time.
    pub time_range: Mutex<Option<nilhaven_api::TimeRange>>,
    pub allowances: Mutex<Vec<Allowance>>,
    pub report_error: Mutex<Option<ReportError>>,
    /// `None` disables injection.
    pub injection: Mutex<Option<Injection>>,
    pub decisions: Mutex<Vec<Result<DecisionRecord, Unavailable>>>,
    pub decision_ranges: Mutex<Vec<(u64, u64)>>,
}

impl NodeBackend for MockBackend {
    fn list_not_ready_reasons(&self) -> Vec<String> {
        let status = self.status.lock();
        match (status.ready, &status.not_ready_reasons[..]) {
            (true, _) => Vec::new(),
            (false, []) => vec!["starting".to_owned()],
            (false, reasons) => reasons.to_vec(),
        }
    }

    fn can_serve_queries(&self) -> bool {
        let status = self.status.lock();
        status.ready || status.not_ready_reasons == ["store"]
    }

    async fn get_status(&self) -> NodeStatus {
        self.status_count.fetch_add(1, Ordering::Relaxed);
        self.status.lock().clone()
    }

    async fn find_caller(
        &self,
        credential: Credential<'_>,
        freshness: TokenFreshness,
    ) -> Result<Option<Caller>, Unavailable> {
        if freshness == TokenFreshness::Confirmed {
            drop(self.confirmation_lock.read().await);
        }
        if freshness >= TokenFreshness::Current {
            drop(self.lease_lock.read().await);
        }
        if matches!(credential, Credential::Secret(_)) && self.lease_lock.try_read().is_err() {
            return Err(Unavailable("an unknown token needs a lease".into()));
        }
        if let Credential::Secret(secret) = credential {
            *self.token_thread.lock() = Some(thread::current().id());
            let callers = self.callers.lock();
            return Ok((callers.iter().copied()).find(|caller| caller.name.as_bytes() == secret));
        }
        let is_valid = !self.is_token_revoked.load(Ordering::SeqCst);
        self.token_check_count.fetch_add(1, Ordering::SeqCst);
        Ok(is_valid.then(|| Caller::from_reserved_name(CONFIG_TOKEN_NAME)))
    }

    async fn wait_for_revocations(&self) -> Result<(), Unavailable> {
        match self.lacks_revocations.load(Ordering::SeqCst) {
            true => Err(Unavailable("the fence is unread".into())),
            false => Ok(()),
        }
    }

    fn get_time_range(&self) -> nilhaven_api::TimeRange {
        (self.time_range.lock()).unwrap_or(nilhaven_api::TimeRange::UNKNOWN)
    }

    async fn get_manifest(&self) -> Bytes {
        Bytes::from_static(b"{\"version\": 1}")
    }

    async fn submit_manifest(&self, manifest: Bytes) -> Result<ManifestReceipt, ManifestError> {
        match &manifest[..] {
            b"{\"version\": 2}" => Ok(ManifestReceipt {
                version: 2,
                installed: true,
            }),
            _ => Err(ManifestError::Rejected("expected version 2".into())),
        }
    }

    fn set_injection(&self, injection: Injection) -> Result<(), InjectionDisabled> {
        *self.injection.lock().as_mut().ok_or(InjectionDisabled)? = injection;
        Ok(())
    }
}

/// Every incoming dispute exists, and every decision fails.
impl nilhaven_http::DisputeBackend for MockBackend {
    async fn get_incoming_dispute(
        &self,
        id: nilhaven_http::IncomingDisputeId,
    ) -> Result<Option<nilhaven_api::IncomingDispute>, ReportError> {
        let dispute = serde_json::json!({
            "id": hex::encode(id), "report_ids": ["case-1"], "report_count": 1, "later_report_ids": [],
            "suspended_count": 0,
            "received_at": "2025-01-05T09:30:00Z", "review_ends_at": "2025-01-06T09:30:00Z",
        });
        Ok(Some(serde_json::from_value(dispute).unwrap()))
    }
}

impl nilhaven_http::StatisticsBackend for MockBackend {}

impl MemberBackend for MockBackend {
    fn get_unix_ms(&self) -> u64 {
        COMMITTEE_UNIX_MS
    }

    fn has_committee_time(&self) -> bool {
        !(self.lacks_committee_time).load(std::sync::atomic::Ordering::Relaxed)
    }

    fn knows_revocations(&self) -> bool {
        !self.lacks_revocations.load(Ordering::Relaxed)
    }

    fn refuse_unconfirmed_query(&self) -> Option<QueryOutcome> {
        Some(QueryOutcome::Refusal {
            cause: nilhaven_api::RefusalCause::QuorumUnreachable,
            is_final: false,
            min_responders: 2,
        })
    }

    fn get_member_secret(&self) -> [u8; 32] {
        self.member_secret
    }

    fn check_admission(&self, _query_id: uuid::Uuid) -> Option<QueryOutcome> {
        self.admission_refusal.lock().clone()
    }

    async fn query(&self, query: ValidQuery) -> Result<QueryOutcome, QueryError> {
        *self.query_thread.lock() = Some(thread::current().id());
        if (query.needs_former_format && !*self.has_former_format.lock())
            || (self.decided_identifier_count.lock())
                .is_some_and(|count| count != query.identifiers.len())
            || (self.decided_identifiers.lock().as_ref())
                .is_some_and(|decided| *decided != query.identifiers)
        {
            return Err(QueryError::Conflict);
        }
        let clear = IdentifierResult {
            verdict: Verdict::Clear,
            score_sum: 0,
            flagged_by: 0,
            is_tampered: false,
        };
        let identifiers = vec![clear; query.identifiers.len()];
        self.queries.lock().push(query);
        drop(self.query_lock.read().await);
        *self.completed_query_count.lock() += 1;
        let verdict = QueryOutcome::Verdict {
            responders: 4,
            members_counted: 4,
            may_include_expired: false,
            may_use_former_report_age: false,
            member_count: 4,
            min_responders: 2,
            identifiers,
        };
        self.query_result.lock().clone().unwrap_or(Ok(verdict))
    }

    async fn record_audit_event(&self, event: nilhaven_api::AuditEvent) -> Result<(), Unavailable> {
        if self.is_audit_log_unavailable.load(Ordering::SeqCst) {
            return Err(Unavailable("no leader".into()));
        }
        self.audit_events.lock().push(event);
        Ok(())
    }

    async fn is_behind(&self) -> bool {
        self.is_behind.load(Ordering::SeqCst)
    }

    async fn set_approval(
        &self,
        approval: nilhaven_api::Approval,
    ) -> Result<nilhaven_api::ApprovalOutcome, ReportError> {
        self.approvals.lock().verified.push(approval);
        Ok(nilhaven_api::ApprovalOutcome::Applied)
    }

    async fn list_approvals(&self) -> Result<nilhaven_api::StoredApprovals, Unavailable> {
        Ok(self.approvals.lock().clone())
    }

    async fn save_reports(
        &self,
        reports: Vec<ValidReport>,
        allowance: Allowance,
    ) -> Result<Vec<ReportOutcome>, ReportError> {
        self.report_error.lock().clone().map_or(Ok(()), Err)?;
        self.allowances.lock().push(allowance);
        assert!(
            self.save_lock
                .try_lock_for(crate::client::TEST_TIMEOUT)
                .is_some()
        );
        let mut saved = self.reports.lock();
        let save_report = |report: ValidReport| match saved.get(&report.report_id) {
            Some(old) if old.state == ReportState::Retracted => ReportOutcome::Retracted,
            Some(old) if old.report.as_ref() == Some(&report) => ReportOutcome::Duplicate,
            Some(_) => ReportOutcome::Conflict,
            None => {
                let (report_id, state) = (report.report_id.clone(), ReportState::Live);
                saved.insert(
                    report_id.clone(),
                    SavedReport {
                        report_id,
                        report: Some(report),
                        tokens: Vec::new(),
                        state,
                        service_levels: Vec::new(),
                        suspended_identifiers: Vec::new(),
                        purge: None,
                        provenance: Default::default(),
                    },
                );
                ReportOutcome::Created
            }
        };
        Ok(reports.into_iter().map(save_report).collect())
    }

    async fn get_report(
        &self,
        report_id: &str,
        _allows_unverified: bool,
    ) -> Result<Option<SavedReport>, Unavailable> {
        Ok(self.reports.lock().get(report_id).cloned())
    }

    async fn retract_report(
        &self,
        report_id: &str,
        _revision: Option<u64>,
    ) -> Result<RetractOutcome, ReportError> {
        self.report_error.lock().clone().map_or(Ok(()), Err)?;
        let mut saved = self.reports.lock();
        let state = ReportState::Retracted;
        let tombstone = SavedReport {
            report_id: report_id.into(),
            report: None,
            tokens: Vec::new(),
            state,
            service_levels: Vec::new(),
            suspended_identifiers: Vec::new(),
            purge: None,
            provenance: Default::default(),
        };
        let entry = saved.entry(report_id.into()).or_insert(tombstone);
        entry.state = state;
        Ok(entry
            .report
            .as_ref()
            .map_or(RetractOutcome::NotFound, |_| RetractOutcome::Retracted))
    }

    async fn export_reports(
        &self,
        after: Option<String>,
        limit: usize,
        _allows_unverified: bool,
    ) -> Result<Vec<SavedReport>, Unavailable> {
        let range = (
            after.map_or(Bound::Unbounded, Bound::Excluded),
            Bound::Unbounded,
        );
        Ok(self
            .reports
            .lock()
            .range(range)
            .take(limit)
            .map(|entry| entry.1.clone())
            .collect())
    }
}

impl AggregatorBackend for MockBackend {
    fn export_decisions(
        &self,
        from_ms: u64,
        to_ms: u64,
    ) -> impl Stream<Item = Result<DecisionRecord, Unavailable>> + Send + 'static {
        self.decision_ranges.lock().push((from_ms, to_ms));
        futures::stream::iter(self.decisions.lock().clone())
    }

    async fn read_service_report(
        &self,
        _month: Option<nilhaven_api::Month>,
    ) -> Result<nilhaven_api::ServiceReport, Unavailable> {
        Err(Unavailable("the mock has no samples".into()))
    }
}
