//! What the HTTP server needs from the node behind it.
//!
//! Implementations may write these methods as `async fn`. The server drops a method's future when
//! an HTTP/2 client resets the stream or a connection fails, so every future must be safe to drop
//! at any await point: a write then either happens completely or not at all.
//!
//! Queries and readiness checks run on the runtime that started the server. All other requests run
//! on a low-priority runtime, so their methods must hold a lock that queries need only briefly.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::Stream;
use nilhaven_api::{
    Allowance, Approval, AuditEvent, AuditPage, AuditPosition, AuditQuery, BackupKey,
    CONFIG_TOKEN_NAME, Caller, Credential, DecisionRecord, FieldError, IdentifierResult, Injection,
    ManifestReceipt, NodeStatus, NormalizedIdentifier, QueryExplanation, RefusalCause,
    ReportOutcome, ReportState, StagedPosition, TimeRange, TokenBackup, TokenError, TokenFreshness,
    TokenInfo, TokenName, TokenRestoreReceipt, TokenSecret, ValidReport,
};
use nilhaven_attestation::AttestationError;
use uuid::Uuid;

/// The cause with which the provided methods fail.
pub(crate) const UNSUPPORTED: &str = "this backend serves queries only";

/// Operations that both node types provide.
///
/// The provided methods, here and in [`MemberBackend`], are those of a benchmark's backend that
/// serves queries only: it has no manifest and no reports, and refuses to change either.
pub trait NodeBackend: Send + Sync + 'static {
    /// Returns what the node lacks to have caught up and to have its quorums; nothing if it is ready.
    /// It runs on a query thread, so it must not use the disk.
    fn list_not_ready_reasons(&self) -> Vec<String>;

    /// Returns whether the node can get verdicts, which does not require its report store.
    fn can_serve_queries(&self) -> bool {
        self.list_not_ready_reasons().is_empty()
    }

    /// Returns the node's state, for `/v1/status` and `/metrics`.
    fn get_status(&self) -> impl Future<Output = NodeStatus> + Send;

    /// Returns the holder of `credential`, by a copy of the tokens that has at least `freshness`.
    /// It runs for every query. The provided method accepts only the configured token.
    fn find_caller(
        &self,
        credential: Credential<'_>,
        _freshness: TokenFreshness,
    ) -> impl Future<Output = Result<Option<Caller>, Unavailable>> + Send {
        let is_valid = matches!(credential, Credential::Config);
        async move { Ok(is_valid.then(|| Caller::from_reserved_name(CONFIG_TOKEN_NAME))) }
    }

    /// Waits briefly until [`Self::find_caller`] knows the revocations that old disks would lack. It needs no store.
    fn wait_for_revocations(&self) -> impl Future<Output = Result<(), Unavailable>> + Send {
        async { Ok(()) }
    }

    /// Returns the times that the present may have. With client certificates or access tokens, it runs for every query.
    fn get_time_range(&self) -> TimeRange {
        TimeRange::UNKNOWN
    }

    /// Returns the newest installed signed manifest, as JSON.
    fn get_manifest(&self) -> impl Future<Output = Bytes> + Send {
        async { Bytes::from_static(b"null") }
    }

    /// Parses, verifies and durably installs a signed manifest.
    fn submit_manifest(
        &self,
        _signed_manifest: Bytes,
    ) -> impl Future<Output = Result<ManifestReceipt, ManifestError>> + Send {
        async { Err(ManifestError::Rejected(UNSUPPORTED.into())) }
    }

    /// Takes the operator's word that `incarnation` holds the disk with which the node last voted.
    fn attest_disk(&self, _incarnation: u64) -> Result<(), AttestationError> {
        Err(AttestationError::NotWaiting)
    }

    /// Replaces the injected faults, if the node's configuration allows injection.
    fn set_injection(&self, _injection: Injection) -> Result<(), InjectionDisabled> {
        Err(InjectionDisabled)
    }

    /// Schedules a recording of the hop trace, which replaces any earlier one.
    fn start_trace(&self, _request: nilhaven_api::TraceRequest) {}

    /// Returns the latest recording of the hop trace.
    fn get_trace(&self) -> Result<Bytes, TraceError> {
        Err(TraceError::Missing)
    }

    /// Replaces the variant of a test cluster's node.
    fn set_variant(
        &self,
        _variant: &nilhaven_api::Variant,
    ) -> Result<nilhaven_api::VariantReceipt, VariantError> {
        Err(VariantError::Disabled)
    }
}

/// A member node.
pub trait MemberBackend: NodeBackend + crate::DisputeBackend + crate::StatisticsBackend {
    /// Returns the committee's Unix time, which becomes the timestamp of a new query ID.
    fn get_unix_ms(&self) -> u64;

    /// Returns false while that time is only the node's own wall clock, by which nothing may be rejected.
    fn has_committee_time(&self) -> bool {
        true
    }

    /// Returns a secret that all of the member's nodes share, that no other organization knows
    /// and that does not rotate. Called once; the server derives its own key from it, with which
    /// it maps payment references to query IDs.
    fn get_member_secret(&self) -> [u8; 32];

    /// Returns the refusal for a query that arrives now, if the node is shedding load.
    ///
    /// Called once per live query, before its identifiers are normalized. If it returns `None`,
    /// [`Self::query`] follows without an await in between, unless the request is invalid.
    fn check_admission(&self, _query_id: Uuid) -> Option<QueryOutcome> {
        None
    }

    /// Takes the place of [`Self::check_admission`] for a background query.
    fn check_background_admission(
        &self,
        _identifier_count: usize,
    ) -> Result<Option<QueryOutcome>, QueryError> {
        Err(QueryError::BackgroundDisabled)
    }

    /// Returns whether the node would know of a revocation by machines that have replaced its whole group.
    /// It runs for every query.
    fn knows_revocations(&self) -> bool {
        true
    }

    /// Returns the provisional refusal for a query whose token [`NodeBackend::find_caller`] could not
    /// check. The node's own table may be too old to have a valid token.
    fn refuse_unconfirmed_query(&self) -> Option<QueryOutcome> {
        None
    }

    /// Runs a query. The future must complete by the query's deadline.
    fn query(
        &self,
        query: ValidQuery,
    ) -> impl Future<Output = Result<QueryOutcome, QueryError>> + Send;

    /// Returns what the member's nodes remember of `query_id`.
    fn explain_query(&self, query_id: Uuid) -> impl Future<Output = QueryExplanation> + Send {
        std::future::ready(QueryExplanation {
            query_id,
            attempts: Vec::new(),
            unreachable_nodes: Vec::new(),
        })
    }

    /// Returns where this node keeps its flagged queries.
    fn get_flagged_log(&self) -> Option<&crate::FlaggedLog> {
        None
    }

    /// Returns the `limit` newest flagged queries of all of the member's nodes whose IDs are below `after`.
    fn list_flagged_queries(
        &self,
        _after: Option<Uuid>,
        _limit: usize,
    ) -> impl Future<Output = nilhaven_api::FlaggedQueryPage> + Send {
        std::future::ready(Default::default())
    }

    /// Saves reports durably, and returns one outcome per report, in order.
    fn save_reports(
        &self,
        _reports: Vec<ValidReport>,
        _allowance: Allowance,
    ) -> impl Future<Output = Result<Vec<ReportOutcome>, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Stages reports under the import allowance. Returns one outcome per report, and the positions to commit.
    fn stage_reports(
        &self,
        _reports: Vec<ValidReport>,
    ) -> impl Future<Output = Result<(Vec<ReportOutcome>, Vec<StagedPosition>), ReportError>> + Send
    {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Makes the batches at `positions` count, and returns whether they are acknowledged yet.
    fn commit_staged_batches(
        &self,
        _positions: Vec<StagedPosition>,
    ) -> impl Future<Output = Result<bool, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Reads one report from a store that takes [`Self::restore_reports`], which may be behind.
    fn get_report_for_restore(
        &self,
        report_id: &str,
    ) -> impl Future<Output = Result<Option<SavedReport>, Unavailable>> + Send {
        self.get_report(report_id, false)
    }

    /// Reads one report. [`Self::export_reports`] describes `allows_unverified`.
    fn get_report(
        &self,
        _report_id: &str,
        _allows_unverified: bool,
    ) -> impl Future<Output = Result<Option<SavedReport>, Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }

    /// Replaces a saved report with its higher revision `report`, durably.
    fn amend_report(
        &self,
        _report: ValidReport,
    ) -> impl Future<Output = Result<ReportOutcome, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Changes reports' own levels durably, and returns one outcome for each change.
    fn change_levels(
        &self,
        _changes: Vec<nilhaven_api::LevelChange>,
    ) -> impl Future<Output = Result<Vec<ReportOutcome>, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Retracts one report durably, unless `revision` is given and the saved report has another.
    fn retract_report(
        &self,
        _report_id: &str,
        _revision: Option<u64>,
    ) -> impl Future<Output = Result<RetractOutcome, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Returns up to `limit` reports with IDs above `after`, in ID order; none at the end.
    /// With `allows_unverified`, the store need not be known to have every acknowledged report.
    fn export_reports(
        &self,
        _after: Option<String>,
        _limit: usize,
        _allows_unverified: bool,
    ) -> impl Future<Output = Result<Vec<SavedReport>, Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }

    /// Returns up to `limit` of the newest reports in reverse order of their saves, and the next page's `after`.
    fn list_recent_reports(
        &self,
        _after: Option<u64>,
        _limit: usize,
        _allows_unverified: bool,
    ) -> impl Future<Output = Result<(Vec<SavedReport>, Option<u64>), Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }

    /// Returns the first `limit` reports on `identifier` with IDs above `after`, in ID order.
    fn search_reports(
        &self,
        _identifier: NormalizedIdentifier,
        _after: Option<String>,
        _limit: usize,
        _allows_unverified: bool,
    ) -> impl Future<Output = Result<Vec<SavedReport>, Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }

    /// Like [`Self::save_reports`], for reports from a backup. A store that is behind takes them too.
    /// `token_proofs` is empty, or has a result of [`Self::prove_tokens`] for each report.
    /// See [`nilhaven_api::ReportBatchRequest::partial`] for `partial`.
    fn restore_reports(
        &self,
        reports: Vec<ValidReport>,
        _token_proofs: Vec<String>,
        _partial: Option<nilhaven_api::BackupVersion>,
        allowance: Allowance,
    ) -> impl Future<Output = Result<Vec<ReportOutcome>, ReportError>> + Send {
        self.save_reports(reports, allowance)
    }

    /// Returns, for each of `saved` that has a report, a string with which a restore can skip the OPRF.
    fn prove_tokens(
        &self,
        _saved: &[SavedReport],
    ) -> impl Future<Output = Result<Vec<String>, Unavailable>> + Send {
        async { Ok(Vec::new()) }
    }

    /// Returns whether the store is behind, after a check that is in progress.
    fn is_behind(&self) -> impl Future<Output = bool> + Send {
        async { false }
    }

    /// Appends the entries that the audit log lacks. Returns whether they are this member's; no others are added.
    fn restore_audit_entries(
        &self,
        _restore: nilhaven_api::AuditRestore,
    ) -> impl Future<Output = Result<bool, ReportError>> + Send {
        async { Ok(false) }
    }

    /// Returns whether the member has this part of a backup.
    fn check_backup(
        &self,
        _check: nilhaven_api::BackupCheck,
    ) -> impl Future<Output = Result<bool, Unavailable>> + Send {
        async { Ok(false) }
    }

    /// Restores the scoring service's level for each report ID and identifier. Returns whether the
    /// store is behind; no other takes them.
    fn restore_service_levels(
        &self,
        _levels: Vec<(String, NormalizedIdentifier, u8)>,
    ) -> impl Future<Output = Result<bool, ReportError>> + Send {
        async { Ok(false) }
    }

    /// Returns the reports that may have changed after the position `after`. Any other text is a
    /// position from which the store cannot continue.
    fn list_changes(
        &self,
        _after: String,
    ) -> impl Future<Output = Result<(nilhaven_api::ChangeSummary, Vec<SavedReport>), Unavailable>> + Send
    {
        async { Ok(Default::default()) }
    }

    /// Returns the disputes that follow the position `after`, which is empty for the first page.
    fn back_up_disputes(
        &self,
        _after: Vec<u8>,
    ) -> impl Future<Output = Result<nilhaven_api::DisputeBackupPage, Unavailable>> + Send {
        async { Ok(Default::default()) }
    }

    /// Returns the disputes that suspend each of `report_ids`, for [`Self::restore_disputes`].
    fn back_up_suspensions(
        &self,
        _report_ids: Vec<String>,
    ) -> impl Future<Output = Result<Vec<Option<nilhaven_api::EncryptedDisputes>>, Unavailable>> + Send
    {
        async { Ok(Vec::new()) }
    }

    /// Adds `disputes` to the restored reports. Returns whether they are this member's; no others are added.
    fn restore_disputes(
        &self,
        _disputes: nilhaven_api::EncryptedDisputes,
    ) -> impl Future<Output = Result<bool, ReportError>> + Send {
        async { Ok(false) }
    }

    /// Like [`Self::restore_reports`], for retractions. An unknown ID is retracted too.
    fn restore_retractions(
        &self,
        report_ids: Vec<String>,
    ) -> impl Future<Output = Result<(), ReportError>> + Send {
        async move {
            for report_id in report_ids {
                self.retract_report(&report_id, None).await?;
            }
            Ok(())
        }
    }

    /// Like [`Self::restore_retractions`], for purges, which spare newer reports.
    fn restore_purges(
        &self,
        _purges: Vec<nilhaven_api::PurgedRevision>,
    ) -> impl Future<Output = Result<nilhaven_api::RetractionRestoreReceipt, ReportError>> + Send
    {
        async {
            Err(ReportError::NotSaved(
                "this backend restores no purges".to_owned(),
            ))
        }
    }

    /// Ends [`Self::restore_reports`] for the backups of `completion`, and returns the number of other unfinished restores.
    fn finish_restore(
        &self,
        _completion: nilhaven_api::RestoreCompletion,
    ) -> impl Future<Output = Result<u64, ReportError>> + Send {
        async { Ok(0) }
    }

    /// Durably starts a new history if the store is behind. Returns whether it was.
    /// With `generation_id`, returns whether the store has that ID, and changes no other.
    fn accept_loss(
        &self,
        _generation_id: Option<&str>,
    ) -> impl Future<Output = Result<bool, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Durably takes the operator's word that the wall clocks are right. Returns their Unix time in milliseconds.
    fn confirm_time(&self) -> impl Future<Output = Result<u64, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Durably retracts one page of the expired reports with an expiry time below `before_ms`.
    /// Returns their number, and the `after` of the next page.
    fn purge_reports(
        &self,
        _before_ms: i64,
        _after: Option<PurgeCursor>,
    ) -> impl Future<Output = Result<(u64, Option<PurgeCursor>), ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Durably asks every node to remove erased content from its files. Returns the log index.
    fn request_compaction(&self) -> impl Future<Output = Result<u64, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Durably requests a sweep by the member's scoring service. Returns the log index.
    fn request_rescoring(&self) -> impl Future<Output = Result<u64, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Durably approves the manifest with `hash` on this node. Returns its version if it is installed.
    fn approve_manifest(
        &self,
        _hash: [u8; 32],
    ) -> impl Future<Output = Result<Option<u32>, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Durably appends `event` to the audit log.
    fn record_audit_event(
        &self,
        _event: AuditEvent,
    ) -> impl Future<Output = Result<(), Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }

    /// Returns one page of the audit log. [`Self::export_reports`] describes `allows_unverified`.
    fn read_audit_page(
        &self,
        _query: AuditQuery,
        _allows_unverified: bool,
    ) -> impl Future<Output = Result<AuditPage, Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }

    /// Durably deletes some of the oldest audit entries up to `through`. Returns the last deleted
    /// entry, or `None` if `through` is not in the log.
    fn prune_audit_log(
        &self,
        _through: AuditPosition,
    ) -> impl Future<Output = Result<Option<AuditPosition>, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Durably stores `approval`.
    fn set_approval(
        &self,
        _approval: Approval,
    ) -> impl Future<Output = Result<nilhaven_api::ApprovalOutcome, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Returns the member's approvals, some of which may have expired.
    fn list_approvals(
        &self,
    ) -> impl Future<Output = Result<nilhaven_api::StoredApprovals, Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }

    /// Durably creates the token with which `secret` identifies `holder`, until `expires_at_ms`.
    fn create_token(
        &self,
        _holder: Caller,
        _secret: &TokenSecret,
        _expires_at_ms: Option<i64>,
    ) -> impl Future<Output = Result<Result<TokenInfo, TokenError>, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Returns the member's tokens, ordered by name.
    fn list_tokens(&self) -> impl Future<Output = Result<Vec<TokenInfo>, Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }

    /// Durably revokes the token `name`.
    fn revoke_token(
        &self,
        _name: TokenName,
    ) -> impl Future<Output = Result<Result<TokenInfo, TokenError>, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Returns the key of the backup with `key_id`, or else a new one.
    fn get_backup_key(&self, _key_id: Option<&str>) -> Result<BackupKey, FieldError> {
        Err(FieldError::new("key_id", UNSUPPORTED))
    }

    /// Returns the member's tokens with the hashes of their secrets.
    fn back_up_tokens(&self) -> impl Future<Output = Result<TokenBackup, Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }

    /// Durably adds the tokens and revocations of `backup`, unless it is of another member.
    fn restore_tokens(
        &self,
        _backup: TokenBackup,
    ) -> impl Future<Output = Result<Result<TokenRestoreReceipt, FieldError>, ReportError>> + Send
    {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }
}

/// The expiry time and the ID of the last report of a page of a purge.
pub type PurgeCursor = (i64, String);

/// An aggregator node.
pub trait AggregatorBackend: NodeBackend {
    /// Streams the accepted proposals with a query ID timestamp in `from_ms..to_ms`.
    ///
    /// An error item aborts the response, so that the client cannot take it for complete.
    fn export_decisions(
        &self,
        from_ms: u64,
        to_ms: u64,
    ) -> impl Stream<Item = Result<DecisionRecord, Unavailable>> + Send + 'static;

    /// Returns the members' availability and latency in `month`, by default the current one.
    fn read_service_report(
        &self,
        month: Option<nilhaven_api::Month>,
    ) -> impl Future<Output = Result<nilhaven_api::ServiceReport, Unavailable>> + Send;
}

/// A query that passed validation.
#[derive(Debug, Clone)]
pub struct ValidQuery {
    /// A UUIDv7. Its timestamp is not checked against any clock.
    pub query_id: Uuid,
    /// 1 to 8 identifiers in request order, possibly with duplicates.
    pub identifiers: Vec<NormalizedIdentifier>,
    /// The client's limit on the wait, from `received_at`. It may exceed the gateway's own.
    pub deadline: Option<Duration>,
    /// When the request's header was parsed.
    pub received_at: Instant,
    /// Whether the query must not be scored. An ID without an answer gets [`QueryError::Conflict`].
    pub is_retry_only: bool,
    /// Whether a verdict gets [`QueryError::Conflict`] too, unless release 0.5.0 or an earlier one has decided it.
    pub needs_former_format: bool,
    /// Whether a provisional refusal replaces a new verdict that would omit a member.
    pub requires_complete: bool,
    /// Whether the query has `"priority": "background"`.
    pub is_background: bool,
}

/// The answer to a query.
///
/// The response body is a pure function of this value and the query ID. For a final answer,
/// `min_responders`, `member_count` and the verdicts must therefore come from the manifest version
/// of the decision.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum QueryOutcome {
    /// The sums were opened.
    Verdict {
        /// Number of members that answered live.
        responders: u16,
        /// Number of members whose reports are in the sums, live or covered by standby.
        members_counted: u16,
        /// See [`nilhaven_api::VerdictResponse::may_include_expired`].
        may_include_expired: bool,
        /// See [`nilhaven_api::VerdictResponse::may_use_former_report_age`].
        may_use_former_report_age: bool,
        /// Number of members in the manifest.
        member_count: u16,
        /// The threshold k.
        min_responders: u16,
        /// One result per identifier, in request order.
        identifiers: Vec<IdentifierResult>,
    },
    /// No sum was opened.
    Refusal {
        /// Why there is no verdict.
        cause: RefusalCause,
        /// Whether the refusal is the query ID's permanent answer.
        is_final: bool,
        /// The threshold k.
        min_responders: u16,
    },
}

/// Why a query has no outcome.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    /// The ID was decided for another request.
    #[error("the query ID was used before with other identifiers, or with another order of them")]
    Conflict,
    /// The ID is below the retention watermark, or is suspect and has no value.
    #[error(
        "the query ID is older than the retention period, or precedes a restart of the aggregators that may have lost its answer; send the query under a new ID"
    )]
    Expired,
    /// The ID is too far ahead of the committee's clock.
    #[error("the timestamp of the query ID is too far in the future; check the client's clock")]
    InFuture,
    /// The member's quota is exhausted.
    #[error("the member's query or OPRF quota in the manifest is exhausted")]
    QuotaExceeded,
    /// The node's configuration does not allow background queries.
    #[error(
        "background queries show their tokens to the other members; to opt in, set allow_background_queries = true in the configuration of the member's nodes"
    )]
    BackgroundDisabled,
}

/// Why a write was not acknowledged. It may still take effect, and a retry is safe.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReportError {
    /// Tokenization or replication did not complete. The cause must not contain identifiers.
    #[error("{0}")]
    NotSaved(String),
    /// The member's quota is exhausted.
    #[error("the member's OPRF or import quota in the manifest is exhausted")]
    QuotaExceeded,
    /// The import budget, which time does not renew, is too small for the batch.
    #[error("the batch exceeds the rest of the member's import budget")]
    ImportBudgetExhausted,
    /// Like `NotSaved`, with a cause that only an operator can remove.
    #[error("{0}")]
    NeedsOperator(String),
    /// The batch was not staged.
    #[error(
        "the member's standby tables are being rebuilt with the earlier batches; repeat this one"
    )]
    StagingPaused,
    /// A position of a commit is not in the store's history.
    #[error(
        "positions: the store lacks one of them, because its disks were replaced or it is another member's; stage the reports again"
    )]
    StagedBatchesLost,
}

/// What a retraction found.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RetractOutcome {
    /// The report has another revision than the request names, and is unchanged.
    Conflict,
    /// The report is retracted, by this request or an earlier one.
    Retracted,
    /// No report has the ID. The ID is now blocked, so that a delayed save cannot take effect.
    NotFound,
}

/// What the store holds under a report ID.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SavedReport {
    /// The ID.
    pub report_id: String,
    /// `None` if the ID is retracted.
    pub report: Option<ValidReport>,
    /// Whether the report counts.
    pub state: ReportState,
    /// The token of each identifier of `report`, in hex.
    pub tokens: Vec<String>,
    /// See [`nilhaven_api::ReportRecord::service_levels`].
    pub service_levels: Vec<u8>,
    /// See [`nilhaven_api::ReportRecord::suspended_identifiers`].
    pub suspended_identifiers: Vec<nilhaven_api::Identifier>,
    /// See [`nilhaven_api::ReportPage::purges`].
    pub purge: Option<nilhaven_api::PurgedRevision>,
    /// That of `report`.
    pub provenance: nilhaven_api::Provenance,
}

/// A read failed for now, with the given cause.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

/// Why a manifest was not installed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ManifestError {
    /// It is malformed, lacks signatures, or does not follow the installed version.
    #[error("{0}")]
    Rejected(String),
    /// It could not be written to disk.
    #[error("{0}")]
    NotSaved(String),
}

/// The node's configuration does not allow fault injection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the node's configuration has no [injection] table")]
pub struct InjectionDisabled;

/// Why a node returns no recording of its hop trace.
#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    /// None was requested from this process, or it has expired.
    #[error("the node has no recording; PUT /v1/trace starts one")]
    Missing,
    /// It has not ended.
    #[error("the recording has not ended")]
    InProgress,
}

/// Why a node keeps its variant.
#[derive(Debug, thiserror::Error)]
pub enum VariantError {
    /// The node accepts none.
    #[error("only a node of a test cluster, in a build with the `testing` feature, has variants")]
    Disabled,
    /// A key is unknown or cannot change, or its value is out of range.
    #[error("{0}")]
    Invalid(String),
}
