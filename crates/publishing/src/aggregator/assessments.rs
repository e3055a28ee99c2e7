//! Keeps each member node's advice on stopping current.

use std::collections::BTreeMap;

use nilhaven_manifest::MemberId;

use super::StandbyAggregator;
use crate::assessment::{Assessment, Maintenance};
use crate::coverage::Uncovered;
use crate::message::{MemberNodeId, RelayMessage, Status};
use crate::timing::{Micros, PUBLISHER_TIMEOUT};

#[derive(Default)]
pub(super) struct Assessments {
    maintenance: BTreeMap<MemberId, Maintenance>,
    /// When each owner last sent a minimum to store.
    pub published_at: BTreeMap<MemberId, Micros>,
    pub sent: BTreeMap<MemberNodeId, Assessment>,
}

impl StandbyAggregator {
    /// Sets what would happen if each member stopped, and tells the nodes for which that is new.
    pub fn set_maintenance(&mut self, effects: BTreeMap<MemberId, Maintenance>) {
        for (&node, sent) in &mut self.assessments.sent {
            let maintenance = effects.get(&node.member).copied();
            if std::mem::replace(&mut sent.maintenance, maintenance) != maintenance {
                (self.outbox).push_message(node, &RelayMessage::Assessment(*sent));
            }
        }
        self.assessments.maintenance = effects;
    }

    /// The nodes of a store that has no quorum or is behind are connected, but cannot publish.
    pub(super) fn is_publishing(&self, owner: MemberId, now: Micros) -> bool {
        let published_at = self.assessments.published_at.get(&owner);
        self.inventories.has_member(owner)
            && published_at.is_some_and(|&time| now < time + PUBLISHER_TIMEOUT)
    }

    /// Precedes `status`, so that the receiver never has one without the other.
    pub(super) fn send_assessment(&mut self, receiver: MemberNodeId, status: &Status, now: Micros) {
        let is_on_sibling = |owner| {
            let holders = self.choices.get(&owner).map(|choice| &choice.cover);
            holders.is_some_and(|cover| cover.get_kind(receiver.member).is_some())
        };
        let assessment = Assessment {
            maintenance: self.assessments.maintenance.get(&receiver.member).copied(),
            is_catching_up: (status.offers.iter())
                .any(|&(owner, _)| is_on_sibling(owner) && !self.is_publishing(owner, now)),
        };
        self.assessments.sent.insert(receiver, assessment);
        (self.outbox).push_message(receiver, &RelayMessage::Assessment(assessment));
    }

    /// If `owner` has withdrawn, tells its nodes before the write that caused it is acknowledged.
    pub(super) fn announce_withdrawal(&mut self, owner: MemberId) {
        if !self.minimums.is_withdrawn(owner) {
            return;
        }
        let statuses = self.sent_statuses.range_mut(MemberNodeId::list_all(owner));
        for (&node, (status, _)) in statuses.filter(|(_, (status, _))| status.coverage.is_ok()) {
            status.coverage = Err(Uncovered::Withdrawn);
            status.offers.clear();
            (self.outbox).push_message(node, &RelayMessage::Status(status.clone()));
        }
    }
}
