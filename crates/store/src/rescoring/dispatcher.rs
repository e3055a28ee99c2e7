//! Decides which identifiers share a call, and which node's instance of the service gets it.
//!
//! This module has no I/O, and its state may be lost at any time: the rows stay due in the queue.
//!
//! A failed call says nothing of its cause, which may be one identifier or the instance. So its batch
//! is split, and no part is sent before a *control call* for one identifier has succeeded. During an
//! outage, only control calls fail. An overdue call is handled like a failed one while it continues,
//! so an identifier on which the service hangs holds no other until the timeout.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use itertools::Itertools;
use nilhaven_scoring::CallFailure;

const MAX_BATCH_SIZE: usize = 1000;
/// Two splits isolate an identifier of the largest batch.
const PART_COUNT: usize = 32;
const _: () = assert!(PART_COUNT * PART_COUNT >= MAX_BATCH_SIZE);
/// With this many waiting batches of one class, the dispatcher takes no further jobs for it.
const MAX_WAITING_BATCHES: usize = 1024;
/// A call is overdue after this time, or after twice the longest recent call that succeeded.
const MIN_OVERDUE_DELAY: Duration = Duration::from_secs(1);
const CALL_DURATION_WINDOW: Duration = Duration::from_secs(120);
/// With this many calls at one instance, overdue ones included, it gets only new batches.
const MAX_CALLS_PER_INSTANCE: usize = 32;
const MAX_CONTROL_CALLS_PER_INSTANCE: usize = 2;
/// The first and the longest delay after a failed control call.
const CONTROL_DELAYS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(1));

pub(super) type CallId = u64;

/// An identifier to score.
#[derive(Clone, Copy)]
pub(crate) struct Job {
    /// Its search hash.
    pub hash: u64,
    pub preferred_node: Option<u8>,
    /// Whether its last call has failed for it alone.
    pub is_failing: bool,
}

/// A call that the driver must make, and whose result it must pass to [`Dispatcher::handle_result`].
pub(super) struct CallRequest {
    pub id: CallId,
    pub node: u8,
    pub content: CallContent,
}

pub(super) enum CallContent {
    Batch(Vec<u64>),
    /// One identifier that is not known to fail: the first from this hash on, or from a random one.
    Control(Option<u64>),
}

#[derive(Clone, Copy)]
pub(super) enum CallResult {
    /// The service has scored every identifier, of which one has this hash.
    Scored(u64),
    /// No identifier had a report to score, so the service was not called.
    Empty,
    Failed(CallFailure),
}

/// Each class has its own limit of calls that are not overdue, so that none waits for another.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    New,
    /// A part of a batch whose call has failed or is overdue.
    Part,
    /// One identifier whose call has failed or is overdue. Another failure counts against it.
    Suspect,
    /// One identifier with [`Job::is_failing`].
    Failing,
}

impl Class {
    fn get_call_limit(self) -> usize {
        match self {
            Self::New | Self::Failing => 2,
            Self::Part | Self::Suspect => 4,
        }
    }

    /// Returns whether the result of a call is final for its identifier.
    fn is_last_call(self) -> bool {
        matches!(self, Self::Suspect | Self::Failing)
    }
}

#[derive(Clone)]
struct Batch {
    hashes: Vec<u64>,
    class: Class,
    preferred_node: Option<u8>,
    /// The batch needs an instance at which a call with at least this ID has succeeded.
    min_success_id: CallId,
}

struct Call {
    node: u8,
    /// `None` in a control call.
    batch: Option<Batch>,
    started_at: Instant,
    /// Whether the call has been handled like a failed one. Its levels count if they are the first.
    is_overdue: bool,
}

struct Instance {
    node: u8,
    last_success_id: CallId,
    /// The ID of the first call after the last failure.
    min_success_id: CallId,
    /// Outages and failed control calls since the last success. With any, the instance counts as down.
    failure_count: u32,
    next_control_at: Instant,
}

pub(super) struct Dispatcher {
    /// In order of preference.
    instances: Vec<Instance>,
    /// The hash of each unfinished job, with the ID of the first call that can finish it.
    jobs: HashMap<u64, CallId>,
    waiting: VecDeque<Batch>,
    calls: BTreeMap<CallId, Call>,
    next_call_id: CallId,
    /// An identifier that the service has recently scored.
    control_hash: Option<u64>,
    batch_size: usize,
    /// The longest recent call that succeeded, and when it ended.
    longest_call: (Duration, Instant),
}

impl Dispatcher {
    /// `nodes` are in order of preference.
    pub(super) fn new(nodes: impl IntoIterator<Item = u8>, now: Instant) -> Self {
        let create_instance = |node| Instance {
            node,
            last_success_id: 0,
            min_success_id: 0,
            failure_count: 0,
            next_control_at: now,
        };
        Self {
            instances: nodes.into_iter().map(create_instance).collect(),
            jobs: HashMap::new(),
            waiting: VecDeque::new(),
            calls: BTreeMap::new(),
            next_call_id: 1,
            control_hash: None,
            batch_size: MAX_BATCH_SIZE,
            longest_call: (Duration::ZERO, now),
        }
    }

    pub(super) fn iter_hashes(&self) -> impl Iterator<Item = u64> {
        self.jobs.keys().copied()
    }

    /// Returns how many further jobs with the given [`Job::is_failing`] the dispatcher takes.
    pub(super) fn get_capacity(&self, is_failing: bool) -> usize {
        let count_waiting = |class| {
            self.waiting
                .iter()
                .filter(|batch| batch.class == class)
                .count()
        };
        if is_failing {
            return PART_COUNT.saturating_sub(count_waiting(Class::Failing));
        }
        let is_full = count_waiting(Class::New) > 0
            || [Class::Part, Class::Suspect]
                .iter()
                .any(|&class| count_waiting(class) >= MAX_WAITING_BATCHES);
        if is_full { 0 } else { self.batch_size }
    }

    /// Ignores the jobs that it has already.
    pub(super) fn add_jobs(&mut self, mut jobs: Vec<Job>) {
        jobs.retain(|job| !self.jobs.contains_key(&job.hash));
        let mut batches = BTreeMap::<_, Vec<u64>>::new();
        for job in jobs {
            self.jobs.insert(job.hash, self.next_call_id);
            let key = (job.is_failing.then_some(job.hash), job.preferred_node);
            batches.entry(key).or_default().push(job.hash);
        }
        for ((failing_hash, preferred_node), hashes) in batches {
            let class = failing_hash.map_or(Class::New, |_| Class::Failing);
            let min_success_id = failing_hash.map_or(0, |_| self.next_call_id);
            self.waiting.push_back(Batch {
                hashes,
                class,
                preferred_node,
                min_success_id,
            });
        }
    }

    /// Returns the calls to start. The driver calls it after each event, and periodically.
    pub(super) fn poll_calls(&mut self, now: Instant) -> Vec<CallRequest> {
        self.handle_overdue_calls(now);
        let mut requests = Vec::new();
        let mut needs_control = Vec::from_iter(
            (self.instances.iter())
                .map(|instance| instance.last_success_id < instance.min_success_id),
        );
        for mut batch in std::mem::take(&mut self.waiting) {
            batch.hashes.retain(|hash| self.jobs.contains_key(hash));
            if batch.hashes.is_empty() {
                continue;
            }
            if let Some(index) = self.select_instance(&batch) {
                let instance = &self.instances[index];
                needs_control[index] |= instance.last_success_id < batch.min_success_id;
                if instance.last_success_id >= instance.min_success_id.max(batch.min_success_id)
                    && self.has_room(instance.node, &batch)
                {
                    let content = CallContent::Batch(batch.hashes.clone());
                    requests.push(self.start_call(instance.node, Some(batch), content, now));
                    continue;
                }
            }
            self.waiting.push_back(batch);
        }
        for index in needs_control.into_iter().positions(|is_needed| is_needed) {
            let instance = &self.instances[index];
            let is_control = |call: &&Call| call.node == instance.node && call.batch.is_none();
            let mut controls = self.calls.values().filter(is_control);
            if now >= instance.next_control_at
                && controls.clone().count() < MAX_CONTROL_CALLS_PER_INSTANCE
                && controls.all(|call| call.is_overdue)
            {
                let content =
                    CallContent::Control(self.select_control_hash(instance.failure_count));
                requests.push(self.start_call(instance.node, None, content, now));
            }
        }
        requests
    }

    /// Takes back `hashes`, the last ones of call `id`, which the driver has not sent.
    pub(super) fn return_hashes(&mut self, id: CallId, hashes: Vec<u64>) {
        if let Some(Call {
            batch: Some(batch),
            is_overdue,
            ..
        }) = self.calls.get_mut(&id)
        {
            batch.hashes.truncate(batch.hashes.len() - hashes.len());
            if !*is_overdue && !hashes.is_empty() {
                self.waiting.push_front(Batch { hashes, ..*batch });
            }
        }
    }

    /// Returns the hashes of the jobs that `result` finishes, with a level or with a failure.
    pub(super) fn handle_result(
        &mut self,
        id: CallId,
        result: CallResult,
        now: Instant,
    ) -> Vec<u64> {
        let Some(call) = self.calls.remove(&id) else {
            return Vec::new();
        };
        let class = call.batch.as_ref().map(|batch| batch.class);
        match result {
            CallResult::Scored(hash) => {
                self.control_hash = Some(hash);
                self.record_success(call.node, id);
                let (duration, (longest, ended_at)) = (now - call.started_at, self.longest_call);
                if duration > longest || now > ended_at + CALL_DURATION_WINDOW {
                    self.longest_call = (duration, now);
                }
                if class == Some(Class::New) {
                    self.batch_size = MAX_BATCH_SIZE.min(self.batch_size + self.batch_size / 8);
                }
            }
            // Without an identifier for a control call, nothing could end the wait for one.
            CallResult::Empty if class.is_none() => self.record_success(call.node, id),
            CallResult::Empty => {}
            CallResult::Failed(failure) => {
                if failure == CallFailure::Timeout && class == Some(Class::New) {
                    self.batch_size = PART_COUNT.max(self.batch_size / 2);
                }
                let is_outage = failure == CallFailure::Outage;
                self.record_failure(
                    call.node,
                    is_outage || (class.is_none() && !call.is_overdue),
                    now,
                );
                if call.is_overdue {
                    return Vec::new();
                } else if is_outage {
                    let min_success_id = self.next_call_id;
                    (self.waiting).extend(call.batch.map(|batch| Batch {
                        min_success_id,
                        ..batch
                    }));
                    return Vec::new();
                } else if !class.is_some_and(Class::is_last_call) {
                    self.suspect_content(call.batch);
                    return Vec::new();
                }
            }
        }
        let mut hashes = call.batch.map_or_else(Vec::new, |batch| batch.hashes);
        hashes.retain(|hash| self.jobs.get(hash).is_some_and(|&first_id| first_id <= id));
        for hash in &hashes {
            self.jobs.remove(hash);
        }
        hashes
    }

    fn handle_overdue_calls(&mut self, now: Instant) {
        let delay = MIN_OVERDUE_DELAY.max(2 * self.longest_call.0);
        let mut overdue_calls = Vec::new();
        for call in self.calls.values_mut() {
            let is_last_call = call
                .batch
                .as_ref()
                .is_some_and(|batch| batch.class.is_last_call());
            if !call.is_overdue && !is_last_call && now >= call.started_at + delay {
                call.is_overdue = true;
                overdue_calls.push((call.node, call.batch.clone()));
            }
        }
        for (node, batch) in overdue_calls {
            self.record_failure(node, batch.is_none(), now);
            self.suspect_content(batch);
        }
    }

    /// Splits `batch`, or replaces the identifier of control calls.
    fn suspect_content(&mut self, batch: Option<Batch>) {
        let is_suspect =
            |hash: &mut u64| batch.as_ref().is_none_or(|batch| batch.hashes == [*hash]);
        self.control_hash.take_if(is_suspect);
        let Some(batch) = batch else { return };
        let class = match batch.hashes.len() {
            1 => Class::Suspect,
            _ => Class::Part,
        };
        for hashes in batch.hashes.chunks(batch.hashes.len().div_ceil(PART_COUNT)) {
            self.waiting.push_back(Batch {
                hashes: hashes.to_vec(),
                class,
                preferred_node: batch.preferred_node,
                min_success_id: self.next_call_id,
            });
        }
    }

    fn record_success(&mut self, node: u8, id: CallId) {
        for instance in self
            .instances
            .iter_mut()
            .filter(|instance| instance.node == node)
        {
            instance.last_success_id = instance.last_success_id.max(id);
            instance.failure_count = 0;
        }
    }

    fn record_failure(&mut self, node: u8, is_down: bool, now: Instant) {
        for instance in self
            .instances
            .iter_mut()
            .filter(|instance| instance.node == node)
        {
            // A slow control call must be able to end the wait although it has become overdue.
            if instance.last_success_id >= instance.min_success_id {
                instance.min_success_id = self.next_call_id;
            }
            if is_down {
                let (first_delay, max_delay) = CONTROL_DELAYS;
                let delay = first_delay * (1 << instance.failure_count.min(16));
                instance.next_control_at = now + delay.min(max_delay);
                instance.failure_count = instance.failure_count.saturating_add(1);
            }
        }
    }

    /// Returns the index of the most preferred instance that is not down.
    fn select_instance(&self, batch: &Batch) -> Option<usize> {
        let indexes = self
            .instances
            .iter()
            .positions(|instance| instance.failure_count == 0);
        indexes.min_by_key(|&index| Some(self.instances[index].node) != batch.preferred_node)
    }

    fn has_room(&self, node: u8, batch: &Batch) -> bool {
        let calls = self.calls.values().filter(|call| call.node == node);
        let mut batches = calls.filter_map(|call| Some((call.batch.as_ref()?, call.is_overdue)));
        let is_limited =
            |(other, is_overdue): &(&Batch, bool)| other.class == batch.class && !is_overdue;
        batches.clone().filter(is_limited).count() < batch.class.get_call_limit()
            && (batch.class == Class::New || batches.clone().count() < MAX_CALLS_PER_INSTANCE)
            // The overdue call may only be slow.
            && !(batch.class == Class::Suspect && batches.any(|(other, _)| other.hashes == batch.hashes))
    }

    /// Without a recently scored identifier, it alternates between random and waiting ones.
    fn select_control_hash(&self, failure_count: u32) -> Option<u64> {
        let hashes = self.waiting.iter().rev().flat_map(|batch| &batch.hashes);
        let select_waiting = || {
            let index = (failure_count as usize / 2).checked_rem(hashes.clone().count())?;
            hashes
                .copied()
                .nth(index)
                .filter(|_| failure_count % 2 == 1)
        };
        self.control_hash.or_else(select_waiting)
    }

    fn start_call(
        &mut self,
        node: u8,
        batch: Option<Batch>,
        content: CallContent,
        now: Instant,
    ) -> CallRequest {
        let id = self.next_call_id;
        self.next_call_id += 1;
        self.calls.insert(
            id,
            Call {
                node,
                batch,
                started_at: now,
                is_overdue: false,
            },
        );
        CallRequest { id, node, content }
    }
}
