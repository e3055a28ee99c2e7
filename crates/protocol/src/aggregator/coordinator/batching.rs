//! Admits queries, gathers them into batches, and passes closed batches to the proposer.

use super::takeover::Origin;
use super::{Coordinator, PAUSE_THRESHOLD};
use crate::aggregator::collection::{Collection, Context, PendingQuery};
use crate::aggregator::proposer::QUERY_LIFETIME;
use crate::aggregator::quotas::Resource;
use crate::message::{MAX_BATCH_TOKENS, MemberQuery, Outbox, Rejection};
use crate::query::{MAX_FUTURE_MS, MAX_IDENTIFIERS};
use crate::time::{MILLISECOND, Micros, Now};

/// How late a tick is on an idle machine.
const TIMER_SLACK: Micros = 2 * MILLISECOND;
/// The batch interval for the queries of a failed coordinator, which have no time to spare.
const RESCUE_BATCH_INTERVAL: Micros = 4 * MILLISECOND;
/// How much slower than at its best the median member must answer to show a queue.
const QUEUE_THRESHOLD: Micros = 6 * MILLISECOND;
/// The time without a batch after which the next one goes to two nodes of each member. A stall that
/// began meanwhile is unknown, and at such a rate the frames cost little.
const SPARSE_BATCH_GAP: Micros = 25 * MILLISECOND;
/// The most queries in a batch.
const MAX_BATCH_QUERIES: usize = MAX_BATCH_TOKENS / MAX_IDENTIFIERS;

impl Coordinator {
    pub(super) fn admit_query(
        &mut self,
        mut query: MemberQuery,
        origin: Origin,
        now: Now,
    ) -> Result<(), Rejection> {
        let key = query.get_key();
        let MemberQuery {
            member,
            node,
            ref submit,
        } = query;
        if self.proposer.join_query(key, node, submit) {
            return Ok(());
        }
        if now.monotonic >= submit.expires_at {
            return Err(Rejection::Overloaded);
        }
        let newest = self.versions.get_newest();
        let version = self
            .versions
            .get_current(submit.manifest_version, now.monotonic);
        let querier_index = version.and_then(|version| version.consortium.get_member_index(member));
        let unix_ms = self.get_committee_unix_ms(now).unwrap_or(now.unix_ms);
        let is_servable = self.is_coordinating(now.monotonic)
            && key.select_committee(&newest.manifest) == self.position.committee
            && key.query_id.get_timestamp_ms() <= unix_ms.saturating_add(2 * MAX_FUTURE_MS);
        let querier_index = querier_index
            .filter(|_| is_servable)
            .ok_or(Rejection::Unavailable)?;

        // Half of the limit is open to anybody. The other half is reserved in equal shares.
        let limit = self.tuning.coordinator_query_limit as usize;
        let (total_count, member_count) = self.proposer.count_queries(member);
        if total_count >= limit / 2
            && member_count >= (limit / 2).div_ceil(newest.manifest.members.len())
        {
            return Err(Rejection::Overloaded);
        }
        // The first coordinator's prepare has already been debited.
        if origin == Origin::Gateway
            && !self
                .quotas
                .try_charge(newest, member, Resource::Queries, 1, now.monotonic)
        {
            return Err(Rejection::QuotaExceeded);
        }
        self.queue_handoffs(&query);
        if submit.failed_coordinators & self.proposer.failed_peers != 0 && !self.is_isolated() {
            self.next_batch_at = self
                .next_batch_at
                .min(self.last_batch_at + RESCUE_BATCH_INTERVAL);
        }
        let prepare_at = (submit.failed_coordinators != 0)
            .then(|| self.plan_rescue(&mut query, origin, now.monotonic));
        self.proposer
            .start_query(key, node, &query.submit, prepare_at, now.monotonic);
        self.pending_cut_off = self.pending_cut_off.min(query.submit.cut_off);
        let pending = self
            .pending
            .entry(query.submit.manifest_version)
            .or_default();
        pending.push(PendingQuery {
            querier_index,
            query,
        });
        if pending.len() >= MAX_BATCH_QUERIES {
            self.next_batch_at = now.monotonic;
        }
        Ok(())
    }

    /// Larger batches cost less per query, so the interval grows with the query rate or the
    /// queueing time, by up to `batch_interval_ms`, and with the number of members.
    fn get_batch_interval(&self) -> Micros {
        let queue_time = Micros::from(self.get_queue_time()).saturating_sub(TIMER_SLACK);
        let extension = if self.tuning.adaptive_intervals {
            (2 * queue_time)
                .max(self.load_meter.rate.get_batch_extension())
                .min(self.get_base_interval())
        } else {
            0
        };
        self.tuning
            .get_batch_interval(self.versions.get_newest().manifest.members.len())
            + extension
    }

    fn get_base_interval(&self) -> Micros {
        Micros::from(self.tuning.batch_interval_ms) * MILLISECOND
    }

    /// Returns whether extra batch frames are affordable: neither threads nor links show a queue.
    fn has_spare_capacity(&self) -> bool {
        self.get_batch_interval() == self.get_base_interval()
            && self.responders.common_delay + self.scoring_times.excess < QUEUE_THRESHOLD
    }

    /// A batch is due after its interval, or after half of it if a query is about to miss k members.
    fn is_batch_due(&self, now: Micros) -> bool {
        let is_urgent = || {
            now >= self.last_batch_at + self.get_base_interval() / 2
                && self.next_batch_at + self.scoring_times.quorum > self.pending_cut_off
                && self.has_spare_capacity()
        };
        !self.pending.is_empty() && (now >= self.next_batch_at || is_urgent())
    }

    pub(super) fn send_due_batches(&mut self, now: Now, outbox: &mut Outbox) {
        if !self.is_batch_due(now.monotonic) {
            return;
        }
        let is_sparse =
            now.monotonic >= self.last_batch_at + self.get_batch_interval() + SPARSE_BATCH_GAP;
        let duplication_threshold = if is_sparse {
            0
        } else if self.has_spare_capacity() {
            self.scoring_times.far
        } else {
            Micros::MAX
        };
        self.send_batches(duplication_threshold, now, outbox);
    }

    /// Sends the pending queries. Members whose response time is at least `duplication_threshold` are
    /// asked at two nodes.
    pub(super) fn send_batches(
        &mut self,
        duplication_threshold: Micros,
        now: Now,
        outbox: &mut Outbox,
    ) {
        self.pending_cut_off = Micros::MAX;
        self.last_batch_at = now.monotonic;
        self.next_batch_at = now.monotonic + self.get_batch_interval();
        let unix_ms = self.get_committee_unix_ms(now).unwrap_or(now.unix_ms);
        let first_batch_id = self.next_batch_id;
        for (manifest_version, mut queries) in std::mem::take(&mut self.pending) {
            let Some(version) = self.versions.get(manifest_version) else {
                continue;
            };
            // After a pause, a pending query can outlive its proposer state and be admitted again.
            queries.sort_by_key(|pending| pending.query.get_key());
            queries.dedup_by_key(|pending| pending.query.get_key());

            // A takeover admits more queries at once than a member accepts in one batch.
            while !queries.is_empty() {
                let remainder = queries.split_off(queries.len().min(MAX_BATCH_QUERIES));
                let batch_id = self.next_batch_id;
                self.next_batch_id += 1;
                let collection = Collection::new(
                    batch_id,
                    version.clone(),
                    std::mem::replace(&mut queries, remainder),
                    duplication_threshold,
                    unix_ms,
                    now.monotonic,
                );
                self.collections.insert(batch_id, collection);
            }
        }
        self.proposer.send_prepares(now.monotonic, outbox);
        self.send_handoffs(now.monotonic, outbox);
        self.poll_collections(first_batch_id..=self.next_batch_id, now.monotonic, outbox);
    }

    pub(super) fn poll_collections(
        &mut self,
        batch_ids: std::ops::RangeInclusive<u64>,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        let mut context = Context {
            responders: &mut self.responders,
            absences: &self.absences,
            tuning: &self.tuning,
            usual_time: self.scoring_times.usual,
            may_refuse: self.peers.is_warm(now)
                && now >= self.caught_up_at
                && now < self.next_tick_at + PAUSE_THRESHOLD,
            now,
            outbox,
        };
        let finished = self.collections.extract_if(batch_ids, |_, collection| {
            if now >= collection.created_at + QUERY_LIFETIME {
                return true;
            }
            for group in collection.poll(&mut context) {
                self.proposer.handle_values(group, now, context.outbox);
            }
            collection.is_finished()
        });
        finished.for_each(drop);
    }
}
