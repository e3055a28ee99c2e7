//! A member node's side of the fence: it writes its tags to every aggregator node, and reads theirs.

use std::collections::{BTreeMap, BTreeSet};

use nilhaven_manifest::Manifest;

use super::{FenceReply, FenceRequest, FenceTag, MAX_FENCE_TAGS, compute_digest};
use crate::member::AggregatorAddress;
use crate::message::RecoveryEpochs;
use crate::time::{MILLISECOND, Micros};

/// The delay of the requests that follow a change. Replies that arrive meanwhile share them.
const FOLLOW_UP_DELAY: Micros = 5 * MILLISECOND;

/// What the node has learned. Its owner must apply the events in order.
#[derive(Debug, PartialEq, Eq)]
pub enum FenceEvent {
    /// Every tag in the last reply of any aggregator node. A faulty one can add tags without a meaning.
    TagsChanged(BTreeSet<FenceTag>),
    /// The tags so far include each one that was stored before this time.
    ReadCompleted(Micros),
}

/// What one aggregator node has replied.
#[derive(Default)]
struct AcceptorView {
    /// Each tag, with the arrival time of the first reply on this connection that had it.
    tags: BTreeMap<FenceTag, Micros>,
    connected_at: Micros,
    /// When the last answered request of this connection was sent.
    confirmed_at: Option<Micros>,
    manifest_version: u32,
    confirmed_epoch: u32,
    recovery_epochs: RecoveryEpochs,
}

/// The fence as one member node knows it.
pub struct FenceClient {
    /// A request's ID is this plus its time, so that a reply to another process matches no request.
    request_id_offset: u64,
    own_tags: BTreeSet<FenceTag>,
    acceptors: BTreeMap<AggregatorAddress, AcceptorView>,
    read_at: Option<Micros>,
    follow_up_at: Micros,
}

impl FenceClient {
    /// `request_id_offset` must be random.
    pub fn new(request_id_offset: u64) -> Self {
        Self {
            request_id_offset,
            own_tags: BTreeSet::new(),
            acceptors: BTreeMap::new(),
            read_at: None,
            follow_up_at: Micros::MAX,
        }
    }

    /// Writes `tags` to every aggregator node that lacks them, now or later.
    pub fn add_tags(&mut self, tags: &[FenceTag]) {
        for &tag in tags {
            if self.own_tags.insert(tag) {
                self.follow_up_at = 0;
            }
        }
    }

    /// Handles a new connection to `node`, which may have restarted from an old disk.
    pub fn handle_connect(&mut self, node: AggregatorAddress, now: Micros) {
        let view = self.acceptors.entry(node).or_default();
        (view.connected_at, view.confirmed_at) = (now, None);
    }

    /// Returns the request to send to `node`: on each connection, periodically, and at [`Self::get_timeout`].
    pub fn create_request(&self, node: AggregatorAddress, now: Micros) -> FenceRequest {
        let view = (self.acceptors.get(&node)).filter(|view| view.confirmed_at.is_some());
        let is_new = |tag: &&FenceTag| view.is_none_or(|view| !view.tags.contains_key(*tag));
        let new_tags = self.own_tags.iter().filter(is_new).take(MAX_FENCE_TAGS);
        FenceRequest {
            request_id: self.request_id_offset.wrapping_add(now),
            known_digest: view.map(|view| compute_digest(view.tags.keys())),
            new_tags: new_tags.copied().collect(),
        }
    }

    /// Returns when every node needs a request ahead of the periodic one.
    pub fn get_timeout(&self) -> Micros {
        self.follow_up_at
    }

    /// Returns once that [`Self::get_timeout`] has passed.
    pub fn take_follow_up(&mut self, now: Micros) -> bool {
        let is_due = now >= self.follow_up_at;
        if is_due {
            self.follow_up_at = Micros::MAX;
        }
        is_due
    }

    /// Handles a reply of `sender`, which is ignored unless it is the newest of the present connection.
    pub fn handle_reply(
        &mut self,
        sender: AggregatorAddress,
        reply: FenceReply,
        manifest: &Manifest,
        now: Micros,
    ) -> Vec<FenceEvent> {
        let sent_at = reply.request_id.wrapping_sub(self.request_id_offset);
        let mut events = Vec::new();
        let Some(view) = self.acceptors.get_mut(&sender).filter(|view| {
            (view.connected_at..=now).contains(&sent_at) && view.confirmed_at < Some(sent_at)
        }) else {
            return events;
        };
        let is_known = view.confirmed_at.is_some();
        let is_changed = !is_known || reply.digest != compute_digest(view.tags.keys());
        if is_changed {
            let Some(tags) = reply.tags else {
                return events;
            };
            let get_time = |tag| view.tags.get(&tag).copied().filter(|_| is_known);
            let tags = tags.into_iter();
            view.tags = (tags.map(|tag| (tag, get_time(tag).unwrap_or(now)))).collect();
        }
        (view.confirmed_at, view.manifest_version) = (Some(sent_at), reply.manifest_version);
        (view.confirmed_epoch, view.recovery_epochs) =
            (reply.confirmed_epoch, reply.recovery_epochs);
        if is_changed && !view.tags.is_empty() {
            self.follow_up_at = self.follow_up_at.min(now + FOLLOW_UP_DELAY);
            let tags = self.acceptors.values().flat_map(|view| view.tags.keys());
            events.push(FenceEvent::TagsChanged(tags.copied().collect()));
        }
        let read_at = (self.list_quorums(sender.committee, manifest))
            .filter_map(|quorum| quorum.iter().map(|view| view.confirmed_at).min()?)
            .max();
        if read_at > self.read_at && sender.committee < count_routed_committees(manifest) {
            self.read_at = read_at;
            events.extend(read_at.map(FenceEvent::ReadCompleted));
        }
        events
    }

    /// Returns whether every later read of any node of the member returns `tag`.
    ///
    /// A majority of each committee must have held it at one instant. Replies from different times do not
    /// suffice: an acceptor can reply, lose its disk, and recover from peers that get the tag only afterwards.
    pub fn is_stored(&self, tag: FenceTag, manifest: &Manifest) -> bool {
        let has_held_tag = |quorum: Vec<&AcceptorView>| {
            let confirmed_at = quorum.iter().map(|view| view.confirmed_at).min().flatten();
            quorum.iter().all(|view| {
                view.manifest_version <= manifest.version
                    && (view.tags.get(&tag)).is_some_and(|&since| Some(since) < confirmed_at)
            })
        };
        (0..count_routed_committees(manifest))
            .all(|committee| self.list_quorums(committee, manifest).any(has_held_tag))
    }

    /// Lists the majorities of `committee` in which no process knows that another one is superseded.
    fn list_quorums(
        &self,
        committee: u8,
        manifest: &Manifest,
    ) -> impl Iterator<Item = Vec<&AcceptorView>> {
        let majority = u32::from(manifest.threshold());
        let sets = (0..1_u32 << manifest.aggregator_count())
            .filter(move |set| set.count_ones() == majority);
        sets.filter_map(move |set| {
            let views = (self.acceptors.iter()).filter(move |(node, _)| {
                node.committee == committee && set.unbounded_shr(node.aggregator.into()) & 1 == 1
            });
            let quorum: Vec<_> = (views.clone())
                .filter(|(node, view)| {
                    let index = usize::from(node.aggregator);
                    (views.clone())
                        .all(|(_, peer)| peer.recovery_epochs[index] <= view.confirmed_epoch)
                })
                .map(|(_, view)| view)
                .collect();
            (quorum.len() == majority as usize).then_some(quorum)
        })
    }
}

/// A committee that has only addresses may not run, and has had no handover.
fn count_routed_committees(manifest: &Manifest) -> u8 {
    manifest.get_committee_count_at(u64::MAX)
}
