//! Refresh of the key shares, and replacement of an aggregator.

use std::path::Path;

use nilhaven_manifest::{AggregatorEntry, Declaration, ManifestError, Role, SuccessionError};
use nilhaven_setup::{
    ManifestChanges, Organization, Prerequisite, Profile, SetupError, ceremony,
    local::LocalConsortium, proposal::Proposal, refresh, repair,
};

use crate::{create_consortium, list_files, list_names};

/// Runs a refresh without `excluded`, and returns the participants.
fn refresh_shares(consortium: &LocalConsortium, excluded: &[&str]) -> Vec<Organization> {
    let exchange = consortium.get_exchange();
    let names = consortium
        .get_manifest()
        .manifest()
        .aggregators
        .iter()
        .map(|entry| entry.name.as_str());
    let participants: Vec<_> = names
        .filter(|name| !excluded.contains(name))
        .map(|name| consortium.open_organization(name).unwrap())
        .collect();
    for each in &participants {
        refresh::run_round1(each, &exchange, &list_names(excluded)).unwrap();
    }
    for step in [refresh::run_round2, refresh::finish_refresh] {
        participants
            .iter()
            .for_each(|each| step(each, &exchange).unwrap());
    }
    participants
}

fn enrol_aggregator(consortium: &LocalConsortium, name: &str) -> Organization {
    let profile = Profile {
        consortium: "local".to_owned(),
        name: name.to_owned(),
        role: Role::Aggregator,
        addresses: list_names(&["127.0.0.1:7500"]),
        declaration: Declaration::default(),
    };
    let organization =
        Organization::create(&consortium.get_organization_path(name), profile).unwrap();
    organization
        .publish_enrolment(&consortium.get_exchange())
        .unwrap();
    organization
}

fn propose_replacement(
    consortium: &LocalConsortium,
    old_name: &str,
) -> Result<Proposal, SetupError> {
    let changes = ManifestChanges {
        replace_aggregator: Some((old_name.to_owned(), "newcomer".to_owned())),
        ..ManifestChanges::default()
    };
    let proposal = Proposal::create(&consortium.get_exchange(), &changes, true)?;
    for entry in &proposal.get_draft().members {
        proposal.contribute_secrets(&consortium.open_organization(&entry.name)?)?;
    }
    Ok(proposal)
}

fn contains_text(directory: &Path, text: &str) -> bool {
    list_files(directory)
        .iter()
        .any(|path| std::fs::read_to_string(path).unwrap().contains(text))
}

#[test]
fn rotation_keeps_the_key_and_erases_each_old_share_on_acceptance() {
    let (root, mut consortium) = create_consortium(3);
    let changes = ManifestChanges {
        refresh_shares: true,
        ..ManifestChanges::default()
    };
    let group_key = *consortium
        .get_manifest()
        .manifest()
        .oprf
        .public_keys
        .group_key();
    for roster in 1..=2 {
        assert!(matches!(
            consortium.sign_successor(&changes),
            Err(SetupError::OutOfOrder(Prerequisite::RefreshFinished))
        ));
        let participants = refresh_shares(&consortium, &[]);
        let exchange = consortium.get_exchange();
        assert!(matches!(
            refresh::run_round1(&participants[0], &exchange, &[]),
            Err(SetupError::AlreadyExists(_))
        ));
        let manifest = consortium
            .sign_successor(&changes)
            .unwrap()
            .share_manifest();
        let public_keys = &manifest.oprf.public_keys;
        assert_eq!(
            (manifest.roster, *public_keys.group_key()),
            (roster, group_key)
        );
        for organization in participants {
            let old_share = organization.read_key_share().unwrap();
            let old_file = std::fs::read_to_string(organization.get_key_share_path()).unwrap();
            assert!(contains_text(root.path(), &old_file) && !old_share.matches(public_keys));
            organization.accept_manifests(&exchange, None).unwrap();
            assert!(organization.read_key_share().unwrap().matches(public_keys));
            assert!(!contains_text(root.path(), &old_file));
        }
    }
}

#[test]
fn three_of_five_replace_one_aggregator_and_repair_the_absent_ones() {
    let (_root, consortium) = create_consortium(5);
    let exchange = consortium.get_exchange();
    let newcomer = enrol_aggregator(&consortium, "newcomer");
    let survivors = refresh_shares(&consortium, &["a1", "a3"]);
    assert!(matches!(
        propose_replacement(&consortium, "a0"),
        Err(SetupError::ReplacedAggregatorHasShare(_))
    ));
    let proposal = propose_replacement(&consortium, "a1").unwrap();
    let hash = proposal.assemble_manifest().unwrap().hash();
    let [replaced, absent] = ["a1", "a3"].map(|name| consortium.open_organization(name).unwrap());
    for organization in [&replaced, &absent, &newcomer] {
        assert!(proposal.sign_manifest(organization, hash, None).is_err());
    }
    survivors
        .iter()
        .for_each(|each| proposal.sign_manifest(each, hash, None).unwrap());
    let manifest = proposal.finalize_manifest().unwrap().share_manifest();
    for organization in survivors.iter().chain([&absent, &newcomer]) {
        organization
            .accept_manifests(&exchange, Some(hash))
            .unwrap();
    }
    assert!(replaced.accept_manifests(&exchange, None).is_err());
    assert!(
        !replaced
            .read_key_share()
            .unwrap()
            .matches(&manifest.oprf.public_keys)
    );
    for target in [&newcomer, &absent] {
        repair::request_repair(target, &exchange, &list_names(&["a0", "a2", "a4"])).unwrap();
        for step in [repair::split_share, repair::sum_parts] {
            survivors
                .iter()
                .for_each(|each| step(each, &exchange, target.get_name()).unwrap());
        }
        repair::finish_repair(target, &exchange).unwrap();
        assert!(
            target
                .read_key_share()
                .unwrap()
                .matches(&manifest.oprf.public_keys)
        );
    }
}

#[test]
fn replacement_needs_new_shares_new_seeds_and_the_next_roster() {
    let (_root, consortium) = create_consortium(5);
    let previous = consortium.get_manifest().manifest();
    enrol_aggregator(&consortium, "newcomer");
    enrol_aggregator(&consortium, "second");
    refresh_shares(&consortium, &["a1", "a2"]);
    let valid = propose_replacement(&consortium, "a1")
        .unwrap()
        .assemble_manifest()
        .unwrap();
    let mut edited = [(); 4].map(|()| valid.manifest().clone());
    edited[0].oprf = previous.oprf.clone();
    edited[1].roster = previous.roster;
    edited[2].members[3] = previous.members[3].clone();
    edited[3].aggregators[2] =
        AggregatorEntry::new(consortium.get_exchange().read_enrolment("second").unwrap());
    let errors = edited.map(|manifest| manifest.verify_contents(Some(previous)).unwrap_err());
    assert!(
        matches!(
            errors,
            [
                ManifestError::Succession(SuccessionError::WrongRoster { .. }),
                ManifestError::Succession(SuccessionError::WrongRoster { .. }),
                ManifestError::InvalidEndorsement {
                    subject: "mask seeds",
                    ..
                },
                ManifestError::Succession(SuccessionError::IdentityChanged(_)),
            ]
        ),
        "{errors:?}"
    );
}

#[test]
fn participants_must_be_a_majority_and_agree_on_their_inputs() {
    let (_root, consortium) = create_consortium(3);
    let exchange = consortium.get_exchange();
    let [a0, a1] = ["a0", "a1"].map(|name| consortium.open_organization(name).unwrap());
    let run_round1 = |organization, excluded: &[&str]| {
        refresh::run_round1(organization, &exchange, &list_names(excluded))
    };
    for excluded in [&["a1", "a2"][..], &["a0"], &["m00"]] {
        assert!(run_round1(&a0, excluded).is_err(), "{excluded:?}");
    }
    run_round1(&a0, &["a2"]).unwrap();
    run_round1(&a1, &[]).unwrap();
    assert!(matches!(
        refresh::run_round2(&a0, &exchange),
        Err(SetupError::SessionMismatch { .. })
    ));
    run_round1(&a1, &["a2"]).unwrap();
    refresh::run_round2(&a1, &exchange).unwrap();
    run_round1(&a0, &["a2"]).unwrap();
    assert!(matches!(
        refresh::finish_refresh(&a0, &exchange),
        Err(SetupError::SessionMismatch { .. })
    ));
    assert!(!a0.get_staged_share_path().exists());
}

#[test]
fn accepted_refresh_that_is_withdrawn_must_be_in_the_replacement() {
    let (_root, mut consortium) = create_consortium(3);
    let exchange = consortium.get_exchange();
    let aggregators = refresh_shares(&consortium, &[]);
    let mut changes = ManifestChanges {
        refresh_shares: true,
        ..ManifestChanges::default()
    };
    let withdrawn_hash = consortium.sign_successor(&changes).unwrap().hash();
    for each in &aggregators {
        each.accept_manifests(&exchange, None).unwrap();
        std::fs::remove_file(each.open_manifests().unwrap().get_file_path(2)).unwrap();
    }
    std::fs::remove_file(exchange.open_manifests().unwrap().get_file_path(2)).unwrap();

    let sign_replacement = |changes: &ManifestChanges| {
        let proposal = Proposal::create(&exchange, changes, true)?;
        let hash = proposal.assemble_manifest()?.hash();
        for each in &aggregators {
            proposal.sign_manifest(each, hash, Some(withdrawn_hash))?;
        }
        proposal.finalize_manifest()
    };
    assert!(matches!(
        sign_replacement(&ManifestChanges::default()),
        Err(SetupError::RefreshNotListed)
    ));
    changes.min_responders = Some(3);
    let manifest = sign_replacement(&changes).unwrap().share_manifest();
    for each in &aggregators {
        each.accept_manifests(&exchange, None).unwrap();
        assert!((each.read_key_share().unwrap()).matches(&manifest.oprf.public_keys));
    }
}

#[test]
fn outcome_of_an_abandoned_refresh_does_not_block_one_that_excludes_its_sender() {
    let (_root, consortium) = create_consortium(3);
    enrol_aggregator(&consortium, "newcomer");
    for each in &refresh_shares(&consortium, &[])[1..] {
        std::fs::remove_file(each.get_staged_share_path()).unwrap();
    }
    let participants = refresh_shares(&consortium, &["a0"]);
    let proposal = propose_replacement(&consortium, "a0").unwrap();
    let hash = proposal.assemble_manifest().unwrap().hash();
    for each in &participants {
        proposal.sign_manifest(each, hash, None).unwrap();
    }
}

#[test]
fn lost_files_of_a_finished_ceremony_or_refresh_are_published_again() {
    let (root, consortium) = create_consortium(3);
    let exchange = consortium.get_exchange();
    let sender = &refresh_shares(&consortium, &[])[0];
    let mut lost_files = Vec::new();
    for section in ["exchange/ceremony", "exchange/refreshes"] {
        let paths = list_files(&root.path().join(section)).into_iter();
        for path in paths.filter(|path| path.to_string_lossy().ends_with("-a0.json")) {
            lost_files.push((std::fs::read(&path).unwrap(), path.clone()));
            std::fs::remove_file(path).unwrap();
        }
    }
    assert_eq!(lost_files.len(), 6);
    ceremony::run_round1(sender, &exchange).unwrap();
    ceremony::run_round2(sender, &exchange).unwrap();
    ceremony::finish_ceremony(sender, &exchange).unwrap();
    refresh::run_round1(sender, &exchange, &[]).unwrap();
    refresh::run_round2(sender, &exchange).unwrap();
    refresh::finish_refresh(sender, &exchange).unwrap();
    for (contents, path) in lost_files {
        assert!(std::fs::read(&path).unwrap() == contents, "{path:?}");
    }
}

#[test]
fn a_new_refresh_is_refused_while_a_share_is_staged_although_the_exchange_is_emptied() {
    let (root, consortium) = create_consortium(3);
    let sender = &refresh_shares(&consortium, &[])[0];
    std::fs::remove_dir_all(root.path().join("exchange/refreshes")).unwrap();
    for excluded in [&[][..], &["a2"]] {
        let result = refresh::run_round1(sender, &consortium.get_exchange(), &list_names(excluded));
        assert!(matches!(result, Err(SetupError::AlreadyExists(_))));
    }
}
