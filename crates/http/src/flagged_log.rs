//! A node's newest flagged queries. They are only in memory, and are parsed only when they are read.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Instant;

use jiff::Timestamp;
use nilhaven_api::{
    FlaggedIdentifier, FlaggedQuery, IdentifierEntry, QueryRequest, Verdict, VerdictResponse,
};
use parking_lot::Mutex;
use serde_json::value::RawValue;
use uuid::Uuid;

/// About 10,000 typical queries.
const MAX_BYTES: usize = 8 << 20;
/// What an entry takes besides the request's body.
const ENTRY_BYTES: usize = 512;
const MAX_AGE_MS: u64 = 86_400_000;

struct Entry {
    body: Box<[u8]>,
    response: VerdictResponse,
}

impl Entry {
    fn count_bytes(&self) -> usize {
        self.body.len() + ENTRY_BYTES
    }

    fn to_flagged_query(&self) -> Option<FlaggedQuery> {
        let request: QueryRequest<&RawValue> = crate::json::parse_json(&self.body).ok()?;
        let pairs = request.identifiers.iter().zip(&self.response.identifiers);
        let identifiers = pairs.filter_map(|(json, entry)| match entry {
            IdentifierEntry::Queried(result) if result.verdict != Verdict::Clear => {
                Some(FlaggedIdentifier {
                    identifier: serde_json::from_str(json.get()).ok()?,
                    result: *result,
                })
            }
            _ => None,
        });
        let query_id = self.response.query_id;
        Some(FlaggedQuery {
            query_id,
            created_at: Timestamp::from_millisecond(get_unix_ms(query_id) as i64).ok()?,
            identifiers: identifiers.collect(),
            payment_id: request.payment_id,
            verdict: self.response.verdict,
            is_complete: self.response.is_complete,
            may_include_expired: self.response.may_include_expired,
            may_use_former_report_age: self.response.may_use_former_report_age,
            outcome: None,
        })
    }
}

fn get_unix_ms(query_id: Uuid) -> u64 {
    (query_id.as_u128() >> 80) as u64
}

#[derive(Default)]
struct State {
    entries: BTreeMap<Uuid, Arc<Entry>>,
    /// The total size of `entries`.
    byte_count: usize,
    /// The latest time in the ID of a dropped entry.
    dropped_unix_ms: u64,
}

/// The flagged queries since this process started, up to a total size.
pub struct FlaggedLog {
    state: Mutex<State>,
    started_at: Instant,
}

impl Default for FlaggedLog {
    fn default() -> Self {
        Self {
            state: Mutex::default(),
            started_at: Instant::now(),
        }
    }
}

impl FlaggedLog {
    /// Keeps the query with the request `body`, whose `response` is not `clear`.
    pub(crate) fn record_query(&self, body: &[u8], response: VerdictResponse) {
        let body = body.into();
        let entry = Arc::new(Entry { body, response });
        let State {
            entries,
            byte_count,
            dropped_unix_ms,
        } = &mut *self.state.lock();
        *byte_count += entry.count_bytes();
        let replaced = entries.insert(entry.response.query_id, entry);
        *byte_count -= replaced.map_or(0, |entry| entry.count_bytes());
        while *byte_count > MAX_BYTES
            && let Some((query_id, oldest)) = entries.pop_first()
        {
            *byte_count -= oldest.count_bytes();
            *dropped_unix_ms = get_unix_ms(query_id).max(*dropped_unix_ms);
        }
    }

    /// Returns the time up to which queries may be missing, if it is within the 24 hours up to `unix_ms`.
    pub fn find_missing_until(&self, unix_ms: u64) -> Option<Timestamp> {
        let start_ms = unix_ms.saturating_sub(self.started_at.elapsed().as_millis() as u64);
        let until_ms = start_ms.max(self.state.lock().dropped_unix_ms);
        (Timestamp::from_millisecond(until_ms as i64).ok())
            .filter(|_| until_ms + MAX_AGE_MS > unix_ms)
    }

    /// Returns the `limit` newest queries of the 24 hours up to `unix_ms` whose IDs are below `after`.
    pub fn list_queries(
        &self,
        after: Option<Uuid>,
        limit: usize,
        unix_ms: u64,
    ) -> Vec<FlaggedQuery> {
        let end = after.map_or(Bound::Unbounded, Bound::Excluded);
        let entries: Vec<_> = (self
            .state
            .lock()
            .entries
            .range((Bound::Unbounded, end))
            .rev())
        .take_while(|(query_id, _)| get_unix_ms(**query_id) + MAX_AGE_MS > unix_ms)
        .take(limit)
        .map(|(_, entry)| Arc::clone(entry))
        .collect();
        Vec::from_iter(entries.iter().filter_map(|entry| entry.to_flagged_query()))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn record_query(log: &FlaggedLog, unix_ms: u64) -> Uuid {
        let query_id = Uuid::from_u128(u128::from(unix_ms) << 80);
        let body = json!({"identifiers": [
            {"type": "device", "value": "d-1"}, 7, {"type": "device", "value": "d-2"},
        ]});
        let response = json!({
            "query_id": query_id, "final": true, "verdict": "suspicious", "responders": 4,
            "min_responders": 4, "members_counted": 4, "member_count": 5, "complete": false,
            "may_include_expired": true,
            "identifiers": [
                {"verdict": "clear", "score_sum": 0, "flagged_by": 0},
                {"error": {"code": "invalid_request", "field": "identifiers[1]", "detail": ""}},
                {"verdict": "suspicious", "score_sum": 2, "flagged_by": 1},
            ],
        });
        log.record_query(
            body.to_string().as_bytes(),
            serde_json::from_value(response).unwrap(),
        );
        query_id
    }

    #[test]
    fn log_lists_a_retry_once_and_only_the_flagged_identifiers_of_the_last_day() {
        let log = FlaggedLog::default();
        let [_, second, third, _] = [1, 2, 3, 3].map(|unix_ms| record_query(&log, unix_ms));
        let queries = log.list_queries(None, 9, MAX_AGE_MS + 1);
        assert_eq!(
            Vec::from_iter(queries.iter().map(|query| query.query_id)),
            [third, second]
        );
        assert_eq!(log.list_queries(Some(third), 1, 0), queries[1..]);
        let [flagged] = &queries[0].identifiers[..] else {
            panic!("expected one identifier");
        };
        assert_eq!(
            (&*flagged.identifier.value, flagged.result.score_sum),
            ("d-2", 2)
        );
        assert!(!queries[0].is_complete && queries[0].may_include_expired);
    }

    #[test]
    fn full_log_drops_the_oldest_queries() {
        let log = FlaggedLog::default();
        let ids = Vec::from_iter((0..20_000).map(|unix_ms| record_query(&log, unix_ms)));
        let queries = log.list_queries(None, usize::MAX, 0);
        assert!((10_000..MAX_BYTES / ENTRY_BYTES).contains(&queries.len()));
        assert_eq!(
            queries.last().unwrap().query_id,
            ids[ids.len() - queries.len()]
        );
        let last_dropped_ms = get_unix_ms(ids[ids.len() - queries.len() - 1]);
        let missing_until = log.find_missing_until(0).unwrap();
        assert_eq!(missing_until.as_millisecond() as u64, last_dropped_ms);
    }

    #[test]
    fn queries_before_the_start_are_missing_for_a_day() {
        let mut log = FlaggedLog::default();
        let until_ms = log
            .find_missing_until(9 * MAX_AGE_MS)
            .unwrap()
            .as_millisecond() as u64;
        assert!((9 * MAX_AGE_MS - 60_000..=9 * MAX_AGE_MS).contains(&until_ms));
        log.started_at -= std::time::Duration::from_millis(MAX_AGE_MS);
        assert_eq!(log.find_missing_until(9 * MAX_AGE_MS), None);
    }
}
