//! Both holders' words decode to the owner's levels, and invalid input is refused.

use std::sync::Arc;

use nilhaven_crypto::{Token, sharing::FieldElement};
use nilhaven_standby::{
    BuildError, DayLevels, HeldFlagKey, HeldVersion, HolderKind, InvalidPart, LevelChange,
    MAX_TABLE_CAPACITY, Part, VersionId, VersionSeed, build_delta, build_shard, build_version,
    decode_words, encode_level, select_shard,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

const DAY_MS: u64 = 86_400_000;

fn open_levels(
    table: &HeldVersion,
    key: &HeldVersion,
    [table_unix_ms, key_unix_ms]: [u64; 2],
    tokens: &[Token],
) -> Vec<Option<FieldElement>> {
    let (table, key) = (
        table.encode_words(&[1; 32], table_unix_ms, tokens, |_| FieldElement::ONE),
        key.encode_words(&[1; 32], key_unix_ms, tokens, |_| FieldElement::ONE),
    );
    assert!(table.negated_blinds.is_empty());
    let decoded = decode_words(&table.words, &key.words);
    assert_eq!(
        (decoded.len(), key.negated_blinds.len()),
        (tokens.len(), tokens.len())
    );
    decoded
        .into_iter()
        .zip(key.negated_blinds)
        .map(|(value, negated_blind)| Some(value? + negated_blind))
        .collect()
}

#[test]
fn full_tables_of_any_size_return_their_levels() {
    let mut rng = StdRng::seed_from_u64(1);
    for entry_count in [0, 1, 7, 64, 65, 1024, 11_500] {
        let entries: Vec<_> = (0..entry_count)
            .map(|index: u128| (Token(index.to_be_bytes()), rng.random_range(1..=4)))
            .collect();
        let version = build_version(&entries, &mut rng);
        let (tokens, expected): (Vec<_>, Vec<_>) = entries
            .iter()
            .map(|&(token, level)| (token, Some(encode_level(level))))
            .unzip();
        let opened = open_levels(&version.table, &version.key, [0; 2], &tokens);
        let mismatches: Vec<_> = opened
            .iter()
            .zip(&expected)
            .filter(|(opened, expected)| opened != expected)
            .collect();
        // One in 320,000 tokens is undecodable, but none may be wrong.
        assert!(
            matches!(mismatches[..], [] | [(None, _)]),
            "{entry_count} entries"
        );
    }
}

#[test]
fn every_change_of_level_decodes_on_every_day_from_transferred_parts() {
    let mut rng = StdRng::seed_from_u64(2);
    let tokens = Vec::from_iter((0..2500).map(|_| Token(rng.random())));
    let changes: Vec<_> = (0..tokens.len())
        .map(|index| LevelChange {
            token: tokens[index].to_hash(),
            base_levels: DayLevels::from_fn(101..=104, |_| rng.random_range(0..=4)),
            levels: DayLevels::from_fn(101..=104, |day| (index / 5usize.pow(day - 101) % 5) as u8),
        })
        .collect();
    let mut entries = vec![Vec::new(); 3];
    for change in &changes {
        entries[select_shard(change.token, 3)].push((change.token, change.base_levels));
    }
    let shards: Vec<_> = entries
        .iter()
        .map(|entries| build_shard(entries, 1000, &mut rng).unwrap())
        .collect();
    let delta = build_delta(&changes, 2500, &mut rng).unwrap();
    let (id, seed) = (
        VersionId::generate(1, &mut rng),
        VersionSeed::generate(&mut rng),
    );
    let [table, key] = [HolderKind::Table, HolderKind::Key].map(|kind| {
        let transfer_part = |part: &Part| Part::from_bytes(kind, part.to_bytes()).unwrap();
        let shards = shards
            .iter()
            .map(|shard| transfer_part(shard.get(kind)))
            .collect();
        HeldVersion::new(
            id,
            seed.clone(),
            HeldFlagKey::generate(&mut rand::rng()),
            101..=104,
            shards,
            transfer_part(delta.get(kind)),
        )
        .unwrap()
    });
    for (unix_ms, unix_day) in [
        (0, 101),
        (102 * DAY_MS - 1, 101),
        (102 * DAY_MS, 102),
        (103 * DAY_MS, 103),
        (104 * DAY_MS, 104),
        (105 * DAY_MS, 104),
        (u64::MAX, 104),
    ] {
        let expected: Vec<_> = (changes.iter())
            .map(|change| Some(encode_level(change.levels.get_level(unix_day))))
            .collect();
        assert!(
            open_levels(&table, &key, [unix_ms; 2], &tokens) == expected,
            "unix_ms {unix_ms}"
        );
    }
    let different_days = [102 * DAY_MS - 1, 102 * DAY_MS];
    let opened = open_levels(&table, &key, different_days, &tokens);
    assert!(opened.iter().all(Option::is_none));
}

#[test]
fn words_of_different_versions_or_batches_do_not_decode() {
    let mut rng = StdRng::seed_from_u64(3);
    let tokens = [Token([1; 16]), Token([2; 16])];
    let [first, second] = [(); 2].map(|()| build_version(&[(tokens[0], 3)], &mut rng));
    assert_eq!(
        open_levels(&first.table, &second.key, [0; 2], &tokens),
        [None; 2]
    );
    let table = first
        .table
        .encode_words(&[1; 32], 0, &tokens, |_| FieldElement::ONE);
    assert_eq!(
        table,
        first
            .table
            .encode_words(&[1; 32], 0, &tokens, |_| FieldElement::ONE)
    );
    let key = first
        .key
        .encode_words(&[2; 32], 0, &tokens, |_| FieldElement::ONE);
    assert_eq!(decode_words(&table.words, &key.words), [None; 2]);
    let zeros = [HolderKind::Table, HolderKind::Key].map(|kind| vec![0; kind.get_word_bytes()]);
    assert_eq!(decode_words(&zeros[0], &zeros[1]), [None]);
}

#[test]
fn invalid_entries_are_refused() {
    let mut rng = StdRng::seed_from_u64(4);
    let mut build = |entries: &[_], capacity| build_shard(entries, capacity, &mut rng).unwrap_err();
    let token = Token([1; 16]).to_hash();
    assert_eq!(
        build(&[(token, 1), (token, 2)], 10),
        BuildError::DuplicateToken
    );
    assert_eq!(build(&[(token, 5)], 10), BuildError::InvalidLevel);
    assert_eq!(
        build(&[(token, 1)], 0),
        BuildError::TooManyEntries {
            entry_count: 1,
            capacity: 0
        }
    );
    assert_eq!(
        build(&[], MAX_TABLE_CAPACITY + 1),
        BuildError::CapacityTooLarge(MAX_TABLE_CAPACITY + 1)
    );
}

#[test]
fn invalid_parts_are_refused() {
    let mut rng = StdRng::seed_from_u64(5);
    let shard = build_shard(&[(Token([1; 16]).to_hash(), 1)], 100, &mut rng).unwrap();
    let bytes = shard.table.to_bytes();
    for length in 0..bytes.len() {
        assert!(Part::from_bytes(HolderKind::Table, bytes.slice(..length)).is_err());
    }
    // The last 8 bytes are the segment length and count.
    for bit in 0..64 {
        let mut corrupt = bytes.to_vec();
        corrupt[bytes.len() - 8 + bit / 8] ^= 1 << (bit % 8);
        assert!(Part::from_bytes(HolderKind::Table, corrupt.into()).is_err());
    }
    assert!(Part::from_bytes(HolderKind::Key, bytes).is_err());
    let (id, seed) = (
        VersionId::generate(1, &mut rng),
        VersionSeed::generate(&mut rng),
    );
    let assemble = |shards| {
        HeldVersion::new(
            id,
            seed.clone(),
            HeldFlagKey::generate(&mut rand::rng()),
            0..=0,
            shards,
            shard.key.clone(),
        )
        .unwrap_err()
    };
    assert_eq!(assemble(Arc::from([])), InvalidPart::NoShards);
    assert_eq!(
        assemble(Arc::from([shard.table.clone()])),
        InvalidPart::MixedKinds
    );
}

/// Holders and owners of different releases must agree on lookups and words.
#[test]
fn words_of_fixed_parts_keep_their_bytes() {
    let mut table = vec![0; 96 * 7 + 16];
    blake3::Hasher::new().finalize_xof().fill(&mut table);
    table.extend([32u32, 1].into_iter().flat_map(u32::to_le_bytes));
    let tokens = Vec::from_iter((0..20).map(|index| Token([index; 16])));
    let seed: VersionSeed = postcard::from_bytes_exact(&[3; 32]).unwrap();
    let hashes =
        [(HolderKind::Table, table), (HolderKind::Key, vec![2; 16])].map(|(kind, bytes)| {
            let part = Part::from_bytes(kind, bytes.into()).unwrap();
            let version = HeldVersion::new(
                VersionId([0; 16]),
                seed.clone(),
                HeldFlagKey::generate(&mut rand::rng()),
                0..=0,
                Arc::new([part.clone()]),
                part,
            );
            blake3::hash(
                &version
                    .unwrap()
                    .encode_words(&[4; 32], 0, &tokens, |_| FieldElement::ONE)
                    .words,
            )
            .to_hex()[..16]
                .to_owned()
        });
    assert_eq!(hashes, ["e697dbca0f4b0c61", "0155b53ca52d92d7"]);
}
