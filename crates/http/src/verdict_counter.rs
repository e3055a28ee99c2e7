//! Counts a node's live verdicts by day. A hit is only copied here; its request is parsed later, off the query path.

use std::collections::BTreeMap;
use std::sync::Arc;

use nilhaven_api::{
    IdentifierEntry, NormalizedIdentifier, QueryRequest, Rules, Verdict, VerdictCounts,
    VerdictResponse, get_query_day, normalize_identifier,
};
use parking_lot::Mutex;
use serde_json::value::RawValue;

use crate::json::{parse_array_entry, parse_json};

/// About 20,000 typical requests. A further hit is counted, but never as one that only peers supplied.
const MAX_PENDING_BYTES: usize = 4 << 20;

/// A hit that has not been compared with the member's own reports.
#[derive(Clone)]
pub struct PendingHit {
    unix_day: u32,
    body: Arc<[u8]>,
    /// Bit i is set if the request's identifier i was not `clear`.
    flagged_mask: u8,
}

const _: () = assert!(nilhaven_api::limits::MAX_QUERY_IDENTIFIERS <= u8::BITS as usize);

impl PendingHit {
    /// Returns the identifiers that were not `clear`.
    pub fn list_flagged_identifiers(&self) -> Vec<NormalizedIdentifier> {
        let request = parse_json::<QueryRequest<&RawValue>>(&self.body);
        let entries = request.iter().flat_map(|request| &request.identifiers);
        let flagged =
            (entries.enumerate()).filter(|(index, _)| self.flagged_mask >> index & 1 == 1);
        let identifiers = flagged.filter_map(|(index, entry)| {
            let identifier = parse_array_entry(entry, "identifiers", index).ok()?;
            normalize_identifier(&identifier, index, Rules::Current).ok()
        });
        identifiers.collect()
    }
}

#[derive(Default)]
struct Counts {
    by_day: BTreeMap<u32, VerdictCounts>,
    pending_hits: Vec<PendingHit>,
    pending_bytes: usize,
}

/// The verdicts of this process since its start.
#[derive(Default)]
pub struct VerdictCounter(Mutex<Counts>);

impl VerdictCounter {
    /// Counts `response`, which answers the request `body`.
    pub(crate) fn record_verdict(&self, body: &[u8], response: &VerdictResponse) {
        let unix_day = get_query_day(response.query_id);
        let is_flagged = |entry: &IdentifierEntry| matches!(entry, IdentifierEntry::Queried(result) if result.verdict != Verdict::Clear);
        let flagged_mask = (response.identifiers.iter().rev())
            .fold(0, |mask, entry| mask << 1 | u8::from(is_flagged(entry)));
        let counts = &mut *self.0.lock();
        let day_counts = counts.by_day.entry(unix_day).or_default();
        day_counts.verdicts += 1;
        day_counts.hits += u64::from(flagged_mask != 0);
        if flagged_mask != 0 && counts.pending_bytes < MAX_PENDING_BYTES {
            counts.pending_bytes += body.len();
            counts.pending_hits.push(PendingHit {
                unix_day,
                body: body.into(),
                flagged_mask,
            });
        }
    }

    /// Returns the pending hits, oldest first. They stay pending until [`Self::attribute_hits`].
    pub fn list_pending_hits(&self) -> Vec<PendingHit> {
        self.0.lock().pending_hits.clone()
    }

    /// Removes the oldest pending hits. `peer_only_flags` says for each whether only peers supplied it.
    pub fn attribute_hits(&self, peer_only_flags: &[bool]) {
        let counts = &mut *self.0.lock();
        let hits = counts.pending_hits.drain(..peer_only_flags.len());
        for (hit, &is_peer_only) in hits.zip(peer_only_flags) {
            counts.pending_bytes -= hit.body.len();
            (counts.by_day.entry(hit.unix_day).or_default()).peer_only_hits +=
                u64::from(is_peer_only);
        }
    }

    /// Returns the counts of each day since 1970 that has any.
    pub fn get_daily_counts(&self) -> BTreeMap<u32, VerdictCounts> {
        self.0.lock().by_day.clone()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use uuid::Uuid;

    use super::*;

    /// Records a query on `d-1`, an invalid identifier and `d-2`, of which only the last has `verdict`.
    fn record_query(counter: &VerdictCounter, unix_day: u128, verdict: &str) {
        let body = json!({"identifiers": [
            {"type": "device", "value": "d-1"}, 7, {"type": "device", "value": " d-2 "},
        ]});
        let response = json!({
            "query_id": Uuid::from_u128((unix_day * 86_400_000) << 80), "final": true,
            "verdict": verdict, "responders": 4, "min_responders": 4, "members_counted": 4,
            "member_count": 4, "complete": true,
            "identifiers": [
                {"verdict": "clear", "score_sum": 0, "flagged_by": 0},
                {"error": {"code": "invalid_request", "field": "identifiers[1]", "detail": ""}},
                {"verdict": verdict, "score_sum": 2, "flagged_by": 1},
            ],
        });
        let response = serde_json::from_value(response).unwrap();
        counter.record_verdict(body.to_string().as_bytes(), &response);
    }

    fn list_counts(counter: &VerdictCounter) -> Vec<(u32, [u64; 3])> {
        let days = counter.get_daily_counts().into_iter();
        days.map(|(day, counts)| (day, [counts.verdicts, counts.hits, counts.peer_only_hits]))
            .collect()
    }

    #[test]
    fn hits_count_on_the_day_of_their_id_and_a_later_one_stays_pending() {
        let counter = VerdictCounter::default();
        for (unix_day, verdict) in [(5, "clear"), (5, "suspicious"), (4, "known_fraud")] {
            record_query(&counter, unix_day, verdict);
        }
        let identifiers = counter.list_pending_hits()[0].list_flagged_identifiers();
        assert_eq!(
            Vec::from_iter(identifiers.iter().map(|id| id.value())),
            ["d-2"]
        );
        record_query(&counter, 5, "suspicious");
        counter.attribute_hits(&[false, true]);
        assert_eq!(list_counts(&counter), [(4, [1, 1, 1]), (5, [3, 2, 0])]);
        assert_eq!(counter.list_pending_hits().len(), 1);
    }

    #[test]
    fn hits_beyond_the_memory_limit_are_counted_but_not_kept() {
        let counter = VerdictCounter::default();
        (0..60_000).for_each(|_| record_query(&counter, 1, "suspicious"));
        let pending_count = counter.list_pending_hits().len();
        assert!((20_000..60_000).contains(&pending_count));
        counter.attribute_hits(&vec![true; pending_count]);
        record_query(&counter, 1, "suspicious");
        assert_eq!(counter.list_pending_hits().len(), 1);
        assert_eq!(
            list_counts(&counter),
            [(1, [60_001, 60_001, pending_count as u64])]
        );
    }
}
