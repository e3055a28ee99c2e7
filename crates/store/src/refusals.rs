//! Remembers the identifiers that the scoring service refuses, in memory.
//!
//! A changed identifier keeps its unscored row, and is sent again after a delay. One that a sweep
//! passes leaves no replicated trace, so after each sweep the nodes ask each other for their counts.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::time::Duration;

use futures::future::join_all;
use nilhaven_scoring::messages::Item;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::network::messages::Request;
use crate::node::Node;
use crate::replica::Replica;
use crate::storage::schema::Progress;

const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A delay is at least this multiple of the time that the refused call took, so that an identifier
/// on which the service hangs leaves most of the time to the others.
const DELAY_PER_CALL_DURATION: u32 = 10;
const MAX_DELAY_AFTER_SLOW_CALL: Duration = Duration::from_secs(600);

/// When each refused item is sent again. An item whose reports have changed is a new one.
#[derive(Default)]
pub(crate) struct RetrySchedule(HashMap<u64, (Instant, Duration)>);

impl RetrySchedule {
    fn hash_item(&self, item: &Item) -> u64 {
        self.0.hasher().hash_one((&item.token, &item.report_ids))
    }

    pub(crate) fn is_due(&self, item: &Item) -> bool {
        (self.0.get(&self.hash_item(item))).is_none_or(|(due_at, _)| *due_at <= Instant::now())
    }

    pub(crate) fn record_refusal(&mut self, item: &Item, call_duration: Duration) {
        let (now, hash) = (Instant::now(), self.hash_item(item));
        let delay = (self.0.get(&hash)).map_or(MIN_RETRY_DELAY, |(_, delay)| *delay * 2);
        let min_delay = MAX_DELAY_AFTER_SLOW_CALL.min(call_duration * DELAY_PER_CALL_DURATION);
        let delay = delay.min(MAX_RETRY_DELAY).max(min_delay);
        self.0.insert(hash, (now + delay, delay));
    }

    /// Forgets the items that have long been due, and so were scored, changed or retracted.
    pub(crate) fn remove_outdated(&mut self) {
        self.0
            .retain(|_, (due_at, _)| due_at.elapsed() < MAX_RETRY_DELAY);
    }
}

/// The identifiers that one sweep has passed without a level.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SweepRefusals {
    pub request_index: u64,
    pub count: u64,
    pub first_report_id: String,
}

impl SweepRefusals {
    /// Returns whether there are any, in the last complete sweep or a later one.
    fn is_current(&self, progress: &Progress) -> bool {
        let service = progress.service;
        self.count > 0
            && progress.uses_service()
            && (service.rescored_index..=service.request_index).contains(&self.request_index)
    }
}

#[derive(Default)]
pub(crate) struct SweepRecords {
    /// Of the latest sweep in which this node passed an identifier.
    pub local: Mutex<SweepRefusals>,
    /// Of all nodes, in the latest complete sweep about which they have been asked.
    collected: Mutex<SweepRefusals>,
    /// When the first and the last of the consecutive sweeps with refusals ended.
    refusal_period: Mutex<Option<(Instant, Instant)>>,
}

impl SweepRecords {
    pub(crate) fn add_refusals(&self, request_index: u64, count: u64, first_report_id: &str) {
        let mut local = self.local.lock();
        if local.request_index != request_index {
            tracing::warn!(
                report_id = first_report_id,
                "the scoring service refuses an identifier of this report; the sweep passes those that it refuses"
            );
            *local = SweepRefusals {
                request_index,
                count: 0,
                first_report_id: first_report_id.to_owned(),
            };
        }
        local.count += count;
    }

    /// Like the replicated index, but a sweep counts only once [`Self::describe_refusals`] covers it.
    pub(crate) fn get_rescored_index(&self, progress: &Progress) -> u64 {
        let rescored_index = progress.service.rescored_index;
        match progress.uses_service() {
            true => rescored_index.min(self.collected.lock().request_index),
            false => rescored_index,
        }
    }

    pub(crate) fn describe_refusals(&self, progress: &Progress) -> Option<String> {
        let collected = Some(self.collected.lock().clone())
            .filter(|collected| collected.count > 0 && progress.uses_service());
        let local = || Some(self.local.lock().clone()).filter(|local| local.is_current(progress));
        collected.or_else(local).map(|refusals| {
            format!(
                "the scoring service refused {} identifiers in a sweep, the first of them in the report {:?}; they keep their last or provisional levels",
                refusals.count, refusals.first_report_id
            )
        })
    }

    /// Returns for how long sweeps have had refusals, if the last one had any.
    pub(crate) fn get_refusal_duration(&self) -> Option<Duration> {
        self.refusal_period.lock().map(|(first, last)| last - first)
    }
}

/// Asks every node for its refusals whenever a sweep ends.
pub(crate) async fn collect_sweep_refusals(node: &Node, replica: &Replica) {
    let (machine, records) = (&replica.storage.machine, &node.sweep_records);
    loop {
        let collected_index = records.collected.lock().request_index;
        machine
            .wait_for_state(|current| current.progress.service.rescored_index != collected_index)
            .await;
        let progress = machine.inspect_progress(Progress::clone);
        let peers = node.links.list_connected_peers().into_iter();
        let calls = peers
            .filter(|&peer| node.links.has_protocol_4(peer))
            .map(|peer| node.links.call(peer, Request::SweepRefusals, POLL_TIMEOUT));
        let replies = join_all(calls).await.into_iter().flatten();
        let local = records.local.lock().clone();
        let mut collected = SweepRefusals {
            request_index: progress.service.rescored_index,
            ..SweepRefusals::default()
        };
        for refusals in replies
            .chain([local])
            .filter(|reply| reply.is_current(&progress))
        {
            collected.count += refusals.count;
            collected.first_report_id = refusals.first_report_id;
        }
        let (mut period, now) = (records.refusal_period.lock(), Instant::now());
        *period = (collected.count > 0).then(|| (period.map_or(now, |(first, _)| first), now));
        *records.collected.lock() = collected;
    }
}
