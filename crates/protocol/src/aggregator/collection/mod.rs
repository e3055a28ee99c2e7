//! One batch in flight: builds it, collects the responses, and closes its queries into values.

mod requests;

use std::sync::Arc;

use bytes::Bytes;
use nilhaven_crypto::sharing::FieldElement;
use nilhaven_manifest::{AggregatorSecrets, MemberId};
use smallvec::SmallVec;

use super::absences::Absences;
use super::responders::Responders;
use crate::cohort_rule::{ResponderSet, WholeCohorts, select_usable_responses};
use crate::consortium::Version;
use crate::member_set::MemberSet;
use crate::message::{AggregatorMessage, Batch, MemberQuery, Message, Outbox, Scores, Submit};
use crate::query::{Fingerprint, PerIdentifier, QueryKey};
use crate::time::{MILLISECOND, Micros};
use crate::tuning::Tuning;
use crate::value::{Basis, Entry, Scoring};

/// Queries whose cut-offs are this close are closed together, and share one proposal.
const CLOSING_WINDOW: Micros = 6 * MILLISECOND;

/// A query that waits for a batch.
pub(super) struct PendingQuery {
    pub querier_index: usize,
    pub query: MemberQuery,
}

struct OpenQuery {
    key: QueryKey,
    fingerprint: Fingerprint,
    querier_index: usize,
    cut_off: Micros,
    /// The position in the batch of each identifier's token.
    slots: PerIdentifier<u32>,
}

#[derive(Default)]
struct MemberProgress {
    /// The node and sending time of each request.
    requests: SmallVec<[(u8, Micros); 3]>,
    is_awaited: bool,
    /// Dropped with the batch: only sums leave the coordinator.
    scores: Option<Scores>,
}

/// What a batch needs from its coordinator in order to make progress.
pub(super) struct Context<'a> {
    pub responders: &'a mut Responders,
    pub absences: &'a Absences,
    pub tuning: &'a Tuning,
    /// See [`super::responders::BatchTimes::usual`].
    pub usual_time: Micros,
    /// Whether a missing member is known to be at fault, so that a refusal may become final.
    pub may_refuse: bool,
    pub now: Micros,
    pub outbox: &'a mut Outbox,
}

/// Values that share a basis.
pub(super) type ValueGroup = (Arc<Basis>, Vec<Entry>);

pub(super) struct Collection {
    batch_id: u64,
    version: Arc<Version<AggregatorSecrets>>,
    pub created_at: Micros,
    frame: Bytes,
    digest: [u8; 32],
    token_count: usize,
    /// Members whose response time is at least this are asked at two nodes from the start.
    duplication_threshold: Micros,
    /// Whether a query has found fewer than k responders, so that every response is worth its time.
    lacks_responders: bool,
    /// Indexed by member index.
    members: Vec<MemberProgress>,
    awaited_count: usize,
    /// Sorted by cut-off.
    open: Vec<OpenQuery>,
}

impl Collection {
    /// Builds the batch. The first [`Self::poll`] sends it.
    pub fn new(
        batch_id: u64,
        version: Arc<Version<AggregatorSecrets>>,
        mut queries: Vec<PendingQuery>,
        duplication_threshold: Micros,
        unix_ms: u64,
        now: Micros,
    ) -> Self {
        let manifest = &version.consortium.manifest;
        queries.sort_by_key(|pending| pending.query.submit.cut_off);
        let (mut tokens, mut open) = (Vec::new(), Vec::with_capacity(queries.len()));
        for (query_index, pending) in queries.iter().enumerate() {
            let key = pending.query.get_key();
            let Submit {
                fingerprint,
                sealed_tokens,
                cut_off,
                ..
            } = &pending.query.submit;
            let labels = key.derive_labels(fingerprint, manifest.version, sealed_tokens.len());
            for (position, (label, sealed_token)) in labels.iter().zip(sealed_tokens).enumerate() {
                tokens.push((*label, *sealed_token, query_index, position));
            }
            open.push(OpenQuery {
                key,
                fingerprint: *fingerprint,
                querier_index: pending.querier_index,
                cut_off: *cut_off,
                slots: smallvec::smallvec![0; labels.len()],
            });
        }
        tokens.sort_unstable_by_key(|token| u128::from_be_bytes(token.0.0));
        for (slot, &(.., query_index, position)) in (0..).zip(&tokens) {
            open[query_index].slots[position] = slot;
        }
        let batch = Batch {
            batch_id,
            manifest_version: manifest.version,
            unix_ms,
            labels: tokens.iter().map(|token| token.0).collect(),
            sealed_tokens: tokens.iter().map(|token| token.1).collect(),
        };
        Self {
            batch_id,
            created_at: now,
            digest: batch.compute_digest(&version.consortium.hash),
            frame: Message::from(AggregatorMessage::Batch(batch)).encode(),
            token_count: tokens.len(),
            duplication_threshold,
            lacks_responders: false,
            members: manifest
                .members
                .iter()
                .map(|_| MemberProgress::default())
                .collect(),
            awaited_count: 0,
            open,
            version,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.open.is_empty()
    }

    /// Keeps a member's first response. Returns whether a query may now close.
    pub fn add_scores(&mut self, member: MemberId, scores: Scores) -> bool {
        let Some(member_index) = self.version.consortium.get_member_index(member) else {
            return false;
        };
        let progress = &mut self.members[member_index];
        if progress.scores.is_some() || scores.masked_values.len() != self.token_count {
            return false;
        }
        progress.scores = Some(scores);
        self.awaited_count -= usize::from(std::mem::take(&mut progress.is_awaited));
        self.awaited_count == 0 || self.lacks_responders
    }

    /// Sends the requests that are due, and closes the queries for which nothing more can arrive in
    /// time.
    pub fn poll(&mut self, context: &mut Context<'_>) -> Vec<ValueGroup> {
        let next_response_at = self.update_requests(context);
        if self
            .open
            .first()
            .is_none_or(|query| query.cut_off >= next_response_at)
        {
            return Vec::new();
        }
        let due_before = next_response_at.saturating_add(CLOSING_WINDOW);
        self.close_queries(due_before, context)
    }

    /// Closes each query with a cut-off before `due_before` that has k responders, or cannot get them.
    fn close_queries(&mut self, due_before: Micros, context: &Context<'_>) -> Vec<ValueGroup> {
        let consortium = &self.version.consortium;
        let collect_cohorts = |predicate: &dyn Fn(usize, &MemberProgress) -> bool| {
            let members = self.members.iter().enumerate();
            let set: MemberSet = members
                .filter(|(index, progress)| {
                    progress.scores.is_some() || predicate(*index, progress)
                })
                .map(|(index, _)| index)
                .collect();
            let set = select_usable_responses(consortium, &set, |index| {
                let member = consortium.manifest.members[index].id;
                context.absences.get_outage(member, context.now).is_some()
            });
            (WholeCohorts::new(consortium, &set), set)
        };
        let (cohorts, answered) = collect_cohorts(&|_, _| false);
        let awaited = std::cell::LazyCell::new(|| {
            collect_cohorts(&|_, progress| progress.is_awaited && !context.tuning.fixed_cut_off).0
        });
        let available = std::cell::LazyCell::new(|| {
            let members = &consortium.manifest.members;
            collect_cohorts(&|index, _| {
                context
                    .responders
                    .is_available(members[index].id, context.now)
            })
            .0
        });

        let (mut scored, mut refused) = (Vec::new(), Vec::new());
        let had_shortfall = self.lacks_responders;
        for query in std::mem::take(&mut self.open) {
            if query.cut_off >= due_before {
                self.open.push(query);
            } else if let Some(set) = cohorts.select_set(query.querier_index) {
                scored.push((query, set));
            } else {
                self.lacks_responders = true;
                // Until the cut-off, a stalled member may still answer. After it, a query that
                // started late waits for the members that are on time: its retry gets a verdict.
                let possible = if context.now < query.cut_off {
                    &*available
                } else {
                    &*awaited
                };
                // The first shortfall leads to more hedges, which the next poll sends.
                if had_shortfall
                    && context.may_refuse
                    && possible.select_set(query.querier_index).is_none()
                {
                    refused.push(query.create_entry(PerIdentifier::new()));
                } else {
                    self.open.push(query);
                }
            }
        }

        let create_basis = |scoring| {
            let manifest_version = consortium.manifest.version;
            Arc::new(Basis {
                manifest_version,
                scoring,
            })
        };
        let mut groups = Vec::new();
        if !refused.is_empty() {
            groups.push((create_basis(None), refused));
        }
        if !scored.is_empty() {
            let responses = answered
                .iter()
                .filter_map(|index| Some((index, self.members[index].scores.as_ref()?)))
                .collect::<Vec<_>>();
            let scoring = Scoring {
                digest: self.digest,
                answered,
                nonces: responses.iter().map(|(_, scores)| scores.nonce).collect(),
            };
            groups.push((
                create_basis(Some(scoring)),
                Self::add_responses(&responses, &cohorts, &scored),
            ));
        }
        groups
    }

    fn add_responses(
        responses: &[(usize, &Scores)],
        cohorts: &WholeCohorts<'_>,
        queries: &[(OpenQuery, ResponderSet)],
    ) -> Vec<Entry> {
        let (slots, sets): (Vec<u32>, Vec<ResponderSet>) = queries
            .iter()
            .flat_map(|(query, set)| query.slots.iter().map(|&slot| (slot, *set)))
            .unzip();
        let mut sums = vec![FieldElement::default(); slots.len()];
        for &(member_index, scores) in responses {
            let values = slots
                .iter()
                .map(|&slot| scores.masked_values[slot as usize]);
            cohorts.add_member(member_index, values, &sets, &mut sums);
        }
        let mut sums = sums.into_iter();
        queries
            .iter()
            .map(|(query, _)| query.create_entry(sums.by_ref().take(query.slots.len()).collect()))
            .collect()
    }
}

impl OpenQuery {
    fn create_entry(&self, masked_sums: PerIdentifier<FieldElement>) -> Entry {
        Entry {
            key: self.key,
            fingerprint: self.fingerprint,
            masked_sums,
        }
    }
}
