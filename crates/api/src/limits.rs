//! Size limits of requests. Input past a limit is refused before any work is done for it.

pub use nilhaven_identifier::MAX_VALUE_BYTES;
pub use nilhaven_manifest::MAX_MANIFEST_BYTES;

/// Most identifiers in one query.
pub const MAX_QUERY_IDENTIFIERS: usize = 8;
/// Most identifiers in one report.
pub const MAX_REPORT_IDENTIFIERS: usize = 64;
/// Most reports in one `POST /v1/reports/batch`.
pub const MAX_BATCH_REPORTS: usize = 1000;
/// Most identifiers in one batch, over all of its reports.
pub const MAX_BATCH_IDENTIFIERS: usize = 8000;
/// Most reports in one page of `GET /v1/reports`, and the default page size.
pub const MAX_PAGE_REPORTS: usize = 1000;
/// Most characters in a `report_id` or `payment_id`.
pub const MAX_ID_CHARACTERS: usize = 200;
/// Largest `deadline_ms`. Values above the gateway's own deadline have no effect.
pub const MAX_DEADLINE_MS: u32 = 60_000;
/// Largest body of a query or a single report.
pub const MAX_BODY_BYTES: usize = 64 * 1024;
/// Largest body of a report batch.
pub const MAX_BATCH_BODY_BYTES: usize = 4 * 1024 * 1024;
/// How far a new report's `confirmed_at` may be ahead of the clock. It exceeds every time zone offset.
pub const MAX_CONFIRMATION_LEAD_HOURS: i64 = 24;
/// Most reports that one `POST /v1/report-purges` retracts.
pub const MAX_PURGE_REPORTS: usize = 10_000;
/// Longest name of an API token.
pub const MAX_TOKEN_NAME_BYTES: usize = 64;
/// Most API tokens of a member, revoked ones included.
pub const MAX_TOKENS: usize = 4096;
/// The highest level of a report.
pub const MAX_LEVEL: u8 = 4;
/// The highest revision of a report, which is the largest integer that every JSON parser keeps exact.
pub const MAX_REVISION: u64 = (1 << 53) - 1;
/// Most positions in one `POST /v1/staged-batches/commit`.
pub const MAX_COMMIT_POSITIONS: usize = 256;
/// Most requests for flag details of a member on one UTC day.
pub const MAX_FLAG_DETAILS_PER_DAY: u32 = 2000;
/// For how many UTC days after that of its confirmation a report is recent in flag details.
pub const RECENT_DAYS: u32 = 30;
/// Most disputes that a member opens on one UTC day.
pub const MAX_DISPUTES_PER_DAY: u32 = 100;
/// The review period of a dispute that names none.
pub const DEFAULT_REVIEW_PERIOD_S: u32 = 30 * 86_400;
/// The longest review period of a dispute.
pub const MAX_REVIEW_PERIOD_S: u32 = 60 * 86_400;
/// Most report IDs in a list of an incoming dispute, and in one step of its decision.
pub const MAX_DISPUTED_REPORTS: usize = 1000;
/// Most disputes in one page, and the default page size.
pub const MAX_PAGE_DISPUTES: usize = 200;
/// Most entries in one page of `GET /v1/audit`, and the default page size.
pub const MAX_PAGE_AUDIT_ENTRIES: usize = 1000;
/// Most characters in the reason for a request.
pub const MAX_REASON_CHARACTERS: usize = 200;
/// The number of the newest saves that `GET /v1/reports?order=newest` reaches.
pub const MAX_RECENT_REPORTS: u64 = 10_000;
/// Most queries in one page of `GET /v1/flagged-queries`, and the default page size.
pub const MAX_PAGE_FLAGGED_QUERIES: usize = 200;
/// Most approvals of a member that have not expired.
pub const MAX_APPROVALS: usize = 1000;
/// The most outcomes in one request, and the most rows in a page of a backup's statistics.
pub const MAX_BATCH_OUTCOMES: usize = 1000;
/// The days that `GET /v1/statistics` covers without `from`.
pub const DEFAULT_STATISTICS_DAYS: i32 = 30;
/// A larger sum of amounts is given as this one, which every client's integers can hold.
pub const MAX_AMOUNT_TOTAL: u64 = i64::MAX as u64;
