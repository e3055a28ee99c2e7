//! The consent that a version needs if it adds a member without staging it.

use std::{fs, path::Path};

use nilhaven_manifest::{Declaration, Role};
use nilhaven_setup::{
    ManifestChanges, Organization, Profile, SetupError, local::LocalConsortium, proposal::Proposal,
};

use crate::{create_consortium, list_files, list_names};

/// Returns a draft with `changes` and with all secrets. It can name the member `newcomer`.
fn create_proposal(consortium: &LocalConsortium, changes: &ManifestChanges) -> Proposal {
    let path = consortium.get_organization_path("newcomer");
    if !path.exists() {
        let profile = Profile {
            consortium: consortium.get_manifest().manifest().consortium.clone(),
            name: "newcomer".to_owned(),
            role: Role::Member,
            addresses: Vec::new(),
            declaration: Declaration::default(),
        };
        let newcomer = Organization::create(&path, profile).unwrap();
        (newcomer.publish_enrolment(&consortium.get_exchange())).unwrap();
    }
    let proposal = Proposal::create(&consortium.get_exchange(), changes, true).unwrap();
    for entry in &proposal.get_draft().members {
        let member = consortium.open_organization(&entry.name).unwrap();
        proposal.contribute_secrets(&member).unwrap();
    }
    proposal
}

fn create_addition() -> ManifestChanges {
    ManifestChanges {
        add_members: list_names(&["newcomer"]),
        ..ManifestChanges::default()
    }
}

#[track_caller]
fn list_missing_consents<T: std::fmt::Debug>(result: Result<T, SetupError>) -> Vec<String> {
    match result {
        Err(SetupError::MissingConsent(names)) => names,
        other => panic!("expected MissingConsent, found {:?}", other.map(drop)),
    }
}

fn give_consents(consortium: &LocalConsortium, proposal: &Proposal, names: &[String]) {
    for name in names {
        let member = consortium.open_organization(name).unwrap();
        proposal.accept_exposure(&member).unwrap();
    }
}

fn find_consent_path(root: &Path, name: &str) -> std::path::PathBuf {
    let mut paths = list_files(root).into_iter();
    (paths.find(|path| path.ends_with(format!("consent-{name}.json")))).unwrap()
}

#[test]
fn an_addition_is_assembled_only_once_every_exposed_member_has_consented() {
    let (_root, consortium) = create_consortium(3);
    let proposal = create_proposal(&consortium, &create_addition());
    let names = list_missing_consents(proposal.assemble_manifest());
    assert_eq!(names, ["m04", "m05", "newcomer"]);
    let check_own = |name| proposal.check_own_consent(&consortium.open_organization(name)?);
    assert_eq!(list_missing_consents(check_own("newcomer")), ["newcomer"]);
    check_own("m00").unwrap();

    give_consents(&consortium, &proposal, &names[1..]);
    check_own("newcomer").unwrap();
    assert_eq!(list_missing_consents(proposal.assemble_manifest()), ["m04"]);
    give_consents(&consortium, &proposal, &names[..1]);
    proposal.assemble_manifest().unwrap();
}

#[test]
fn a_signer_refuses_a_consent_to_another_draft_or_by_another_member() {
    let (root, consortium) = create_consortium(3);
    let staging = ManifestChanges {
        stage_members: list_names(&["newcomer"]),
        ..ManifestChanges::default()
    };
    let names = list_names(&["m04", "m05", "newcomer"]);
    give_consents(&consortium, &create_proposal(&consortium, &staging), &names);
    let path = find_consent_path(root.path(), "newcomer");
    let consent_to_staging = fs::read(&path).unwrap();

    let proposal = create_proposal(&consortium, &create_addition());
    give_consents(&consortium, &proposal, &names);
    let hash = proposal.assemble_manifest().unwrap().hash();
    let signer = consortium.open_organization("a0").unwrap();
    let consent_of_another = fs::read(find_consent_path(root.path(), "m04")).unwrap();
    for contents in [consent_to_staging, consent_of_another] {
        fs::write(&path, contents).unwrap();
        let result = proposal.sign_manifest(&signer, hash, None);
        assert_eq!(list_missing_consents(result), ["newcomer"]);
    }
    give_consents(&consortium, &proposal, &names);
    proposal.sign_manifest(&signer, hash, None).unwrap();
}

#[test]
fn a_removal_and_a_staging_need_no_consent() {
    let (_root, consortium) = create_consortium(3);
    let changes = ManifestChanges {
        remove_members: list_names(&["m05"]),
        stage_members: list_names(&["newcomer"]),
        ..ManifestChanges::default()
    };
    let proposal = create_proposal(&consortium, &changes);
    let hash = proposal.assemble_manifest().unwrap().hash();
    let signer = consortium.open_organization("a0").unwrap();
    proposal.sign_manifest(&signer, hash, None).unwrap();
}

fn create_size_change(cohort_size: u16) -> ManifestChanges {
    ManifestChanges {
        cohort_size: Some(cohort_size),
        ..ManifestChanges::default()
    }
}

#[test]
fn a_return_to_a_higher_cohort_size_needs_the_consents_of_the_additions_since() {
    let lowering_addition = ManifestChanges {
        cohort_size: Some(1),
        ..create_addition()
    };
    for history in [
        vec![lowering_addition],
        vec![create_size_change(1), create_addition()],
    ] {
        let (_root, mut consortium) = create_consortium(3);
        for changes in &history {
            consortium.sign_successor(changes).unwrap();
        }
        let revert = create_proposal(&consortium, &create_size_change(2));
        let names = list_missing_consents(revert.assemble_manifest());
        assert_eq!(names, ["m04", "m05", "newcomer"]);
        give_consents(&consortium, &revert, &names);
        revert.assemble_manifest().unwrap();

        // A member that refuses cannot block the return to the safer size.
        let removing_revert = ManifestChanges {
            remove_members: list_names(&["newcomer"]),
            ..create_size_change(2)
        };
        let proposal = create_proposal(&consortium, &removing_revert);
        proposal.assemble_manifest().unwrap();
    }
}
