//! Turns the responses to a batch into the values of its queries.

use std::collections::BTreeMap;
use std::sync::Arc;

use smallvec::SmallVec;

use super::{Collection, Context, DecodedValues, OpenQuery};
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
        let is_uncovered =
            |index: &usize| choice.binary_search_by_key(index, |cover| cover.0).is_err();
        let absent = Vec::from_iter(self.list_missing().filter(is_uncovered));
        if absent.is_empty() {
            return [(MemberSet::default(), queries)].into();
        }
        let mut by_querier = BTreeMap::<usize, MemberSet>::new();
        let mut groups = BTreeMap::<MemberSet, Vec<OpenQuery>>::new();
        for query in queries {
            let excluded = by_querier.entry(query.querier_index).or_insert_with(|| {
                context.transitions.list_excluded_members(
                    &self.version.consortium,
                    query.querier_index,
                    absent.iter().copied(),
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
        let voters: MemberSet = covers
            .iter()
            .flat_map(|cover| cover.2.list_voters())
            .collect();
        let mut select_covers = |querier_index: Option<usize>| -> CoverChoice {
            (covers.iter_mut())
                .filter_map(|(index, usual_position, cover)| {
                    let has_voted = cover
                        .list_voters()
                        .any(|voter| Some(voter) == querier_index);
                    let position = if has_voted {
                        cover.select_values(querier_index)
                    } else {
                        *usual_position
                    };
                    Some((*index, position?))
                })
                .collect()
        };
        let mut by_voter = BTreeMap::<Option<usize>, Vec<OpenQuery>>::new();
        for query in queries {
            let voter = Some(query.querier_index).filter(|&index| voters.contains(index));
            by_voter.entry(voter).or_default().push(query);
        }
        let choices = Vec::from_iter(by_voter.keys().map(|&voter| select_covers(voter)));

        let mut groups = BTreeMap::<CoverChoice, Vec<OpenQuery>>::new();
        for (choice, queries) in choices.into_iter().zip(by_voter.into_values()) {
            if !choice
                .iter()
                .any(|&cover| self.get_decoded_values(cover).has_gaps)
            {
                groups.entry(choice).or_default().extend(queries);
                continue;
            }
            for query in queries {
                let decoded = choice.iter().copied().filter(|&cover| {
                    let values = &self.get_decoded_values(cover).values;
                    query
                        .slots
                        .iter()
                        .all(|&slot| values[slot as usize].is_some())
                });
                groups.entry(decoded.collect()).or_default().push(query);
            }
        }
        groups
    }

    /// Returns the values of one element of a [`CoverChoice`].
    fn get_decoded_values(&self, (owner_index, position): (usize, usize)) -> &DecodedValues {
        let cover = self.members[owner_index].cover.as_ref();
        &cover.expect("the member is covered").decoded[position]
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
        let covered = (choice.clone()).map(|&cover| (cover.0, self.get_decoded_values(cover)));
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
        if crate::hop_trace::is_on() {
            let indices = Vec::from_iter(covered.clone().map(|cover| cover.0));
            self.trace_closing(closed.iter().map(|query| query.key), Some(&indices));
        }
        let read_value = |index: usize, position: usize| match &self.members[index].scores {
            Some(scores) => scores.values[slots[position]],
            None => {
                let cover = covered.clone().find(|cover| cover.0 == index);
                cover
                    .expect("the member is present")
                    .1
                    .get_value(slots[position])
            }
        };
        let mut sums = Vec::from_iter(slots.iter().map(|&slot| self.live_sums[slot]));
        for (index, progress) in self.members.iter().enumerate() {
            if let Some(scores) = &progress.scores
                && !cohorts.is_in_whole_cohort(index)
            {
                for (sum, &slot) in sums.iter_mut().zip(&slots) {
                    *sum = *sum - scores.values[slot];
                }
            }
        }
        for (_, decoded) in (covered.clone()).filter(|cover| cohorts.is_in_whole_cohort(cover.0)) {
            for (sum, &slot) in sums.iter_mut().zip(&slots) {
                *sum += decoded.get_value(slot);
            }
        }
        cohorts.apply_differences(&sets, &mut sums, read_value);

        let mut sums = sums.into_iter();
        let entries = closed.iter().map(|query| {
            let sums = sums.by_ref().take(query.slots.len());
            query.create_entry(sums.flat_map(|sum| [sum.tally, sum.flag]).collect())
        });
        let scoring = Scoring {
            digest: self.digest,
            answered,
            is_time_lagging: live.clone().any(|(_, scores)| scores.is_time_lagging),
            nonces: live.map(|(_, scores)| scores.nonce).collect(),
            covers: covered.map(|(_, decoded)| decoded.cover).collect(),
            format: SumFormat::WithFlags,
        };
        self.propose_values(Some(scoring), entries.collect(), context);
    }

    /// Ends queries that cannot get k live members. Only a refusal that any coordinator would give is final.
    pub(super) fn refuse_queries(&self, queries: &[OpenQuery], context: &mut Context<'_>) {
        self.trace_closing(queries.iter().map(|query| query.key), None);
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
