//! A node's newest flagged queries. They are only in memory, and are parsed only when they are read.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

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
        })
    }
}

fn get_unix_ms(query_id: Uuid) -> u64 {
    (query_id.as_u128() >> 80) as u64
}

/// The entries by query ID, and their total size.
#[derive(Default)]
pub struct FlaggedLog(Mutex<(BTreeMap<Uuid, Arc<Entry>>, usize)>);

impl FlaggedLog {
    /// Keeps the query with the request `body`, whose `response` is not `clear`.
    pub(crate) fn record_query(&self, body: &[u8], response: VerdictResponse) {
        let body = body.into();
        let entry = Arc::new(Entry { body, response });
        let (entries, byte_count) = &mut *self.0.lock();
        *byte_count += entry.count_bytes();
        let replaced = entries.insert(entry.response.query_id, entry);
        *byte_count -= replaced.map_or(0, |entry| entry.count_bytes());
        while *byte_count > MAX_BYTES
            && let Some((_, oldest)) = entries.pop_first()
        {
            *byte_count -= oldest.count_bytes();
        }
    }

    /// Returns the `limit` newest queries of the 24 hours up to `unix_ms` whose IDs are below `after`.
    pub fn list_queries(
        &self,
        after: Option<Uuid>,
        limit: usize,
        unix_ms: u64,
    ) -> Vec<FlaggedQuery> {
        let end = after.map_or(Bound::Unbounded, Bound::Excluded);
        let entries: Vec<_> = (self.0.lock().0.range((Bound::Unbounded, end)).rev())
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
            "min_responders": 4, "members_counted": 4, "member_count": 4, "complete": true,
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
    }
}
