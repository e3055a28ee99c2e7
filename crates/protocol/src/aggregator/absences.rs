//! Tracks since when each member has been absent, for its neighbours' fresh lane.

use std::collections::BTreeMap;

use nilhaven_manifest::MemberId;

use crate::cohort_rule::list_neighbours;
use crate::consortium::Consortium;
use crate::member_set::MemberSet;
use crate::time::{Micros, OUTAGE_THRESHOLD, select_smallest};

struct Absence {
    /// When this node noticed the absence.
    noticed_at: Micros,
    /// How long the member had already been absent then, according to each peer.
    peer_durations: BTreeMap<u8, Micros>,
    /// The longest of `peer_durations` that a quorum vouches for.
    earlier_duration: Micros,
}

#[derive(Default)]
struct Presence {
    absence: Option<Absence>,
    is_linked: bool,
    /// Whether this node has seen the member since it started.
    was_ever_present: bool,
}

impl Presence {
    fn set_present(&mut self, is_present: bool, now: Micros) {
        if is_present {
            self.absence = None;
            self.was_ever_present = true;
        } else {
            self.absence.get_or_insert(Absence {
                noticed_at: now,
                peer_durations: BTreeMap::new(),
                earlier_duration: 0,
            });
        }
    }
}

/// A member is absent from the moment that it has no ready node or misses a batch of any
/// coordinator, until it gets a ready node again or is in a batch.
#[derive(Default)]
pub(super) struct Absences(BTreeMap<MemberId, Presence>);

impl Absences {
    pub fn observe_link(&mut self, member: MemberId, is_linked: bool, now: Micros) {
        let presence = self.0.entry(member).or_default();
        if !is_linked || !presence.is_linked {
            presence.set_present(is_linked, now);
        }
        presence.is_linked = is_linked;
    }

    pub fn observe_batch(&mut self, consortium: &Consortium, answered: &MemberSet, now: Micros) {
        for (member_index, member) in consortium.manifest.members.iter().enumerate() {
            let presence = self.0.entry(member.id).or_default();
            presence.set_present(answered.contains(member_index), now);
        }
    }

    /// Extends the absences that began before this node started by what `threshold` peers know of
    /// them. Fewer could claim an outage of any length, and so put a whole history in a fresh lane.
    pub fn observe_peer(
        &mut self,
        peer: u8,
        peer_absences: &[(MemberId, Micros)],
        threshold: usize,
        now: Micros,
    ) {
        for (member, duration) in peer_absences {
            if let Some(presence) = self.0.get_mut(member)
                && let Some(absence) = &mut presence.absence
                && !presence.was_ever_present
            {
                let earlier = duration.saturating_sub(now.saturating_sub(absence.noticed_at));
                let claimed = absence.peer_durations.entry(peer).or_default();
                *claimed = earlier.max(*claimed);
                let durations = absence.peer_durations.values().copied();
                let rank = (durations.len() + 1).saturating_sub(threshold);
                absence.earlier_duration = select_smallest(durations, rank).unwrap_or_default();
            }
        }
    }

    fn get_duration(&self, member: MemberId, now: Micros) -> Option<Micros> {
        let absence = self.0.get(&member)?.absence.as_ref()?;
        Some(
            now.saturating_sub(absence.noticed_at)
                .saturating_add(absence.earlier_duration),
        )
    }

    pub fn get_outage(&self, member: MemberId, now: Micros) -> Option<Micros> {
        self.get_duration(member, now)
            .filter(|&duration| duration > OUTAGE_THRESHOLD)
    }

    pub fn list_outages(&self, consortium: &Consortium, now: Micros) -> Vec<(MemberId, Micros)> {
        let members = consortium.manifest.members.iter();
        members
            .filter_map(|member| Some((member.id, self.get_outage(member.id, now)?)))
            .collect()
    }

    /// Returns whether a neighbour of `member` has been absent ever since this node started.
    pub fn has_unseen_neighbour(&self, consortium: &Consortium, member: MemberId) -> bool {
        let is_unseen = |index: usize| {
            let presence = self.0.get(&consortium.manifest.members[index].id);
            presence.is_none_or(|presence| !presence.was_ever_present)
        };
        consortium
            .get_member_index(member)
            .is_some_and(|member_index| list_neighbours(consortium, member_index).any(is_unseen))
    }

    /// Returns the age of the longest outage among the neighbours of `member`.
    pub fn get_neighbour_outage(
        &self,
        consortium: &Consortium,
        member: MemberId,
        now: Micros,
    ) -> Option<Micros> {
        list_neighbours(consortium, consortium.get_member_index(member)?)
            .filter_map(|index| self.get_outage(consortium.manifest.members[index].id, now))
            .max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::SECOND;

    #[test]
    fn minority_of_peers_cannot_lengthen_an_outage() {
        let (mut absences, member) = (Absences::default(), MemberId(0));
        absences.observe_link(member, false, 0);
        let mut claim_outage = |peer, duration| {
            absences.observe_peer(peer, &[(member, duration)], 3, 0);
            absences.get_outage(member, 0)
        };
        assert_eq!(claim_outage(1, Micros::MAX), None);
        assert_eq!(claim_outage(1, Micros::MAX), None);
        assert_eq!(claim_outage(2, Micros::MAX), None);
        assert_eq!(claim_outage(3, 60 * SECOND), Some(60 * SECOND));
        assert_eq!(claim_outage(4, 3 * SECOND), Some(60 * SECOND));
    }
}
