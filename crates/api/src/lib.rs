//! Request and response types of the HTTP API, shared by the server and its clients.
//!
//! Request types reject unknown fields, so that a misspelled field is an error and not a silently
//! ignored option. Response types accept them, so that old clients can read newer servers.

mod admin;
mod approval;
mod audit;
mod backup;
mod backup_key;
mod coverage;
mod dispute;
mod dispute_backup;
mod erasure;
mod explanation;
mod fault;
mod flag_details;
mod flagged_query;
mod history;
mod identifier;
pub mod limits;
mod problem;
mod provenance;
mod query;
mod report;
mod report_changes;
mod report_state;
mod rescoring;
mod revision;
mod service_report;
mod staging;
mod statistics;
mod status;
mod token;
mod trace;
mod variant;
mod write_order;

pub use admin::{
    ApprovalReceipt, Attestation, Cover, DecisionRecord, Injection, ManifestApproval,
    ManifestReceipt,
};
pub use approval::{
    Approval, ApprovalAction, ApprovalList, ApprovalOutcome, ApprovalRequest, StoredApprovals,
};
pub use audit::{
    AuditAction, AuditChainError, AuditEntry, AuditEvent, AuditHash, AuditPage, AuditPosition,
    AuditPruning, AuditPruningReceipt, AuditQuery, REASON_HEADER,
};
pub use backup::{
    AuditRestore, AuditRestoreReceipt, BACKUP_VERSION, BackupCheck, BackupCheckReceipt,
    BackupVersion, RestoreCompletion, RestoreCompletionReceipt,
};
pub use backup_key::{BackupKey, BackupKeyRequest};
pub use coverage::{Coverage, Maintenance, QueryForecast, UncoveredReason};
pub use dispute::{
    Decision, DecisionRequest, Dispute, DisputeCount, DisputePage, DisputeRequest, DisputeState,
    IncomingDispute, ValidDispute, validate_dispute_id,
};
pub use dispute_backup::{DisputeBackupPage, DisputeRestoreReceipt, EncryptedDisputes};
pub use erasure::{
    CompactionReceipt, CompactionRequest, PurgeOrder, PurgeRequest, PurgeResponse, PurgedRevision,
    RetractionRestore, RetractionRestoreReceipt, TimeConfirmationReceipt, TimeConfirmationRequest,
};
pub use explanation::{PaymentReference, QueryAttempt, QueryExplanation};
pub use fault::{Fault, FaultCause};
pub use flag_details::{FlagDetails, FlagDetailsRequest};
pub use flagged_query::{FlaggedIdentifier, FlaggedQuery, FlaggedQueryPage};
pub use history::{HistoryState, LossAcceptanceReceipt, LossAcceptanceRequest};
pub use identifier::{
    Identifier, Role, check_identifier_count, normalize_identifier, normalize_identifiers,
};
pub use jiff::civil::Date;
pub use nilhaven_identifier::{IdentifierType, NormalizedIdentifier, Rules};
pub use nilhaven_manifest::Verdict;
pub use nilhaven_time::TimeRange;
pub use problem::{FieldError, Problem, ProblemCode};
pub use provenance::{Origin, Provenance, RebuildDetails};
pub use query::{
    IdentifierEntry, IdentifierError, IdentifierResult, Priority, QueryRequest, QueryResponse,
    RefusalCause, RefusalResponse, VerdictResponse,
};
pub use report::{
    Allowance, Category, ReportBatchRequest, ReportBatchResponse, ReportOutcome, ReportPage,
    ReportReceipt, ReportRecord, ReportRequest, ReportSearchRequest, ReportState, UnknownCategory,
    ValidReport, validate_report_id,
};
pub use report_changes::{ChangeSummary, ReportChanges};
pub use report_state::{DERIVED_ID_PREFIX, ReportStateResponse};
pub use rescoring::{
    RescoringReceipt, RescoringRequest, ServiceLevel, ServiceLevelReceipt, ServiceLevelRestore,
};
pub use revision::{FIRST_REVISION, LevelBatchRequest, LevelChange, LevelRequest, validate_level};
pub use service_report::{MemberService, Month, ServiceReport};
pub use staging::{
    StagedBatchRequest, StagedBatchResponse, StagedCommitRequest, StagedCommitResponse,
    StagedPosition,
};
pub use statistics::{
    OutcomeBatchRequest, OutcomeBatchResponse, OutcomeRecord, OutcomeTotal, PaymentOutcome,
    Statistics, StatisticsPage, StatisticsRestore, StatisticsRow, VerdictCounts, get_query_day,
};
pub use status::{
    AggregatorLink, MemberHealth, NodeRole, NodeStatus, StagedMember, Status, StoreState,
    TrafficSample, TrafficWindow,
};
pub use token::{
    CONFIG_TOKEN_NAME, Caller, CreatedToken, Credential, HashedToken, RECOVERY_TOKEN_NAME, Scope,
    ScopeSet, TokenBackup, TokenError, TokenFreshness, TokenInfo, TokenList, TokenName,
    TokenRequest, TokenRestoreReceipt, TokenSecret, parse_token_name,
};
pub use trace::TraceRequest;
pub use variant::{Variant, VariantReceipt};
pub use write_order::{ReportDifference, ReportWrite, ReportWrites};

/// Deserializes an optional request field, for which `null` equals an omitted field.
fn deserialize_or_default<
    'de,
    D: serde::Deserializer<'de>,
    T: serde::Deserialize<'de> + Default,
>(
    deserializer: D,
) -> Result<T, D::Error> {
    <Option<T> as serde::Deserialize>::deserialize(deserializer).map(Option::unwrap_or_default)
}
