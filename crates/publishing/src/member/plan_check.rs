//! The last step of a member node's start: the wait until the aggregators' cover plans include it.

use std::collections::BTreeSet;

use nilhaven_manifest::NodeId;

use super::StandbyMember;
use crate::message::MemberMessage;
use crate::timing::{Micros, PLAN_CHECK_INTERVAL, PLAN_CHECK_TIMEOUT};

pub(super) enum PlanCheck {
    /// The node is loading its files, or fetching the versions of absent owners.
    Pending,
    Started {
        /// The connected aggregator nodes whose last reply, if any, was negative. Empty once the check has finished.
        aggregators: BTreeSet<NodeId>,
        next_request_at: Micros,
        deadline: Micros,
    },
}

impl PlanCheck {
    pub fn set_result(&mut self, aggregator: NodeId, is_planned: bool) {
        if let Self::Started { aggregators, .. } = self
            && !aggregators.is_empty()
        {
            match is_planned {
                true => aggregators.remove(&aggregator),
                false => aggregators.insert(aggregator),
            };
        }
    }

    pub fn is_finished(&self) -> bool {
        matches!(self, Self::Started { aggregators, .. } if aggregators.is_empty())
    }

    pub fn get_next_timeout(&self) -> Option<Micros> {
        match self {
            Self::Started {
                next_request_at, ..
            } if !self.is_finished() => Some(*next_request_at),
            _ => None,
        }
    }
}

impl StandbyMember {
    pub(super) fn advance_plan_check(&mut self, now: Micros) {
        if matches!(self.plan_check, PlanCheck::Pending)
            && self.context.relays.has_caught_up
            && !self.is_loading()
        {
            self.plan_check = PlanCheck::Started {
                aggregators: self.inventories.list_peers().collect(),
                next_request_at: now,
                deadline: now + PLAN_CHECK_TIMEOUT,
            };
        }
        let PlanCheck::Started {
            aggregators,
            next_request_at,
            deadline,
        } = &mut self.plan_check
        else {
            return;
        };
        if now >= *deadline {
            aggregators.clear();
        } else if now >= *next_request_at && !aggregators.is_empty() {
            *next_request_at = now + PLAN_CHECK_INTERVAL;
            self.run_periodic_work(now);
            for aggregator in self.inventories.list_peers() {
                (self.context.outbox).push_message(aggregator, &MemberMessage::CheckPlan);
            }
        }
    }
}
