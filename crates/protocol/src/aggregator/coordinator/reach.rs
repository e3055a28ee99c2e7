//! Compares the members that this coordinator reaches with those that its peers reach.

use super::Coordinator;
use crate::message::Reach;
use crate::time::Micros;

impl Coordinator {
    pub(super) fn measure_reach(&self, now: Micros) -> Reach {
        let mut reach = Reach::default();
        let manifest = &self.versions.get_newest().manifest;
        let (mut near_count, mut connected_count) = (0, 0);
        for member in manifest.members.iter().filter(|member| !member.is_staged) {
            let is_near = self.responders.is_within_reach(member.id, now);
            near_count += u16::from(is_near);
            connected_count += u16::from(self.responders.get_linked(member.id, now) != 0);
            reach.responsive_count += u16::from(self.responders.is_responsive(member.id, now));
            let is_coverable = self.cover_plan.find_cover(member.id, now).is_some();
            reach.countable_count += u16::from(is_near || is_coverable);
        }
        // Members that are too far or not ready count only up to k, so that neither makes a refusal final.
        reach.linked_count = near_count.max(connected_count.min(manifest.min_responders));
        reach
    }

    /// Returns whether a majority of aggregators, this one included, reaches fewer than k members.
    pub(super) fn is_shortfall_general(&self, now: Micros) -> bool {
        let min_responders = self.versions.get_newest().manifest.min_responders;
        let is_short = |reach: &Reach| reach.linked_count < min_responders;
        is_short(&self.reach)
            && !self.is_isolated()
            && 1 + self.peers.list_reaches(now).filter(is_short).count()
                >= self.position.get_threshold()
    }

    /// Returns whether this node has lost over a third of the members that half of its peers still hear.
    /// Its peers then take its queries over, since many of their gateways are cut off from it too.
    pub(super) fn is_cut_off_from_members(&self, now: Micros) -> bool {
        let local_count = u32::from(self.reach.responsive_count);
        self.is_behind_peers(
            |reach| 3 * (local_count + 1) < 2 * u32::from(reach.responsive_count),
            now,
        )
    }

    /// Returns whether gateways should prefer another coordinator, whose verdicts would hold more members.
    pub(super) fn reaches_fewer_members(&self, now: Micros) -> bool {
        // One member's reconnection must not move every gateway.
        let is_ahead = |reach: &Reach| {
            reach.countable_count > self.reach.countable_count
                || reach.linked_count - reach.linked_count / 8 > self.reach.linked_count
        };
        self.is_behind_peers(is_ahead, now)
    }

    /// Returns whether half of the working peers are ahead, so that no single peer's claim decides.
    fn is_behind_peers(&self, is_ahead: impl Fn(&Reach) -> bool, now: Micros) -> bool {
        let reaches = self.peers.list_reaches(now);
        reaches.clone().filter(is_ahead).count() >= reaches.count().div_ceil(2).max(1)
    }
}
