//! Turns an accepted proposal into this aggregator's shares of its sums.

use nilhaven_crypto::sharing::{Contribution, derive_zero_share};
use nilhaven_manifest::AggregatorSecrets;

use super::mask_sums::sum_mask_shares;
use crate::cohort_rule::{ResponderSet, WholeCohorts};
use crate::consortium::Version;
use crate::log_history::RunPosition;
use crate::message::{Accept, QueryShares};
use crate::query::MAX_IDENTIFIERS;
use crate::value::{Cover, Entry, Scoring, SumFormat};

/// An accept with the responder set of each entry.
pub(super) struct CheckedAccept<'a> {
    version: &'a Version<AggregatorSecrets>,
    accept: &'a Accept,
    /// `None` in a refusal.
    scoring: Option<(&'a Scoring, WholeCohorts<'a>)>,
    /// For each entry, its set if it has a valid one.
    sets: Vec<Option<ResponderSet>>,
}

impl<'a> CheckedAccept<'a> {
    pub fn new(version: &'a Version<AggregatorSecrets>, accept: &'a Accept) -> Self {
        let consortium = &version.consortium;
        let scoring = accept.proposal.basis.scoring.as_ref();
        let scoring = scoring.map(|scoring| {
            let covered = scoring.covers.iter().map(|cover| cover.owner_index.into());
            (
                scoring,
                WholeCohorts::new(consortium, &scoring.answered, covered),
            )
        });
        let has_seeds = |member_index| member_index < version.secrets.seeds.len();
        let is_by_key_holder = |cover: &Cover| {
            let assignments = [&consortium.holders, &consortium.former_holders].into_iter();
            assignments
                .filter_map(|assignment| assignment.get(usize::from(cover.owner_index)))
                .any(|holders| holders.key.contains(&cover.key_holder_index.into()))
        };
        let valid_scoring = scoring.as_ref().filter(|(scoring, _)| {
            scoring.answered.iter().all(has_seeds) && scoring.covers.iter().all(is_by_key_holder)
        });
        let select_set = |entry: &Entry| {
            let (_, cohorts) = valid_scoring?;
            cohorts.select_set(consortium.get_member_index(entry.key.member)?)
        };
        Self {
            version,
            accept,
            sets: accept.proposal.entries.iter().map(select_set).collect(),
            scoring,
        }
    }

    /// Returns whether entry `index` may get a vote: it is a refusal, or its member and its
    /// responders are in the manifest version, each cover is by a key holder of its owner, and its
    /// responder set has at least k live members.
    pub fn is_valid(&self, index: usize) -> bool {
        self.scoring.is_none() || self.sets[index].is_some()
    }

    /// Returns the shares of the entries at `indices`, which must be valid, in the same order.
    pub fn compute_shares(
        &self,
        aggregator: u8,
        indices: &[usize],
        synced: RunPosition,
    ) -> Vec<QueryShares> {
        let proposal = &self.accept.proposal;
        let manifest_version = proposal.basis.manifest_version;
        let format =
            (self.scoring.as_ref()).map_or(SumFormat::WithFlags, |(scoring, _)| scoring.format);
        let create_result = |&index: &usize| {
            let entry = &proposal.entries[index];
            QueryShares {
                query_id: entry.key.query_id,
                ballot: proposal.ballot,
                fingerprint: entry.fingerprint,
                manifest_version,
                counts: self.sets[index].map(|set| set.counts),
                proposed_at_ms: self.accept.proposed_at_ms,
                shares: entry.list_sums(format),
                has_flags: format == SumFormat::WithFlags,
                is_time_lagging: (self.scoring.as_ref())
                    .is_some_and(|(scoring, _)| scoring.is_time_lagging),
                synced,
            }
        };
        let mut results: Vec<QueryShares> = indices.iter().map(create_result).collect();
        let Some((scoring, cohorts)) = self.scoring.as_ref().filter(|_| !indices.is_empty()) else {
            return results;
        };

        let mut labels = Vec::with_capacity(indices.len() * MAX_IDENTIFIERS);
        let mut sets = Vec::with_capacity(labels.capacity());
        for &index in indices {
            let Entry {
                key,
                fingerprint,
                masked_sums,
            } = &proposal.entries[index];
            let identifier_count = masked_sums.len() / format.count_elements();
            labels.extend(key.derive_labels(fingerprint, manifest_version, identifier_count));
            sets.resize(labels.len(), self.sets[index].expect("the entry is valid"));
        }

        let mask_sums = sum_mask_shares(self.version, scoring, cohorts, &labels, &sets);
        let (accept, threshold) = (self.accept, self.version.consortium.manifest.threshold());
        let flag_seed = blake3::derive_key("nilhaven zero seed of flags 1", &accept.zero_seed);
        let shares = results.iter_mut().flat_map(|result| &mut result.shares);
        for ((share, mask_sum), label) in shares.zip(mask_sums).zip(&labels) {
            let [tally, flag] = [&accept.zero_seed, &flag_seed]
                .map(|seed| derive_zero_share(seed, label, aggregator, threshold));
            *share = *share - mask_sum + Contribution { tally, flag };
        }
        results
    }
}
