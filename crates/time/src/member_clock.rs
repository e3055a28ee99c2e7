//! One member node's observed time, and the rules by which it starts, advances and is replaced.
//!
//! Every `boot_time_ms` is a reading of a monotonic clock that outlives the process, but not a reboot.

use serde::{Deserialize, Serialize};

use crate::observed_time::{AggregatorStarts, ObservedTime};
use crate::{MAX_CLOCK_DIFFERENCE_MS, TimeRange, TimeReading, WallClocks, is_same_time};

/// How long a first start waits for the members' time before credentials are judged by the wall clocks.
const MEMBERS_TIME_TIMEOUT_MS: u64 = 2_000;

/// `time` as of `boot_time_ms`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Observation {
    time: ObservedTime,
    boot_time_ms: u64,
}

impl Observation {
    fn get_time(self, boot_time_ms: u64) -> ObservedTime {
        let interval_ms = boot_time_ms.saturating_sub(self.boot_time_ms);
        ObservedTime {
            elapsed_ms: self.time.elapsed_ms.saturating_add(interval_ms),
            ..self.time
        }
    }
}

/// What a [`MemberClock`] keeps on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedClock {
    /// `None` if the kernel's is unreadable.
    boot_id: Option<String>,
    observation: Observation,
    /// Absent from a file of release 0.4.0, and until a gap from that release is closed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    aggregator_starts: Option<AggregatorStarts>,
}

impl SavedClock {
    /// The age from which a saved clock is replaced. After a reboot, that age counts as a gap.
    pub const MAX_AGE_MS: u64 = 9_000;

    /// Returns whether it was saved in the boot `boot_id`.
    pub fn is_from_boot(&self, boot_id: Option<&str>) -> bool {
        boot_id.is_some() && boot_id == self.boot_id.as_deref()
    }

    /// Returns whether only less than [`Self::MAX_AGE_MS`] has passed between the two.
    pub fn is_close_to(&self, other: &Self) -> bool {
        let (time, other_time) = (self.observation.time, other.observation.time);
        (time.confirmation_count, time.has_gap)
            == (other_time.confirmation_count, other_time.has_gap)
            && time.elapsed_ms.abs_diff(other_time.elapsed_ms) < Self::MAX_AGE_MS
            && match (&self.aggregator_starts, &other.aggregator_starts) {
                (Some(starts), Some(other_starts)) => starts.agrees_with(other_starts),
                (starts, other_starts) => starts == other_starts,
            }
    }
}

/// What the aggregators say about the time, in Unix milliseconds.
#[derive(Clone, Debug, Default)]
pub struct TimeEvidence {
    /// `None` while there is no agreed time.
    pub clocks: Option<WallClocks>,
    /// The agreed time of a sibling with the slowest wall clock.
    pub earliest_agreed_ms: Option<u64>,
    /// The number and the uptime of each aggregator that is heard.
    pub uptimes_ms: Vec<(u8, u64)>,
    /// The size of a majority of aggregators.
    pub aggregator_majority: usize,
    /// The latest time that most members have observed. Unlike an uptime, it outlasts the aggregators' processes.
    pub majority_ms: Option<u64>,
    /// The median of the running members' times, if any has one.
    pub members_ms: Option<u64>,
    /// Whether most aggregators have answered the request for `members_ms`.
    pub has_members_replies: bool,
}

impl TimeEvidence {
    /// Returns the observation that a first start would begin, if the members' time allows one.
    fn find_first_time(&self) -> Option<ObservedTime> {
        let clocks = self.clocks.filter(|_| self.has_members_replies)?;
        ObservedTime::start_first(clocks.agreed_ms, self.members_ms)
    }
}

/// Why [`MemberClock::confirm_time`] changes nothing.
#[derive(Debug, PartialEq, Eq)]
pub enum ConfirmationError {
    /// The node has no agreed time, or has not heard its siblings.
    UnknownTime,
    /// The node's own wall clock disagrees, as the text describes.
    LocalClock(String),
}

/// See the module's documentation. The default is the clock of a node that has never saved one.
#[derive(Clone, Debug, Default)]
pub struct MemberClock {
    observation: Option<Observation>,
    /// The first reading of wall clocks that agree. No report expires by it.
    provisional_observation: Option<Observation>,
    aggregator_starts: AggregatorStarts,
    /// Whether the observation has a gap from release 0.4.0, which recorded nothing that can close it.
    has_inherited_gap: bool,
    /// The name of a file with an observation that the node cannot read. It then does not start a new one.
    unreadable_file: Option<String>,
    /// Whether the siblings that could have a better observation have been asked.
    has_asked_siblings: bool,
    /// Whether the running members' time, if any, agrees with the wall clocks.
    do_members_agree: bool,
}

impl MemberClock {
    /// Continues `saved`, with a gap unless it is from the boot `boot_id`.
    pub fn from_saved(saved: SavedClock, boot_id: Option<&str>, boot_time_ms: u64) -> Self {
        let mut observation = saved.observation;
        if !saved.is_from_boot(boot_id) || observation.boot_time_ms > boot_time_ms {
            (observation.time.has_gap, observation.boot_time_ms) = (true, boot_time_ms);
        }
        Self {
            observation: Some(observation),
            has_inherited_gap: observation.time.has_gap && saved.aggregator_starts.is_none(),
            aggregator_starts: saved.aggregator_starts.unwrap_or_default(),
            ..Self::default()
        }
    }

    /// Creates the clock of a node that cannot read the file `file_name`.
    pub fn from_unreadable_file(file_name: String) -> Self {
        Self {
            unreadable_file: Some(file_name),
            ..Self::default()
        }
    }

    /// Returns what to save in the boot `boot_id`, as of the last update.
    pub fn create_saved(&self, boot_id: Option<&str>) -> Option<SavedClock> {
        let observation = self.observation?;
        Some(SavedClock {
            boot_id: boot_id.map(str::to_owned),
            observation,
            aggregator_starts: (!(self.has_inherited_gap && observation.time.has_gap))
                .then(|| self.aggregator_starts.clone()),
        })
    }

    /// Returns what the node tells its siblings and the aggregators.
    pub fn get_observed_time(&self, boot_time_ms: u64) -> Option<ObservedTime> {
        Some(self.observation?.get_time(boot_time_ms))
    }

    /// Returns what it tells the aggregators until it has an observed time.
    pub fn get_provisional_time(&self, boot_time_ms: u64) -> Option<ObservedTime> {
        Some(self.provisional_observation?.get_time(boot_time_ms))
    }

    /// Advances the observation, adopts the best of `sibling_times`, or starts the member's first one.
    /// `has_all_siblings` is whether a sibling with a good disk must be among those that were asked.
    pub fn update_time(
        &mut self,
        evidence: &TimeEvidence,
        (sibling_times, has_all_siblings): (&[ObservedTime], bool),
        boot_time_ms: u64,
    ) {
        let (clocks, first_time) = (evidence.clocks, evidence.find_first_time());
        self.has_asked_siblings |= has_all_siblings;
        self.advance_observation(evidence, boot_time_ms);
        if let Some(clocks) = clocks.filter(|clocks| clocks.is_local_clock_agreeing()) {
            let time = ObservedTime::new(clocks.agreed_ms, 0);
            (self.provisional_observation).get_or_insert(Observation { time, boot_time_ms });
        }
        for &sibling in sibling_times {
            let own = self.get_observed_time(boot_time_ms);
            let agreed_ms = clocks.map(|clocks| clocks.agreed_ms);
            let time = own.map_or(sibling, |own| own.merge_sibling_time(sibling, agreed_ms));
            self.replace_observation(time, boot_time_ms);
        }
        if let Some(clocks) = clocks.filter(|_| has_all_siblings) {
            self.close_inherited_gap(clocks, boot_time_ms);
        }
        self.do_members_agree = first_time.is_some_and(|time| !time.has_gap);
        if let Some((clocks, first_time)) = clocks.zip(first_time)
            && self.observation.is_none()
            && self.unreadable_file.is_none()
            && has_all_siblings
            && (first_time.has_gap || clocks.is_local_clock_agreeing())
        {
            self.replace_observation(first_time, boot_time_ms);
        }
        if let Some(time) = self.get_observed_time(boot_time_ms)
            && clocks.is_some()
            && evidence.uptimes_ms.len() >= evidence.aggregator_majority
        {
            (self.aggregator_starts).record_uptimes(&evidence.uptimes_ms, time);
        }
    }

    /// Brings the observation to the present, and adds the time that `evidence` shows to have passed.
    fn advance_observation(&mut self, evidence: &TimeEvidence, boot_time_ms: u64) {
        let Some(last) = self.observation else {
            return;
        };
        let mut time = last.get_time(boot_time_ms);
        if let Some(clocks) = evidence.clocks {
            let interval_ms = time.elapsed_ms - last.time.elapsed_ms;
            let uptime_bound_ms = (self.aggregator_starts)
                .find_lower_bound(&evidence.uptimes_ms, evidence.aggregator_majority);
            // Other members' confirmations never overrule what this one has observed throughout.
            let members_bound_ms = evidence.majority_ms.filter(|_| time.has_gap);
            if let Some(lower_bound_ms) = uptime_bound_ms.max(members_bound_ms) {
                time.advance_to(lower_bound_ms.min(clocks.agreed_ms));
            }
            time.follow_agreed_time(clocks.agreed_ms, interval_ms);
        }
        self.observation = Some(Observation { time, boot_time_ms });
    }

    /// Release 0.4.0 followed the wall clocks after a gap, and the store's expiry already has their
    /// time. So the observation continues from them, under the conditions of a first start.
    fn close_inherited_gap(&mut self, clocks: WallClocks, boot_time_ms: u64) {
        let time = self.get_observed_time(boot_time_ms);
        let Some(mut time) = time.filter(|_| self.has_inherited_gap) else {
            return;
        };
        if time.has_gap && clocks.is_local_clock_agreeing() {
            time.advance_to(clocks.agreed_ms);
            time.follow_agreed_time(clocks.agreed_ms, 0);
            self.replace_observation(time, boot_time_ms);
        }
        self.has_inherited_gap = time.has_gap;
    }

    fn replace_observation(&mut self, time: ObservedTime, boot_time_ms: u64) {
        // The starts are in terms of the time that a confirmation replaces.
        if self.get_observed_time(boot_time_ms).is_some_and(|last| {
            last.confirmation_count != time.confirmation_count
                && !is_same_time(last.get_unix_ms(), time.get_unix_ms())
        }) {
            self.aggregator_starts = AggregatorStarts::default();
        }
        self.observation = Some(Observation { time, boot_time_ms });
    }

    /// Takes the operator's word that the wall `clocks` are right, and returns the new observed time.
    pub fn confirm_time(
        &mut self,
        clocks: Option<WallClocks>,
        boot_time_ms: u64,
    ) -> Result<ObservedTime, ConfirmationError> {
        let clocks = clocks.filter(|_| self.has_asked_siblings || self.is_usable());
        let clocks = clocks.ok_or(ConfirmationError::UnknownTime)?;
        if let Some(error) = describe_local_error(clocks) {
            return Err(ConfirmationError::LocalClock(error));
        }
        let count = (self.observation).map_or(0, |last| last.time.confirmation_count);
        let time = ObservedTime::new(clocks.agreed_ms, count.saturating_add(1));
        self.replace_observation(time, boot_time_ms);
        Ok(time)
    }

    fn is_usable(&self) -> bool {
        match self.observation {
            Some(last) => self.has_asked_siblings || !last.time.has_gap,
            None => {
                self.has_asked_siblings && self.do_members_agree && self.unreadable_file.is_none()
            }
        }
    }

    /// Returns what the node knows of the present.
    pub fn read_time(&self, evidence: &TimeEvidence, boot_time_ms: u64) -> TimeReading {
        let observed = self.get_observed_time(boot_time_ms);
        let expiry_ms = (evidence.clocks.filter(|_| self.is_usable())).map(|clocks| {
            observed.map_or(clocks.agreed_ms, |time| time.select_expiry_time(clocks))
        });
        let doubt = match observed {
            Some(time) => time.find_possible_times(evidence.clocks),
            None => expiry_ms.is_none().then_some(0..=u64::MAX),
        };
        // A clock that disagrees is overruled by the observed time, so no sibling expires reports by it.
        let sibling_offset_ms = (evidence.clocks.zip(evidence.earliest_agreed_ms))
            .map(|(clocks, earliest_ms)| clocks.agreed_ms.saturating_sub(earliest_ms))
            .filter(|&offset_ms| offset_ms <= MAX_CLOCK_DIFFERENCE_MS);
        TimeReading {
            expiry_ms: expiry_ms.map(convert_time),
            doubt: doubt.map(|times| create_range(*times.start(), *times.end())),
            provisional_times: self.find_provisional_times(evidence, boot_time_ms),
            sibling_offset_ms: sibling_offset_ms.unwrap_or(0),
        }
    }

    /// Returns the times by which credentials are judged while a first start awaits other members, none of which
    /// has a time. Nothing contradicts the wall clocks then, and `confirm-time` itself needs a credential.
    fn find_provisional_times(
        &self,
        evidence: &TimeEvidence,
        boot_time_ms: u64,
    ) -> Option<TimeRange> {
        let (time, clocks) = (self.get_provisional_time(boot_time_ms)?, evidence.clocks?);
        let is_first_start =
            self.observation.is_none() && self.unreadable_file.is_none() && self.has_asked_siblings;
        (is_first_start
            && evidence.members_ms.is_none()
            && time.elapsed_ms >= MEMBERS_TIME_TIMEOUT_MS)
            .then(|| create_range(time.get_unix_ms(), clocks.agreed_ms))
    }

    /// Returns a time that has passed even if every wall clock is wrong, within the tolerance of clocks that
    /// agree, or `None` if the time is unknown. Unlike an expiry, a purge is not undone when the clocks are corrected.
    pub fn find_proven_time(&self, evidence: &TimeEvidence, boot_time_ms: u64) -> Option<i64> {
        let reading = self.read_time(evidence, boot_time_ms);
        reading.expiry_ms?;
        Some(
            self.get_observed_time(boot_time_ms)
                .map_or(i64::MIN, |time| {
                    let observed_ms = convert_time(time.get_unix_ms());
                    let earliest_ms = reading.doubt.map_or(observed_ms, |times| times.earliest_ms);
                    earliest_ms.saturating_add_unsigned(MAX_CLOCK_DIFFERENCE_MS)
                }),
        )
    }

    /// Returns whether the agreed time is known, and differs from the observed time.
    pub fn is_disputed(&self, clocks: Option<WallClocks>, boot_time_ms: u64) -> bool {
        (clocks.zip(self.get_observed_time(boot_time_ms)))
            .is_some_and(|(clocks, time)| !is_same_time(clocks.agreed_ms, time.get_unix_ms()))
    }

    /// Returns why the time is unknown, if a confirmation would make it known.
    pub fn describe_unknown_time(&self, evidence: &TimeEvidence) -> Option<String> {
        if self.observation.is_some() {
            return None;
        }
        if let Some(name) = &self.unreadable_file {
            return Some(format!(
                "{name} is unreadable, and no other node of this member has observed the time"
            ));
        }
        let clocks = (evidence.clocks)
            .filter(|_| self.has_asked_siblings && evidence.find_first_time().is_none())?;
        let offset =
            (evidence.members_ms).and_then(|time_ms| describe_offset(clocks.agreed_ms, time_ms));
        Some(match offset {
            Some(offset) => format!(
                "the aggregators' clocks are {offset} the time that the other members have observed"
            ),
            None => "this member's first start awaits more of the other members".to_owned(),
        })
    }

    /// Returns which of the wall `clocks` and the observed time disagree.
    pub fn describe_disagreement(&self, clocks: WallClocks, boot_time_ms: u64) -> Option<String> {
        let offset = (self.get_observed_time(boot_time_ms))
            .and_then(|time| describe_offset(clocks.agreed_ms, time.get_unix_ms()));
        let jump = offset.map(|offset| {
            format!(
                "the aggregators' clocks are {offset} the time that this member's nodes have \
                 observed; if those clocks are right, run `nilhaven confirm-time`"
            )
        });
        let errors = Vec::from_iter(describe_local_error(clocks).into_iter().chain(jump));
        (!errors.is_empty()).then(|| errors.join(", and "))
    }
}

fn convert_time(unix_ms: u64) -> i64 {
    i64::try_from(unix_ms).unwrap_or(i64::MAX)
}

fn create_range(first_ms: u64, second_ms: u64) -> TimeRange {
    TimeRange::between(convert_time(first_ms), convert_time(second_ms))
}

fn describe_local_error(clocks: WallClocks) -> Option<String> {
    let offset = describe_offset(clocks.local_ms, clocks.agreed_ms)?;
    Some(format!(
        "this node's clock is {offset} the aggregators' clocks"
    ))
}

/// Returns a phrase such as `90 s behind`, unless `time_ms` agrees with `reference_ms`.
fn describe_offset(time_ms: u64, reference_ms: u64) -> Option<String> {
    let direction = match time_ms < reference_ms {
        true => "behind",
        false => "ahead of",
    };
    let offset_s = time_ms.abs_diff(reference_ms) / 1000;
    (!is_same_time(time_ms, reference_ms)).then(|| format!("{offset_s} s {direction}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 1_900_000_000_000;
    const HOUR_MS: u64 = 3_600_000;

    /// All wall clocks show `agreed_ms`, and the aggregators have just started.
    fn create_evidence(agreed_ms: u64) -> TimeEvidence {
        TimeEvidence {
            clocks: Some(WallClocks {
                agreed_ms,
                local_ms: agreed_ms,
            }),
            uptimes_ms: vec![(0, 1_000), (1, 1_000), (2, 1_000)],
            aggregator_majority: 2,
            ..TimeEvidence::default()
        }
    }

    fn create_saved(unix_ms: u64) -> SavedClock {
        let mut clock = MemberClock::default();
        clock.replace_observation(ObservedTime::new(unix_ms, 0), 0);
        clock.create_saved(Some("boot-1")).unwrap()
    }

    #[test]
    fn only_an_agreeing_clock_widens_the_allowance_for_overdue_expiry() {
        for (lag_ms, expected) in [(0, 0), (10_000, 10_000), (86_400_000, 0)] {
            let evidence = TimeEvidence {
                earliest_agreed_ms: Some(NOW_MS - lag_ms),
                ..create_evidence(NOW_MS)
            };
            let reading = MemberClock::default().read_time(&evidence, 0);
            assert_eq!(reading.sibling_offset_ms, expected);
        }
    }

    #[test]
    fn time_of_most_members_closes_a_gap_after_all_aggregators_have_restarted() {
        // The times are in hours after the last observation.
        for (boot_id, agreed_hours, majority_hours, expected) in [
            ("boot-2", 1, 1, (1, false)),
            ("boot-2", 1, 0, (0, true)),
            ("boot-2", 9, 1, (1, true)),
            ("boot-2", 1, 9, (1, false)),
            ("boot-1", 1, 1, (0, false)),
        ] {
            let mut clock = MemberClock::from_saved(create_saved(NOW_MS), Some(boot_id), 0);
            let evidence = TimeEvidence {
                majority_ms: Some(NOW_MS + majority_hours * HOUR_MS),
                ..create_evidence(NOW_MS + agreed_hours * HOUR_MS)
            };
            clock.update_time(&evidence, (&[], true), 0);
            let time = clock.get_observed_time(0).unwrap();
            let hours = (time.get_unix_ms() - NOW_MS) / HOUR_MS;
            assert_eq!((hours, time.has_gap), expected);
        }
    }

    #[test]
    fn power_cuts_block_answers_only_if_they_add_up_to_over_a_day() {
        const DAY_S: u64 = 86_400;
        for (outages_s, is_lagging, is_blocked) in [
            (&[12][..], false, false),
            (&[35], true, false),
            (&[20, 20], true, false),
            (&[DAY_S], true, false),
            (&[DAY_S, 1], false, true),
        ] {
            let (mut saved, mut now_ms) = (create_saved(NOW_MS), NOW_MS);
            let mut reading = TimeReading::default();
            for outage_s in outages_s {
                now_ms += outage_s * 1000;
                let mut clock = MemberClock::from_saved(saved, None, 0);
                clock.update_time(&create_evidence(now_ms), (&[], true), 0);
                reading = clock.read_time(&create_evidence(now_ms), 0);
                saved = clock.create_saved(None).unwrap();
            }
            assert_eq!(reading.is_lagging(), is_lagging, "{outages_s:?}");
            assert_eq!(reading.get_blocking_doubt().is_some(), is_blocked);
            assert_eq!(reading.get_possible_times().latest_ms, now_ms as i64);
        }
    }

    #[test]
    fn provisional_time_judges_credentials_only_while_no_other_source_has_a_time() {
        let find_times = |mut clock: MemberClock, has_all_siblings, evidence: &TimeEvidence| {
            clock.update_time(&create_evidence(NOW_MS), (&[], has_all_siblings), 0);
            (clock.read_time(evidence, MEMBERS_TIME_TIMEOUT_MS)).provisional_times
        };
        let (agreed_ms, new) = (NOW_MS - 24 * HOUR_MS, MemberClock::default);
        let evidence = create_evidence(agreed_ms);
        assert_eq!(
            find_times(new(), true, &evidence),
            Some(create_range(agreed_ms, NOW_MS + MEMBERS_TIME_TIMEOUT_MS))
        );
        let with_members = TimeEvidence {
            members_ms: Some(NOW_MS),
            ..evidence.clone()
        };
        let observing = MemberClock::from_saved(create_saved(NOW_MS), None, 0);
        let unreadable = MemberClock::from_unreadable_file("clock.json".to_owned());
        for (clock, has_all_siblings, evidence) in [
            (new(), true, &TimeEvidence::default()),
            (new(), true, &with_members),
            (new(), false, &evidence),
            (observing, true, &evidence),
            (unreadable, true, &evidence),
        ] {
            assert_eq!(find_times(clock, has_all_siblings, evidence), None);
        }
    }

    #[test]
    fn only_a_gap_from_release_0_4_0_is_closed_by_wall_clocks_that_agree() {
        for (is_inherited, local_ms, is_closed) in [
            (true, NOW_MS, true),
            (true, NOW_MS - 60_000, false),
            (false, NOW_MS, false),
        ] {
            // Release 0.4.0 lacked the field. An empty one must not be read as absent.
            let mut file = serde_json::to_value(create_saved(NOW_MS - 100 * HOUR_MS)).unwrap();
            if is_inherited {
                file.as_object_mut().unwrap().remove("aggregator_starts");
            }
            let saved = serde_json::from_value(file).unwrap();
            let mut evidence = create_evidence(NOW_MS);
            evidence.clocks.as_mut().unwrap().local_ms = local_ms;
            let mut clock = MemberClock::from_saved(saved, Some("boot-2"), 0);
            clock.update_time(&evidence, (&[], true), 0);
            assert_eq!(clock.read_time(&evidence, 0).doubt.is_none(), is_closed);
            assert_eq!(clock.get_observed_time(0).unwrap().has_gap, !is_closed);
        }
    }
}
