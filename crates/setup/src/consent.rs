//! The consent of the members that a version exposes by adding a member without staging it, or by
//! returning to a higher `cohort_size` with members that have joined since.
//!
//! A removal needs no consent, since a member must be removable against its will.

use std::path::{Path, PathBuf};

use nilhaven_config::files::{Access, Document};
use nilhaven_manifest::{Manifest, MemberEntry, Signed, SignedManifest, Statement, hash_value};
use serde::{Deserialize, Serialize};

use crate::{Organization, SetupError, messages::get_message_path};

/// A hash of everything that determines whom a version exposes.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
struct Consent(#[serde(with = "hex")] [u8; 32]);

impl Consent {
    fn new(manifest: &Manifest) -> Self {
        let members = (manifest.members.iter()).map(|entry| (entry.id, entry.keys));
        let membership = (
            manifest.previous_hash,
            Vec::from_iter(members),
            manifest.cohort_size,
            &manifest.cohorts,
            &manifest.cohort_successors,
        );
        Self(hash_value("nilhaven v1 exposing membership", &membership))
    }
}

impl Statement for Consent {
    const CONTEXT: &'static str = "nilhaven v1 consent to exposure";
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct ConsentFile(Signed<Consent>);

impl Document for ConsentFile {
    const KIND: &'static str = "consent";
    const ACCESS: Access = Access::Public;
}

fn get_consent_path(directory: &Path, name: &str) -> PathBuf {
    get_message_path(directory, ConsentFile::KIND, name)
}

/// Lists the members of `manifest` that it exposes after the chain `earlier`, if it adds newcomers to the cohorts.
pub(crate) fn list_consenting_entries<'a>(
    manifest: &'a Manifest,
    earlier: &[SignedManifest],
) -> Vec<&'a MemberEntry> {
    let chain = Vec::from_iter(earlier.iter().map(SignedManifest::manifest));
    if chain.is_empty() || !manifest.adds_to_cohorts(&chain) {
        return Vec::new();
    }
    let exposed = manifest.find_exposure(&chain).list_members().into_iter();
    (exposed.filter_map(|member| manifest.get_member(member))).collect()
}

/// Writes the consent of `member` to the membership of `manifest` into `directory`.
pub(crate) fn write_consent(
    directory: &Path,
    manifest: &Manifest,
    member: &Organization,
) -> Result<(), SetupError> {
    let file = ConsentFile(Consent::new(manifest).sign_with(&member.keys.signing));
    Ok(file.write_to(&get_consent_path(directory, member.get_name()))?)
}

/// Checks that `directory` has the consent of each of `members` to the membership of `manifest`.
pub(crate) fn check_consents(
    directory: &Path,
    manifest: &Manifest,
    members: &[&MemberEntry],
) -> Result<(), SetupError> {
    let (expected, mut names) = (Consent::new(manifest), Vec::new());
    for entry in members {
        let path = get_consent_path(directory, &entry.name);
        let file = (path.exists().then(|| ConsentFile::read_from(&path))).transpose()?;
        if !file.is_some_and(|ConsentFile(signed)| {
            signed.statement == expected && signed.is_signed_by(&entry.keys.signing)
        }) {
            names.push(entry.name.clone());
        }
    }
    if names.is_empty() {
        return Ok(());
    }
    Err(SetupError::MissingConsent(names))
}
