//! Values that every node must derive alike, pinned so that no upgrade changes them silently.

use nilhaven_crypto::sealing::SealedToken;
use nilhaven_crypto::sharing::FieldElement;
use nilhaven_crypto::{FingerprintKey, Label};
use nilhaven_manifest::testing::generate_consortium;
use nilhaven_manifest::{HomeAssignment, Manifest, MemberId, RoutingEntry};
use nilhaven_protocol::decision_store::hash_vote;
use nilhaven_protocol::message::Batch;
use nilhaven_protocol::query::{Fingerprint, QueryId, QueryKey};
use nilhaven_protocol::tally::{MAX_LEVEL, Tally, encode_level};
use nilhaven_protocol::value::Ballot;
use proptest::prelude::*;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

const UNIX_MS: u64 = 1_800_000_000_000;

fn create_key(unix_ms: u64, serial: u16) -> QueryKey {
    QueryKey {
        query_id: QueryId((u128::from(unix_ms) << 80 | u128::from(serial)).to_be_bytes()),
        member: MemberId(258),
    }
}

fn compute_fingerprint(key_byte: u8, serial: u16, identifiers: &[&[u8]]) -> Fingerprint {
    let key = FingerprintKey::from_bytes([key_byte; 32]);
    Fingerprint::compute(&key, create_key(UNIX_MS, serial).query_id, identifiers)
}

/// Returns a manifest that routes IDs from `UNIX_MS` on to `committee_count` committees.
fn create_manifest(committee_count: u8) -> Manifest {
    let mut manifest = generate_consortium(2, 3, 1, 2, &mut StdRng::seed_from_u64(0)).manifest;
    manifest.routing.push(RoutingEntry {
        from_ms: UNIX_MS,
        committee_count,
    });
    manifest
}

#[test]
fn derived_values_are_pinned() {
    let key = create_key(UNIX_MS, 1);
    let fingerprint = compute_fingerprint(7, 1, &[b"ab", b"c"]);
    let labels = key.derive_labels(&fingerprint, 3, 2);
    let batch = Batch {
        lagging_unix_ms: None,
        flag_key_versions: vec![(MemberId(4), 2)],
        batch_id: 9,
        manifest_version: 3,
        unix_ms: UNIX_MS,
        labels: vec![Label([1; 16])],
        sealed_tokens: vec![SealedToken([2; 16])],
    };
    let ballot = Ballot {
        epoch: 1,
        round: 2,
        incarnation: 3,
    };
    let manifest = create_manifest(4);
    let committees = (0..16).map(|serial| {
        create_key(UNIX_MS, serial)
            .select_committee(&manifest)
            .to_string()
    });
    let values = [
        hex::encode(fingerprint.0),
        hex::encode(labels[0].0),
        hex::encode(labels[1].0),
        hex::encode(batch.compute_digest(&[4; 32])),
        format!("{:016x}", hash_vote(&key, ballot)),
        committees.collect(),
    ];
    let expected = [
        "636cddca66e0d27363019b86bc827dc9",
        "f03d35c831e7dedd92e1dee8db7884f4",
        "bbac1977ef9b2e42724cabdf47b8bac2",
        "42d4b5d77e8222121172674bbd1190fd8345cb84f2ec0344faac7784477f5e3c",
        "3f002630082e46b9",
        "2131202230010121",
    ];
    assert_eq!(values, expected);
}

#[test]
fn a_fingerprint_depends_on_the_key_the_id_and_the_order_and_boundaries_of_identifiers() {
    let original = compute_fingerprint(7, 1, &[b"ab", b"c"]);
    for other in [
        compute_fingerprint(8, 1, &[b"ab", b"c"]),
        compute_fingerprint(7, 2, &[b"ab", b"c"]),
        compute_fingerprint(7, 1, &[b"c", b"ab"]),
        compute_fingerprint(7, 1, &[b"a", b"bc"]),
        compute_fingerprint(7, 1, &[b"abc"]),
    ] {
        assert_ne!(other, original);
    }
}

#[test]
fn labels_differ_by_position_register_fingerprint_and_manifest_version() {
    let (key, fingerprint) = (create_key(UNIX_MS, 1), Fingerprint([1; 16]));
    let other_member = QueryKey {
        member: MemberId(1),
        ..key
    };
    let inputs = [
        (key, fingerprint, 1),
        (create_key(UNIX_MS, 2), fingerprint, 1),
        (other_member, fingerprint, 1),
        (key, Fingerprint([2; 16]), 1),
        (key, fingerprint, 2),
    ];
    let labels = inputs
        .iter()
        .flat_map(|(key, fingerprint, version)| key.derive_labels(fingerprint, *version, 8));
    assert_eq!(std::collections::BTreeSet::from_iter(labels).len(), 40);
}

#[test]
fn added_committees_take_equal_shares_and_no_key_moves_between_older_ones() {
    let manifests = [2, 5].map(create_manifest);
    let mut key_counts = [0; 5];
    for serial in 0..10_000 {
        assert_eq!(
            create_key(UNIX_MS - 1, serial).select_committee(&manifests[1]),
            0
        );
        let [before, after] = manifests
            .each_ref()
            .map(|manifest| create_key(UNIX_MS, serial).select_committee(manifest));
        assert!(after == before || after >= 2, "{before} to {after}");
        key_counts[usize::from(after)] += 1;
    }
    assert!(
        key_counts.iter().all(|count| (1850..2150).contains(count)),
        "{key_counts:?}"
    );
}

#[test]
fn the_committees_of_a_listed_home_are_pinned_and_get_their_shares() {
    let mut manifest = create_manifest(4);
    let home = HomeAssignment {
        from_ms: UNIX_MS,
        committees: vec![3, 1, 1, 2],
    };
    manifest.homes.insert(MemberId(258), vec![home]);
    let committees = Vec::from_iter(
        (0..4000).map(|serial| create_key(UNIX_MS, serial).select_committee(&manifest)),
    );
    assert_eq!(committees[..12], [2, 3, 3, 1, 3, 1, 3, 1, 2, 1, 2, 2]);
    let counts =
        [0, 1, 2, 3].map(|number| committees.iter().filter(|&&each| each == number).count());
    assert_eq!(counts.map(|count| (count + 100) / 200), [0, 10, 5, 5]);
    assert_eq!(create_key(UNIX_MS - 1, 0).select_committee(&manifest), 0);
}

#[test]
fn a_hash_gives_no_key_to_a_regional_committee_and_moves_none_because_of_it() {
    let mut manifests = [2, 4].map(create_manifest);
    manifests[1].committee_regions.insert(2, "west".to_owned());
    let mut key_counts = [0; 4];
    for serial in 0..3000 {
        let [before, after] = (manifests.each_ref())
            .map(|manifest| create_key(UNIX_MS, serial).select_committee(manifest));
        assert!(after == before || after == 3, "{before} to {after}");
        key_counts[usize::from(after)] += 1;
    }
    assert!((900..1100).contains(&key_counts[3]), "{key_counts:?}");
}

#[test]
fn a_sum_that_no_levels_add_up_to_is_refused() {
    for (score_sum, flagged_by) in [(1, 0), (0, 1), (2, 3), (9, 2), (11, 11)] {
        assert_eq!(
            Tally::decode(FieldElement::new(flagged_by << 16 | score_sum), 10),
            None
        );
    }
    assert_eq!(encode_level(u8::MAX), encode_level(MAX_LEVEL));
}

proptest! {
    #[test]
    fn one_sum_carries_the_levels_and_the_flag_count(levels in proptest::collection::vec(0..=MAX_LEVEL, 0..1000)) {
        let sum = levels.iter().fold(FieldElement::default(), |sum, &level| sum + encode_level(level));
        let expected = Tally {
            score_sum: levels.iter().copied().map(u32::from).sum(),
            flagged_by: levels.iter().filter(|&&level| level > 0).count() as u32,
        };
        prop_assert_eq!(Tally::decode(sum, levels.len()), Some(expected));
    }
}
