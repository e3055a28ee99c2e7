//! Draws each event's targets from the seed.

use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::event::Selection;
use super::random::{Generator, Purpose, create_generator};
use super::{ConsortiumSpec, Event, EventKind, Role, Workload, convert_to_us};

/// Clients stop using a member this long before its planned outage, so that requests in flight complete.
const DRAIN_US: u64 = 500_000;
/// Clients resume this long after a member's processes are started again.
const RESTART_US: u64 = 5_000_000;

/// A half-open interval, in microseconds since the start of warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    /// The first microsecond.
    pub start_us: u64,
    /// The microsecond after the last.
    pub end_us: u64,
}

impl Interval {
    /// Returns whether `time_us` is in the interval.
    pub fn contains(self, time_us: u64) -> bool {
        (self.start_us..self.end_us).contains(&time_us)
    }

    /// Returns whether the intervals have a microsecond in common.
    pub fn overlaps(self, other: Self) -> bool {
        self.start_us < other.end_us && other.start_us < self.end_us
    }
}

/// A node that a fault applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Target {
    /// A member node.
    MemberNode {
        /// The member's index.
        member: u16,
        /// The node's index in the member.
        node: u8,
    },
    /// An aggregator node.
    Aggregator {
        /// The organization's index.
        aggregator: u8,
        /// The committee's index.
        committee: u8,
    },
}

/// An event with its targets.
#[derive(Clone, Debug, PartialEq)]
pub struct PlannedEvent {
    /// The effect.
    pub kind: EventKind,
    /// When it applies. It ends with the measured interval at the latest.
    pub interval: Interval,
    /// The members involved, in ascending order. With `from_members`, those that the nodes are cut off from.
    pub members: Vec<u16>,
    /// The nodes involved, in ascending order.
    pub nodes: Vec<Target>,
}

/// The events of a workload that start before its end: faults first, then bursts, each by start time.
#[derive(Clone, Debug, PartialEq)]
pub struct EventPlan {
    /// The events.
    pub events: Vec<PlannedEvent>,
}

impl EventPlan {
    /// Plans the events of a validated workload.
    pub fn new(workload: &Workload) -> Self {
        let measured = workload.get_measured_interval();
        let mut timed_events: Vec<(Interval, &Event)> = Vec::new();
        for event in &workload.events {
            let mut interval = Interval {
                start_us: 0,
                end_us: measured.end_us,
            };
            if let (Some(at_s), Some(duration_s)) = (event.at_s, event.duration_s) {
                interval.start_us = measured.start_us + convert_to_us(at_s);
                interval.end_us = measured
                    .end_us
                    .min(interval.start_us + convert_to_us(duration_s));
            }
            if interval.start_us < measured.end_us {
                timed_events.push((interval, event));
            }
        }
        // Bursts come last, so that one from all members does not mark every member as in use for the faults.
        timed_events.sort_by_key(|(interval, event)| (!event.kind.is_fault(), interval.start_us));

        let mut events: Vec<PlannedEvent> = Vec::new();
        for (index, (interval, event)) in timed_events.into_iter().enumerate() {
            let kind = event.kind;
            let mut selector = TargetSelector {
                event,
                consortium: &workload.consortium,
                overlapping: events
                    .iter()
                    .filter(|event| event.interval.overlaps(interval))
                    .collect(),
                generator: create_generator(workload.seed, Purpose::EventTargets, index as u64),
            };
            let (mut members, nodes) = selector.select_targets(kind.get_selection());
            if let EventKind::Partition {
                from_members: Some(count),
                ..
            } = kind
            {
                (members, _) = selector.select_targets(Selection::Members(Some(count)));
            }
            events.push(PlannedEvent {
                kind,
                interval,
                members,
                nodes,
            });
        }
        Self { events }
    }

    /// Returns the intervals in which clients send nothing to a member, because of a `member_down` event.
    pub fn iter_outages(&self) -> impl Iterator<Item = (Interval, &[u16])> {
        let outages = self
            .events
            .iter()
            .filter(|event| matches!(event.kind, EventKind::MemberDown { .. }));
        outages.map(|event| {
            let start_us = event.interval.start_us.saturating_sub(DRAIN_US);
            let end_us = event.interval.end_us + RESTART_US;
            (Interval { start_us, end_us }, event.members.as_slice())
        })
    }

    /// Returns the members that a `member_down` event stops before warm-up.
    pub fn iter_initially_down_members(&self) -> impl Iterator<Item = u16> {
        let events = self.events.iter();
        events
            .filter(|event| {
                matches!(event.kind, EventKind::MemberDown { .. }) && event.interval.start_us == 0
            })
            .flat_map(|event| event.members.iter().copied())
    }

    /// Returns whether clients use `member` at `time_us`.
    pub fn is_member_up(&self, member: u16, time_us: u64) -> bool {
        !self
            .iter_outages()
            .any(|(interval, members)| interval.contains(time_us) && members.contains(&member))
    }
}

struct TargetSelector<'a> {
    event: &'a Event,
    consortium: &'a ConsortiumSpec,
    overlapping: Vec<&'a PlannedEvent>,
    generator: Generator,
}

impl TargetSelector<'_> {
    fn select_targets(&mut self, selection: Selection) -> (Vec<u16>, Vec<Target>) {
        let consortium = self.consortium;
        let (first_member, first_node) = (self.event.first_member, self.event.first_node);
        let (member_count, nodes_per_member) = match selection {
            Selection::Members(members) => (
                members.unwrap_or(consortium.members),
                consortium.nodes_per_member.into(),
            ),
            Selection::Nodes {
                role: Role::MemberNode,
                count,
                members,
            } => (members.unwrap_or(1), count),
            Selection::Nodes {
                role: Role::Aggregator,
                count,
                ..
            } => {
                let candidates = (0..consortium.aggregators).flat_map(|aggregator| {
                    (0..consortium.committees).map(move |committee| Target::Aggregator {
                        aggregator,
                        committee,
                    })
                });
                return (
                    Vec::new(),
                    self.select_least_used(candidates, count, first_node, |event| &event.nodes),
                );
            }
        };
        let members =
            self.select_least_used(0..consortium.members, member_count, first_member, |event| {
                &event.members
            });
        let mut nodes = Vec::new();
        for &member in &members {
            let candidates =
                (0..consortium.nodes_per_member).map(|node| Target::MemberNode { member, node });
            nodes.extend(self.select_least_used(
                candidates,
                nodes_per_member,
                first_node,
                |event| &event.nodes,
            ));
        }
        (members, nodes)
    }

    /// Draws `count` candidates, preferring those that the fewest overlapping events use. With `first_index`,
    /// it takes consecutive ones instead.
    fn select_least_used<T: Ord>(
        &mut self,
        candidates: impl Iterator<Item = T>,
        count: u16,
        first_index: Option<u16>,
        get_used: impl Fn(&PlannedEvent) -> &Vec<T>,
    ) -> Vec<T> {
        let mut candidates: Vec<T> = candidates.collect();
        if let Some(index) = first_index {
            let offset = usize::from(index) % candidates.len();
            candidates.rotate_left(offset);
        } else {
            candidates.shuffle(&mut self.generator);
            candidates.sort_by_cached_key(|candidate| {
                self.overlapping
                    .iter()
                    .filter(|event| get_used(event).contains(candidate))
                    .count()
            });
        }
        candidates.truncate(count.into());
        candidates.sort();
        candidates
    }
}
