//! Sends a batch to the members, and hedges each absent one with its other nodes and its holders.

use std::collections::BTreeMap;
use std::sync::Arc;

use nilhaven_manifest::{MemberId, NodeId};

use super::cover::CoverProgress;
use super::{Collection, Context};
use crate::aggregator::responders::Timeliness;
use crate::message::{AggregatorMessage, BatchRequest, NodeBits, StandbyRequest};

/// The most nodes of one member that are asked for its scores. A hedge asks all the rest at once, so a
/// stall of the whole member shows after one round trip.
const MAX_NODES_ASKED: usize = 3;
/// How many hedges for each member a coordinator may send beyond its budget.
const HEDGE_BURST_PER_MEMBER: usize = 2;

/// What one poll asks of each node: whether it sends its scores, and for whom else it answers.
pub(super) type Requests = BTreeMap<(MemberId, u8), (bool, Vec<StandbyRequest>)>;

impl Collection {
    /// Sends the requests that are due. Returns whether an answer that would add a member may still arrive.
    pub(super) fn update_requests(&mut self, context: &mut Context<'_>) -> bool {
        let mut requests = Requests::new();
        let mut is_waiting = false;
        // Only live members count towards k, and each uncovered one can take its mates out of a set.
        let manifest = &self.version.consortium.manifest;
        let uncovered = self.missing.iter().filter(|&&index| {
            !self.members[index]
                .cover
                .as_ref()
                .is_some_and(|cover| cover.is_confirmed())
        });
        let lacks_live_members = manifest.members.len()
            < usize::from(manifest.min_responders)
                + self.missing.len()
                + uncovered.count() * usize::from(manifest.cohort_size);
        for position in 0..self.missing.len() {
            is_waiting |= self.update_member(
                self.missing[position],
                lacks_live_members,
                &mut requests,
                context,
            );
        }
        for ((member, node), (needs_scores, standby_requests)) in requests {
            context
                .responders
                .start_request(member, node, self.batch.batch_id, context.now);
            let request = BatchRequest {
                needs_scores,
                standby_requests,
                batch: Arc::clone(&self.batch),
            };
            context.outbox.send(
                NodeId::Member { member, node },
                AggregatorMessage::Batch(request),
            );
        }
        is_waiting
    }

    /// Adds the due requests for a member without scores. Returns whether the batch waits for it.
    fn update_member(
        &mut self,
        member_index: usize,
        lacks_live_members: bool,
        requests: &mut Requests,
        context: &mut Context<'_>,
    ) -> bool {
        let consortium = &self.version.consortium;
        let (manifest, now) = (&consortium.manifest, context.now);
        let (member, progress) = (
            manifest.members[member_index].id,
            &mut self.members[member_index],
        );
        let responders = &mut *context.responders;
        if progress.requests.is_empty()
            && let Some((_, node)) =
                responders.select_node(member, NodeBits::MAX, manifest.version, now)
        {
            responders.prefer_node(member, node);
            responders.hedge_budget.add_requests(1);
            progress.requests.push((node, now));
            requests.entry((member, node)).or_default().0 = true;
        }
        let all_timeliness = progress
            .requests
            .iter()
            .map(|&(node, sent_at)| responders.get_timeliness(member, node, sent_at, now));
        let mut timeliness = all_timeliness.min().unwrap_or(Timeliness::Stalled);
        let is_slow = responders.is_slow(member);
        let is_known_absent = is_slow || timeliness == Timeliness::Stalled;
        if !progress.is_hedged && (is_known_absent || timeliness == Timeliness::Late) {
            let is_free =
                progress.requests.is_empty() || (is_known_absent && !responders.is_congested);
            progress.is_hedged = is_free
                || responders
                    .hedge_budget
                    .try_spend(HEDGE_BURST_PER_MEMBER * manifest.members.len());
        }
        if !progress.is_hedged {
            return true;
        }

        while !is_slow && progress.requests.len() < MAX_NODES_ASKED {
            let asked: NodeBits = progress.requests.iter().map(|(node, _)| 1 << node).sum();
            let Some((Timeliness::OnTime, node)) =
                responders.select_node(member, !asked, manifest.version, now)
            else {
                break;
            };
            timeliness = Timeliness::OnTime;
            progress.requests.push((node, now));
            requests.entry((member, node)).or_default().0 = true;
        }
        if progress.cover.is_none() {
            let plan = context
                .cover_plan
                .owners
                .get(&member)
                .filter(|plan| now < plan.valid_until);
            progress.cover =
                plan.map(|plan| Box::new(CoverProgress::new(consortium, member_index, plan)));
        }
        let may_answer = timeliness != Timeliness::Stalled;
        let Some(cover) = &mut progress.cover else {
            return may_answer;
        };
        if cover.is_confirmed() {
            return may_answer && lacks_live_members;
        }
        cover.update_requests(responders, manifest.version, requests, now) || may_answer
    }
}
