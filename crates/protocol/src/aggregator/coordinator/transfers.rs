//! Passes a query that has missed its slot to the owner of the next one.
//!
//! Some gateway is late for nearly every slot. An extra batch for its queries would cost two frames for each member,
//! and a transfer costs two in all (journal/design/slow-aggregators.md).

use nilhaven_manifest::NodeId;

use super::Coordinator;
use crate::message::{AggregatorMessage, CoordinatorMessage, Handoff, MemberQuery, Outbox};
use crate::time::{Micros, Now};

impl Coordinator {
    /// Transfers `query` if it has missed its slot, and a peer's slot decides it soonest. Otherwise returns it.
    pub(super) fn try_transfer_query(
        &self,
        mut query: MemberQuery,
        now: Micros,
        outbox: &mut Outbox,
    ) -> Option<MemberQuery> {
        // A retry joins a query in flight, with which it would otherwise compete.
        let is_movable = !query.submit.is_retry_only && !self.proposer.has_query(query.get_key());
        let is_late = (query.submit.batch_at).is_some_and(|time| time <= self.batch_timer.sent_at);
        let Some(schedule) = self.rotation.schedule.filter(|_| is_late && is_movable) else {
            return Some(query);
        };
        let (local, cut_off) = (self.position.aggregator, query.submit.cut_off);
        let candidates = (self.rotation.list_candidates(now)).filter(|&(number, _)| {
            // A query that no slot can save stays here.
            number == usize::from(local) || (now < cut_off && self.suspected & (1 << number) == 0)
        });
        let slots = candidates.map(|(number, decision_time)| {
            let owner = number as u8;
            let arrival = now + self.peers.get_one_way_time(owner);
            let batch_at = arrival + schedule.get_slot_delay(owner, arrival);
            (batch_at + decision_time, batch_at, owner)
        });
        let Some((_, batch_at, owner)) = slots.min() else {
            return Some(query);
        };
        query.submit.batch_at = Some(batch_at);
        // A batch that is due anyway is the soonest.
        if owner == local || self.batch_timer.due_at <= batch_at {
            return Some(query);
        }
        query.submit.share_slacks = Default::default();
        query.submit.replace_successor(owner, local);
        let MemberQuery { member, node, .. } = query;
        let notice = AggregatorMessage::Transferred {
            query_id: query.submit.query_id,
            coordinator: owner,
        };
        outbox.send(NodeId::Member { member, node }, notice);
        let transfer = Handoff {
            sent_at: now,
            queries: vec![query],
        };
        outbox.send(
            self.position.get_node(owner),
            CoordinatorMessage::Transfer(transfer),
        );
        None
    }

    /// Coordinates the queries of `transfer`. Those that are late again move on.
    pub(super) fn handle_transfer(
        &mut self,
        sender: u8,
        transfer: Handoff,
        now: Now,
        outbox: &mut Outbox,
    ) {
        let sent_at = now
            .monotonic
            .wrapping_sub(self.peers.get_one_way_time(sender));
        // This message's own offset includes its queues, and would postpone the cut-offs.
        let clock_offset = (self.rotation.get_clock_offset(sender))
            .unwrap_or(sent_at.wrapping_sub(transfer.sent_at) as i64);
        for mut query in transfer.queries {
            let submit = &mut query.submit;
            submit.cut_off = submit.cut_off.saturating_add_signed(clock_offset);
            submit.expires_at = submit.expires_at.saturating_add_signed(clock_offset);
            submit.batch_at = submit
                .batch_at
                .map(|time| time.saturating_add_signed(clock_offset));
            if let Some(query) = self.try_transfer_query(query, now.monotonic, outbox) {
                self.handle_submission(query, now, outbox);
            }
        }
    }
}
