//! Turns an accepted proposal into this aggregator's shares of its sums.

use nilhaven_crypto::sharing::{FieldElement, Lanes, derive_zero_share};
use nilhaven_manifest::AggregatorSecrets;

use crate::cohort_rule::WholeCohorts;
use crate::consortium::Version;
use crate::message::{Accept, QueryShares};
use crate::query::PerIdentifier;

/// Returns the shares for each entry of `accept`, or `None` for an entry that must get no vote: its
/// member is not in `version`, or its responder set is smaller than k.
pub(super) fn compute_shares(
    version: &Version<AggregatorSecrets>,
    aggregator: u8,
    accept: &Accept,
) -> Vec<Option<QueryShares>> {
    let consortium = &version.consortium;
    let proposal = &accept.proposal;
    let manifest_version = proposal.basis.manifest_version;
    let mut results: Vec<Option<QueryShares>> = proposal
        .entries
        .iter()
        .map(|entry| {
            Some(QueryShares {
                query_id: entry.key.query_id,
                ballot: proposal.ballot,
                fingerprint: entry.fingerprint,
                manifest_version,
                responder_count: None,
                shares: PerIdentifier::new(),
            })
        })
        .collect();
    let Some(scoring) = &proposal.basis.scoring else {
        return results;
    };
    let seeds = &version.secrets.seeds;
    if scoring.answered.iter().any(|member| member >= seeds.len()) {
        return vec![None; results.len()];
    }

    let cohorts = WholeCohorts::new(consortium, &scoring.answered);
    let (mut labels, mut sets) = (Vec::new(), Vec::new());
    for (entry, result) in proposal.entries.iter().zip(&mut results) {
        let querier_index = consortium.get_member_index(entry.key.member);
        let (Some(set), Some(shares)) = (
            querier_index.and_then(|querier_index| cohorts.select_set(querier_index)),
            result.as_mut(),
        ) else {
            *result = None;
            continue;
        };
        shares.responder_count = Some(set.responder_count as u16);
        shares.shares = entry.masked_sums.clone();
        let key = entry.key;
        labels.extend(key.derive_labels(&entry.fingerprint, manifest_version, shares.shares.len()));
        sets.resize(labels.len(), set);
    }

    let mut mask_sums = vec![FieldElement::default(); labels.len()];
    let mut masks = vec![Lanes::default(); labels.len()];
    for (member_index, &nonce) in scoring.answered.iter().zip(&scoring.nonces) {
        seeds[member_index].derive_mask_shares(&scoring.digest, nonce, &labels, &mut masks);
        cohorts.add_member(member_index, masks.iter().copied(), &sets, &mut mask_sums);
    }

    let threshold = consortium.manifest.threshold();
    let shares = results
        .iter_mut()
        .flatten()
        .flat_map(|result| &mut result.shares);
    for ((share, mask_sum), label) in shares.zip(mask_sums).zip(&labels) {
        let zero_share = derive_zero_share(&accept.zero_seed, label, aggregator, threshold);
        *share = *share - mask_sum + zero_share;
    }
    results
}
