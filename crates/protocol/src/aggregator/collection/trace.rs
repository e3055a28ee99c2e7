//! What the hop trace records of a batch.

use nilhaven_manifest::MemberId;

use super::Collection;
use crate::hop_trace::{self, Absence, Answer, Closing, CoverState, Event};
use crate::query::QueryKey;
use crate::time::Micros;

/// The most absent members that one event names.
const MAX_NAMED_MEMBERS: usize = 16;

#[derive(Default)]
pub(super) struct BatchTrace {
    quorum_at: Option<Micros>,
    last_answer: Option<Answer>,
}

impl Collection {
    /// Takes a reply of `sender` for the member at `member_index`, before the batch adds it.
    pub(super) fn trace_answer(&mut self, member_index: usize, sender: MemberId) {
        let Some(now) = hop_trace::read_time() else {
            return;
        };
        let (manifest, progress) = (
            &self.version.consortium.manifest,
            &self.members[member_index],
        );
        let owner = Some(manifest.members[member_index].id).filter(|&owner| owner != sender);
        if owner.is_none() && self.live_count + 1 == usize::from(manifest.min_responders) {
            self.trace.quorum_at = Some(now);
        }
        if !(progress.cover.as_ref()).is_some_and(|cover| cover.is_confirmed()) {
            self.trace.last_answer = Some(Answer {
                arrived_at: now,
                member: sender,
                owner,
                asked_node_count: progress.requests.len() as u8,
            });
        }
    }

    /// Records that the queries with `keys` leave the batch. If they have sums, `covered` has the indices of the
    /// members whose covers those include.
    pub(super) fn trace_closing(
        &self,
        keys: impl Iterator<Item = QueryKey>,
        covered: Option<&[usize]>,
    ) {
        let mut keys = keys.peekable();
        if keys.peek().is_none() {
            return;
        }
        let describe_absence = |&index: &usize| {
            let progress = &self.members[index];
            let absence = Absence {
                asked_node_count: progress.requests.len() as u8,
                cover: match &progress.cover {
                    None => CoverState::NotStarted,
                    Some(cover) if cover.has_words() => CoverState::Unusable,
                    Some(_) => CoverState::AwaitsHolders,
                },
            };
            (self.version.consortium.manifest.members[index].id, absence)
        };
        let is_covered = |index: &usize| match covered {
            Some(indices) => indices.contains(index),
            None => (self.members[*index].cover.as_ref()).is_some_and(|cover| cover.has_words()),
        };
        hop_trace::record_event(|| {
            let absent = Vec::from_iter(self.list_missing().filter(|index| !is_covered(index)));
            Event::Closed(Closing {
                batch_id: self.batch.batch_id,
                queries: keys
                    .map(|key| hop_trace::hash_query_id(key.query_id))
                    .collect(),
                has_sums: covered.is_some(),
                created_at: self.created_at,
                quorum_at: self.trace.quorum_at,
                last_answer: self.trace.last_answer,
                absent_count: absent.len() as u16,
                absent_members: absent
                    .iter()
                    .take(MAX_NAMED_MEMBERS)
                    .map(describe_absence)
                    .collect(),
            })
        });
    }
}
