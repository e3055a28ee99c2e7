//! Computes an aggregator's shares of the masks in a proposal's sums.

use nilhaven_crypto::Label;
use nilhaven_crypto::sharing::{
    Contribution, FieldElement, MaskHalf, ResponseSeeds, add_contribution_mask_shares,
    add_mask_shares,
};
use nilhaven_manifest::AggregatorSecrets;

use crate::cohort_rule::{ResponderSet, WholeCohorts};
use crate::consortium::Version;
use crate::message::derive_standby_digest;
use crate::value::{Scoring, SumFormat};

/// Returns, for each of `labels`, the share of the sum of the masks of its set in `sets`.
pub(super) fn sum_mask_shares(
    version: &Version<AggregatorSecrets>,
    scoring: &Scoring,
    cohorts: &WholeCohorts<'_>,
    labels: &[Label],
    sets: &[ResponderSet],
) -> Vec<Contribution> {
    let seeds = &version.secrets.seeds;
    let answered = scoring.answered.iter().zip(&scoring.nonces);
    let live = answered
        .map(|(index, &nonce)| (index, seeds[index].bind_to_response(&scoring.digest, nonce)));
    let covered = scoring.covers.iter().map(|cover| {
        let owner_index = usize::from(cover.owner_index);
        let owner = version.consortium.manifest.members[owner_index].id;
        let digest = derive_standby_digest(&scoring.digest, owner);
        let seeds = &seeds[usize::from(cover.key_holder_index)];
        (owner_index, seeds.bind_to_response(&digest, cover.nonce))
    });

    if scoring.format != SumFormat::WithFlags {
        return sum_stored_mask_shares(scoring.format, live.chain(covered), cohorts, labels, sets);
    }

    let mut responses = vec![None; seeds.len()];
    let mut whole_responses = Vec::with_capacity(seeds.len());
    for (index, response) in live.chain(covered) {
        responses[index] = Some(response);
        whole_responses.extend(cohorts.is_in_whole_cohort(index).then_some(response));
    }
    let mut sums = vec![Contribution::default(); labels.len()];
    add_contribution_mask_shares(&whole_responses, labels, &mut sums);
    cohorts.apply_differences(sets, &mut sums, |index, position| {
        let response = responses[index].expect("the member is present");
        let mut share = [Contribution::default()];
        add_contribution_mask_shares(&[response], &[labels[position]], &mut share);
        share[0]
    });
    sums
}

/// Like [`sum_mask_shares`] for a `format` without flags. `responses` are by member index.
fn sum_stored_mask_shares<'a>(
    format: SumFormat,
    responses: impl Iterator<Item = (usize, ResponseSeeds<'a>)>,
    cohorts: &WholeCohorts<'_>,
    labels: &[Label],
    sets: &[ResponderSet],
) -> Vec<Contribution> {
    let derive_shares = |response, half| {
        let mut shares = vec![FieldElement::ZERO; labels.len()];
        add_mask_shares(&[response], labels, half, &mut shares);
        shares.into_iter()
    };
    let mut sums = vec![FieldElement::ZERO; labels.len()];
    for (index, response) in responses {
        cohorts.add_member(
            index,
            derive_shares(response, MaskHalf::First),
            sets,
            &mut sums,
        );
        if format == SumFormat::Version1 {
            // Adds the second mask to every sum, and takes it out of those in which the member counts.
            add_mask_shares(&[response], labels, MaskHalf::Second, &mut sums);
            let negated = derive_shares(response, MaskHalf::Second).map(|share| -share);
            cohorts.add_member(index, negated, sets, &mut sums);
        }
    }
    let flag = FieldElement::ZERO;
    sums.into_iter()
        .map(|tally| Contribution { tally, flag })
        .collect()
}
