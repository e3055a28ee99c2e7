//! Masks, their Shamir shares, and the field.

mod common;

use common::{create_rng, list_subsets};
use nilhaven_crypto::sharing::{
    AggregatorSeeds, FieldElement, MaskHalf, MemberSeeds, Nonce, add_mask_shares,
    derive_zero_share, reconstruct,
};
use nilhaven_crypto::{Label, MAX_AGGREGATORS, get_threshold};
use rand::RngExt;

const DIGEST: [u8; 32] = [7; 32];
const MEMBER_COUNT: usize = 4;

/// The masked responses of several members to one batch.
struct Batch {
    threshold: u8,
    labels: Vec<Label>,
    expected_sums: Vec<FieldElement>,
    /// Each aggregator's shares of the sums, before a sharing of zero is added.
    shares: Vec<Vec<FieldElement>>,
}

fn combine_values(
    sums: &mut [FieldElement],
    values: &[FieldElement],
    operation: fn(FieldElement, FieldElement) -> FieldElement,
) {
    for (sum, value) in sums.iter_mut().zip(values) {
        *sum = operation(*sum, *value);
    }
}

fn create_batch(aggregator_count: u8, label_count: usize) -> Batch {
    let rng = &mut create_rng(u64::from(aggregator_count));
    let labels: Vec<Label> = (0..label_count).map(|_| Label(rng.random())).collect();
    let mut expected_sums = vec![FieldElement::default(); label_count];
    let mut shares = vec![expected_sums.clone(); aggregator_count.into()];
    for _ in 0..MEMBER_COUNT {
        let seeds = MemberSeeds::generate(aggregator_count, rng);
        let nonce = Nonce::generate(rng);
        let mut values: Vec<FieldElement> = labels
            .iter()
            .map(|_| FieldElement::new(rng.random_range(0..5)))
            .collect();
        combine_values(&mut expected_sums, &values, |sum, value| sum + value);
        seeds.add_masks(&DIGEST, nonce, &labels, &mut values);
        for (aggregator, sums) in (0..).zip(&mut shares) {
            let mut mask_shares = vec![FieldElement::ONE; label_count];
            seeds.select_for(aggregator).derive_mask_shares(
                &DIGEST,
                nonce,
                &labels,
                MaskHalf::First,
                &mut mask_shares,
            );
            combine_values(sums, &values, |sum, value| sum + value);
            combine_values(sums, &mask_shares, |sum, value| sum - value);
        }
    }
    Batch {
        threshold: get_threshold(aggregator_count),
        labels,
        expected_sums,
        shares,
    }
}

impl Batch {
    /// Counts the sums that `quorum` opens correctly when each aggregator uses `select_seed(aggregator)`.
    fn count_opened_sums(&self, quorum: &[u8], select_seed: impl Fn(u8) -> [u8; 32]) -> usize {
        (0..self.labels.len())
            .filter(|&index| {
                let shares: Vec<_> = quorum
                    .iter()
                    .map(|&aggregator| {
                        let zero_share = derive_zero_share(
                            &select_seed(aggregator),
                            &self.labels[index],
                            aggregator,
                            self.threshold,
                        );
                        (
                            aggregator,
                            self.shares[usize::from(aggregator)][index] + zero_share,
                        )
                    })
                    .collect();
                reconstruct(&shares) == self.expected_sums[index]
            })
            .count()
    }
}

#[test]
fn any_t_or_more_shares_open_the_sums() {
    for aggregator_count in 1..=MAX_AGGREGATORS {
        let batch = create_batch(aggregator_count, 5);
        for size in batch.threshold..=aggregator_count {
            for mut quorum in list_subsets(aggregator_count, size) {
                quorum.rotate_left(1);
                assert_eq!(
                    batch.count_opened_sums(&quorum, |_| [1; 32]),
                    5,
                    "quorum {quorum:?}"
                );
            }
        }
    }
}

#[test]
fn sums_open_for_any_label_count() {
    for label_count in (0..70).chain([127, 128, 129, 1000]) {
        assert_eq!(
            create_batch(5, label_count).count_opened_sums(&[0, 2, 3], |_| [1; 32]),
            label_count
        );
    }
}

#[test]
fn fewer_than_t_shares_open_nothing() {
    for aggregator_count in [3, 5, 7] {
        let batch = create_batch(aggregator_count, 50);
        for quorum in list_subsets(aggregator_count, batch.threshold - 1) {
            assert_eq!(
                batch.count_opened_sums(&quorum, |_| [1; 32]),
                0,
                "quorum {quorum:?}"
            );
        }
    }
}

#[test]
fn shares_under_two_zero_share_seeds_open_nothing() {
    for aggregator_count in [3, 5, 7] {
        let batch = create_batch(aggregator_count, 10);
        for quorum in list_subsets(aggregator_count, batch.threshold) {
            for &first_with_other_seed in &quorum[1..] {
                let select_seed = |aggregator| [u8::from(aggregator >= first_with_other_seed); 32];
                assert_eq!(
                    batch.count_opened_sums(&quorum, select_seed),
                    0,
                    "quorum {quorum:?}"
                );
            }
        }
    }
}

#[test]
fn any_t_minus_one_aggregators_lack_exactly_one_seed() {
    let list_seeds = |value: serde_json::Value| value["seeds"].as_array().unwrap().clone();
    for (aggregator_count, seed_count) in [(3, 3), (5, 10), (7, 35)] {
        let seeds = MemberSeeds::generate(aggregator_count, &mut create_rng(1));
        let all_seeds = list_seeds(serde_json::to_value(&seeds).unwrap());
        assert_eq!(all_seeds.len(), seed_count);
        for coalition in list_subsets(aggregator_count, get_threshold(aggregator_count) - 1) {
            let known: Vec<_> = coalition
                .iter()
                .flat_map(|&aggregator| {
                    list_seeds(serde_json::to_value(seeds.select_for(aggregator)).unwrap())
                })
                .collect();
            assert_eq!(
                all_seeds
                    .iter()
                    .filter(|seed| !known.contains(seed))
                    .count(),
                1
            );
        }
    }
}

#[test]
fn masks_depend_on_digest_nonce_and_label() {
    let seeds = MemberSeeds::generate(5, &mut create_rng(2));
    let mut masks = std::collections::HashSet::new();
    for (digest, nonce, label) in [(0, 0, 0), (1, 0, 0), (0, 1, 0), (0, 0, 1)] {
        let mut values = [FieldElement::default()];
        seeds.add_masks(
            &[digest; 32],
            Nonce([nonce; 8]),
            &[Label([label; 16])],
            &mut values,
        );
        masks.extend(values);
    }
    assert_eq!(masks.len(), 4);
}

#[test]
fn seeds_that_do_not_fit_their_committee_are_refused() {
    let seeds = MemberSeeds::generate(5, &mut create_rng(3));
    for aggregator_count in [0, 3, 7, 200] {
        let mut encoded = serde_json::to_value(&seeds).unwrap();
        encoded["aggregator_count"] = aggregator_count.into();
        let error = serde_json::from_value::<MemberSeeds>(encoded).unwrap_err();
        assert!(
            error.to_string().contains("10 mask seeds do not fit"),
            "{error}"
        );
    }
    for (field, value) in [
        ("aggregator", 5),
        ("aggregator_count", 7),
        ("aggregator_count", 200),
    ] {
        let mut encoded = serde_json::to_value(seeds.select_for(1)).unwrap();
        encoded[field] = value.into();
        let error = serde_json::from_value::<AggregatorSeeds>(encoded).unwrap_err();
        assert!(
            error.to_string().contains("6 mask seeds do not fit"),
            "{error}"
        );
    }
}

#[test]
fn field_arithmetic_matches_integer_arithmetic() {
    let modulus = u64::from(FieldElement::MODULUS);
    let rng = &mut create_rng(4);
    let boundaries = [
        0,
        1,
        2,
        (1 << 31) - 2,
        (1 << 31) - 1,
        1 << 31,
        u32::MAX - 1,
        u32::MAX,
    ];
    let values: Vec<u32> = boundaries
        .into_iter()
        .chain((0..200).map(|_| rng.random()))
        .collect();
    for &left in &values {
        for &right in &values {
            let (left_element, right_element) = (FieldElement::new(left), FieldElement::new(right));
            let (left, right) = (u64::from(left) % modulus, u64::from(right) % modulus);
            let actual = [
                left_element,
                left_element + right_element,
                left_element - right_element,
                left_element * right_element,
            ];
            let expected = [left, left + right, left + modulus - right, left * right];
            assert_eq!(
                actual.map(|element| u64::from(element.value())),
                expected.map(|value| value % modulus)
            );
        }
    }
}

#[test]
fn field_elements_are_four_range_checked_bytes() {
    assert_eq!(
        postcard::to_vec(&FieldElement::new(1)).unwrap(),
        [1, 0, 0, 0]
    );
    let largest: FieldElement = postcard::from_bytes(&[0xfe, 0xff, 0xff, 0x7f]).unwrap();
    assert_eq!(largest, -FieldElement::ONE);
    for bytes in [[0xff, 0xff, 0xff, 0x7f], [0, 0, 0, 0x80]] {
        assert!(postcard::from_bytes::<FieldElement>(&bytes).is_err());
    }
}

#[test]
fn mask_of_a_label_is_independent_of_its_batch() {
    let rng = &mut create_rng(1);
    let (seeds, nonce) = (MemberSeeds::generate(5, rng), Nonce::generate(rng));
    let labels: Vec<Label> = (0..600).map(|_| Label(rng.random())).collect();
    let compute_masks = |labels: &[Label]| {
        let mut masks = vec![FieldElement::default(); labels.len()];
        seeds.add_masks(&DIGEST, nonce, labels, &mut masks);
        masks
    };
    let expected: Vec<FieldElement> = labels.chunks(1).flat_map(compute_masks).collect();
    for label_count in [15, 16, 64, 65, 256, 257, 600] {
        assert_eq!(
            compute_masks(&labels[..label_count]),
            expected[..label_count]
        );
    }
}

#[test]
fn shares_that_are_added_in_one_pass_open_to_the_sum_of_the_masks() {
    let rng = &mut create_rng(1);
    // More labels than one chunk holds.
    let labels: Vec<Label> = (0..300).map(|_| Label(rng.random())).collect();
    let members = Vec::from_iter((0..40).map(|_| {
        let digest: [u8; 32] = rng.random();
        (MemberSeeds::generate(5, rng), digest, Nonce::generate(rng))
    }));
    let mut expected_sums = vec![FieldElement::ONE; labels.len()];
    for (seeds, digest, nonce) in &members {
        seeds.add_masks(digest, *nonce, &labels, &mut expected_sums);
    }
    let shares = [0, 2, 4].map(|aggregator| {
        let all_seeds =
            Vec::from_iter(members.iter().map(|member| member.0.select_for(aggregator)));
        let responses = (all_seeds.iter().zip(&members))
            .map(|(seeds, (_, digest, nonce))| seeds.bind_to_response(digest, *nonce));
        let mut sums = vec![FieldElement::ONE; labels.len()];
        add_mask_shares(
            &Vec::from_iter(responses),
            &labels,
            MaskHalf::First,
            &mut sums,
        );
        (aggregator, sums)
    });
    for (index, expected) in expected_sums.into_iter().enumerate() {
        let points = (shares.each_ref()).map(|(aggregator, sums)| (*aggregator, sums[index]));
        assert_eq!(reconstruct(&points), expected, "label {index}");
    }
}
