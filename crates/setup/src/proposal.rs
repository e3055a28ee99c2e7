//! The steps from a draft to a signed manifest version.
//!
//! Anyone creates the draft. Members contribute the secrets that it lacks. Anyone assembles it,
//! which fixes its hash. A majority of aggregators signs that hash, and anyone finalizes it.

use std::{fs, path::PathBuf};

use nilhaven_config::{
    ConfigError,
    files::{Access, Document, replace_file},
    parse_recommended_scorer, read_manifest,
};
use nilhaven_manifest::{
    Manifest, ManifestError, ManifestSignature, MemberEntry, Role, SealedSealingKey, SealedSeeds,
    SignedManifest, Terms,
};
use serde::{Deserialize, Serialize};

use crate::{
    Exchange, ManifestChanges, Organization, Prerequisite, SetupError,
    ceremony::{Roster, hash_roster, read_own_outcome},
    consent::{check_consents, list_consenting_entries, write_consent},
    messages::get_message_path,
    refresh::check_refresh,
};

const DRAFT_FILE: &str = "draft.json";
const ASSEMBLED_FILE: &str = "assembled.json";

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct SeedsFile(SealedSeeds);

impl Document for SeedsFile {
    const KIND: &'static str = "seeds";
    const ACCESS: Access = Access::Public;
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct SealingKeyFile(SealedSealingKey);

impl Document for SealingKeyFile {
    const KIND: &'static str = "sealing_key";
    const ACCESS: Access = Access::Public;
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct SignatureFile(ManifestSignature);

impl Document for SignatureFile {
    const KIND: &'static str = "signature";
    const ACCESS: Access = Access::Public;
}

/// The hash that an aggregator signed for one version.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct SignatureRecord(#[serde(with = "hex")] [u8; 32]);

impl Document for SignatureRecord {
    const KIND: &'static str = "signature_record";
    const ACCESS: Access = Access::Public;
}

pub(crate) fn get_signature_record_path(organization: &Organization, version: u32) -> PathBuf {
    organization
        .directory
        .join(format!("signed-{version:06}.json"))
}

/// The secrets that a member added to a proposal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Contribution {
    /// Whether it generated mask seeds.
    pub has_seeds: bool,
    /// Whether it generated the sealing key.
    pub has_sealing_key: bool,
}

/// The files of the version that follows an exchange's latest manifest.
#[derive(Debug)]
pub struct Proposal {
    exchange: Exchange,
    directory: PathBuf,
    previous: Option<SignedManifest>,
    draft: Manifest,
}

impl Proposal {
    /// Drafts the next version. An existing proposal is discarded only if `replace` is set.
    pub fn create(
        exchange: &Exchange,
        changes: &ManifestChanges,
        replace: bool,
    ) -> Result<Self, SetupError> {
        let (previous, directory) = locate_proposal(exchange)?;
        if directory.join(DRAFT_FILE).exists() && !replace {
            return Err(SetupError::DraftExists);
        }
        let mut draft = match &previous {
            Some(previous) => {
                let mut draft = previous.manifest().draft_successor();
                changes.apply_to(&mut draft, exchange)?;
                if draft.cohort_size > previous.manifest().cohort_size {
                    let chain = exchange.open_manifests()?.load_chain()?;
                    let earlier: Vec<_> = chain.iter().map(SignedManifest::manifest).collect();
                    draft.set_grouping(draft.derive_grouping(&earlier));
                } else {
                    draft.set_grouping(draft.derive_grouping(&[previous.manifest()]));
                }
                draft.check_succession(previous.manifest())?;
                draft
            }
            None => draft_genesis(exchange, changes)?,
        };
        draft.validate_draft()?;
        let previous_manifest = previous.as_ref().map(SignedManifest::manifest);
        draft.assign_homes(previous_manifest, !changes.skips_homes);
        draft.check_new_homes(previous_manifest)?;
        fs::remove_dir_all(&directory)
            .and_then(|()| fs::create_dir(&directory))
            .map_err(ConfigError::wrap_io("clear", &directory))?;
        let bytes = SignedManifest::new(draft.clone()).to_bytes();
        replace_file(&directory.join(DRAFT_FILE), &bytes, Access::Public)?;
        Ok(Self {
            exchange: exchange.clone(),
            directory,
            previous,
            draft,
        })
    }

    /// Opens the proposal that [`Self::create`] wrote.
    pub fn open(exchange: &Exchange) -> Result<Self, SetupError> {
        let (previous, directory) = locate_proposal(exchange)?;
        if !directory.join(DRAFT_FILE).exists() {
            return Err(SetupError::OutOfOrder(Prerequisite::DraftCreated));
        }
        let draft = read_manifest(&directory.join(DRAFT_FILE))?
            .manifest()
            .clone();
        draft.validate_draft()?;
        Ok(Self {
            exchange: exchange.clone(),
            directory,
            previous,
            draft,
        })
    }

    /// Returns the draft, without contributions.
    pub fn get_draft(&self) -> &Manifest {
        &self.draft
    }

    /// Returns the version that the proposal follows, or `None` for a genesis.
    pub fn get_previous(&self) -> Option<&Manifest> {
        self.previous.as_ref().map(SignedManifest::manifest)
    }

    /// Reads the chain that the proposal follows, which is empty for a genesis.
    pub fn load_earlier_versions(&self) -> Result<Vec<SignedManifest>, SetupError> {
        match self.previous {
            Some(_) => Ok(self.exchange.open_manifests()?.load_chain()?),
            None => Ok(Vec::new()),
        }
    }

    /// Lists the members whose consent the draft or assembled `manifest` needs: all that it
    /// exposes, if it [adds to the cohorts](Manifest::adds_to_cohorts).
    pub fn list_consenters<'a>(
        &self,
        manifest: &'a Manifest,
    ) -> Result<Vec<&'a MemberEntry>, SetupError> {
        Ok(list_consenting_entries(
            manifest,
            &self.load_earlier_versions()?,
        ))
    }

    /// Signs `member`'s consent to what the draft's members and cohorts expose of it.
    pub fn accept_exposure(&self, member: &Organization) -> Result<(), SetupError> {
        member.find_own_id(&self.draft)?;
        write_consent(&self.directory, &self.draft, member)
    }

    /// Checks that the draft has `member`'s consent, or needs none.
    pub fn check_own_consent(&self, member: &Organization) -> Result<(), SetupError> {
        let mut consenters = self.list_consenters(&self.draft)?;
        consenters.retain(|entry| entry.name == member.get_name());
        check_consents(&self.directory, &self.draft, &consenters)
    }

    /// Generates `member`'s seeds if the draft lacks them, and the sealing key if the draft lacks
    /// it and no member has contributed one.
    pub fn contribute_secrets(&self, member: &Organization) -> Result<Contribution, SetupError> {
        let (draft, key, rng) = (&self.draft, &member.keys.signing, &mut rand::rng());
        let id = member.find_own_id(draft)?;
        let contribution = Contribution {
            has_seeds: draft
                .get_member(id)
                .is_some_and(|entry| entry.seeds.is_none()),
            has_sealing_key: draft.sealing_key.is_none() && self.find_sealing_key_path().is_none(),
        };
        if contribution.has_seeds {
            SeedsFile(draft.generate_seeds(id, key, rng)?)
                .write_to(&self.get_path::<SeedsFile>(member.get_name()))?;
        }
        if contribution.has_sealing_key {
            let file = SealingKeyFile(draft.generate_sealing_key(id, key, rng)?);
            file.write_to(&self.get_path::<SealingKeyFile>(member.get_name()))?;
        }
        Ok(contribution)
    }

    /// Merges the contributions into the draft and verifies the result. Later calls return the
    /// same manifest, so a late contribution cannot change a hash that is being signed.
    pub fn assemble_manifest(&self) -> Result<SignedManifest, SetupError> {
        let path = self.directory.join(ASSEMBLED_FILE);
        if path.exists() {
            return self.read_assembled();
        }
        let mut manifest = self.draft.clone();
        for entry in manifest
            .members
            .iter_mut()
            .filter(|entry| entry.seeds.is_none())
        {
            let path = self.get_path::<SeedsFile>(&entry.name);
            if path.exists() {
                entry.seeds = Some(SeedsFile::read_from(&path)?.0);
            }
        }
        if let (None, Some(path)) = (&manifest.sealing_key, self.find_sealing_key_path()) {
            manifest.sealing_key = Some(SealingKeyFile::read_from(&path)?.0);
        }
        manifest.verify_contents(self.get_previous())?;
        check_consents(
            &self.directory,
            &manifest,
            &self.list_consenters(&manifest)?,
        )?;
        let assembled = SignedManifest::new(manifest);
        replace_file(&path, &assembled.to_bytes(), Access::Public)?;
        Ok(assembled)
    }

    /// Reads the assembled manifest, with no signatures, and verifies its contents.
    pub fn read_assembled(&self) -> Result<SignedManifest, SetupError> {
        let path = self.directory.join(ASSEMBLED_FILE);
        if !path.exists() {
            return Err(SetupError::OutOfOrder(Prerequisite::DraftAssembled));
        }
        let assembled = read_manifest(&path)?;
        assembled.manifest().verify_contents(self.get_previous())?;
        Ok(assembled)
    }

    /// Signs the assembled manifest as `aggregator`, if its hash is `confirmed_hash`.
    ///
    /// Two majorities share an aggregator, so a version is unique as long as no aggregator signs it
    /// twice. A second signature therefore needs the hash of the first as `abandoned_hash`.
    pub fn sign_manifest(
        &self,
        aggregator: &Organization,
        confirmed_hash: [u8; 32],
        abandoned_hash: Option<[u8; 32]>,
    ) -> Result<(), SetupError> {
        let assembled = self.read_assembled()?;
        let manifest = assembled.manifest();
        if assembled.hash() != confirmed_hash {
            return Err(SetupError::HashMismatch(confirmed_hash));
        }
        let index = aggregator.find_own_index(&manifest.aggregators)?;
        self.check_root_of_trust(aggregator, manifest)?;
        aggregator.check_own_secrets(manifest)?;
        check_consents(&self.directory, manifest, &self.list_consenters(manifest)?)?;
        parse_recommended_scorer(manifest)?;

        let version = manifest.version;
        let record_path = get_signature_record_path(aggregator, version);
        if record_path.exists() {
            let SignatureRecord(hash) = SignatureRecord::read_from(&record_path)?;
            if hash != confirmed_hash && Some(hash) != abandoned_hash {
                return Err(SetupError::AlreadySigned { version, hash });
            }
        }
        SignatureRecord(confirmed_hash).write_to(&record_path)?;
        let file = SignatureFile(assembled.create_signature(index, &aggregator.keys.signing));
        Ok(file.write_to(&self.get_path::<SignatureFile>(aggregator.get_name()))?)
    }

    /// Attaches the signatures and, given a majority, appends the manifest to the exchange's chain.
    pub fn finalize_manifest(&self) -> Result<SignedManifest, SetupError> {
        let mut signed = self.read_assembled()?;
        for entry in &signed.share_manifest().aggregators {
            let path = self.get_path::<SignatureFile>(&entry.name);
            if path.exists() {
                signed.add_signature(SignatureFile::read_from(&path)?.0)?;
            }
        }
        let (found, required) = (signed.signatures().len(), signed.manifest().threshold());
        if found < required.into() {
            return Err(ManifestError::TooFewSignatures { found, required }.into());
        }
        self.exchange.open_manifests()?.install(&signed)?;
        Ok(signed)
    }

    /// Checks `manifest` against the aggregator's own records instead of the exchange's.
    fn check_root_of_trust(
        &self,
        aggregator: &Organization,
        manifest: &Manifest,
    ) -> Result<(), SetupError> {
        if self.previous.is_some() {
            let accepted = aggregator.accept_manifests(&self.exchange, None)?;
            let previous = accepted.manifest();
            manifest.check_succession(previous)?;
            return check_refresh(aggregator, &self.exchange, manifest, previous);
        }
        if aggregator.open_manifests()?.find_latest_version()? > 0 {
            return Err(ConfigError::ConflictingManifest(1).into());
        }
        let outcome = read_own_outcome(aggregator)?;
        if outcome.public_keys != manifest.oprf.public_keys
            || outcome.roster_hash != hash_roster(&manifest.consortium, &manifest.aggregators)
        {
            return Err(SetupError::WrongKeyShare);
        }
        Ok(())
    }

    fn get_path<D: Document>(&self, author: &str) -> PathBuf {
        get_message_path(&self.directory, D::KIND, author)
    }

    /// Of several contributed sealing keys, that of the lowest member ID is used.
    fn find_sealing_key_path(&self) -> Option<PathBuf> {
        let mut paths = self
            .draft
            .members
            .iter()
            .map(|entry| self.get_path::<SealingKeyFile>(&entry.name));
        paths.find(|path| path.exists())
    }
}

/// Returns the exchange's latest manifest and the directory of the next version's files.
fn locate_proposal(exchange: &Exchange) -> Result<(Option<SignedManifest>, PathBuf), SetupError> {
    let manifests = exchange.open_manifests()?;
    let latest_version = manifests.find_latest_version()?;
    let previous = match latest_version {
        0 => None,
        _ => Some(manifests.load_latest()?),
    };
    let directory = exchange.open_section(format!("proposals/{:06}", latest_version + 1))?;
    Ok((previous, directory))
}

fn draft_genesis(exchange: &Exchange, changes: &ManifestChanges) -> Result<Manifest, SetupError> {
    let roster = Roster::read(exchange)?;
    let public_keys = roster.read_outcome()?.public_keys;
    let mut changes = changes.clone();
    if changes.add_members.is_empty() {
        let enrolments = exchange.list_enrolments(Role::Member)?;
        changes.add_members = enrolments
            .into_iter()
            .map(|signed| signed.statement.name)
            .filter(|name| !changes.stage_members.contains(name))
            .collect();
    }
    let terms =
        Terms::for_member_count(u16::try_from(changes.add_members.len()).unwrap_or(u16::MAX));
    let mut draft =
        Manifest::draft_genesis(&roster.consortium, roster.aggregators, public_keys, terms);
    changes.apply_to(&mut draft, exchange)?;
    draft.reassign_cohorts();
    Ok(draft)
}
