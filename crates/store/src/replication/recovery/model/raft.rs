//! Raft's steps on model machines.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::{Config, Disk, Entry, Machine, Role};
use crate::types::log_ids::{LogId, RaftId, create_log_id};

impl Config {
    pub(super) fn is_voter(&self, raft_id: RaftId) -> bool {
        self.voter_sets
            .iter()
            .any(|voters| voters.contains(&raft_id))
    }

    pub(super) fn contains_node(&self, raft_id: RaftId) -> bool {
        self.is_voter(raft_id) || self.learners.contains(&raft_id)
    }

    pub(super) fn is_quorum(&self, is_included: impl Fn(RaftId) -> bool) -> bool {
        self.voter_sets.iter().all(|voters| {
            voters.iter().filter(|&&voter| is_included(voter)).count() * 2 > voters.len()
        })
    }
}

impl Disk {
    pub(super) fn get_last_log_id(&self) -> Option<LogId> {
        self.log.last().map(|entry| entry.log_id)
    }

    pub(super) fn get_config(&self) -> Option<Rc<Config>> {
        self.log.last().map(|entry| entry.config.clone())
    }

    /// Appends an entry in the term of `vote`.
    pub(super) fn append_entry(&mut self, config: Rc<Config>) {
        self.log.push(Entry {
            log_id: create_log_id(self.vote.0, self.vote.1, self.log.len() as u64),
            config,
        });
    }

    fn apply_entries(&mut self, count: usize) {
        let entries = self.log.iter().take(count).skip(self.applied.len());
        self.applied.extend(entries.map(|entry| entry.log_id));
    }
}

impl Machine {
    pub(super) fn is_running(&self) -> bool {
        !matches!(self.role, Role::Down | Role::Frozen)
    }

    pub(super) fn start_campaign(&mut self) {
        if self.is_running()
            && self
                .disk
                .get_config()
                .is_some_and(|config| config.is_voter(self.raft_id))
        {
            self.disk.vote = (self.disk.vote.0 + 1, self.raft_id);
            self.role = Role::Candidate {
                votes: BTreeSet::from([self.raft_id]),
            };
        }
    }

    /// Does what a candidate or a leader does by itself: wins, or advances the commit index.
    pub(super) fn advance_role(&mut self) {
        let Some(config) = self.disk.get_config() else {
            return;
        };
        match &mut self.role {
            Role::Candidate { votes } if config.is_quorum(|voter| votes.contains(&voter)) => {
                self.disk.append_entry(config);
                self.role = Role::Leader {
                    matched: BTreeMap::new(),
                    committed_count: 0,
                };
            }
            Role::Leader {
                matched,
                committed_count,
            } => {
                matched.retain(|&raft_id, _| config.contains_node(raft_id));
                matched.insert(self.raft_id, self.disk.get_last_log_id());
                let mut own_entries = self.disk.log[*committed_count..]
                    .iter()
                    .rev()
                    .take_while(|entry| entry.log_id.leader_id.term == self.disk.vote.0);
                let is_stored = |entry: &&Entry| {
                    config.is_quorum(|voter| {
                        matched
                            .get(&voter)
                            .is_some_and(|last| *last >= Some(entry.log_id))
                    })
                };
                if let Some(entry) = own_entries.find(is_stored) {
                    *committed_count = entry.log_id.index as usize + 1;
                    self.disk.apply_entries(*committed_count);
                }
            }
            _ => {}
        }
    }

    /// Sends `peer` a vote request, or the first `entry_count` entries.
    pub(super) fn send_rpc(&mut self, peer: &mut Machine, entry_count: usize) {
        let is_sender = matches!(self.role, Role::Candidate { .. } | Role::Leader { .. });
        if !is_sender
            || !self
                .disk
                .get_config()
                .is_some_and(|config| config.contains_node(peer.raft_id))
        {
            return;
        }
        if peer.disk.vote > self.disk.vote {
            self.disk.vote = peer.disk.vote;
            self.role = Role::Follower;
            return;
        }
        match &mut self.role {
            Role::Candidate { votes }
                if self.disk.get_last_log_id() >= peer.disk.get_last_log_id() =>
            {
                votes.insert(peer.raft_id);
            }
            Role::Leader {
                matched,
                committed_count,
            } => {
                let sent = &self.disk.log[..entry_count.min(self.disk.log.len())];
                let common_count = sent
                    .iter()
                    .zip(&peer.disk.log)
                    .take_while(|(ours, theirs)| ours.log_id == theirs.log_id)
                    .count();
                if common_count < sent.len() {
                    peer.disk.log.truncate(common_count);
                    peer.disk.log.extend_from_slice(&sent[common_count..]);
                }
                peer.disk.apply_entries(sent.len().min(*committed_count));
                let last = matched.entry(peer.raft_id).or_default();
                *last = sent.last().map(|entry| entry.log_id).max(*last);
            }
            _ => return,
        }
        peer.disk.vote = self.disk.vote;
        peer.role = Role::Follower;
    }

    /// Returns the membership if this machine leads, and has committed it and an entry of its term.
    pub(super) fn get_committed_config(&self) -> Option<Rc<Config>> {
        let Role::Leader {
            committed_count, ..
        } = self.role
        else {
            return None;
        };
        let committed = &self.disk.log[committed_count.checked_sub(1)?].config;
        self.disk
            .get_config()
            .filter(|config| Rc::ptr_eq(config, committed))
    }
}
