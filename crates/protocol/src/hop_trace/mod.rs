//! The hop trace: when sampled queries, batches and OPRF requests pass each node, and what each query's gateway and
//! coordinator last did for it. It holds no identifier, token, level, share or verdict.
//!
//! The recorder is global to the process, because jobs, codecs and the disk's thread all add to it. The driver gives
//! it a clock, and nothing reads it back, so the state machines stay deterministic. While it is off, each hook
//! costs one relaxed load.

mod events;
mod messages;
mod recording;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use serde::{Deserialize, Serialize};

pub use self::events::*;
pub(crate) use self::messages::{mark_message, record_received};
pub use self::recording::{EVENT_MARGIN, MachineUse, Recording};
use crate::query::QueryId;
use crate::time::Micros;

/// The most bytes of events in one recording: about 100 s of a coordinator with 10,000 queries/s.
pub const MAX_EVENT_BYTES: usize = 64 << 20;

/// The sample period, or 0 while the trace is off.
static SAMPLE_PERIOD: AtomicU32 = AtomicU32::new(0);
static RECORDER: Mutex<Option<Recorder>> = Mutex::new(None);

/// Returns the number by which all nodes name `query_id` in their traces.
pub fn hash_query_id(query_id: QueryId) -> u64 {
    let bits = u128::from_be_bytes(query_id.0);
    mix_bits((bits >> 64) as u64) ^ bits as u64
}

/// The finalizer of SplitMix64. Batch IDs and timestamps are consecutive, and would fall in step with a period.
fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

/// Returns whether the query hash, batch ID or request ID `id` is the one in `period` that every node traces.
pub fn is_in_sample(id: u64, period: u32) -> bool {
    period != 0 && mix_bits(id).is_multiple_of(period.into())
}

/// Returns whether the trace is on, and samples `id`.
pub fn is_sampled(id: u64) -> bool {
    is_in_sample(id, SAMPLE_PERIOD.load(Relaxed))
}

/// Returns whether the trace is on.
pub fn is_on() -> bool {
    SAMPLE_PERIOD.load(Relaxed) != 0
}

/// What a node has received of one kind of message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageCounts {
    /// The frames that start with such a message.
    pub frames: u64,
    /// The messages.
    pub messages: u64,
    /// Their encoded size, without framing and TLS.
    pub bytes: u64,
}

impl std::ops::AddAssign for MessageCounts {
    fn add_assign(&mut self, other: Self) {
        self.frames += other.frames;
        self.messages += other.messages;
        self.bytes += other.bytes;
    }
}

/// The events of one node, in the order of their times on its monotonic clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventLog {
    /// For each event, the time since the previous one and then the event, in postcard.
    #[serde(with = "crate::message::packed")]
    bytes: Vec<u8>,
    last_time: Micros,
    /// The time from which events were dropped, because the log had reached [`MAX_EVENT_BYTES`].
    pub full_at: Option<Micros>,
}

impl EventLog {
    /// Adds `event`, unless the log is full.
    pub fn push_event(&mut self, time: Micros, event: &Event) {
        if self.bytes.len() >= MAX_EVENT_BYTES {
            self.full_at.get_or_insert(time);
            return;
        }
        let entry = (time.saturating_sub(self.last_time), event);
        self.last_time += entry.0;
        postcard::to_extend(&entry, &mut self.bytes).expect("an event is serializable");
    }

    /// Decodes the events with their times, up to any that is malformed.
    pub fn iter_events(&self) -> impl Iterator<Item = (Micros, Event)> {
        let (mut bytes, mut time) = (&self.bytes[..], 0_u64);
        std::iter::from_fn(move || {
            let ((interval, event), rest) = postcard::take_from_bytes(bytes).ok()?;
            (bytes, time) = (rest, time.checked_add(interval)?);
            Some((time, event))
        })
    }
}

struct Recorder {
    read_clock: fn() -> Micros,
    log: EventLog,
    /// By protocol or role, and kind.
    counts: foldhash::HashMap<[&'static str; 2], MessageCounts>,
}

fn lock_recorder() -> MutexGuard<'static, Option<Recorder>> {
    RECORDER.lock().expect("no holder of the lock panics")
}

/// Starts a recording, and discards any earlier one.
pub fn start_recording(period: NonZeroU32, read_clock: fn() -> Micros) {
    let log = EventLog {
        // Pages that no event has used take no memory, and growing would copy the log within a step.
        bytes: Vec::with_capacity(MAX_EVENT_BYTES + (1 << 20)),
        ..EventLog::default()
    };
    let _earlier = lock_recorder().replace(Recorder {
        read_clock,
        log,
        counts: Default::default(),
    });
    SAMPLE_PERIOD.store(period.get(), Relaxed);
}

/// Ends the recording, and returns its events.
pub fn stop_recording() -> EventLog {
    SAMPLE_PERIOD.store(0, Relaxed);
    let recorder = lock_recorder().take();
    recorder.map(|recorder| recorder.log).unwrap_or_default()
}

/// Returns what the node has received since the last call, by kind.
pub fn take_message_counts() -> BTreeMap<String, MessageCounts> {
    let counts = (lock_recorder().as_mut()).map(|recorder| std::mem::take(&mut recorder.counts));
    let counts = counts.into_iter().flatten();
    counts
        .map(|(kind, counts)| (kind.join("."), counts))
        .collect()
}

fn update_recorder<T>(update: impl FnOnce(&mut Recorder) -> T) -> Option<T> {
    is_on().then(|| lock_recorder().as_mut().map(update))?
}

/// Reads the monotonic clock, if the trace is on.
pub(crate) fn read_time() -> Option<Micros> {
    update_recorder(|recorder| (recorder.read_clock)())
}

/// Records the result of `create_event` at the present time, if the trace is on.
pub fn record_event(create_event: impl FnOnce() -> Event) {
    if is_on() {
        let event = create_event();
        update_recorder(|recorder| recorder.log.push_event((recorder.read_clock)(), &event));
    }
}

/// Counts a received message of `kind`, if the trace is on.
pub fn count_message(kind: [&'static str; 2], byte_count: usize, starts_frame: bool) {
    update_recorder(|recorder| {
        *recorder.counts.entry(kind).or_default() += MessageCounts {
            frames: starts_frame.into(),
            messages: 1,
            bytes: byte_count as u64,
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_ids_are_sampled_at_the_period_but_not_in_step_with_it() {
        let sampled = Vec::from_iter((0..160_000).filter(|&id| is_in_sample(id, 16)));
        assert!(
            (9_500..10_500).contains(&sampled.len()),
            "{}",
            sampled.len()
        );
        let even_count = sampled.iter().filter(|id| *id % 2 == 0).count();
        assert!((4_500..5_500).contains(&even_count), "{even_count}");
        assert!(!is_in_sample(0, 0));
    }

    #[test]
    fn a_full_log_keeps_its_events_and_says_when_it_dropped_the_first() {
        let (mut log, event) = (EventLog::default(), Event::Proposed(vec![u64::MAX; 10_000]));
        (1..=1_000).for_each(|time| log.push_event(10 * time, &event));
        assert!((MAX_EVENT_BYTES..MAX_EVENT_BYTES + 101_000).contains(&log.bytes.len()));
        let last = log.iter_events().last().unwrap();
        assert_eq!((log.full_at, last.1), (Some(last.0 + 10), event));
    }
}
