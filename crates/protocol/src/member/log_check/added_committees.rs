//! Passes the suspect IDs of older committees on to an added one, whose handover cannot supply lost values.

use nilhaven_manifest::RoutingEntry;

use super::{CommitteeLog, LogCheck};

/// Returns how many committees may have decided IDs of `committee`. A node that lacks its entry assumes all lower ones.
pub(in crate::member) fn count_older_committees(routing: &[RoutingEntry], committee: u8) -> u8 {
    match (routing.iter()).position(|entry| entry.committee_count > committee) {
        Some(index) => (routing[..index].last()).map_or(0, |entry| entry.committee_count),
        None => committee,
    }
}

impl LogCheck {
    /// Takes the word of a run of `committee` that it votes, and so has ended its handover from the first
    /// `older_count` committees. Returns whether its runs may be checked.
    ///
    /// The first time, that waits until a majority of each older committee has been heard since, and every finding in
    /// their histories is dated. Those histories have each restart that precedes the handover.
    pub fn try_inherit_suspects(
        &mut self,
        committee: u8,
        older_count: u8,
        aggregator_count: usize,
    ) -> bool {
        if self.committees.contains_key(&committee) {
            return true;
        }
        let first_heard_at = *self.first_heard_at.entry(committee).or_insert(self.read_at);
        let mut inherited = CommitteeLog::default();
        for older in 0..older_count {
            let heard = self.heard.iter().filter(|(acceptor, (_, heard_at))| {
                acceptor.committee == older && *heard_at > first_heard_at
            });
            let is_heard = 2 * heard.count() > aggregator_count;
            let Some(log) = (self.committees.get(&older))
                .filter(|log| is_heard && log.is_served() && !self.lacks_sibling_loss(older, log))
            else {
                return false;
            };
            inherited.is_used |= log.is_used;
            inherited.suspects.merge(&log.suspects);
            (inherited.clock_dated_ids).raise_end(log.clock_dated_ids.end_ms, self.own_ids.unix_ms);
        }
        if older_count > 0 {
            self.committees.insert(committee, inherited);
        }
        true
    }
}
