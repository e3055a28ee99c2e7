//! Covers one absent member in one batch: asks its holders, and decides whose words a query may use.
//!
//! Of each kind, one holder supplies the words and a second confirms their hash. A holder could erase
//! the owner from its own query by altering its words, so its answer has no vote in that query.

use std::sync::Arc;

use nilhaven_manifest::MemberId;
use nilhaven_standby::{HolderKind, OwnerCover, VersionId};
use smallvec::SmallVec;

use super::decoding::{CoverWords, DecodedValues};
use super::requests::Requests;
use crate::aggregator::responders::{Deadline, Responders, Timeliness};
use crate::consortium::Consortium;
use crate::message::{NodeBits, Part, StandbyReply, StandbyRequest, Words};
use crate::time::Micros;
use crate::value::Cover;

/// The kinds of [`CoverProgress::groups`].
const HOLDER_KINDS: [HolderKind; 2] = [HolderKind::Table, HolderKind::Key];

struct Holder {
    member: MemberId,
    member_index: usize,
    /// The nodes that have the version.
    nodes: NodeBits,
    /// The most that the holder has been asked for.
    asked: Option<Part>,
    /// The node and sending time of each copy of that request, until one is answered.
    pending: SmallVec<[(u8, Micros); 2]>,
    /// The holder's vote.
    hash: Option<[u8; 32]>,
    words: Option<Arc<Words>>,
}

/// The holders of one kind that have the version.
struct HolderGroup {
    holders: Vec<Holder>,
    /// The votes of the words that `select_words(None)` returns, or 0.
    vote_count: usize,
}

impl HolderGroup {
    fn count_votes(&self, hash: [u8; 32], excluded_index: Option<usize>) -> usize {
        let voters = self
            .holders
            .iter()
            .filter(|holder| Some(holder.member_index) != excluded_index);
        voters.filter(|holder| holder.hash == Some(hash)).count()
    }

    /// Returns the position of a holder whose words have more votes than any other hash, and those votes.
    /// The member `excluded_index` has no vote.
    fn select_words(&self, excluded_index: Option<usize>) -> Option<(usize, usize)> {
        let hashes = self.holders.iter().filter_map(|holder| holder.hash);
        self.holders
            .iter()
            .enumerate()
            .find_map(|(position, holder)| {
                let hash = holder.hash.filter(|_| holder.words.is_some())?;
                let vote_count = self.count_votes(hash, excluded_index);
                let is_outvoted =
                    |other| other == hash || self.count_votes(other, excluded_index) < vote_count;
                (vote_count > 0 && hashes.clone().all(is_outvoted))
                    .then_some((position, vote_count))
            })
    }

    fn is_confirmed(&self) -> bool {
        self.vote_count >= 2
    }

    fn has_mismatch(&self) -> bool {
        let mut hashes = self.holders.iter().filter_map(|holder| holder.hash);
        hashes
            .next()
            .is_some_and(|first| hashes.any(|hash| hash != first))
    }

    /// Returns what to ask of one more holder, given the requests that `is_on_time`.
    fn get_needed_part(&self, is_on_time: impl Fn(&Holder) -> bool) -> Option<Part> {
        let is_supplying =
            |holder: &Holder| holder.asked == Some(Part::Words) && is_on_time(holder);
        if self.is_confirmed() {
            None
        } else if self.has_mismatch()
            || !self
                .holders
                .iter()
                .any(|holder| holder.words.is_some() || is_supplying(holder))
        {
            Some(Part::Words)
        } else {
            let voters = self
                .holders
                .iter()
                .filter(|holder| holder.hash.is_some() || is_on_time(holder));
            (voters.count() < 2).then_some(Part::Hash)
        }
    }
}

pub(super) struct CoverProgress {
    pub owner: MemberId,
    owner_index: usize,
    version_id: VersionId,
    /// The table holders, then the key holders.
    groups: [HolderGroup; 2],
    pub decoded: Vec<DecodedValues>,
    has_started_decoding: bool,
    has_reported_mismatch: bool,
}

impl CoverProgress {
    pub fn new(consortium: &Consortium, owner_index: usize, plan: &OwnerCover) -> Self {
        let members = &consortium.manifest.members;
        let create_holder = |&member_index: &usize| {
            let &(member, nodes) = plan
                .holder_nodes
                .iter()
                .find(|holder| holder.0 == members[member_index].id)?;
            Some(Holder {
                member,
                member_index,
                nodes,
                asked: None,
                pending: SmallVec::new(),
                hash: None,
                words: None,
            })
        };
        let holders = consortium.list_cover_holders(owner_index, plan);
        Self {
            owner: members[owner_index].id,
            owner_index,
            version_id: plan.version_id,
            groups: [&holders.table, &holders.key].map(|indices| HolderGroup {
                holders: indices.iter().filter_map(create_holder).collect(),
                vote_count: 0,
            }),
            decoded: Vec::new(),
            has_started_decoding: false,
            has_reported_mismatch: false,
        }
    }

    /// Returns whether two holders of each kind agree, so that every query can use the words.
    pub fn is_confirmed(&self) -> bool {
        self.groups.iter().all(HolderGroup::is_confirmed)
    }

    /// Returns whether there are words of each kind, which all queries but their holders' own can use.
    pub fn has_words(&self) -> bool {
        self.groups.iter().all(|group| group.vote_count > 0)
    }

    /// Returns when the first request to a holder becomes late, or `None` unless the timely requests suffice.
    pub fn get_deadline(&self, responders: &Responders, now: Micros) -> Option<Deadline> {
        let get_deadline = |holder: &Holder| {
            let deadlines = (holder.pending.iter()).filter_map(|&(node, sent_at)| {
                responders.get_deadline(holder.member, node, sent_at, now)
            });
            deadlines.reduce(Deadline::min)
        };
        let is_on_time = |holder: &Holder| get_deadline(holder).is_some();
        if (self.groups.iter()).any(|group| group.get_needed_part(is_on_time).is_some()) {
            return None;
        }
        let open_groups = self.groups.iter().filter(|group| !group.is_confirmed());
        let holders = open_groups.flat_map(|group| &group.holders);
        holders.filter_map(get_deadline).reduce(Deadline::min)
    }

    /// Adds the requests that are due. Returns whether an answer that may still arrive would help.
    ///
    /// The cover `is_speculative` if the owner was asked too. So is every request that replaces a holder.
    pub fn update_requests(
        &mut self,
        responders: &Responders,
        manifest_version: u32,
        is_speculative: bool,
        requests: &mut Requests<'_>,
        now: Micros,
    ) -> bool {
        let get_timeliness = |holder: &Holder| {
            let judge = |&(node, sent_at): &(u8, Micros)| {
                responders.get_timeliness(holder.member, node, sent_at, now)
            };
            (holder.pending.iter().map(judge).min()).unwrap_or(Timeliness::Stalled)
        };
        let may_answer = |holder: &Holder| get_timeliness(holder) != Timeliness::Stalled;
        let mut is_waiting = false;
        for (group, kind) in self.groups.iter_mut().zip(HOLDER_KINDS) {
            let mut is_denied = false;
            while let Some(part) =
                group.get_needed_part(|holder| get_timeliness(holder) == Timeliness::OnTime)
            {
                let is_replacement = group
                    .holders
                    .iter()
                    .filter(|holder| holder.asked.is_some())
                    .count()
                    >= 2;
                let candidates = group
                    .holders
                    .iter_mut()
                    .filter(|holder| {
                        holder.asked < Some(part)
                            || (!holder.pending.is_empty()
                                && get_timeliness(holder) != Timeliness::OnTime)
                    })
                    .filter_map(|holder| {
                        // A late request is repeated at the holder's other nodes, after other holders.
                        let is_repeat = holder.asked >= Some(part);
                        let asked_nodes = holder.pending.iter().filter(|_| is_repeat);
                        let (timeliness, node) = responders.select_node(
                            holder.member,
                            asked_nodes.fold(holder.nodes, |nodes, (node, _)| nodes & !(1 << node)),
                            manifest_version,
                            now,
                        )?;
                        let rank = (
                            is_repeat,
                            timeliness,
                            responders.is_silent(holder.member, now),
                            responders.get_round_trip(holder.member, now),
                        );
                        (timeliness == Timeliness::OnTime
                            || (timeliness == Timeliness::Late && !is_repeat))
                            .then_some((rank, node, holder))
                    });
                let Some(((is_repeat, ..), node, holder)) =
                    candidates.min_by_key(|candidate| candidate.0)
                else {
                    break;
                };
                let part = holder.asked.map_or(part, |asked| asked.max(part));
                let request = StandbyRequest {
                    owner: self.owner,
                    version_id: self.version_id,
                    part,
                };
                is_denied = !requests.add_request(
                    (holder.member, node),
                    Some((request, kind)),
                    is_speculative || is_replacement || is_repeat,
                );
                if is_denied {
                    break;
                }
                if !is_repeat {
                    holder.pending.clear();
                }
                holder.asked = Some(part);
                holder
                    .pending
                    .push((node, requests.get_send_time(holder.member)));
            }
            if !is_denied
                && !group
                    .holders
                    .iter()
                    .any(|holder| holder.words.is_some() || may_answer(holder))
            {
                return false;
            }
            is_waiting |=
                is_denied || (!group.is_confirmed() && group.holders.iter().any(may_answer));
        }
        is_waiting
    }

    /// Keeps the reply of `member`, if a request to it is pending. A malformed reply counts as none.
    ///
    /// So do words that were not requested. Their sender could be asked again, and could then attach
    /// another holder's vote to them by replying with the correct hash.
    pub fn add_reply(&mut self, member: MemberId, reply: StandbyReply, token_count: usize) {
        self.record_reply(member, reply, token_count);
        for group in &mut self.groups {
            group.vote_count = group.select_words(None).map_or(0, |(_, count)| count);
        }
    }

    fn record_reply(&mut self, member: MemberId, reply: StandbyReply, token_count: usize) {
        let groups = self.groups.iter_mut().zip(HOLDER_KINDS);
        let mut holders = groups
            .flat_map(|(group, kind)| group.holders.iter_mut().map(move |holder| (holder, kind)));
        let Some((holder, kind)) =
            holders.find(|(holder, _)| holder.member == member && !holder.pending.is_empty())
        else {
            return;
        };
        match reply {
            StandbyReply::Hash(hash) => {
                holder.hash = Some(hash);
                // It may answer an earlier request.
                if holder.asked == Some(Part::Words) {
                    return;
                }
            }
            StandbyReply::Words(words)
                if holder.asked == Some(Part::Words)
                    && words.bytes.len() == token_count * kind.get_answer_bytes()
                    && words
                        .negated_blinds
                        .as_ref()
                        .map(|blinds| blinds.values.len())
                        == (kind == HolderKind::Key).then_some(token_count) =>
            {
                holder.hash = Some(blake3::hash(&words.bytes).into());
                holder.words = Some(Arc::new(words));
            }
            StandbyReply::Words(_) | StandbyReply::UnknownVersion => holder.nodes = 0,
        }
        holder.pending.clear();
    }

    /// Lists the indices of the members that have voted, and whose own queries may therefore differ.
    pub fn list_voters(&self) -> impl Iterator<Item = usize> {
        let holders = self.groups.iter().flat_map(|group| &group.holders);
        holders.filter_map(|holder| holder.hash.map(|_| holder.member_index))
    }

    /// Returns the words for a query of the member `querier_index`, or with `None` of any member that has not voted.
    fn select_words(&self, querier_index: Option<usize>) -> Option<CoverWords> {
        let [tables, keys] = &self.groups;
        let positions = [
            tables.select_words(querier_index)?.0,
            keys.select_words(querier_index)?.0,
        ];
        let key_holder = &keys.holders[positions[1]];
        let words = [
            tables.holders[positions[0]].words.clone()?,
            key_holder.words.clone()?,
        ];
        Some(CoverWords {
            positions,
            cover: Cover {
                owner_index: self.owner_index as u16,
                key_holder_index: key_holder.member_index as u16,
                nonce: words[1].negated_blinds.as_ref()?.nonce,
            },
            words,
        })
    }

    /// Returns, once, the first words of both kinds. Nearly always all queries use them.
    pub fn take_first_words(&mut self) -> Option<CoverWords> {
        let words = self.select_words(None)?;
        (!std::mem::replace(&mut self.has_started_decoding, true)).then_some(words)
    }

    /// Returns the position in `decoded` of the values of [`Self::select_words`]. It decodes them if no job has.
    pub fn select_values(&mut self, querier_index: Option<usize>) -> Option<usize> {
        let words = self.select_words(querier_index)?;
        let position =
            (self.decoded.iter()).position(|decoded| decoded.positions == words.positions);
        Some(position.unwrap_or_else(|| {
            self.decoded.push(words.decode_values());
            self.decoded.len() - 1
        }))
    }

    /// Returns, once, the holders of a kind that disagrees, other than those that outvote the rest.
    pub fn take_suspects(&mut self) -> Vec<MemberId> {
        let groups = self
            .groups
            .iter()
            .filter(|group| !self.has_reported_mismatch && group.has_mismatch());
        let suspects = Vec::from_iter(groups.flat_map(|group| {
            let winner = group
                .select_words(None)
                .and_then(|(position, _)| group.holders[position].hash);
            let outvoted = group
                .holders
                .iter()
                .filter(move |holder| holder.hash.is_some() && holder.hash != winner);
            outvoted.map(|holder| holder.member)
        }));
        self.has_reported_mismatch |= !suspects.is_empty();
        suspects
    }
}
