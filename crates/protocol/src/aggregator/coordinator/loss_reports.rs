//! Relays the losses of values that some member nodes have found to those that lack the evidence.

use std::collections::BTreeMap;

use nilhaven_manifest::MemberId;

use crate::timestamp_set::TimestampSet;

/// The last [`Ping::lost_timestamps`](crate::message::Ping::lost_timestamps) of each member node.
#[derive(Default)]
pub(super) struct LossReports {
    reports: BTreeMap<MemberId, BTreeMap<u8, TimestampSet>>,
    /// What at least two members report. One member alone can stop only its own queries.
    confirmed: TimestampSet,
}

impl LossReports {
    /// Replaces the report of `node` of `member`, and returns whose losses that changes.
    pub fn set_report(&mut self, member: MemberId, node: u8, lost: &TimestampSet) -> LossChange {
        let nodes = self.reports.entry(member).or_default();
        if nodes.entry(node).or_default() == lost {
            return LossChange::None;
        }
        nodes.insert(node, lost.clone());
        let (mut reported, mut confirmed) = (TimestampSet::default(), TimestampSet::default());
        for nodes in self.reports.values() {
            nodes
                .values()
                .for_each(|lost| confirmed.merge(&lost.intersect_with(&reported)));
            nodes.values().for_each(|lost| reported.merge(lost));
        }
        if std::mem::replace(&mut self.confirmed, confirmed) == self.confirmed {
            LossChange::OwnMember
        } else {
            LossChange::AllMembers
        }
    }

    /// Returns the timestamps of the IDs that the nodes of `member` must refuse.
    pub fn get_losses(&self, member: MemberId) -> TimestampSet {
        let mut losses = self.confirmed.clone();
        let own_reports = self
            .reports
            .get(&member)
            .into_iter()
            .flat_map(BTreeMap::values);
        own_reports.for_each(|lost| losses.merge(lost));
        losses
    }
}

/// Whose losses a report has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LossChange {
    None,
    OwnMember,
    AllMembers,
}
