//! An organization's private directory: its keys, its CAs and the manifests that it accepted.

use std::{
    fs,
    path::{Path, PathBuf},
};

use nilhaven_config::{
    ApiToken, FINGERPRINT_KEY_FILE, MANIFEST_DIRECTORY_NAME, ManifestDirectory, STORAGE_KEYS_FILE,
    activate_staged_share,
    files::{Access, Document, create_private_directory},
    get_staged_share_path, read_storage_keys,
};
use nilhaven_crypto::storage::StorageKeys;
use nilhaven_crypto::{FingerprintKey, oprf::KeyShare};
use nilhaven_manifest::{
    AggregatorEntry, Blob, Declaration, Enrolment, MAX_CA_CERTIFICATES, Manifest, MemberId, Role,
    SecretKeys, Signed, SignedManifest, Statement, hash_value, list_weakenings,
};
use nilhaven_transport::certificates::{CertifiedKey, generate_ca, parse_certificate_chain};
use serde::{Deserialize, Serialize};

use crate::{Exchange, Prerequisite, SetupError};

const ENROLMENT_FILE: &str = "enrolment.json";
const SIGNING_KEY_FILE: &str = "signing-key.json";
const ENCRYPTION_KEY_FILE: &str = "encryption-key.json";
const API_TOKEN_FILE: &str = "api-token.json";
const KEY_SHARE_FILE: &str = "key-share.json";

/// What an operator chooses when creating an organization.
#[derive(Clone, Debug)]
pub struct Profile {
    /// See [`Enrolment::consortium`].
    pub consortium: String,
    /// See [`Enrolment::name`].
    pub name: String,
    /// See [`Enrolment::role`].
    pub role: Role,
    /// See [`Enrolment::addresses`].
    pub addresses: Vec<String>,
    /// See [`Enrolment::declaration`].
    pub declaration: Declaration,
}

#[derive(Serialize, Deserialize)]
struct CaFile {
    certificate_pem: String,
    private_key_pem: String,
}

impl Document for CaFile {
    const KIND: &'static str = "certificate_authority";
    const ACCESS: Access = Access::Private;
}

/// An open organization directory.
#[derive(Debug)]
pub struct Organization {
    pub(crate) directory: PathBuf,
    pub(crate) keys: SecretKeys,
    enrolment: Signed<Enrolment>,
    /// See [`Self::with_certificate_expiry`].
    pub(crate) certificate_expiry: Option<jiff::Timestamp>,
}

impl Organization {
    /// Generates an organization's keys and CA in `directory`, which must be missing or empty.
    pub fn create(directory: &Path, profile: Profile) -> Result<Self, SetupError> {
        if fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()) {
            return Err(SetupError::AlreadyExists(directory.to_owned()));
        }
        let rng = &mut rand::rng();
        let keys = SecretKeys::generate(rng);
        let (ca, ca_certificate) = generate_ca_file(&profile.name)?;
        let enrolment = Enrolment {
            consortium: profile.consortium,
            role: profile.role,
            name: profile.name,
            serial: 1,
            declaration: profile.declaration,
            keys: keys.derive_public_keys(),
            ca_certificates: vec![ca_certificate.clone()],
            addresses: profile.addresses,
        };
        enrolment.validate()?;

        create_private_directory(directory)?;
        keys.signing.create_at(&directory.join(SIGNING_KEY_FILE))?;
        keys.encryption
            .create_at(&directory.join(ENCRYPTION_KEY_FILE))?;
        ApiToken::generate(rng).create_at(&directory.join(API_TOKEN_FILE))?;
        if profile.role == Role::Member {
            FingerprintKey::generate(rng).create_at(&directory.join(FINGERPRINT_KEY_FILE))?;
        }
        ca.create_at(&get_ca_path(directory, &ca_certificate))?;
        // The enrolment is written last, so a directory that opens has all of its keys.
        let enrolment = enrolment.sign_with(&keys.signing);
        enrolment.create_at(&directory.join(ENROLMENT_FILE))?;
        Ok(Self {
            directory: directory.to_owned(),
            keys,
            enrolment,
            certificate_expiry: None,
        })
    }

    /// Opens a directory that [`Self::create`] wrote.
    pub fn open(directory: &Path) -> Result<Self, SetupError> {
        let enrolment = Signed::<Enrolment>::read_from(&directory.join(ENROLMENT_FILE))?;
        enrolment.verify_enrolment()?;
        let keys = SecretKeys {
            signing: Document::read_from(&directory.join(SIGNING_KEY_FILE))?,
            encryption: Document::read_from(&directory.join(ENCRYPTION_KEY_FILE))?,
        };
        if keys.derive_public_keys() != enrolment.statement.keys {
            return Err(SetupError::KeyMismatch(enrolment.statement.name));
        }
        Ok(Self {
            directory: directory.to_owned(),
            keys,
            enrolment,
            certificate_expiry: None,
        })
    }

    /// Returns the latest enrolment, which may be newer than the manifest's.
    pub fn get_enrolment(&self) -> &Enrolment {
        &self.enrolment.statement
    }

    /// Returns the organization's name.
    pub fn get_name(&self) -> &str {
        &self.enrolment.statement.name
    }

    /// Reads the bearer token that generated node configurations share.
    pub fn read_api_token(&self) -> Result<ApiToken, SetupError> {
        Ok(Document::read_from(&self.directory.join(API_TOKEN_FILE))?)
    }

    /// Reads an aggregator's OPRF key share.
    pub fn read_key_share(&self) -> Result<KeyShare, SetupError> {
        Ok(Document::read_from(&self.get_key_share_path())?)
    }

    /// Returns the path of an aggregator's OPRF key share.
    pub fn get_key_share_path(&self) -> PathBuf {
        self.directory.join(KEY_SHARE_FILE)
    }

    /// Returns the path of a refreshed key share that no accepted manifest lists yet.
    pub fn get_staged_share_path(&self) -> PathBuf {
        get_staged_share_path(&self.get_key_share_path())
    }

    /// Writes the enrolment to `exchange`, unless another organization has taken the name there.
    pub fn publish_enrolment(&self, exchange: &Exchange) -> Result<(), SetupError> {
        let path = exchange.get_enrolment_path(self.get_name())?;
        if path.exists() {
            self.check_own_keys(&exchange.read_enrolment(self.get_name())?.statement.keys)?;
        }
        Ok(self.enrolment.write_to(&path)?)
    }

    /// Takes over the newest enrolment that this organization has signed, from `exchange` or from its
    /// accepted manifest. A directory that is restored from a backup may have an older one.
    pub fn adopt_newest_enrolment(&mut self, exchange: &Exchange) -> Result<(), SetupError> {
        let mut candidates = Vec::new();
        if exchange.get_enrolment_path(self.get_name())?.exists() {
            candidates.push(exchange.read_enrolment(self.get_name())?);
        }
        for chain in [self.open_manifests()?, exchange.open_manifests()?] {
            if let Some(latest) = chain.read_latest()? {
                candidates.extend(latest.manifest().list_enrolments());
            }
        }
        for candidate in candidates {
            let (found, own) = (&candidate.statement, self.get_enrolment());
            if found.keys == own.keys && found.serial > own.serial {
                candidate.verify_enrolment()?;
                candidate.write_to(&self.directory.join(ENROLMENT_FILE))?;
                self.enrolment = candidate;
            }
        }
        Ok(())
    }

    /// Starts a certificate rotation by adding a second CA to the enrolment.
    pub fn add_ca(&mut self) -> Result<(), SetupError> {
        if self.get_enrolment().ca_certificates.len() >= MAX_CA_CERTIFICATES {
            return Err(SetupError::OutOfOrder(Prerequisite::NoRotationInProgress));
        }
        let (ca, certificate) = generate_ca_file(self.get_name())?;
        ca.create_at(&get_ca_path(&self.directory, &certificate))?;
        self.revise_enrolment(|enrolment| enrolment.ca_certificates.push(certificate))
    }

    /// Ends a certificate rotation by removing the older CA from the enrolment.
    pub fn retire_ca(&mut self) -> Result<(), SetupError> {
        let accepted = self.read_accepted_manifest()?;
        let published = self
            .find_own_enrolment(accepted.manifest())?
            .ca_certificates;
        let current = &self.get_enrolment().ca_certificates;
        if current.len() < MAX_CA_CERTIFICATES || published != *current {
            return Err(SetupError::OutOfOrder(Prerequisite::ReplacementPublished));
        }
        self.revise_enrolment(|enrolment| drop(enrolment.ca_certificates.remove(0)))
    }

    /// Replaces an aggregator's addresses, one per committee, in the enrolment.
    pub fn set_addresses(&mut self, addresses: Vec<String>) -> Result<(), SetupError> {
        self.revise_enrolment(|enrolment| enrolment.addresses = addresses)
    }

    /// Replaces a member's declaration in the enrolment.
    pub fn set_declaration(&mut self, declaration: Declaration) -> Result<(), SetupError> {
        self.revise_enrolment(|enrolment| enrolment.declaration = declaration)
    }

    /// Opens the chain of manifests that this organization accepted.
    pub fn open_manifests(&self) -> Result<ManifestDirectory, SetupError> {
        Ok(ManifestDirectory::open(
            &self.directory.join(MANIFEST_DIRECTORY_NAME),
        )?)
    }

    /// Reads the latest manifest that this organization accepted.
    pub fn read_accepted_manifest(&self) -> Result<SignedManifest, SetupError> {
        let latest = self.open_manifests()?.read_latest()?;
        latest.ok_or(SetupError::OutOfOrder(Prerequisite::ManifestAccepted))
    }

    /// Verifies the chain in `exchange`, copies it into this directory and returns its latest
    /// version, which must list this organization.
    ///
    /// Anyone can create a self-consistent chain, so the first call needs `confirmed_hash`: the
    /// hash of any of its versions, obtained over a channel other than the exchange. A member
    /// also needs it to accept a version that weakens its privacy.
    pub fn accept_manifests(
        &self,
        exchange: &Exchange,
        confirmed_hash: Option<[u8; 32]>,
    ) -> Result<SignedManifest, SetupError> {
        let accepted = self.open_manifests()?;
        let chain = exchange.open_manifests()?.load_chain()?;
        match confirmed_hash {
            Some(hash) if chain.iter().all(|manifest| manifest.hash() != hash) => {
                return Err(SetupError::HashMismatch(hash));
            }
            None if accepted.find_latest_version()? == 0 => {
                return Err(SetupError::OutOfOrder(Prerequisite::ManifestAccepted));
            }
            _ => {}
        }
        let latest = chain.last().expect("a chain is never empty");
        self.check_own_secrets(latest.manifest())?;
        let accepted_version = accepted.find_latest_version()?;
        let confirmed_index = chain.iter().rposition(|signed| {
            Some(signed.hash()) == confirmed_hash || signed.manifest().version <= accepted_version
        });
        self.check_not_weakened(
            &chain,
            confirmed_index.expect("a version is confirmed or accepted"),
        )?;
        for manifest in &chain {
            accepted.install(manifest)?;
        }
        let latest = self.read_accepted_manifest()?;
        activate_staged_share(
            &self.get_key_share_path(),
            &latest.manifest().oprf.public_keys,
        )?;
        Ok(latest)
    }

    fn check_not_weakened(
        &self,
        chain: &[SignedManifest],
        confirmed_index: usize,
    ) -> Result<(), SetupError> {
        let latest = chain.last().expect("a chain is never empty");
        let manifest = latest.manifest();
        let Some(entry) = manifest.find_member(self.get_name()) else {
            return Ok(());
        };
        let manifests: Vec<_> = chain.iter().map(SignedManifest::manifest).collect();
        let weakenings = list_weakenings(&manifests, entry.id, |index| index <= confirmed_index);
        if weakenings.is_empty() {
            return Ok(());
        }
        Err(SetupError::UnconfirmedWeakening {
            version: manifest.version,
            hash: latest.hash(),
            changes: weakenings.iter().map(ToString::to_string).collect(),
        })
    }

    /// Checks that `manifest` lists this organization's keys, and that its secrets decrypt.
    pub fn check_own_secrets(&self, manifest: &Manifest) -> Result<(), SetupError> {
        let key = &self.keys.encryption;
        match self.get_enrolment().role {
            Role::Member => drop(manifest.open_member_secrets(self.find_own_id(manifest)?, key)?),
            Role::Aggregator => {
                let index = self.find_own_index(&manifest.aggregators)?;
                manifest.open_aggregator_secrets(index, key)?;
            }
        }
        Ok(())
    }

    /// Returns this member's ID in `manifest`.
    pub fn find_own_id(&self, manifest: &Manifest) -> Result<MemberId, SetupError> {
        self.require_role(Role::Member)?;
        let entry = manifest.find_member(self.get_name());
        let entry = entry.ok_or_else(|| self.describe_not_listed("the manifest's members"))?;
        self.check_own_keys(&entry.keys)?;
        Ok(entry.id)
    }

    /// Returns this aggregator's index in `aggregators`.
    pub fn find_own_index(&self, aggregators: &[AggregatorEntry]) -> Result<u8, SetupError> {
        self.require_role(Role::Aggregator)?;
        let found = (0..=u8::MAX)
            .zip(aggregators)
            .find(|(_, entry)| entry.name == self.get_name());
        let (index, entry) = found.ok_or_else(|| self.describe_not_listed("the aggregators"))?;
        self.check_own_keys(&entry.keys)?;
        Ok(index)
    }

    /// Reads this member's storage keys, which include its fingerprint key.
    pub fn read_storage_keys(&self) -> Result<StorageKeys, SetupError> {
        self.require_role(Role::Member)?;
        Ok(read_storage_keys(
            &self.directory.join(FINGERPRINT_KEY_FILE),
        )?)
    }

    /// Adds a storage key, and returns all of them. Nodes get it from [`Self::renew_node`].
    pub fn rotate_storage_key(&self) -> Result<StorageKeys, SetupError> {
        let mut keys = self.read_storage_keys()?;
        keys.rotate_key(&mut rand::rng());
        keys.write_to(&self.directory.join(STORAGE_KEYS_FILE))?;
        Ok(keys)
    }

    /// Reads the newest of this organization's CAs that `manifest` lists.
    pub fn read_issuing_ca(&self, manifest: &Manifest) -> Result<CertifiedKey, SetupError> {
        let certificates = self.find_own_enrolment(manifest)?.ca_certificates;
        let newest = certificates.last().expect("a verified enrolment has a CA");
        let file = CaFile::read_from(&get_ca_path(&self.directory, newest))?;
        Ok(CertifiedKey {
            certificate_pem: file.certificate_pem,
            private_key_pem: file.private_key_pem,
        })
    }

    /// Returns whether the accepted manifest has this organization's latest CAs and addresses.
    pub fn is_enrolment_accepted(&self) -> Result<bool, SetupError> {
        let accepted = self.find_own_enrolment(self.read_accepted_manifest()?.manifest())?;
        Ok(accepted.serial == self.get_enrolment().serial)
    }

    fn find_own_enrolment(&self, manifest: &Manifest) -> Result<Enrolment, SetupError> {
        let mut enrolments = manifest.list_enrolments().map(|signed| signed.statement);
        let found = enrolments.find(|enrolment| enrolment.name == self.get_name());
        let enrolment = found.ok_or_else(|| self.describe_not_listed("the manifest"))?;
        self.check_own_keys(&enrolment.keys)?;
        Ok(enrolment)
    }

    fn revise_enrolment(&mut self, revise: impl FnOnce(&mut Enrolment)) -> Result<(), SetupError> {
        let mut enrolment = self.get_enrolment().clone();
        enrolment.serial += 1;
        revise(&mut enrolment);
        enrolment.validate()?;
        let enrolment = enrolment.sign_with(&self.keys.signing);
        enrolment.write_to(&self.directory.join(ENROLMENT_FILE))?;
        self.enrolment = enrolment;
        Ok(())
    }

    fn require_role(&self, expected: Role) -> Result<(), SetupError> {
        let enrolment = self.get_enrolment();
        crate::exchange::check_enrolment(enrolment, &enrolment.consortium, expected)
    }

    fn check_own_keys(&self, keys: &nilhaven_manifest::OrganizationKeys) -> Result<(), SetupError> {
        if *keys != self.get_enrolment().keys {
            return Err(SetupError::KeyMismatch(self.get_name().to_owned()));
        }
        Ok(())
    }

    pub(crate) fn describe_not_listed(&self, list: &'static str) -> SetupError {
        SetupError::NotListed {
            name: self.get_name().to_owned(),
            list,
        }
    }
}

fn generate_ca_file(organization_name: &str) -> Result<(CaFile, Blob), SetupError> {
    let ca = generate_ca(organization_name)?;
    let certificate = Blob(parse_certificate_chain(&ca.certificate_pem)?[0].to_vec());
    let file = CaFile {
        certificate_pem: ca.certificate_pem,
        private_key_pem: ca.private_key_pem,
    };
    Ok((file, certificate))
}

/// A CA's file is named after its certificate, so a manifest entry identifies the file.
fn get_ca_path(directory: &Path, certificate: &Blob) -> PathBuf {
    let hash = hash_value("nilhaven v1 CA file name", certificate);
    directory.join(format!("ca-{}.json", hex::encode(&hash[..8])))
}
