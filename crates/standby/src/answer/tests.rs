use nilhaven_crypto::envelope::EncryptionSecretKey;
use nilhaven_crypto::sealing::SealingKey;
use nilhaven_crypto::{Label, Token};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::codes::Layer;
use crate::histograms::Histograms;
use crate::{MAX_LEVEL, encode_level};

/// Both holders' answers for one token.
struct Cover {
    table: Answer,
    key: Answer,
    sum_key: SumKey,
    /// What the owner itself contributes to the batch.
    live: Contribution,
}

/// The shard has `base_level`, and the delta changes it to `level`.
fn generate_cover(base_level: u8, level: u8, rng: &mut StdRng) -> Cover {
    let key_outputs: [u64; 2] = rng.random::<[u64; 2]>().map(|output| output >> 24);
    let mut table_outputs = key_outputs;
    for (layer, (from, to)) in Layer::ALL
        .into_iter()
        .zip([(0, base_level), (base_level, level)])
    {
        table_outputs[layer as usize] ^= if from == to {
            rng.random::<u64>() >> 24
        } else {
            layer.find_code(from, to).unwrap()
        };
    }
    let (digest, seed) = (rng.random(), rng.random());
    let flag_keys = FlagKeys::derive(&EncryptionSecretKey::generate(rng), &[0; 32]);
    let sum_key =
        SealingKey::generate(rng).derive_sum_keys(&[Label([1; 16])], &[Token([2; 16])])[0];
    let answer_batch = |kind, outputs| {
        let factors = HeldFlagKey::new(&flag_keys, [0; 32], kind)
            .key
            .derive_factors(&digest, 1);
        encode_answer(kind, &seed, &[outputs], &factors, &[sum_key])
    };
    let flag = flag_keys.derive_flags(&digest, 1)[0] * FieldElement::new(level.min(1).into());
    Cover {
        table: answer_batch(HolderKind::Table, table_outputs),
        key: answer_batch(HolderKind::Key, key_outputs),
        sum_key,
        live: sum_key.encode_contribution(encode_level(level), flag),
    }
}

/// So a coordinator that swaps one for the other gives a querier nothing to subtract.
#[test]
fn every_cover_equals_the_live_contribution() {
    let rng = &mut StdRng::seed_from_u64(1);
    for base_level in 0..=MAX_LEVEL {
        for level in 0..=MAX_LEVEL {
            let Cover {
                table,
                key,
                sum_key,
                live,
            } = generate_cover(base_level, level, rng);
            assert_eq!(table.bytes.len(), HolderKind::Table.get_answer_bytes());
            assert_eq!(key.bytes.len(), HolderKind::Key.get_answer_bytes());
            let blinded = decode_answers(&table.bytes, &key.bytes)[0].unwrap();
            let offset = sum_key.encode_contribution(FieldElement::ZERO, FieldElement::ZERO);
            assert_eq!(
                blinded + key.negated_blinds[0] + offset,
                live,
                "levels {base_level} and {level}"
            );
            assert_eq!(live.flag == FieldElement::ZERO, level == 0);
        }
    }
}

/// Returns the bytes that a coordinator sees, and combinations in which a missing or reused pad would show. The
/// coordinator has the sum key from a member.
fn list_view(
    Cover {
        table,
        key,
        sum_key,
        ..
    }: &Cover,
) -> Option<Vec<u8>> {
    let blinded = decode_answers(&table.bytes, &key.bytes)[0]?;
    let table = split_answer(HolderKind::Table, &table.bytes);
    let key = split_answer(HolderKind::Key, &key.bytes);
    let (first, second) = (
        decode_words(table[0], key[0])[0]?,
        decode_words(table[1], key[1])[0]?,
    );
    let [correction] = read_elements(key[2]).next()?;
    let elements = [
        first,
        second,
        first - second,
        second + correction,
        blinded.tally,
        blinded.flag,
        blinded.tally - first,
        blinded.tally - first - blinded.flag,
        sum_key.decode_sum(blinded, 0),
    ];
    let mut view = elements.map(FieldElement::to_bytes).concat();
    for (left, right) in [
        (table[0], key[0]),
        (table[1], key[1]),
        (table[0], table[1]),
        (key[0], key[1]),
    ] {
        view.extend(left.iter().zip(right).map(|(left, right)| left ^ right));
    }
    Some([&view, table[2], key[2]].concat())
}

#[test]
fn a_coordinator_sees_all_levels_alike() {
    let rng = &mut StdRng::seed_from_u64(2);
    let mut sample_views = |base_level, level| {
        let [mut visible, mut unblinded] = <[Histograms; 2]>::default();
        for _ in 0..5_000 {
            let cover = generate_cover(base_level, level, rng);
            if let Some(view) = list_view(&cover) {
                visible.add_sample(&view);
                unblinded.add_sample(&cover.live.flag.to_bytes());
            }
        }
        [visible, unblinded]
    };
    let [miss, unblinded_miss] = sample_views(0, 0);
    for (base_level, level) in [(1, 1), (4, 4), (0, 2), (3, 0), (2, 4)] {
        let [view, unblinded] = sample_views(base_level, level);
        assert_eq!(
            view.find_difference(&miss),
            None,
            "levels {base_level} and {level}"
        );
        // Positive control.
        assert_eq!(
            unblinded.find_difference(&unblinded_miss).is_some(),
            level > 0
        );
    }
}

/// The two holders of a version can run different builds, so every byte of an answer is fixed.
#[test]
fn answers_match_their_recorded_hashes() {
    const TOKEN_COUNT: usize = 1001;
    let mut input = blake3::Hasher::new().finalize_xof();
    let mut generate_block = || {
        let mut block = [0; 16];
        input.fill(&mut block);
        block
    };
    let blocks: Vec<[[u8; 16]; 3]> = (0..TOKEN_COUNT)
        .map(|_| std::array::from_fn(|_| generate_block()))
        .collect();
    let numbers = || blocks.iter().map(|blocks| u128::from_le_bytes(blocks[0]));
    let outputs =
        Vec::from_iter(numbers().map(|number| [number as u64 >> 25, (number >> 84) as u64]));
    let factors = Vec::from_iter(numbers().map(|number| FieldElement::new(number as u32)));
    let labels = Vec::from_iter(blocks.iter().map(|blocks| Label(blocks[1])));
    let tokens = Vec::from_iter(blocks.iter().map(|blocks| Token(blocks[2])));
    let sealing_key: SealingKey = postcard::from_bytes(&generate_block()).unwrap();
    let sum_keys = sealing_key.derive_sum_keys(&labels, &tokens);
    let hashes = [HolderKind::Table, HolderKind::Key].map(|kind| {
        let answer = encode_answer(kind, &[1; 32], &outputs, &factors, &sum_keys);
        let mut hasher = blake3::Hasher::new();
        hasher.update(&answer.bytes);
        for blind in answer.negated_blinds {
            hasher
                .update(&blind.tally.to_bytes())
                .update(&blind.flag.to_bytes());
        }
        hasher.finalize().to_hex()[..32].to_owned()
    });
    assert_eq!(
        hashes,
        [
            "70005ac58aa89b886422ca15ce931241",
            "6ca38253955e7afae84c97549997bb40"
        ]
    );
}
