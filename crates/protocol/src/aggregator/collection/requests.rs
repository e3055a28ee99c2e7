//! Sends a batch to the members, hedges, and decides which responses are worth waiting for.

use nilhaven_manifest::NodeId;

use super::{Collection, Context, MemberProgress};
use crate::aggregator::responders::{Replicas, Responders};
use crate::message::NodeBits;
use crate::time::{MILLISECOND, Micros};

/// How many more nodes a hedge asks. With two, a stall of a whole member shows after one hedge.
const HEDGE_WIDTH: usize = 2;
/// How many hedges for each member a coordinator may send beyond its budget.
const HEDGE_BURST_PER_MEMBER: usize = 2;
/// How much earlier than the cut-off a query stops waiting for a hedge.
const HEDGE_MARGIN: Micros = 14 * MILLISECOND;
/// How much longer than usual a batch that has k responders waits for an overdue member.
const OVERDUE_ALLOWANCE: Micros = 20 * MILLISECOND;
/// Until this long before the cut-off it waits in any case, since its queries are still early.
const SPARE_TIME: Micros = 65 * MILLISECOND;

impl Collection {
    /// Asks each member that has no request on time. Returns the earliest time at which a response
    /// is worth waiting for.
    pub(super) fn update_requests(&mut self, context: &mut Context<'_>) -> Micros {
        let now = context.now;
        let manifest = &self.version.consortium.manifest;
        let last_cut_off = self.open.last().map_or(0, |query| query.cut_off);
        let hedge_deadline = if self.lacks_responders {
            Micros::MAX
        } else {
            let usual_end = self.created_at + context.usual_time;
            (usual_end + OVERDUE_ALLOWANCE).max(last_cut_off.saturating_sub(SPARE_TIME))
        };
        let Responders {
            members: all_replicas,
            hedge_budget,
            common_delay,
            ..
        } = &mut *context.responders;
        // Timeouts follow a delay that all members share, which is no stall.
        let slack = 2 * *common_delay;
        let mut next_response_at = Micros::MAX;
        self.awaited_count = 0;
        for (progress, member) in self.members.iter_mut().zip(&manifest.members) {
            progress.is_awaited = false;
            if progress.scores.is_some() {
                continue;
            }
            let Some(replicas) = all_replicas.get_mut(&member.id) else {
                continue;
            };
            let get_expected_time = |progress: &MemberProgress, replicas: &Replicas| {
                progress.get_expected_time(replicas, self.created_at, hedge_deadline, slack, now)
            };
            let mut expected_at = get_expected_time(progress, replicas);
            if expected_at.is_none() {
                let is_first = progress.requests.is_empty();
                let is_useful =
                    |response_time| now < last_cut_off && now + response_time <= hedge_deadline;
                let width = if is_first {
                    hedge_budget.add_requests(1);
                    let is_duplicated =
                        replicas.get_response_time(now) >= Some(self.duplication_threshold);
                    usize::from(context.tuning.replicas_asked).max(1 + usize::from(is_duplicated))
                } else if replicas.get_response_time(now).is_some_and(is_useful) {
                    HEDGE_WIDTH
                } else {
                    0
                };
                for _ in 0..width {
                    let asked: NodeBits = progress.requests.iter().map(|(node, _)| 1 << node).sum();
                    let node = replicas.select_node(manifest.version, asked, slack, now);
                    let Some(node) = node.filter(|_| {
                        is_first
                            || hedge_budget
                                .try_spend(HEDGE_BURST_PER_MEMBER * manifest.members.len())
                    }) else {
                        break;
                    };
                    replicas.start_request(node, self.batch_id, asked == 0, now);
                    progress.requests.push((node, now));
                    let destination = NodeId::Member {
                        member: member.id,
                        node,
                    };
                    context.outbox.send_encoded(destination, self.frame.clone());
                }
                expected_at = get_expected_time(progress, replicas);
            }
            if context.tuning.fixed_cut_off {
                expected_at = replicas.is_available(now).then_some(now);
            }
            if let Some(expected_at) = expected_at {
                progress.is_awaited = true;
                self.awaited_count += 1;
                next_response_at = next_response_at.min(expected_at);
            }
        }
        next_response_at
    }
}

impl MemberProgress {
    /// Returns the earliest cut-off for which one of the member's requests is worth waiting for.
    fn get_expected_time(
        &self,
        replicas: &Replicas,
        created_at: Micros,
        hedge_deadline: Micros,
        slack: Micros,
        now: Micros,
    ) -> Option<Micros> {
        let expected_times = self.requests.iter().filter_map(|&(node, sent_at)| {
            let expected_at = replicas
                .get_expected_time(node, sent_at, slack, now)?
                .max(now);
            if sent_at == created_at {
                return Some(expected_at);
            }
            (expected_at <= hedge_deadline).then_some(expected_at + HEDGE_MARGIN)
        });
        expected_times.min()
    }
}
