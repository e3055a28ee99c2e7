//! Repair of a lost key share.

use std::fs;

use nilhaven_config::files::Document;
use nilhaven_crypto::envelope::{Envelope, decrypt};
use nilhaven_manifest::Blob;
use nilhaven_setup::{
    SetupError,
    repair::{finish_repair, request_repair, split_share, sum_parts},
};
use serde_json::Value;

use crate::{create_consortium, list_files, list_names};

#[test]
fn any_three_of_the_other_four_restore_the_same_share() {
    let (_root, consortium) = create_consortium(5);
    let (exchange, target) = (
        consortium.get_exchange(),
        consortium.open_organization("a2").unwrap(),
    );
    let lost_share = target.read_key_share().unwrap();
    for absent_index in 0..4 {
        let mut names = list_names(&["a4", "a3", "a1", "a0"]);
        let absent = consortium
            .open_organization(&names.remove(absent_index))
            .unwrap();
        let helpers: Vec<_> = names
            .iter()
            .map(|name| consortium.open_organization(name).unwrap())
            .collect();
        fs::remove_file(target.get_key_share_path()).unwrap();
        request_repair(&target, &exchange, &names).unwrap();
        // Files of the previous repair are still in the exchange, and must not be used.
        let result = finish_repair(&target, &exchange);
        assert!(matches!(
            result,
            Err(SetupError::MissingMessages { .. } | SetupError::SessionMismatch { .. })
        ));
        assert!(split_share(&absent, &exchange, "a2").is_err());
        helpers
            .iter()
            .for_each(|helper| split_share(helper, &exchange, "a2").unwrap());
        helpers
            .iter()
            .for_each(|helper| sum_parts(helper, &exchange, "a2").unwrap());
        finish_repair(&target, &exchange).unwrap();
        assert!(target.read_key_share().unwrap() == lost_share);
    }
}

#[test]
fn invalid_helpers_and_sums_of_different_requests_store_no_share() {
    let (_root, consortium) = create_consortium(3);
    let exchange = consortium.get_exchange();
    let [target, a1, a2] =
        ["a0", "a1", "a2"].map(|name| consortium.open_organization(name).unwrap());
    fs::remove_file(target.get_key_share_path()).unwrap();
    assert!(matches!(
        split_share(&a1, &exchange, "a0"),
        Err(SetupError::MissingMessages {
            kind: "repair_request",
            ..
        })
    ));
    for names in [&["a1"][..], &["a1", "a1"], &["a0", "a1"], &["a1", "m00"]] {
        assert!(
            request_repair(&target, &exchange, &list_names(names)).is_err(),
            "{names:?}"
        );
    }

    request_repair(&target, &exchange, &list_names(&["a1", "a2"])).unwrap();
    split_share(&a1, &exchange, "a0").unwrap();
    split_share(&a2, &exchange, "a0").unwrap();
    sum_parts(&a1, &exchange, "a0").unwrap();
    request_repair(&target, &exchange, &list_names(&["a1", "a2"])).unwrap();
    split_share(&a1, &exchange, "a0").unwrap();
    split_share(&a2, &exchange, "a0").unwrap();
    sum_parts(&a2, &exchange, "a0").unwrap();
    assert!(matches!(
        finish_repair(&target, &exchange),
        Err(SetupError::SessionMismatch { .. })
    ));
    assert!(!target.get_key_share_path().exists());
}

#[test]
fn no_key_that_outlives_a_repair_decrypts_its_messages() {
    let (root, consortium) = create_consortium(3);
    let exchange = consortium.get_exchange();
    let [target, a1, a2] =
        ["a0", "a1", "a2"].map(|name| consortium.open_organization(name).unwrap());
    let list_private_files = || {
        let mut paths = list_files(&consortium.get_organization_path("a0"));
        paths.retain(|path| !path.to_string_lossy().contains("/sent-"));
        std::collections::BTreeSet::from_iter(paths)
    };
    let files_before = list_private_files();
    request_repair(&target, &exchange, &list_names(&["a1", "a2"])).unwrap();
    for step in [split_share, sum_parts] {
        step(&a1, &exchange, "a0").unwrap();
        step(&a2, &exchange, "a0").unwrap();
    }
    finish_repair(&target, &exchange).unwrap();
    assert_eq!(list_private_files(), files_before);

    let mut ciphertext_count = 0;
    for path in list_files(&root.path().join("exchange/repairs")) {
        let file: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        let statement = &file["content"]["statement"];
        let name = path.file_stem().unwrap().to_str().unwrap();
        let (kind, sender) = name.split_once('-').unwrap();
        let session = statement["session"].as_str().unwrap();
        let context = format!("nilhaven v1 {kind} from {sender} in {session}");
        for recipient in 0..3 {
            let Some(text) = statement["body"].get(recipient.to_string()) else {
                continue;
            };
            let ciphertext: Blob = serde_json::from_value(text.clone()).unwrap();
            let directory = consortium.get_organization_path(&format!("a{recipient}"));
            let key = Document::read_from(&directory.join("encryption-key.json")).unwrap();
            let plaintext = decrypt(&key, &context, &Envelope(ciphertext.0));
            assert!(plaintext.is_err(), "a{recipient}'s node can read {name}");
            ciphertext_count += 1;
        }
    }
    assert_eq!(ciphertext_count, 2);
}
