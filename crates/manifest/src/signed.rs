//! A manifest with the aggregators' signatures: the file and wire format, and its verification.

use std::sync::Arc;

use nilhaven_crypto::signing::{Signature, SigningKey};
use serde::{Deserialize, Serialize};

use crate::{Manifest, ManifestError};

/// The largest encoded manifest. 1,024 members with 7 aggregators need about 8 MiB.
pub const MAX_MANIFEST_BYTES: usize = 12 << 20;
const MAX_FORMAT_VERSION: u32 = 6;

/// One aggregator's approval of a manifest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManifestSignature {
    /// The signer's index in [`Manifest::aggregators`].
    pub aggregator: u8,
    /// Its signature of [`Manifest::hash`].
    pub signature: Signature,
}

/// A manifest and its signatures. Parsing does not verify: call [`Self::verify_genesis`] or
/// [`Self::verify_successor`] before trusting it. Clones share the manifest.
#[derive(Clone, Debug)]
pub struct SignedManifest {
    manifest: Arc<Manifest>,
    hash: [u8; 32],
    signatures: Vec<ManifestSignature>,
}

#[derive(Deserialize)]
struct FormatHeader {
    format: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ManifestFile {
    format: u32,
    manifest: Arc<Manifest>,
    signatures: Vec<ManifestSignature>,
}

impl SignedManifest {
    /// Wraps `manifest` with no signatures.
    pub fn new(manifest: Manifest) -> Self {
        Self {
            hash: manifest.hash(),
            manifest: Arc::new(manifest),
            signatures: Vec::new(),
        }
    }

    /// Parses the JSON form.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ManifestError> {
        if bytes.len() > MAX_MANIFEST_BYTES {
            return Err(ManifestError::TooLarge(bytes.len()));
        }
        let header: FormatHeader =
            serde_json::from_slice(bytes).map_err(ManifestError::Malformed)?;
        if !(1..=MAX_FORMAT_VERSION).contains(&header.format) {
            return Err(ManifestError::UnsupportedFormat(header.format));
        }
        let file: ManifestFile = serde_json::from_slice(bytes).map_err(ManifestError::Malformed)?;
        let expected_format = file.manifest.get_format();
        if file.format != expected_format {
            return Err(ManifestError::InvalidField {
                field: "format",
                reason: format!(
                    "found {}; the fields are those of format {expected_format}",
                    file.format
                ),
            });
        }
        Ok(Self {
            hash: file.manifest.hash(),
            manifest: file.manifest,
            signatures: file.signatures,
        })
    }

    /// Returns the JSON form, which is used both on disk and on the wire.
    pub fn to_bytes(&self) -> Vec<u8> {
        let file = ManifestFile {
            format: self.manifest.get_format(),
            manifest: self.manifest.clone(),
            signatures: self.signatures.clone(),
        };
        let mut bytes = serde_json::to_vec_pretty(&file).expect("a manifest has only string keys");
        bytes.push(b'\n');
        bytes
    }

    /// Returns the manifest.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns a shared handle to the manifest.
    pub fn share_manifest(&self) -> Arc<Manifest> {
        self.manifest.clone()
    }

    /// Returns the manifest's hash, which does not depend on the signatures.
    pub fn hash(&self) -> [u8; 32] {
        self.hash
    }

    /// Returns the signatures.
    pub fn signatures(&self) -> &[ManifestSignature] {
        &self.signatures
    }

    /// Signs the manifest as `aggregator`, without checking it.
    pub fn create_signature(&self, aggregator: u8, key: &SigningKey) -> ManifestSignature {
        ManifestSignature {
            aggregator,
            signature: key.sign(&self.hash),
        }
    }

    /// Verifies and adds `signature`, replacing an earlier one of the same aggregator.
    pub fn add_signature(&mut self, signature: ManifestSignature) -> Result<(), ManifestError> {
        self.verify_signature(&self.manifest, &signature)?;
        self.signatures
            .retain(|other| other.aggregator != signature.aggregator);
        self.signatures.push(signature);
        self.signatures.sort_by_key(|entry| entry.aggregator);
        Ok(())
    }

    /// Verifies the first manifest of a chain. It is signed only by the keys that it lists, so
    /// the operator must also compare [`Self::hash`] with the other organizations.
    pub fn verify_genesis(&self) -> Result<(), ManifestError> {
        self.verify_majority(&self.manifest)?;
        self.manifest.verify_contents(None)
    }

    /// Verifies that a majority of the aggregators of `previous` signed this manifest, and that it
    /// may follow `previous`, which must itself have been verified.
    pub fn verify_successor(&self, previous: &SignedManifest) -> Result<(), ManifestError> {
        self.verify_majority(&previous.manifest)?;
        self.manifest.verify_contents(Some(&previous.manifest))
    }

    fn verify_majority(&self, authority: &Manifest) -> Result<(), ManifestError> {
        let mut signers = Vec::new();
        for signature in &self.signatures {
            // No signature covers this list, so whoever relays the file could otherwise pad it.
            if signers.contains(&signature.aggregator) {
                return Err(ManifestError::RepeatedSignature(signature.aggregator));
            }
            self.verify_signature(authority, signature)?;
            signers.push(signature.aggregator);
        }
        let (found, required) = (signers.len(), authority.threshold());
        if found < usize::from(required) {
            return Err(ManifestError::TooFewSignatures { found, required });
        }
        Ok(())
    }

    fn verify_signature(
        &self,
        authority: &Manifest,
        signature: &ManifestSignature,
    ) -> Result<(), ManifestError> {
        let aggregator = signature.aggregator;
        let entry = authority.aggregators.get(usize::from(aggregator));
        let entry = entry.ok_or(ManifestError::UnknownAggregator(aggregator))?;
        (entry.keys.signing.verify(&self.hash, &signature.signature))
            .map_err(|_| ManifestError::InvalidSignature(aggregator))
    }
}

impl Manifest {
    /// Verifies everything except the aggregators' signatures: structure, succession and each
    /// organization's own statements. `previous` is `None` for a genesis manifest.
    pub fn verify_contents(&self, previous: Option<&Manifest>) -> Result<(), ManifestError> {
        match previous {
            Some(previous) => self.check_succession(previous)?,
            None if self.version == 1 && self.previous_hash == [0; 32] => {}
            None => return Err(ManifestError::NotGenesis(self.version)),
        }
        self.validate()?;
        self.check_new_homes(previous)?;
        for entry in &self.aggregators {
            entry.to_enrolment(&self.consortium).verify_enrolment()?;
        }
        // Seeds are signed together with the aggregators' keys, so a replacement invalidates all.
        let previous =
            previous.filter(|previous| self.find_replaced_aggregator(previous).is_none());
        for entry in &self.members {
            // An unchanged entry was verified with the previous version, against the same
            // consortium name and aggregator keys.
            if previous.and_then(|previous| previous.get_member(entry.id)) != Some(entry) {
                entry.to_enrolment(&self.consortium).verify_enrolment()?;
                self.verify_seeds(entry.id, entry.get_seeds()?)?;
            }
        }
        self.verify_sealing_key(self.get_sealing_key()?)
    }
}
