//! Agrees on the committee's [`Schedule`]: the lowest-numbered working node plans it, and the others copy it.

use crate::aggregator::position::Position;
use crate::message::Heartbeat;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::timing::estimators::WindowedMinimum;
use crate::timing::{IDLE_HEARTBEAT_INTERVAL, Schedule};

/// The time over which the query rate is measured, and the silence after which a peer's report expires.
const PLANNING_INTERVAL: Micros = 5 * IDLE_HEARTBEAT_INTERVAL / 2;
/// How far a node's slots may drift from the planner's.
const PHASE_TOLERANCE: Micros = MILLISECOND;

/// What a peer's heartbeats say.
#[derive(Clone, Copy, Default)]
struct PeerReport {
    expires_at: Micros,
    decision_time: Option<u32>,
    schedule: Option<Schedule>,
    /// The local monotonic clock less the peer's.
    clock_offset: WindowedMinimum<SECOND, i64>,
}

pub(super) struct Rotation {
    local: usize,
    /// Indexed by aggregator number. The local entry is unused.
    reports: Vec<PeerReport>,
    /// On the local clock.
    pub schedule: Option<Schedule>,
    /// See [`Heartbeat::decision_time`].
    pub decision_time: Option<u32>,
    /// The whole committee's queries since `planned_at`.
    pub query_count: u64,
    /// Their number per second in the last planning interval.
    query_rate: u64,
    planned_at: Micros,
}

impl Rotation {
    pub fn new(position: Position, now: Micros) -> Self {
        Self {
            local: position.aggregator.into(),
            reports: vec![PeerReport::default(); position.aggregator_count.into()],
            schedule: None,
            decision_time: None,
            query_count: 0,
            query_rate: 0,
            planned_at: now,
        }
    }

    /// Takes a heartbeat of `sender`, whose link has a delay of `one_way_time`.
    pub fn handle_heartbeat(
        &mut self,
        sender: u8,
        heartbeat: &Heartbeat,
        one_way_time: Micros,
        now: Micros,
    ) {
        let Some(report) = self.reports.get_mut(usize::from(sender)) else {
            return;
        };
        if now >= report.expires_at {
            // A restarted peer has another clock.
            *report = PeerReport::default();
        }
        let clock_offset = now
            .wrapping_sub(one_way_time)
            .wrapping_sub(heartbeat.now.monotonic);
        report.clock_offset.add_sample(clock_offset as i64, now);
        report.expires_at = now + PLANNING_INTERVAL;
        (report.decision_time, report.schedule) = (heartbeat.decision_time, heartbeat.schedule);
    }

    /// Returns the local monotonic clock less that of `peer`.
    pub fn get_clock_offset(&self, peer: u8) -> Option<i64> {
        self.reports.get(usize::from(peer))?.clock_offset.get()
    }

    /// Lists the number and the decision time of each node that can coordinate.
    pub fn list_candidates(&self, now: Micros) -> impl Iterator<Item = (usize, Micros)> {
        (self.reports.iter().enumerate()).filter_map(move |(number, report)| {
            let time = if number == self.local {
                self.decision_time
            } else {
                report.decision_time.filter(|_| now < report.expires_at)
            };
            Some((number, time?.into()))
        })
    }

    /// Copies or plans the schedule. `get_slot_length` takes the committee's queries per second, and whether it has slots.
    pub fn update_schedule(
        &mut self,
        get_slot_length: impl Fn(u64, bool) -> Option<Micros>,
        now: Micros,
    ) {
        let elapsed = now - self.planned_at;
        if elapsed >= PLANNING_INTERVAL {
            self.planned_at = now;
            self.query_rate = std::mem::take(&mut self.query_count) * SECOND / elapsed;
        }
        let planner = self
            .list_candidates(now)
            .next()
            .map_or(self.local, |candidate| candidate.0);
        if planner != self.local {
            self.copy_schedule(self.reports[planner], elapsed >= PLANNING_INTERVAL);
        } else if elapsed >= PLANNING_INTERVAL {
            let slot_length = get_slot_length(self.query_rate, self.schedule.is_some());
            self.schedule = slot_length.map(|length| self.plan_schedule(length));
        }
    }

    /// Queues disturb the clock offset, so the phase alone changes only if `is_phase_due`.
    fn copy_schedule(&mut self, report: PeerReport, is_phase_due: bool) {
        let tolerance = if is_phase_due {
            PHASE_TOLERANCE
        } else {
            Micros::MAX
        };
        let planned = (report.schedule.zip(report.clock_offset.get()))
            .map(|(schedule, clock_offset)| schedule.convert_clock(clock_offset));
        let is_current = (self.schedule.zip(planned))
            .is_some_and(|(current, planned)| current.is_close_to(&planned, tolerance));
        if !is_current {
            self.schedule = planned;
        }
    }

    /// Keeps the current slots if their length is close to `slot_length`, since a change moves all of them.
    fn plan_schedule(&self, slot_length: Micros) -> Schedule {
        let is_close =
            |current: &Schedule| current.slot_length.abs_diff(slot_length) <= slot_length / 8;
        self.schedule.filter(is_close).unwrap_or(Schedule {
            slot_count: self.reports.len() as u8,
            slot_length,
            phase: 0,
        })
    }
}
