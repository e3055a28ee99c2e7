//! Enrolment and the key ceremony.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use nilhaven_manifest::Role;
use nilhaven_setup::{
    Exchange, Organization, Prerequisite, Profile, SetupError,
    ceremony::{finish_ceremony, reset_ceremony, run_round1, run_round2, verify_ceremony},
};

use crate::{copy_directory, create_consortium, list_files};

fn build_profile(name: &str) -> Profile {
    Profile {
        declaration: Default::default(),
        consortium: "test".to_owned(),
        name: name.to_owned(),
        role: Role::Aggregator,
        addresses: vec![format!("{name}.example:7400")],
    }
}

/// Enrols three aggregators and runs round 1.
fn start_ceremony(root: &Path) -> ([Organization; 3], Exchange) {
    let exchange = Exchange::new(root.join("exchange"));
    let aggregators = ["a0", "a1", "a2"].map(|name| {
        let organization = Organization::create(&root.join(name), build_profile(name)).unwrap();
        organization.publish_enrolment(&exchange).unwrap();
        organization
    });
    for aggregator in &aggregators {
        run_round1(aggregator, &exchange).unwrap();
    }
    (aggregators, exchange)
}

#[test]
fn every_step_can_be_repeated_and_missing_files_name_their_senders() {
    let root = tempfile::tempdir().unwrap();
    let (aggregators, exchange) = start_ceremony(root.path());
    let result = finish_ceremony(&aggregators[0], &exchange);
    assert!(matches!(
        result,
        Err(SetupError::OutOfOrder(Prerequisite::Round2Completed))
    ));
    run_round2(&aggregators[0], &exchange).unwrap();
    let error = finish_ceremony(&aggregators[0], &exchange).unwrap_err();
    assert_eq!(
        error.to_string(),
        "the exchange has no round2 file from: a1, a2"
    );

    fs::remove_dir_all(root.path().join("exchange/ceremony")).unwrap();
    aggregators
        .iter()
        .for_each(|each| drop(run_round1(each, &exchange).unwrap()));
    aggregators
        .iter()
        .for_each(|each| run_round2(each, &exchange).unwrap());
    let outcomes = aggregators
        .each_ref()
        .map(|each| finish_ceremony(each, &exchange).unwrap());
    assert_eq!(
        finish_ceremony(&aggregators[0], &exchange).unwrap(),
        outcomes[0]
    );
    for (aggregator, outcome) in aggregators.iter().zip(&outcomes) {
        assert_eq!(*outcome, verify_ceremony(&exchange).unwrap());
        assert!(
            aggregator
                .read_key_share()
                .unwrap()
                .matches(&outcome.public_keys)
        );
    }
    assert!(!root.path().join("a0/ceremony-state.json").exists());
    assert!(matches!(
        run_round1(&aggregators[0], &exchange),
        Err(SetupError::AlreadyExists(_))
    ));
}

#[test]
fn different_round1_files_for_different_recipients_are_detected() {
    let root = tempfile::tempdir().unwrap();
    let ([a0, a1, a2], exchange) = start_ceremony(root.path());
    let other_path = root.path().join("other-exchange");
    copy_directory(&root.path().join("exchange"), &other_path);
    let other_exchange = Exchange::new(&other_path);
    run_round2(&a0, &exchange).unwrap();
    run_round2(&a2, &exchange).unwrap();
    reset_ceremony(&a2).unwrap();
    run_round1(&a2, &other_exchange).unwrap();
    run_round2(&a1, &other_exchange).unwrap();

    let file = "ceremony/round2-a1.json";
    fs::copy(
        other_path.join(file),
        root.path().join("exchange").join(file),
    )
    .unwrap();
    assert!(
        matches!(finish_ceremony(&a0, &exchange), Err(SetupError::SessionMismatch { sender, .. }) if sender == "a1")
    );
    assert!(matches!(
        run_round2(&a0, &other_exchange),
        Err(SetupError::CeremonyInputsChanged)
    ));
    assert!(!a0.get_key_share_path().exists());
}

#[test]
fn a_file_under_another_senders_name_is_refused() {
    let root = tempfile::tempdir().unwrap();
    let (aggregators, exchange) = start_ceremony(root.path());
    let directory = root.path().join("exchange/ceremony");
    fs::copy(
        directory.join("round1-a1.json"),
        directory.join("round1-a2.json"),
    )
    .unwrap();
    let result = run_round2(&aggregators[0], &exchange);
    assert!(matches!(result, Err(SetupError::InvalidMessage { sender, .. }) if sender == "a2"));
}

#[test]
fn keys_in_use_and_names_in_use_are_not_replaced() {
    let (root, consortium) = create_consortium(3);
    let result = reset_ceremony(&consortium.open_organization("a0").unwrap());
    assert!(matches!(
        result,
        Err(SetupError::OutOfOrder(Prerequisite::KeyUnused))
    ));
    let result = Organization::create(&consortium.get_organization_path("a0"), build_profile("a0"));
    assert!(matches!(result, Err(SetupError::AlreadyExists(_))));
    let namesake =
        Organization::create(&root.path().join("namesake"), build_profile("a0")).unwrap();
    assert!(matches!(
        namesake.publish_enrolment(&consortium.get_exchange()),
        Err(SetupError::KeyMismatch(_))
    ));
}

#[test]
fn secrets_are_mode_0600_and_occur_in_no_other_file() {
    let (root, _consortium) = create_consortium(3);
    let files: Vec<_> = list_files(root.path())
        .into_iter()
        .map(|path| (fs::read_to_string(&path).unwrap(), path))
        .collect();
    let mut secret_count = 0;
    for (text, path) in &files {
        let name = path.file_name().unwrap().to_str().unwrap();
        if !path.starts_with(root.path().join("organizations"))
            || !["key", "token", "ca-"]
                .iter()
                .any(|part| name.contains(part))
        {
            continue;
        }
        assert_eq!(
            fs::metadata(path).unwrap().permissions().mode() & 0o777,
            0o600,
            "{name}"
        );
        // In each of these files, the secret is the last long JSON string.
        let secret = text.split('"').rfind(|part| part.len() >= 48).unwrap();
        assert_eq!(
            files
                .iter()
                .filter(|(other, _)| other.contains(secret))
                .count(),
            1,
            "{name}"
        );
        secret_count += 1;
    }
    assert_eq!(secret_count, (6 + 3) * 5);
}
