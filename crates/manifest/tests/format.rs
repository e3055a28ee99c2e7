//! The stored form of manifests.

mod checks;

use checks::{GENESIS_HASH, check_mutated_genesis};
use nilhaven_manifest::{Home, MAX_MANIFEST_BYTES, ManifestError, MemberId, SignedManifest};
use proptest::prelude::*;

const GENESIS: &[u8] = include_bytes!("fixtures/v1-genesis.json");

#[test]
fn format_1_keeps_its_hash_signatures_and_bytes() {
    let genesis = SignedManifest::from_bytes(GENESIS).unwrap();
    assert_eq!(hex::encode(genesis.hash()), GENESIS_HASH);
    genesis.verify_genesis().unwrap();
    assert_eq!(genesis.to_bytes(), GENESIS);
}

#[test]
fn format_2_keeps_its_hash_signatures_and_bytes() {
    let bytes = include_bytes!("fixtures/v2-genesis.json");
    let genesis = SignedManifest::from_bytes(bytes).unwrap();
    genesis.verify_genesis().unwrap();
    assert_eq!(genesis.to_bytes(), bytes);
    let text = String::from_utf8_lossy(bytes);
    for (field, edited) in [
        ("\"roster\": 1", "\"roster\": 2"),
        ("\"runs_aggregator\": true", "\"runs_aggregator\": false"),
        ("\"format\": 2", "\"format\": 1"),
    ] {
        let result = SignedManifest::from_bytes(text.replace(field, edited).as_bytes());
        assert!(
            result.and_then(|signed| signed.verify_genesis()).is_err(),
            "{edited}"
        );
    }
}

#[test]
fn format_3_keeps_its_hash_signatures_and_bytes() {
    let text = include_str!("fixtures/v3-genesis.json");
    let genesis = SignedManifest::from_bytes(text.as_bytes()).unwrap();
    genesis.verify_genesis().unwrap();
    assert_eq!(genesis.to_bytes(), text.as_bytes());
    let downgraded = text
        .replace("\"format\": 3", "\"format\": 1")
        .replace("\"authenticates_sums\": true,", "");
    let downgraded = SignedManifest::from_bytes(downgraded.as_bytes()).unwrap();
    assert!(downgraded.verify_genesis().is_err());
}

#[test]
fn format_4_keeps_its_hash_signatures_and_bytes() {
    let text = include_str!("fixtures/v4-genesis.json");
    let genesis = SignedManifest::from_bytes(text.as_bytes()).unwrap();
    genesis.verify_genesis().unwrap();
    assert_eq!(genesis.to_bytes(), text.as_bytes());
    for (field, edited) in [
        ("\"format\": 4", "\"format\": 3"),
        ("\"1\": 0", "\"0\": 2"),
        ("\"max_report_age_days\": 400,", ""),
        ("3.0, inf", "3.0, 5.0"),
    ] {
        let result = SignedManifest::from_bytes(text.replace(field, edited).as_bytes());
        assert!(
            result.and_then(|signed| signed.verify_genesis()).is_err(),
            "{field}"
        );
    }
}

#[test]
fn format_5_keeps_its_hash_signatures_and_bytes() {
    let text = include_str!("fixtures/v5-genesis.json");
    let genesis = SignedManifest::from_bytes(text.as_bytes()).unwrap();
    genesis.verify_genesis().unwrap();
    assert_eq!(genesis.to_bytes(), text.as_bytes());
    let downgraded = text
        .replace("\"format\": 5", "\"format\": 4")
        .replace("\"allows_former_report_age\": true,", "");
    let downgraded = SignedManifest::from_bytes(downgraded.as_bytes()).unwrap();
    assert!(downgraded.verify_genesis().is_err());
}

#[test]
fn format_6_keeps_its_hash_signatures_and_bytes() {
    let text = include_str!("fixtures/v6-genesis.json");
    let genesis = SignedManifest::from_bytes(text.as_bytes()).unwrap();
    genesis.verify_genesis().unwrap();
    assert_eq!(genesis.to_bytes(), text.as_bytes());
    let home = genesis.manifest().get_home(MemberId(1), 0);
    assert_eq!(home, Home::Listed(&[1, 2]));
    for (field, edited) in [
        ("\"format\": 6", "\"format\": 5"),
        ("\"1\": \"west\",", ""),
        ("            1,\n", "            2,\n"),
    ] {
        let result = SignedManifest::from_bytes(text.replace(field, edited).as_bytes());
        assert!(
            result.and_then(|signed| signed.verify_genesis()).is_err(),
            "{field}"
        );
    }
}

#[test]
fn a_version_of_format_4_may_follow_each_earlier_format() {
    let fixtures = [
        GENESIS,
        include_bytes!("fixtures/v2-genesis.json"),
        include_bytes!("fixtures/v3-genesis.json"),
    ];
    for bytes in fixtures {
        let genesis = SignedManifest::from_bytes(bytes).unwrap();
        let mut draft = genesis.manifest().draft_successor();
        draft.max_report_age_days = Some(400);
        let successor = SignedManifest::from_bytes(&SignedManifest::new(draft).to_bytes()).unwrap();
        assert_eq!(successor.manifest().get_format(), 4);
        (successor
            .manifest()
            .verify_contents(Some(genesis.manifest())))
        .unwrap();
    }
}

#[test]
fn reformatting_the_json_keeps_the_hash() {
    let json: serde_json::Value = serde_json::from_slice(GENESIS).unwrap();
    let compact = SignedManifest::from_bytes(json.to_string().as_bytes()).unwrap();
    assert_eq!(hex::encode(compact.hash()), GENESIS_HASH);
}

#[test]
fn unreadable_input_names_its_cause() {
    let parse = |bytes: &[u8]| SignedManifest::from_bytes(bytes).unwrap_err();
    assert!(matches!(
        parse(br#"{"format": 7, "other": 1}"#),
        ManifestError::UnsupportedFormat(7)
    ));
    assert!(matches!(
        parse(&vec![b' '; MAX_MANIFEST_BYTES + 1]),
        ManifestError::TooLarge(_)
    ));
    assert!(matches!(
        parse(&GENESIS[..GENESIS.len() / 2]),
        ManifestError::Malformed(_)
    ));
    assert!(matches!(
        parse(&[b'['; 100_000]),
        ManifestError::Malformed(_)
    ));
    let misspelled = String::from_utf8_lossy(GENESIS).replace("retention_s", "retention");
    assert!(
        parse(misspelled.as_bytes())
            .to_string()
            .contains("unknown field `retention`")
    );
}

proptest! {
    #[test]
    fn a_corrupt_byte_never_verifies_as_another_manifest(index in 0..GENESIS.len(), byte in b' '..=b'~') {
        let mut bytes = GENESIS.to_vec();
        bytes[index] = byte;
        check_mutated_genesis(&bytes);
    }
}
