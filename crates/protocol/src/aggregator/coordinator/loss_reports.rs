//! Relays the losses of values that some member nodes have found to those that lack the evidence.

use std::collections::BTreeMap;

use nilhaven_manifest::MemberId;

use crate::suspect_ids::SuspectIds;

/// The last [`Ping::suspect_ids`](crate::message::Ping::suspect_ids) of each member node.
#[derive(Default)]
pub(super) struct LossReports {
    reports: BTreeMap<MemberId, BTreeMap<u8, SuspectIds>>,
    /// What at least two members report. One member alone can stop only its own queries.
    confirmed: SuspectIds,
}

impl LossReports {
    /// Replaces the report of `node` of `member`, and returns whose losses that changes.
    pub fn set_report(&mut self, member: MemberId, node: u8, lost: &SuspectIds) -> LossChange {
        let nodes = self.reports.entry(member).or_default();
        if nodes.entry(node).or_default() == lost {
            return LossChange::None;
        }
        nodes.insert(node, lost.clone());
        let (mut reported, mut confirmed) = (SuspectIds::default(), SuspectIds::default());
        for nodes in self.reports.values() {
            nodes
                .values()
                .for_each(|lost| confirmed.merge(&lost.intersect_losses(&reported)));
            nodes.values().for_each(|lost| reported.merge(lost));
        }
        if std::mem::replace(&mut self.confirmed, confirmed) == self.confirmed {
            LossChange::OwnMember
        } else {
            LossChange::AllMembers
        }
    }

    /// Returns the IDs that are suspect for the nodes of `member`.
    pub fn get_losses(&self, member: MemberId) -> SuspectIds {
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
