//! Keys and values of the `records` keyspace, which is the replicated state besides the index.
//!
//! A report ID is [packed](crate::state::packed_id), and the hash of an identifier is [keyed](crate::state::reports::search).
//! Only the values are [encrypted](crate::engine::encryption).
//!
//! | key | value |
//! |---|---|
//! | `b`, build ID | one build of a shard |
//! | `c`, build ID, token hash | the levels by day in that build, and the current ones |
//! | `a` | the API tokens, once one has been created |
//! | `d`, lane, due time, hash of an identifier | empty |
//! | `E` | the time of the last write that was due during a midnight's backlog; see [`crate::state::expiry::cursor`] |
//! | `e`, expiry time, report ID | empty |
//! | `g` | [`Staging`](crate::state::standby::staging::Staging) |
//! | `h`, report ID | [`ChecksumRow`](crate::state::reports::amendment::ChecksumRow) |
//! | `i`, report ID | the scoring service's levels of a report that has expired by its age |
//! | `j` | the last pruned entry and the newest entry of the audit log |
//! | `j`, sequence number | an entry of the audit log; see [`crate::state::audit::log`] |
//! | `jq`, node, low 16 bits of a request ID | the ID of a recent request for an audit entry |
//! | `k` | the approvals of second callers |
//! | `l`, log index | the [`LogId`] of a leader's first applied entry |
//! | `n` | the normalization version of all tokens; 1 if absent |
//! | `o` | the Unix time of the latest retokenization that a scoring service must learn of |
//! | `o`, report ID | each token that such a retokenization gave the report, and the one that it replaced |
//! | `p` | [`Progress`] |
//! | `q`, hash of an identifier | its row in the queue of the scoring service |
//! | `r`, report ID | [`Record`] |
//! | `s`, hash of an identifier, report ID | empty |
//! | `t`, token | the tally of a token with several live reports |
//! | `U`, token hash, attribute, expiry time, features | see [`crate::state::expiry::schedule_rows`] |
//! | `v`, log index | the levels of that entry that lookups do not show yet |
//! | `u`, token hash | the timeline and the scheduled reports of a token; see [`crate::state::expiry::look_ahead`] |
//! | `w`, table, ID | see [`crate::state::disputes::rows`] |
//! | `x` | which erasures await a compaction |
//! | `y` | see [`crate::state::reports::recent`] |
//! | `z` | see [`crate::state::statistics`] |
//! | 255, random bytes | not replicated; see [`crate::engine::batch_sequence`] |

use std::borrow::Cow;
use std::io;

use nilhaven_api::{PurgedRevision, ReportWrite, ValidReport};
use nilhaven_crypto::Token;
use nilhaven_scoring::{ScorerSettings, convert_to_unix_day};
use serde::{Deserialize, Serialize};

use crate::state::expiry::cursor::{CLOCK_TOLERANCE_MS, DeletedExpiries};
use crate::state::expiry::look_ahead::LookAhead;
use crate::state::expiry::report_age::AgeLimit;
use crate::state::operations::StoredMembership;
use crate::state::packed_id::{append_report_id, parse_report_id};
use crate::state::scoring::service_levels::{QueueProgress, ServiceProgress};
use crate::types::codec::{create_corruption_error, decode, encode};
use crate::types::log_ids::{LogId, LogPosition};
use crate::types::report::{ReportState, ReportWithoutId, StoredReport};

pub(crate) const SHARD_PREFIX: u8 = b'b';
pub(crate) const LEVEL_CHANGE_PREFIX: u8 = b'c';
pub(crate) const API_TOKENS_KEY: &[u8] = b"a";
pub(crate) const EXPIRY_PREFIX: u8 = b'e';
pub(crate) const STAGING_KEY: &[u8] = b"g";
pub(crate) const NORMALIZATION_KEY: &[u8] = b"n";
pub(crate) const RETOKENIZATION_KEY: &[u8] = b"o";
pub(crate) const PROGRESS_KEY: &[u8] = b"p";
pub(crate) const QUEUE_PREFIX: u8 = b'q';
pub(crate) const DUE_TIME_PREFIX: u8 = b'd';
pub(crate) const PENDING_LEVELS_PREFIX: u8 = b'v';
pub(crate) const REPORT_PREFIX: u8 = b'r';
pub(crate) const SEARCH_PREFIX: u8 = b's';
pub(crate) const SCHEDULE_PREFIX: u8 = b'u';
pub(crate) const SCHEDULED_REPORT_PREFIX: u8 = b'U';
pub(crate) const ERASURE_KEY: &[u8] = b"x";

/// How far the state has come. It is written atomically with every change.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub applied: Option<LogId>,
    pub membership: StoredMembership,
    pub live_report_count: u64,
    /// The last expired entry. Reports at or before it are expired.
    pub expiry_cursor: Option<ExpiryEntry>,
    /// No entry after the cursor has an earlier expiry time. `None` if there is no such entry.
    pub next_expiry_ms: Option<i64>,
    /// See [`LogPosition::epoch`].
    pub epoch: u64,
    /// The day of the leader's clock, which is the first day of a new shard.
    pub unix_day: u32,
    /// `None` until the first leader has replicated one. Lookups fail until then.
    pub scorer: Option<ScorerSettings>,
    pub service: ServiceProgress,
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    pub queue: QueueProgress,
    /// `None` until `Operation::StartLookAhead`.
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    pub look_ahead: Option<LookAhead>,
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    pub age_limit: AgeLimit,
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    pub deleted_expiries: DeletedExpiries,
    /// The [`nilhaven_api::Provenance::history`] of a client's write. Unlike the epoch, it is 0 for every entry of
    /// an earlier release, which some replicas may have applied before their upgrade.
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    pub write_history: u32,
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    pub unfinished_restores: crate::state::reports::unfinished_restores::UnfinishedRestores,
}

impl Progress {
    pub(crate) fn is_restore_unfinished(&self) -> bool {
        self.unfinished_restores.count_restores() > 0
    }

    pub(crate) fn get_position(&self) -> LogPosition {
        let position = self
            .applied
            .map(|log_id| LogPosition::new(self.epoch, log_id));
        position.unwrap_or_default()
    }

    /// Returns whether a command at `unix_time_ms` would change `unix_day`.
    pub(crate) fn is_day_outdated(&self, unix_time_ms: i64) -> bool {
        self.select_day(unix_time_ms) != self.unix_day
    }

    /// Like the expiry cursor, the day moves back only if the clock is well behind it.
    pub(crate) fn select_day(&self, unix_time_ms: i64) -> u32 {
        let [earliest, latest] = [0, CLOCK_TOLERANCE_MS].map(|offset_ms| {
            convert_to_unix_day(unix_time_ms.saturating_add(offset_ms).max(0) as u64)
        });
        self.unix_day.clamp(earliest, latest)
    }
}

/// The value stored under a report ID.
pub(crate) struct Record<'a> {
    pub state: ReportState,
    pub report: Option<Cow<'a, StoredReport>>,
    /// Whether a retraction has removed `report`, as opposed to arriving before it.
    pub is_erased: bool,
    /// The write of the content and its expiry time, if only a purge has retracted the report.
    pub purged: Option<(ReportWrite, i64)>,
    /// The [`nilhaven_api::Provenance::history`] of `report`, or of the purge.
    pub history: u32,
}

/// The encoding of a [`Record`].
#[derive(Deserialize)]
struct RecordFields(
    ReportState,
    Option<StoredReport>,
    bool,
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")] Option<(u64, i64)>,
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")] u32,
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")] u32,
);

impl<'a> Record<'a> {
    /// Omits the report's ID, which the key has.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let report = self.report.as_deref().map(ReportWithoutId);
        let fields = (self.state, report, self.is_erased);
        let purged = (self.purged).map(|(write, expires_at_ms)| (write.revision, expires_at_ms));
        let content_history = self.purged.map_or(0, |(write, _)| write.history);
        match (purged, self.history, content_history) {
            (None, 0, 0) => encode(&fields),
            (_, 0, 0) => encode(&(fields, purged)),
            (_, history, 0) => encode(&(fields, purged, history)),
            (_, history, _) => encode(&(fields, purged, history, content_history)),
        }
    }

    /// Also reads the records of earlier formats, which repeat `report_id`.
    pub(crate) fn decode(bytes: &[u8], report_id: &str) -> io::Result<Record<'static>> {
        let RecordFields(state, mut report, is_erased, purged, history, content_history) =
            decode(bytes)?;
        let purged = purged.map(|(revision, expires_at_ms)| {
            let history = content_history;
            (ReportWrite { history, revision }, expires_at_ms)
        });
        if let Some(report) = &mut report {
            report_id.clone_into(&mut report.content.report_id);
        }
        Ok(Record {
            state,
            report: report.map(Cow::Owned),
            is_erased,
            purged,
            history,
        })
    }

    /// Creates the record of a retracted ID.
    pub(crate) fn create_tombstone(is_erased: bool) -> Self {
        Self {
            state: ReportState::Retracted,
            is_erased,
            report: None,
            purged: None,
            history: 0,
        }
    }

    /// Creates a record that does not count yet, like an expired one.
    pub(crate) fn create_uncounted(report: Cow<'a, StoredReport>, history: u32) -> Self {
        Self {
            state: ReportState::Expired,
            report: Some(report),
            is_erased: false,
            purged: None,
            history,
        }
    }

    pub(crate) fn get_purge(&self, report_id: &str) -> Option<PurgedRevision> {
        (self.purged).map(|(write, expires_at_ms)| PurgedRevision {
            report_id: report_id.to_owned(),
            revision: write.revision,
            expires_at_ms,
            history: self.history,
            content_history: write.history,
        })
    }
}

/// A report's position in expiry order. The derived order equals the order of the keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ExpiryEntry {
    pub expires_at_ms: i64,
    pub report_id: String,
}

impl ExpiryEntry {
    pub(crate) fn new(expires_at_ms: i64, report: &ValidReport) -> Self {
        Self {
            expires_at_ms,
            report_id: report.report_id.clone(),
        }
    }

    /// Returns the position between the reports that expire before `unix_time_ms` and the others.
    pub(crate) fn create_position(unix_time_ms: i64) -> Self {
        Self {
            expires_at_ms: unix_time_ms,
            report_id: String::new(),
        }
    }

    /// Returns the entry of `report` in a store without a maximum report age.
    pub(crate) fn from_report(report: &StoredReport) -> Option<Self> {
        Some(Self::new(report.content.expires_at_ms?, &report.content))
    }

    pub(crate) fn to_key(&self) -> Vec<u8> {
        let time = encode_time(self.expires_at_ms);
        append_report_id(
            &[&[EXPIRY_PREFIX][..], &time].concat(),
            self.report_id.as_bytes(),
        )
    }

    pub(crate) fn from_key(key: &[u8]) -> io::Result<Self> {
        let fields = key
            .strip_prefix(&[EXPIRY_PREFIX])
            .and_then(<[u8]>::split_first_chunk);
        let (time, report_id) =
            fields.ok_or_else(|| create_corruption_error("malformed expiry key"))?;
        Ok(Self {
            expires_at_ms: i64::from_be_bytes(*time) ^ i64::MIN,
            report_id: parse_report_id(report_id)?,
        })
    }
}

/// Flipping the sign bit makes negative times sort first.
pub(crate) fn encode_time(time_ms: i64) -> [u8; 8] {
    (time_ms ^ i64::MIN).to_be_bytes()
}

pub(crate) fn create_report_key(report_id: &str) -> Vec<u8> {
    append_report_id(&[REPORT_PREFIX], report_id.as_bytes())
}

pub(crate) fn create_checksum_key(report_id: &str) -> Vec<u8> {
    append_report_id(b"h", report_id.as_bytes())
}

pub(crate) fn create_aged_levels_key(report_id: &str) -> Vec<u8> {
    append_report_id(b"i", report_id.as_bytes())
}

pub(crate) fn create_former_tokens_key(report_id: &str) -> Vec<u8> {
    append_report_id(RETOKENIZATION_KEY, report_id.as_bytes())
}

pub(crate) fn create_tally_key(token: &Token) -> Vec<u8> {
    [&b"t"[..], &token.0].concat()
}

pub(crate) fn create_leader_key(log_index: u64) -> Vec<u8> {
    [&b"l"[..], &log_index.to_be_bytes()].concat()
}
