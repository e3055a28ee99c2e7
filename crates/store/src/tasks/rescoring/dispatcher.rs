//! Decides which identifiers share a call, and which node's instance of the service gets it.
//!
//! This module has no I/O, and its state may be lost at any time: the rows stay due in the queue.
//!
//! A failed call says nothing of its cause, which may be one identifier or the instance. So its batch
//! is split, and no part is sent before a *control call* for one identifier has succeeded. During an
//! outage, only control calls fail. An overdue call is handled like a failed one while it continues,
//! so an identifier on which the service hangs holds no other until the timeout.
//!
//! An instance can pass a control call and still be at fault, so every retry goes to the next one.
//! Live changes have limits of their own, so no backlog delays them.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use itertools::Itertools;
use nilhaven_scoring::CallFailure;

use crate::state::scoring::job::{ControlCandidate, Job};

pub(super) const MAX_BATCH_SIZE: usize = 1000;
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
/// A control call has succeeded between two outages of one batch, so the last counts as an error.
const MAX_OUTAGES_PER_BATCH: u8 = 2;
/// The first and the longest delay after a failed control call.
const CONTROL_DELAYS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(1));

pub(super) type CallId = u64;

impl Job {
    pub(crate) fn is_failing(&self) -> bool {
        self.failure_count > 0
    }
}

/// A call that the driver must make, and whose result it must pass to [`Dispatcher::handle_result`].
pub(super) struct CallRequest {
    pub id: CallId,
    pub node: u8,
    pub content: CallContent,
}

pub(super) enum CallContent {
    Batch(Vec<u64>),
    /// One identifier that is not known to fail.
    Control(ControlCandidate),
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
    /// One identifier of a failing [`Job`].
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
    is_live: bool,
    /// The index of the instance that gets it, unless that is down.
    instance_index: usize,
    outage_count: u8,
    /// Whether the previous call may have blocked a thread of the service, or made it exit.
    may_block: bool,
    /// The batch needs an instance at which a call with at least this ID has succeeded.
    min_success_id: CallId,
}

struct Call {
    instance_index: usize,
    /// `None` in a control call.
    batch: Option<Batch>,
    started_at: Instant,
    is_overdue: bool,
}

impl Call {
    /// Returns whether the call has been handled like a failed one. Its levels count if they are the first.
    fn is_replaced(&self) -> bool {
        self.is_overdue && !(self.batch.as_ref()).is_some_and(|batch| batch.class.is_last_call())
    }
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

    /// Returns how many further jobs that are not failing, with [`Job::is_live`], the dispatcher takes.
    pub(super) fn get_capacity(&self, is_live: bool) -> usize {
        let is_full = self.count_waiting(Class::New, is_live) > 0
            || [Class::Part, Class::Suspect]
                .iter()
                .any(|&class| self.count_waiting(class, is_live) >= MAX_WAITING_BATCHES);
        if is_full { 0 } else { self.batch_size }
    }

    /// Returns how many further failing jobs the dispatcher takes.
    pub(super) fn get_failing_capacity(&self) -> usize {
        PART_COUNT.saturating_sub(self.count_waiting(Class::Failing, false))
    }

    fn count_waiting(&self, class: Class, is_live: bool) -> usize {
        let is_counted = |batch: &&Batch| (batch.class, batch.is_live) == (class, is_live);
        self.waiting.iter().filter(is_counted).count()
    }

    /// Ignores the jobs that it has already.
    pub(super) fn add_jobs(&mut self, mut jobs: Vec<Job>) {
        jobs.retain(|job| !self.jobs.contains_key(&job.hash));
        let mut batches = BTreeMap::<_, Vec<u64>>::new();
        for job in jobs {
            self.jobs.insert(job.hash, self.next_call_id);
            let mut nodes = self.instances.iter().map(|instance| Some(instance.node));
            let preferred_index = nodes.position(|node| node == job.preferred_node);
            // Two instances have failed before the first retry.
            let retry_count = usize::from(job.failure_count) + usize::from(job.is_failing());
            let instance_index = preferred_index.unwrap_or(0) + retry_count;
            let failing_hash = job.is_failing().then_some(job.hash);
            let key = (failing_hash, job.is_live, instance_index);
            batches.entry(key).or_default().push(job.hash);
        }
        for ((failing_hash, is_live, instance_index), hashes) in batches {
            self.waiting.push_back(Batch {
                hashes,
                class: failing_hash.map_or(Class::New, |_| Class::Failing),
                is_live,
                instance_index,
                outage_count: 0,
                may_block: false,
                min_success_id: failing_hash.map_or(0, |_| self.next_call_id),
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
                    && self.has_room(index, &batch)
                {
                    let content = CallContent::Batch(batch.hashes.clone());
                    requests.push(self.start_call(index, Some(batch), content, now));
                    continue;
                }
            }
            self.waiting.push_back(batch);
        }
        for index in needs_control.into_iter().positions(|is_needed| is_needed) {
            let instance = &self.instances[index];
            let is_control = |call: &&Call| call.instance_index == index && call.batch.is_none();
            let mut controls = self.calls.values().filter(is_control);
            if now >= instance.next_control_at
                && controls.clone().count() < MAX_CONTROL_CALLS_PER_INSTANCE
                && controls.all(|call| call.is_overdue)
            {
                let content = CallContent::Control(self.select_control_candidate(index));
                requests.push(self.start_call(index, None, content, now));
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
                self.record_success(call.instance_index, id);
                let (duration, (longest, ended_at)) = (now - call.started_at, self.longest_call);
                if duration > longest || now > ended_at + CALL_DURATION_WINDOW {
                    self.longest_call = (duration, now);
                }
                if class == Some(Class::New) {
                    self.batch_size = MAX_BATCH_SIZE.min(self.batch_size + self.batch_size / 8);
                }
            }
            // Without an identifier for a control call, nothing could end the wait for one.
            CallResult::Empty if class.is_none() => self.record_success(call.instance_index, id),
            CallResult::Empty => {}
            CallResult::Failed(failure) => {
                if !self.handle_failure(&call, failure, now) {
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

    /// Returns whether `failure` counts against the identifier of `call`.
    fn handle_failure(&mut self, call: &Call, failure: CallFailure, now: Instant) -> bool {
        let class = call.batch.as_ref().map(|batch| batch.class);
        if failure == CallFailure::Timeout && class == Some(Class::New) {
            self.batch_size = PART_COUNT.max(self.batch_size / 2);
        }
        let is_outage = failure == CallFailure::Outage;
        let is_down = is_outage || (class.is_none() && !call.is_overdue);
        self.record_failure(call.instance_index, is_down, now);
        match &call.batch {
            _ if call.is_replaced() => {}
            // Another instance may pass a control call with the same identifier.
            None if is_outage && self.is_any_instance_up() => {}
            Some(batch) if is_outage && batch.outage_count + 1 < MAX_OUTAGES_PER_BATCH => {
                self.waiting.push_back(Batch {
                    outage_count: batch.outage_count + 1,
                    min_success_id: self.next_call_id,
                    ..batch.clone()
                });
            }
            Some(batch) if batch.class.is_last_call() => return true,
            batch => self.suspect_content(batch.as_ref(), call.instance_index, failure.is_costly()),
        }
        false
    }

    fn handle_overdue_calls(&mut self, now: Instant) {
        let delay = MIN_OVERDUE_DELAY.max(2 * self.longest_call.0);
        let mut overdue_calls = Vec::new();
        for call in self.calls.values_mut() {
            if !call.is_overdue && now >= call.started_at + delay {
                call.is_overdue = true;
                overdue_calls.push((call.instance_index, call.batch.clone(), call.is_replaced()));
            }
        }
        for (index, batch, is_replaced) in overdue_calls {
            self.record_failure(index, batch.is_none(), now);
            if is_replaced {
                self.suspect_content(batch.as_ref(), index, true);
            }
        }
    }

    /// Splits `batch`, which has failed at the instance `index`, or replaces the identifier of control calls.
    fn suspect_content(&mut self, batch: Option<&Batch>, index: usize, may_block: bool) {
        let is_suspect = |hash: &mut u64| batch.is_none_or(|batch| batch.hashes == [*hash]);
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
                is_live: batch.is_live,
                instance_index: index + 1,
                outage_count: 0,
                may_block,
                min_success_id: self.next_call_id,
            });
        }
    }

    fn record_success(&mut self, index: usize, id: CallId) {
        let instance = &mut self.instances[index];
        instance.last_success_id = instance.last_success_id.max(id);
        instance.failure_count = 0;
    }

    fn record_failure(&mut self, index: usize, is_down: bool, now: Instant) {
        let instance = &mut self.instances[index];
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

    fn is_any_instance_up(&self) -> bool {
        (self.instances.iter()).any(|instance| instance.failure_count == 0)
    }

    /// Returns the index of the first instance that is not down, cyclically from that of `batch`.
    fn select_instance(&self, batch: &Batch) -> Option<usize> {
        let count = self.instances.len();
        let mut indexes = (0..count).map(|offset| (batch.instance_index + offset) % count);
        indexes.find(|&index| self.instances[index].failure_count == 0)
    }

    fn has_room(&self, index: usize, batch: &Batch) -> bool {
        let calls = (self.calls.values()).filter(|call| call.instance_index == index);
        let mut batches = calls.filter_map(|call| Some((call.batch.as_ref()?, call)));
        let is_limited = |(other, call): &(&Batch, &Call)| {
            (other.class, other.is_live) == (batch.class, batch.is_live) && !call.is_replaced()
        };
        // A suspect that waited behind another, or lost its connection with it, would be blamed.
        // An overdue call with the same identifier may only be slow.
        let excludes_suspect = |(other, call): (&Batch, &Call)| {
            other.hashes == batch.hashes
                || (other.class == Class::Suspect
                    && (other.may_block || batch.may_block)
                    && !call.is_overdue)
        };
        batches.clone().filter(is_limited).count() < batch.class.get_call_limit()
            && (batch.class == Class::New || batches.clone().count() < MAX_CALLS_PER_INSTANCE)
            && !(batch.class == Class::Suspect && batches.any(excludes_suspect))
    }

    /// Without a recently scored identifier, it alternates between all kinds of candidates, because the
    /// service may fail on nearly every identifier.
    fn select_control_candidate(&self, index: usize) -> ControlCandidate {
        if let Some(hash) = self.control_hash {
            return ControlCandidate::Hash(hash);
        }
        let attempt = self.instances[index].failure_count as usize + index;
        let select_waiting = |is_live| {
            let batches = self.waiting.iter().rev();
            let hashes = (batches.filter(move |batch| batch.is_live == is_live))
                .flat_map(|batch| batch.hashes.iter().copied());
            let position = (attempt / 5).checked_rem(hashes.clone().count())?;
            hashes.into_iter().nth(position).map(ControlCandidate::Hash)
        };
        let candidate = match attempt % 5 {
            1 => Some(ControlCandidate::LastScored),
            2 => Some(ControlCandidate::LastChanged),
            3 => select_waiting(true),
            4 => select_waiting(false),
            _ => None,
        };
        candidate.unwrap_or(ControlCandidate::Random)
    }

    fn start_call(
        &mut self,
        instance_index: usize,
        batch: Option<Batch>,
        content: CallContent,
        now: Instant,
    ) -> CallRequest {
        let (id, node) = (self.next_call_id, self.instances[instance_index].node);
        self.next_call_id += 1;
        self.calls.insert(
            id,
            Call {
                instance_index,
                batch,
                started_at: now,
                is_overdue: false,
            },
        );
        CallRequest { id, node, content }
    }
}
