//! Turns the responses to a batch into the values of its queries.

use std::collections::BTreeMap;
use std::sync::Arc;

use nilhaven_crypto::sharing::Contribution;
use smallvec::SmallVec;

use super::{Collection, Context, OpenQuery};
use crate::aggregator::node::AggregatorEvent;
use crate::cohort_rule::{ResponderSet, WholeCohorts};
use crate::member_set::MemberSet;
use crate::message::Rejection;
use crate::query::QueryKey;
use crate::value::{Basis, Entry, MaskedSums, Scoring, SumFormat};

/// The members that are covered in a query: each one's index, and the position of its decoded values.
type CoverChoice = SmallVec<[(usize, usize); 8]>;

/// Ends the queries with `keys` without a new value, so that a retry can get one.
fn reject_provisionally(keys: &[QueryKey], context: &mut Context<'_>) {
    let rejection = if context.is_isolated {
        Rejection::Unavailable
    } else {
        Rejection::TooFewResponders
    };
    (context.proposer).handle_shortfall(keys, rejection, context.now, context.outbox);
}

impl Collection {
    /// Passes the sums of `queries` to the proposer, and returns those that lack k live members.
    pub(super) fn close_queries(
        &mut self,
        queries: Vec<OpenQuery>,
        context: &mut Context<'_>,
    ) -> Vec<OpenQuery> {
        let mut unanswered = Vec::new();
        for (choice, queries) in self.group_by_covers(queries, context) {
            for (excluded, queries) in self.group_by_exclusions(&choice, queries, context) {
                self.propose_sums(&choice, &excluded, queries, &mut unanswered, context);
            }
        }
        unanswered
    }

    /// Groups `queries` by the present members that their sums must omit, which are nearly always none.
    fn group_by_exclusions(
        &self,
        choice: &CoverChoice,
        queries: Vec<OpenQuery>,
        context: &mut Context<'_>,
    ) -> BTreeMap<MemberSet, Vec<OpenQuery>> {
        let absent = (self.missing.iter().copied())
            .filter(|&index| choice.iter().all(|cover| cover.0 != index));
        if absent.clone().next().is_none() {
            return [(MemberSet::default(), queries)].into();
        }
        let mut by_querier = BTreeMap::<usize, MemberSet>::new();
        let mut groups = BTreeMap::<MemberSet, Vec<OpenQuery>>::new();
        for query in queries {
            let excluded = by_querier.entry(query.querier_index).or_insert_with(|| {
                context.transitions.list_excluded_members(
                    &self.version.consortium,
                    query.querier_index,
                    absent.clone(),
                    context.cover_plan,
                )
            });
            groups.entry(excluded.clone()).or_default().push(query);
        }
        groups
    }

    /// Nearly always all queries fall into one group.
    fn group_by_covers(
        &mut self,
        queries: Vec<OpenQuery>,
        context: &mut Context<'_>,
    ) -> BTreeMap<CoverChoice, Vec<OpenQuery>> {
        let mut covers = Vec::new();
        for (owner_index, progress) in self.members.iter_mut().enumerate() {
            let Some(cover) = progress
                .cover
                .as_mut()
                .filter(|_| progress.scores.is_none())
            else {
                continue;
            };
            let (owner, suspects) = (cover.owner, cover.take_suspects());
            if !suspects.is_empty() {
                context
                    .events
                    .push_back(AggregatorEvent::HoldersDisagree { owner, suspects });
            }
            covers.push((owner_index, cover.select_values(None), cover));
        }
        let mut groups = BTreeMap::<CoverChoice, Vec<OpenQuery>>::new();
        for query in queries {
            let choice = covers
                .iter_mut()
                .filter_map(|(owner_index, usual_position, cover)| {
                    let position = if cover.has_vote(query.querier_index) {
                        cover.select_values(Some(query.querier_index))?
                    } else {
                        (*usual_position)?
                    };
                    let values = &cover.decoded[position].values;
                    let is_decoded = query
                        .slots
                        .iter()
                        .all(|&slot| values[slot as usize].is_some());
                    is_decoded.then_some((*owner_index, position))
                });
            groups.entry(choice.collect()).or_default().push(query);
        }
        groups
    }

    fn propose_sums(
        &self,
        choice: &CoverChoice,
        excluded: &MemberSet,
        queries: Vec<OpenQuery>,
        unanswered: &mut Vec<OpenQuery>,
        context: &mut Context<'_>,
    ) {
        let members =
            (self.members.iter().enumerate()).filter(|(index, _)| !excluded.contains(*index));
        let choice = choice.iter().filter(|cover| !excluded.contains(cover.0));
        let live = members.filter_map(|(index, progress)| Some((index, progress.scores.as_ref()?)));
        let covered = choice.clone().map(|&(index, position)| {
            let cover = self.members[index].cover.as_ref();
            (
                index,
                &cover.expect("the member is covered").decoded[position],
            )
        });
        let answered = live.clone().map(|(index, _)| index).collect();
        let cohorts = WholeCohorts::new(
            &self.version.consortium,
            &answered,
            choice.map(|cover| cover.0),
        );
        let (version, now) = (self.batch.manifest_version, context.now);
        if !cohorts.are_all_whole()
            && (context.is_cover_pending
                || (context.transitions).requires_complete_sums(version, context.responders, now))
        {
            return unanswered.extend(queries);
        }

        let mut closed = Vec::with_capacity(queries.len());
        let (mut slots, mut sets) = (Vec::<usize>::new(), Vec::<ResponderSet>::new());
        for query in queries {
            let Some(set) = cohorts.select_set(query.querier_index) else {
                unanswered.push(query);
                continue;
            };
            if query.requires_complete && !cohorts.are_all_whole() {
                reject_provisionally(&[query.key], context);
                continue;
            }
            slots.extend(query.slots.iter().map(|&slot| slot as usize));
            sets.resize(slots.len(), set);
            closed.push(query);
        }
        if closed.is_empty() {
            return;
        }
        let mut sums = vec![Contribution::default(); slots.len()];
        for (index, scores) in live.clone() {
            cohorts.add_member(
                index,
                slots.iter().map(|&slot| scores.values[slot]),
                &sets,
                &mut sums,
            );
        }
        for (index, decoded) in covered.clone() {
            let values = slots
                .iter()
                .map(|&slot| decoded.values[slot].expect("the query's tokens are decoded"));
            cohorts.add_member(index, values, &sets, &mut sums);
        }

        let mut sums = sums.into_iter();
        let entries = closed.iter().map(|query| {
            let sums = sums.by_ref().take(query.slots.len());
            query.create_entry(sums.flat_map(|sum| [sum.tally, sum.flag]).collect())
        });
        let scoring = Scoring {
            digest: self.digest,
            answered,
            nonces: live.map(|(_, scores)| scores.nonce).collect(),
            covers: covered.map(|(_, decoded)| decoded.cover).collect(),
            format: SumFormat::WithFlags,
        };
        self.propose_values(Some(scoring), entries.collect(), context);
    }

    /// Ends queries that cannot get k live members. Only a refusal that any coordinator would give is final.
    pub(super) fn refuse_queries(&self, queries: &[OpenQuery], context: &mut Context<'_>) {
        if context.shortfall_version == Some(self.batch.manifest_version) {
            let entries = queries
                .iter()
                .map(|query| query.create_entry(MaskedSums::new()));
            return self.propose_values(None, entries.collect(), context);
        }
        let keys = Vec::from_iter(queries.iter().map(|query| query.key));
        reject_provisionally(&keys, context);
    }

    fn propose_values(
        &self,
        scoring: Option<Scoring>,
        entries: Vec<Entry>,
        context: &mut Context<'_>,
    ) {
        let basis = Arc::new(Basis {
            manifest_version: self.batch.manifest_version,
            scoring,
        });
        context
            .proposer
            .handle_values((basis, entries), context.now, context.outbox);
    }
}

impl OpenQuery {
    fn create_entry(&self, masked_sums: MaskedSums) -> Entry {
        Entry {
            key: self.key,
            fingerprint: self.fingerprint,
            masked_sums,
        }
    }
}
