//! Key files and the manifest directory.

use std::fs;

use nilhaven_config::{ConfigError, ManifestDirectory, files::Document};
use nilhaven_crypto::{FingerprintKey, signing::SigningKey};
use nilhaven_manifest::{Manifest, SignedManifest, testing::generate_consortium};
use rand::rng;

#[test]
fn a_key_file_is_not_overwritten_or_read_as_another_kind() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("key.json");
    let key = SigningKey::generate(&mut rng());
    key.create_at(&path).unwrap();
    assert!(SigningKey::generate(&mut rng()).create_at(&path).is_err());
    assert_eq!(SigningKey::read_from(&path).unwrap(), key);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    let message = FingerprintKey::read_from(&path).unwrap_err().to_string();
    assert!(
        message.ends_with(r#"expected kind "fingerprint_key", found "signing_key""#),
        "{message}"
    );
}

#[test]
fn a_defective_key_file_is_reported_without_its_contents() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("key.json");
    let read_error = |text: &str| {
        fs::write(&path, text).unwrap();
        SigningKey::read_from(&path).unwrap_err().to_string()
    };
    let message = read_error(r#""5ec2e75ec2e7""#);
    assert!(
        message.contains("line 1") && !message.contains("5ec2e7"),
        "{message}"
    );
    assert!(
        read_error(r#"{"format": 2, "kind": "signing_key"}"#).contains("format 2 is not supported")
    );
    assert!(read_error(&" ".repeat(13 << 20)).contains("exceeds"));
}

/// Returns versions 1, 2 and 3, and a different, equally valid version 2.
fn create_versions() -> [SignedManifest; 4] {
    let consortium = generate_consortium(4, 3, 2, 2, &mut rng());
    let second = consortium.manifest.draft_successor();
    let (third, rival) = (
        second.draft_successor(),
        Manifest {
            min_responders: 4,
            ..second.clone()
        },
    );
    [consortium.manifest.clone(), second, third, rival]
        .map(|manifest| consortium.sign_manifest(manifest))
}

#[test]
fn only_the_next_version_is_installed() {
    let [first, second, third, rival] = create_versions();
    let path = tempfile::tempdir().unwrap();
    let directory = ManifestDirectory::open(path.path()).unwrap();
    assert!(matches!(
        directory.load_chain(),
        Err(ConfigError::NoManifest(_))
    ));
    assert!(directory.install(&second).is_err());
    assert!(directory.install(&first).unwrap());
    assert!(directory.install(&third).is_err());
    assert!(
        directory
            .install(&SignedManifest::new(second.manifest().clone()))
            .is_err()
    );
    assert!(directory.install(&second).unwrap());
    assert!(!directory.install(&second).unwrap());
    assert!(matches!(
        directory.install(&rival),
        Err(ConfigError::ConflictingManifest(2))
    ));
    let hashes: Vec<_> = directory
        .load_chain()
        .unwrap()
        .iter()
        .map(SignedManifest::hash)
        .collect();
    assert_eq!(hashes, [first.hash(), second.hash()]);
}

#[test]
fn a_broken_chain_names_the_file() {
    let [first, second, third, rival] = create_versions();
    let path = tempfile::tempdir().unwrap();
    let directory = ManifestDirectory::open(path.path()).unwrap();
    for manifest in [first, second, third] {
        directory.install(&manifest).unwrap();
    }
    fs::write(directory.get_file_path(2), rival.to_bytes()).unwrap();
    assert!(
        directory
            .load_chain()
            .unwrap_err()
            .to_string()
            .contains("000003.json: previous_hash")
    );
    fs::remove_file(directory.get_file_path(2)).unwrap();
    assert!(
        directory
            .load_chain()
            .unwrap_err()
            .to_string()
            .contains("000002.json")
    );
}

#[test]
fn a_manifest_with_repeated_signatures_is_not_stored() {
    let [first, second, ..] = create_versions();
    let path = tempfile::tempdir().unwrap();
    let directory = ManifestDirectory::open(path.path()).unwrap();
    directory.install(&first).unwrap();

    // In this compact form the file is within the size limit. Indented, it would not be.
    let mut json: serde_json::Value = serde_json::from_slice(&second.to_bytes()).unwrap();
    let signatures = json["signatures"].as_array_mut().unwrap();
    signatures.resize(75_000, signatures[0].clone());
    let padded = SignedManifest::from_bytes(json.to_string().as_bytes()).unwrap();
    assert!(padded.to_bytes().len() > nilhaven_manifest::MAX_MANIFEST_BYTES);
    assert!(directory.install(&padded).is_err());
    assert!(directory.install(&second).unwrap());
    assert_eq!(directory.load_chain().unwrap().len(), 2);
}
