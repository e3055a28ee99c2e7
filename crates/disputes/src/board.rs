//! A relay's notices and counts. They are only in memory: disputers offer them again, and members vote again.

use std::collections::{BTreeMap, HashMap, HashSet};

use nilhaven_api::limits::MAX_DISPUTES_PER_DAY;
use nilhaven_crypto::sharing::AggregatorSeeds;
use nilhaven_manifest::{AggregatorSecrets, Manifest, MemberId};

use crate::count::compute_share;
use crate::inquiry_board::InquiryBoard;
use crate::{Cursor, MAX_LIST_LENGTH, Notice, NoticeId, Offer, OfferResult, Reply, Request, Vote};

/// Collections and expired notices are dropped this often. A count then starts over, which frees the
/// slots of those that cannot finish.
const CLEANUP_INTERVAL_MS: u64 = 600_000;
const MAX_COLLECTIONS_PER_MEMBER: usize = 1024;
/// A disputer stops asking once it has the count. If it asks for a share more often than this, the relays
/// may hold different votes of a member that has lost its ballot, so the collection starts over.
const MAX_SHARE_REPLIES: u8 = 15;
/// Held notices are released once no other has arrived for this long. Disputers offer theirs every second.
const HOLD_IDLE_MS: u64 = 3_000;
const MAX_HOLD_MS: u64 = 60_000;

/// Notices from before the relay's start. Each disputer offers all of its own together, so the order and
/// the times of their arrival would group them by disputer. They are released at once, in the order of their IDs.
struct HeldNotices {
    notices: BTreeMap<NoticeId, Notice>,
    first_arrival_ms: i64,
    last_arrival_ms: i64,
}

/// The votes on one notice.
struct Collection {
    /// Every member of the notice's version has a key.
    votes: BTreeMap<MemberId, Option<Vote>>,
    share_reply_count: u8,
}

/// The manifest versions of a relay.
pub trait SecretsSource {
    /// Returns version `manifest_version`, and the relay's secrets in it.
    fn get_version(&self, manifest_version: u32) -> Option<(&Manifest, &AggregatorSecrets)>;
}

/// Lists a relay's seeds of the members that are not staged, in ascending order of member ID.
pub(crate) fn list_counted_seeds<'a>(
    manifest: &'a Manifest,
    secrets: &'a AggregatorSecrets,
) -> impl Iterator<Item = &'a AggregatorSeeds> {
    (manifest.members.iter().zip(&secrets.seeds))
        .filter_map(|(member, seeds)| (!member.is_staged).then_some(seeds))
}

/// One relay's part in disputes and inquiries.
pub struct Board {
    board_id: u64,
    /// By the sequence number of their arrival.
    notices: BTreeMap<u64, Notice>,
    listed_ids: HashSet<NoticeId>,
    /// The Unix time of the first request, in seconds.
    started_at_s: Option<i64>,
    held: Option<HeldNotices>,
    next_sequence: u64,
    /// The number of notices of each disputer and UTC day, and their latest expiry time.
    daily_counts: HashMap<(MemberId, u32), (u32, i64)>,
    /// The votes on each notice whose count is asked for.
    collections: BTreeMap<NoticeId, Collection>,
    collection_counts: HashMap<MemberId, usize>,
    cleaned_at_ms: i64,
    inquiries: InquiryBoard,
}

impl Board {
    /// Creates an empty board. `board_id` must be random, so that members notice a restart.
    pub fn new(board_id: u64) -> Self {
        Self {
            board_id,
            notices: BTreeMap::new(),
            listed_ids: HashSet::new(),
            started_at_s: None,
            held: None,
            next_sequence: 0,
            daily_counts: HashMap::new(),
            collections: BTreeMap::new(),
            collection_counts: HashMap::new(),
            cleaned_at_ms: 0,
            inquiries: InquiryBoard::default(),
        }
    }

    /// Answers a request of `sender`. Entries beyond [`MAX_LIST_LENGTH`] are ignored.
    pub fn handle_request(
        &mut self,
        sender: MemberId,
        request: &Request,
        versions: &impl SecretsSource,
        unix_ms: i64,
    ) -> Reply {
        if unix_ms.abs_diff(self.cleaned_at_ms) >= CLEANUP_INTERVAL_MS {
            self.remove_outdated(unix_ms);
        }
        self.started_at_s.get_or_insert(unix_ms / 1000);
        self.release_held_notices(unix_ms);
        for (id, vote) in request.votes.iter().take(MAX_LIST_LENGTH) {
            let collection = self.collections.get_mut(id);
            if let Some(slot) = collection.and_then(|collection| collection.votes.get_mut(&sender))
            {
                slot.get_or_insert(*vote);
            }
        }
        self.inquiries.remove_outdated(unix_ms);
        for &(id, answer) in request.answers.iter().take(MAX_LIST_LENGTH) {
            self.inquiries.add_answer(sender, id, answer);
        }
        let mut reply = Reply {
            inquiry_result: (request.inquiry).map(|inquiry| {
                self.inquiries
                    .collect_answers(sender, inquiry, versions, unix_ms)
            }),
            request_id: request.request_id,
            ..Reply::default()
        };
        for (offer, asks_for_count) in request.offers.iter().take(MAX_LIST_LENGTH) {
            let result = match versions.get_version(offer.notice.manifest_version) {
                Some(version) if self.list_offer(sender, offer, unix_ms) => match asks_for_count {
                    true => self.collect_votes(sender, &offer.notice, version),
                    false => OfferResult::Listed,
                },
                _ => OfferResult::Refused,
            };
            reply.offer_results.push(result);
        }
        if let Some(cursor) = request.cursor {
            (reply.notices, reply.next_cursor) = self.read_notices(cursor);
            // A staged member has the sealing key, but no part in the dispute.
            reply.notices.retain(|notice| {
                (versions.get_version(notice.manifest_version))
                    .is_some_and(|(manifest, _)| manifest.list_counted_ids().any(|id| id == sender))
            });
            reply.inquiries = self.inquiries.list_unanswered(sender);
            reply.missing_votes = self.list_missing_votes(sender, request.request_id);
        }
        reply
    }

    /// Returns whether the board lists `offer`, now or already.
    fn list_offer(&mut self, sender: MemberId, offer: &Offer, unix_ms: i64) -> bool {
        let (notice, id) = (offer.notice, offer.notice.compute_id());
        if !offer.is_opened_by(sender) || !notice.is_current(unix_ms) {
            return false;
        }
        if !self.listed_ids.contains(&id) {
            let key = (sender, notice.get_unix_day());
            let (count, expiry_ms) = self.daily_counts.entry(key).or_default();
            if *count >= MAX_DISPUTES_PER_DAY {
                return false;
            }
            (*count, *expiry_ms) = (*count + 1, notice.get_expiry_ms().max(*expiry_ms));
            self.listed_ids.insert(id);
            if Some(notice.opened_at_s.into()) < self.started_at_s {
                let held = self.held.get_or_insert(HeldNotices {
                    notices: BTreeMap::new(),
                    first_arrival_ms: unix_ms,
                    last_arrival_ms: unix_ms,
                });
                held.notices.insert(id, notice);
                held.last_arrival_ms = unix_ms;
            } else {
                self.append_notice(notice);
            }
        }
        true
    }

    fn append_notice(&mut self, notice: Notice) {
        self.notices.insert(self.next_sequence, notice);
        self.next_sequence += 1;
    }

    fn release_held_notices(&mut self, unix_ms: i64) {
        let released = self.held.take_if(|held| {
            unix_ms.abs_diff(held.last_arrival_ms) >= HOLD_IDLE_MS
                || unix_ms.abs_diff(held.first_arrival_ms) >= MAX_HOLD_MS
        });
        for notice in released
            .into_iter()
            .flat_map(|held| held.notices.into_values())
        {
            self.append_notice(notice);
        }
    }

    /// Starts or continues the count of `notice`. No share exists before every member has voted.
    fn collect_votes(
        &mut self,
        disputer: MemberId,
        notice: &Notice,
        (manifest, secrets): (&Manifest, &AggregatorSecrets),
    ) -> OfferResult {
        let id = notice.compute_id();
        let Some(Collection {
            votes,
            share_reply_count,
        }) = self.collections.get_mut(&id)
        else {
            let count = self.collection_counts.entry(disputer).or_default();
            // A replacement of an aggregator lacks the seeds of earlier versions.
            if *count < MAX_COLLECTIONS_PER_MEMBER && !secrets.seeds.is_empty() {
                *count += 1;
                let slots = manifest.list_counted_ids().map(|member| (member, None));
                self.collections.insert(
                    id,
                    Collection {
                        votes: slots.collect(),
                        share_reply_count: 0,
                    },
                );
            }
            return OfferResult::Listed;
        };
        if votes.values().any(Option::is_none) {
            return OfferResult::Listed;
        }
        if *share_reply_count == MAX_SHARE_REPLIES {
            votes.values_mut().for_each(|vote| *vote = None);
            *share_reply_count = 0;
            return OfferResult::Listed;
        }
        *share_reply_count += 1;
        let votes = votes
            .values()
            .flatten()
            .zip(list_counted_seeds(manifest, secrets));
        OfferResult::Counted(compute_share(notice, votes))
    }

    fn read_notices(&self, cursor: Cursor) -> (Vec<Notice>, Cursor) {
        let mut next_cursor = match cursor.board_id == self.board_id {
            true => cursor,
            false => Cursor {
                board_id: self.board_id,
                sequence: 0,
            },
        };
        let mut notices = Vec::new();
        for (sequence, notice) in (self.notices.range(next_cursor.sequence..)).take(MAX_LIST_LENGTH)
        {
            notices.push(*notice);
            next_cursor.sequence = sequence + 1;
        }
        (notices, next_cursor)
    }

    /// The list starts at a position that `seed` selects, so that no count is always cut off.
    fn list_missing_votes(&self, member: MemberId, seed: u64) -> Vec<NoticeId> {
        let mut ids: Vec<_> = (self.collections.iter())
            .filter_map(|(id, collection)| collection.votes.get(&member)?.is_none().then_some(*id))
            .collect();
        if ids.len() > MAX_LIST_LENGTH {
            let start = seed as usize % ids.len();
            ids.rotate_left(start);
            ids.truncate(MAX_LIST_LENGTH);
        }
        ids
    }

    fn remove_outdated(&mut self, unix_ms: i64) {
        self.cleaned_at_ms = unix_ms;
        self.collections.clear();
        self.collection_counts.clear();
        let expired = (self.notices).extract_if(.., |_, notice| unix_ms >= notice.get_expiry_ms());
        for (_, notice) in expired {
            self.listed_ids.remove(&notice.compute_id());
        }
        (self.daily_counts).retain(|_, (_, expiry_ms)| unix_ms < *expiry_ms);
    }
}
