//! The coordinator's view is independent of hits and levels.

use nilhaven_crypto::sharing::FieldElement;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::decode::{View, decode_views, list_views};
use super::erasure_code::{decode_word, encode_message};
use super::{SELECTION_SHIFT, SLOT_COUNT, decode_words, encode_outputs};
use crate::HolderKind;
use crate::histograms::Histograms;

impl View {
    fn decode_value(&self) -> Option<FieldElement> {
        decode_views(std::slice::from_ref(self))[0]
    }
}

const SAMPLE_COUNT: usize = 30_000;

/// Returns both holders' outputs for tokens that have `codes` in the shard and in the delta.
fn generate_outputs(codes: [Option<u64>; 2], count: usize, rng: &mut StdRng) -> [Vec<[u64; 2]>; 2] {
    let mut generate_output = || rng.random::<u64>() >> 24;
    let key: Vec<[u64; 2]> = (0..count)
        .map(|_| [generate_output(), generate_output()])
        .collect();
    let table = key.iter().map(|pads| {
        [0, 1]
            .map(|layer| codes[layer].map_or_else(&mut generate_output, |code| pads[layer] ^ code))
    });
    [table.collect(), key]
}

/// Returns the index, digit and message of a decodable slot.
fn find_slot(view: &View) -> Option<(usize, u32, u64)> {
    (0..SLOT_COUNT).find_map(|index| {
        decode_word(view.slots[index])
            .next()
            .map(|(digit, message)| (index, digit, message))
    })
}

/// Lists the view's bytes relative to its decodable slot, and functions of several of its values.
fn list_features(view: &View) -> Option<Vec<u8>> {
    let (index, digit, message) = find_slot(view)?;
    let selection = (message >> SELECTION_SHIFT) as u8;
    let mut features = vec![index as u8 | selection << 2, digit as u8];
    features.extend(message.to_le_bytes());
    let mut previous = 0;
    for distance in 0..SLOT_COUNT {
        let word = view.slots[(index + distance) % SLOT_COUNT];
        for value in [word, word ^ encode_message(message), word ^ previous] {
            features.extend(value.to_le_bytes());
            features.push(value.count_ones() as u8);
        }
        previous = word;
    }
    let value = view.decode_value()?;
    features.extend(value.to_bytes());
    for correction in view.corrections {
        let elements = [
            value + correction,
            value - correction,
            correction - view.corrections[0],
        ];
        features.extend(elements.into_iter().flat_map(FieldElement::to_bytes));
    }
    Some(features)
}

/// Returns the distribution of the coordinator's view, and that of the unblinded value.
fn sample_views(codes: [Option<u64>; 2], rng: &mut StdRng) -> [Histograms; 2] {
    let [table, key] = generate_outputs(codes, SAMPLE_COUNT, rng);
    let batch_key = rng.random();
    let table = encode_outputs(HolderKind::Table, batch_key, &table, |_| FieldElement::ONE).words;
    let key = encode_outputs(HolderKind::Key, batch_key, &key, |_| FieldElement::ONE);
    let [mut visible, mut unblinded] = [Histograms::default(), Histograms::default()];
    for (position, [shard, delta]) in list_views(&table, &key.words).enumerate() {
        let (Some(mut features), Some(delta_features)) =
            (list_features(&shard), list_features(&delta))
        else {
            continue;
        };
        let differences: Vec<u8> = features
            .iter()
            .zip(&delta_features)
            .map(|(left, right)| left ^ right)
            .collect();
        features.extend(delta_features.into_iter().chain(differences));
        for words in [&table, &key.words] {
            features.extend(
                words
                    .chunks(words.len() / SAMPLE_COUNT)
                    .nth(position)
                    .unwrap(),
            );
        }
        visible.add_sample(&features);
        let value = shard.decode_value().unwrap() + delta.decode_value().unwrap();
        unblinded.add_sample(&(value + key.negated_blinds[position]).to_bytes());
    }
    [visible, unblinded]
}

#[test]
fn view_of_every_hit_is_distributed_like_that_of_a_miss() {
    let mut rng = StdRng::seed_from_u64(1);
    let [miss, unblinded_miss] = sample_views([None, None], &mut rng);
    for codes in [
        [Some(4), None],
        [Some(7), None],
        [None, Some(12)],
        [None, Some(15)],
        [Some(5), Some(10)],
    ] {
        let [hit, unblinded_hit] = sample_views(codes, &mut rng);
        assert_eq!(hit.find_difference(&miss), None, "codes {codes:?}");
        // Positive control.
        assert!(unblinded_hit.find_difference(&unblinded_miss).is_some());
    }
    let [expired_hit, _] = sample_views([Some(0), Some(7)], &mut rng);
    assert_eq!(expired_hit.find_difference(&miss), None);
}

#[test]
fn replay_across_versions_reveals_hits_only_if_the_seed_is_reused() {
    let mut rng = StdRng::seed_from_u64(2);
    let mut sample_replays = |codes, batch_keys: [[u8; 16]; 2]| {
        let [first, second] = batch_keys.map(|batch_key| {
            let [table, key] = generate_outputs(codes, 2000, &mut rng);
            let table =
                encode_outputs(HolderKind::Table, batch_key, &table, |_| FieldElement::ONE).words;
            let key = encode_outputs(HolderKind::Key, batch_key, &key, |_| FieldElement::ONE).words;
            list_views(&table, &key)
                .map(|[shard, _]| find_slot(&shard).unwrap())
                .collect::<Vec<_>>()
        });
        let mut histograms = Histograms::default();
        for (first, second) in first.into_iter().zip(second) {
            histograms.add_sample(&[(first.0 ^ second.0) as u8, (first.1 ^ second.1) as u8]);
        }
        histograms
    };
    for (batch_keys, is_leak_expected) in [([[1; 16], [2; 16]], false), ([[1; 16]; 2], true)] {
        let hits = sample_replays([Some(2), None], batch_keys);
        let misses = sample_replays([None, None], batch_keys);
        assert_eq!(hits.find_difference(&misses).is_some(), is_leak_expected);
    }
}

/// Hash collisions leave 2^-21 of the misses without a decodable slot, which must not identify them.
#[test]
fn hits_and_misses_both_fail_rarely() {
    let mut rng = StdRng::seed_from_u64(3);
    for codes in [[None, None], [Some(5), Some(10)]] {
        let [table, key] = generate_outputs(codes, 10_000, &mut rng);
        let (mut token_count, mut failure_count, mut has_empty_view) = (0, 0, false);
        while !has_empty_view {
            assert!(
                token_count < 20_000_000,
                "codes {codes:?} always have a decodable slot"
            );
            let batch_key = rng.random();
            let table =
                encode_outputs(HolderKind::Table, batch_key, &table, |_| FieldElement::ONE).words;
            let key = encode_outputs(HolderKind::Key, batch_key, &key, |_| FieldElement::ONE).words;
            for (value, views) in decode_words(&table, &key)
                .into_iter()
                .zip(list_views(&table, &key))
            {
                token_count += 1;
                if value.is_none() {
                    failure_count += 1;
                    has_empty_view |= views.iter().any(|view| find_slot(view).is_none());
                }
            }
        }
        assert!(
            failure_count <= 5 + token_count / 100_000,
            "{failure_count} of {token_count}"
        );
    }
}

#[test]
#[should_panic(expected = "decoding fails only for a hit")]
fn known_issue_a_table_holder_makes_only_hits_undecodable() {
    let mut rng = StdRng::seed_from_u64(3);
    let [is_hit_decoded, is_miss_decoded] = [Some(1), None].map(|code| {
        let [table, key] = generate_outputs([code, None], 1, &mut rng);
        let batch_key = rng.random();
        let mut words =
            encode_outputs(HolderKind::Table, batch_key, &table, |_| FieldElement::ONE).words;
        // The holder's own output matches itself, so the slot that then decodes is the hit slot.
        let own_words =
            encode_outputs(HolderKind::Key, batch_key, &table, |_| FieldElement::ONE).words;
        let [shard, _] = list_views(&words, &own_words).next().unwrap();
        let (hit_index, ..) = find_slot(&shard).unwrap();
        rng.fill(&mut words[hit_index * super::SLOT_BYTES..][..super::SLOT_BYTES - 1]);
        let key_words =
            encode_outputs(HolderKind::Key, batch_key, &key, |_| FieldElement::ONE).words;
        decode_words(&words, &key_words)[0].is_some()
    });
    assert!(
        is_hit_decoded || !is_miss_decoded,
        "decoding fails only for a hit"
    );
}

#[test]
#[should_panic(expected = "the words of two honest holders do not decode")]
fn known_issue_a_few_covers_in_a_million_do_not_decode() {
    let mut rng = StdRng::seed_from_u64(3);
    let [table, key] = generate_outputs([None, None], 10_000, &mut rng);
    for _ in 0..200 {
        let batch_key = rng.random();
        let [table, key] =
            [(HolderKind::Table, &table), (HolderKind::Key, &key)].map(|(kind, outputs)| {
                encode_outputs(kind, batch_key, outputs, |_| FieldElement::ONE).words
            });
        assert!(
            decode_words(&table, &key).iter().all(Option::is_some),
            "the words of two honest holders do not decode"
        );
    }
}
