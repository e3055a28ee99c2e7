//! Flag keys, and the masks of contributions.

use nilhaven_crypto::Label;
use nilhaven_crypto::envelope::EncryptionSecretKey;
use nilhaven_crypto::sharing::{
    Contribution, FieldElement, FlagKeys, MaskHalf, MemberSeeds, Nonce,
    add_contribution_mask_shares, reconstruct, reconstruct_contribution,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

const DIGEST: [u8; 32] = [1; 32];
const NONCE: Nonce = Nonce([2; 8]);
const LABELS: [Label; 1] = [Label([3; 16])];

#[test]
fn factors_differ_by_member_manifest_kind_batch_and_position() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut factors = std::collections::HashSet::new();
    for secret_key in [(); 2].map(|()| EncryptionSecretKey::generate(rng)) {
        for (holders_hash, digest) in [(0, 0), (0, 1), (1, 0)] {
            let keys = FlagKeys::derive(&secret_key, &[holders_hash; 32]);
            for key in [keys.for_table_holders, keys.for_key_holders] {
                factors.extend(key.derive_factors(&[digest; 32], 5));
            }
        }
    }
    assert_eq!(factors.len(), 2 * 3 * 2 * 5);
}

/// Otherwise a coordinator could have one member's flag unmasked as part of a version 1 value.
#[test]
fn the_masks_of_a_contribution_are_those_of_no_stored_format() {
    let seeds = MemberSeeds::generate(3, &mut StdRng::seed_from_u64(2));
    let mut masks = [Contribution::default()];
    seeds.mask_contributions(&DIGEST, NONCE, &LABELS, &mut masks);
    let shares = [0, 2].map(|aggregator| {
        let (seeds, mut share) = (seeds.select_for(aggregator), [Contribution::default()]);
        add_contribution_mask_shares(
            &[seeds.bind_to_response(&DIGEST, NONCE)],
            &LABELS,
            &mut share,
        );
        (aggregator, share[0])
    });
    assert_eq!(reconstruct_contribution(shares), masks[0]);
    assert_ne!(masks[0].tally, masks[0].flag);
    for half in [MaskHalf::First, MaskHalf::Second] {
        let stored_mask = reconstruct(&[0, 2].map(|aggregator| {
            let mut share = [FieldElement::ZERO];
            seeds
                .select_for(aggregator)
                .derive_mask_shares(&DIGEST, NONCE, &LABELS, half, &mut share);
            (aggregator, share[0])
        }));
        assert!(![masks[0].tally, masks[0].flag].contains(&stored_mask));
    }
}
