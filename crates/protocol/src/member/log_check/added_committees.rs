//! Passes the suspect IDs of older committees on to an added one, whose handover cannot supply lost values.

use nilhaven_manifest::RoutingEntry;

use super::{AggregatorAddress, CommitteeLog, LogCheck};

/// Returns how many committees may have decided IDs of `committee`. A node that lacks its entry assumes all lower ones.
pub(in crate::member) fn count_older_committees(routing: &[RoutingEntry], committee: u8) -> u8 {
    match (routing.iter()).position(|entry| entry.committee_count > committee) {
        Some(index) => (routing[..index].last()).map_or(0, |entry| entry.committee_count),
        None => committee,
    }
}

impl LogCheck {
    /// Takes the word of run `run_id` of `acceptor` that it votes, and so has ended its handover from the first
    /// `older_count` committees. Returns whether that run may be checked.
    ///
    /// A new run waits until a majority of each older committee has been heard since, and every finding in their
    /// histories is dated. Those histories have each restart that precedes its handover. This ends once runs of a
    /// majority are admitted: a loss of all their copies shows in the added committee's own history.
    pub fn try_inherit_suspects(
        &mut self,
        acceptor: AggregatorAddress,
        run_id: u32,
        older_count: u8,
        aggregator_count: usize,
    ) -> bool {
        let is_known = |log: &CommitteeLog| {
            log.continuity.get_run_id(acceptor.aggregator) == Some(run_id)
                || 2 * log.continuity.list_runs().count() > aggregator_count
        };
        if older_count == 0 || (self.committees.get(&acceptor.committee)).is_some_and(is_known) {
            return true;
        }
        let first_heard_at = match self.first_heard_at.get(&acceptor) {
            Some(&(heard_run_id, heard_at)) if heard_run_id == run_id => heard_at,
            _ => self.read_at,
        };
        (self.first_heard_at).insert(acceptor, (run_id, first_heard_at));
        let mut inherited = (self.committees.get(&acceptor.committee).cloned()).unwrap_or_default();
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
        self.committees.insert(acceptor.committee, inherited);
        true
    }
}
