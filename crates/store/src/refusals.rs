//! Remembers the identifiers that the scoring service refuses, in memory.
//!
//! A changed identifier keeps its unscored row, and is sent again after a delay. One that a sweep
//! passes leaves no replicated trace, so after each sweep the nodes ask each other for their records.
//! A sweep counts only if those cover every search hash, and is otherwise repeated.

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::join_all;
use nilhaven_scoring::messages::Item;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::network::messages::Request;
use crate::node::Node;
use crate::recovery::history::HistoryError;
use crate::replica::Replica;
use crate::storage::schema::Progress;
use crate::writer::wait_for_publication;

const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long the records of a sweep may be incomplete before it is repeated.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The last complete sweep and the running one.
const MAX_RECORDED_SWEEPS: usize = 2;
const HASH_COUNT: u128 = 1 << u64::BITS;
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

/// A part of one sweep, and the identifiers in it that got no level.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SweepRefusals {
    /// The number of search hashes in the part.
    pub hash_count: u128,
    pub count: u64,
    pub first_report_id: String,
}

impl SweepRefusals {
    pub(crate) fn new(hashes: RangeInclusive<u64>, refused_report_ids: &[String]) -> Self {
        Self {
            hash_count: u128::from(*hashes.end()) + 1 - u128::from(*hashes.start()),
            count: refused_report_ids.len() as u64,
            first_report_id: refused_report_ids.first().cloned().unwrap_or_default(),
        }
    }

    fn add_part(&mut self, part: &Self) {
        if self.count == 0 {
            self.first_report_id.clone_from(&part.first_report_id);
        }
        self.hash_count = self.hash_count.saturating_add(part.hash_count);
        self.count = self.count.saturating_add(part.count);
    }

    fn is_whole_sweep(&self) -> bool {
        self.hash_count == HASH_COUNT
    }
}

/// Sweeps are identified by the log index of their request.
#[derive(Default)]
pub(crate) struct SweepRecords {
    /// The parts of the latest sweeps that this node has scored.
    local: Mutex<BTreeMap<u64, SweepRefusals>>,
    /// The latest sweep of which this node has every part.
    collected: watch::Sender<(u64, SweepRefusals)>,
    /// The latest collected sweep whose levels no standby answer can omit.
    published_index: Mutex<u64>,
    /// When the first and the last of the consecutive sweeps ended that may have had refusals.
    refusal_period: Mutex<Option<(Instant, Instant)>>,
}

impl SweepRecords {
    /// Records a part whose reply has been applied.
    pub(crate) fn record_part(&self, request_index: u64, part: &SweepRefusals) {
        let mut local = self.local.lock();
        // A higher index is from a history that has been replaced.
        local.retain(|&index, _| index <= request_index);
        let refusals = local.entry(request_index).or_default();
        if refusals.count == 0 && part.count > 0 {
            tracing::warn!(
                report_id = part.first_report_id,
                "the scoring service refuses an identifier of this report; the sweep passes those that it refuses"
            );
        }
        refusals.add_part(part);
        if local.len() > MAX_RECORDED_SWEEPS {
            local.pop_first();
        }
    }

    /// Returns the whole sweep if this node has collected it, or else the node's own part.
    pub(crate) fn get_refusals(&self, request_index: u64) -> SweepRefusals {
        let collected = self.collected.borrow().clone();
        match collected {
            (index, refusals) if index == request_index => refusals,
            _ => (self.local.lock().get(&request_index).cloned()).unwrap_or_default(),
        }
    }

    /// Like the replicated index, but a sweep counts only once [`Self::describe_refusals`] covers it
    /// and its levels are published.
    pub(crate) fn get_rescored_index(&self, progress: &Progress) -> u64 {
        let rescored_index = progress.service.rescored_index;
        match progress.uses_service() {
            true => rescored_index.min(*self.published_index.lock()),
            false => rescored_index,
        }
    }

    pub(crate) fn describe_refusals(&self, progress: &Progress) -> Option<String> {
        let service = progress.service;
        let collected = self.collected.borrow().1.clone();
        let running_index = service.sweep.map(|(request_index, _)| request_index);
        let later = [service.rescored_index].into_iter().chain(running_index);
        let mut sweeps = [collected]
            .into_iter()
            .chain(later.map(|index| self.get_refusals(index)));
        let refusals = sweeps.find(|refusals| refusals.count > 0 && progress.uses_service())?;
        Some(format!(
            "the scoring service refused {} identifiers in a sweep, the first of them in the report {:?}; they keep their last or provisional levels",
            refusals.count, refusals.first_report_id
        ))
    }

    /// Returns for how long sweeps may have had refusals, if the last one may have.
    pub(crate) fn get_refusal_duration(&self) -> Option<Duration> {
        self.refusal_period.lock().map(|(first, last)| last - first)
    }

    fn record_outcome(&self, may_have_refusals: bool, ended_at: Instant) {
        let mut period = self.refusal_period.lock();
        let first = period.map_or(ended_at, |(first, _)| first);
        *period = may_have_refusals.then_some((first, ended_at));
    }
}

pub(crate) async fn track_finished_sweeps(node: &Node, replica: &Replica) {
    let collected = node.sweep_records.collected.subscribe();
    tokio::join!(
        collect_sweeps(node, replica),
        publish_sweeps(node, collected)
    );
}

async fn publish_sweeps(node: &Node, mut collected: watch::Receiver<(u64, SweepRefusals)>) {
    let records = &node.sweep_records;
    while collected.changed().await.is_ok() {
        let request_index = collected.borrow_and_update().0;
        // A store that is behind publishes nothing.
        while *records.published_index.lock() != request_index
            && node.history.get_result() != Err(HistoryError::Behind)
            && wait_for_publication(node).await.is_err()
        {
            sleep(POLL_INTERVAL).await;
        }
        *records.published_index.lock() = request_index;
    }
}

/// Collects the nodes' records whenever a sweep ends.
async fn collect_sweeps(node: &Node, replica: &Replica) {
    let machine = &replica.storage.machine;
    let get_index = |progress: &Progress| {
        (progress.uses_service() && !progress.is_in_first_sweep())
            .then_some(progress.service.rescored_index)
    };
    loop {
        let request_index = machine.inspect_progress(get_index);
        let collect = async {
            if let Some(request_index) = request_index {
                collect_sweep(node, request_index).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            () = collect => {}
            _ = machine.wait_for_state(|current| get_index(&current.progress) != request_index) => {}
        }
    }
}

async fn collect_sweep(node: &Node, request_index: u64) {
    let (records, ended_at) = (&node.sweep_records, Instant::now());
    let refusals = loop {
        if let Some(refusals) = fetch_whole_sweep(node, request_index).await {
            break refusals;
        }
        if ended_at.elapsed() > COLLECTION_TIMEOUT {
            records.record_outcome(true, ended_at);
        }
        sleep(POLL_INTERVAL).await;
    };
    records.record_outcome(refusals.count > 0, ended_at);
    records.collected.send_replace((request_index, refusals));
}

/// Returns `None` if a node that scored a part has restarted or is silent.
async fn fetch_whole_sweep(node: &Node, request_index: u64) -> Option<SweepRefusals> {
    let peers = node.links.list_connected_peers().into_iter();
    let calls = peers.chain([node.number]).map(|peer| {
        let request = Request::SweepRefusals { request_index };
        node.links
            .call::<SweepRefusals>(peer, request, POLL_TIMEOUT)
    });
    let mut sum = SweepRefusals::default();
    for part in join_all(calls).await.into_iter().flatten() {
        if part.is_whole_sweep() {
            return Some(part);
        }
        sum.add_part(&part);
    }
    sum.is_whole_sweep().then_some(sum)
}
