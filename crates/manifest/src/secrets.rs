//! The secrets that a manifest carries in encrypted form.
//!
//! Anyone can encrypt to a public key, so each secret is signed by the member that generated it.
//! The signature also covers the recipients' keys: a secret sealed for a draft with a substituted
//! recipient is invalid in every manifest without that recipient.

use std::collections::BTreeMap;

use nilhaven_crypto::{
    Label, Token,
    envelope::{EncryptionPublicKey, EncryptionSecretKey, Envelope, decrypt, encrypt_to},
    sealing::SealingKey,
    sharing::{AggregatorSeeds, FlagKeys, MemberSeeds, SumKey},
    signing::{Signature, SigningKey},
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::{Blob, Holders, Manifest, ManifestError, MemberEntry, MemberId, hash_value};

const SEEDS: &str = "mask seeds";
const SEALING_KEY: &str = "sealing key";

/// One aggregator's latest decrypted seeds of each member. Most versions repeat their predecessor's ciphertexts.
pub struct SeedCache {
    secret_key: EncryptionSecretKey,
    /// With a hash of their context and ciphertext.
    entries: BTreeMap<MemberId, ([u8; 32], AggregatorSeeds)>,
}

impl SeedCache {
    /// Creates an empty cache that decrypts with `secret_key`.
    pub fn new(secret_key: EncryptionSecretKey) -> Self {
        Self {
            secret_key,
            entries: BTreeMap::new(),
        }
    }

    /// Returns the key to which the seeds must be encrypted.
    pub fn derive_public_key(&self) -> EncryptionPublicKey {
        self.secret_key.public_key()
    }

    fn decrypt_seeds(
        &mut self,
        member: MemberId,
        context: &str,
        ciphertext: &Blob,
    ) -> Option<AggregatorSeeds> {
        let hash = hash_value("nilhaven v1 seed cache", &(context, ciphertext));
        if self
            .entries
            .get(&member)
            .is_none_or(|entry| entry.0 != hash)
        {
            let seeds = decrypt_secret(&self.secret_key, context, ciphertext)?;
            self.entries.insert(member, (hash, seeds));
        }
        Some(self.entries[&member].1.clone())
    }
}

/// A member's mask seeds, encrypted to their holders.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SealedSeeds {
    /// The manifest version that introduces these seeds.
    pub manifest_version: u32,
    /// All seeds, encrypted to the member, so that its nodes get them with the manifest.
    pub for_member: Blob,
    /// Each aggregator's subset, by aggregator index.
    pub for_aggregators: Vec<Blob>,
    /// The member's signature.
    pub signature: Signature,
}

/// The token sealing key, encrypted to every member and to no aggregator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SealedSealingKey {
    /// The manifest version that introduces this key.
    pub manifest_version: u32,
    /// The member that generated the key.
    pub issuer: MemberId,
    /// A hash of the key. Without it, the issuer could share a working key with one member only,
    /// and every sum would then be that member's score.
    #[serde(with = "hex")]
    pub commitment: [u8; 32],
    /// The key, encrypted to each member, by member index.
    pub for_members: Vec<Blob>,
    /// The issuer's signature.
    pub signature: Signature,
}

/// What a member node needs from one manifest version.
#[derive(Clone, Debug)]
pub struct MemberSecrets {
    /// Seals and unseals tokens.
    pub sealing_key: SealingKey,
    /// Masks the member's scores. They differ in each version, even if the sealed seeds do not.
    pub seeds: MemberSeeds,
    /// Determine the member's flags.
    pub flag_keys: FlagKeys,
}

/// What an aggregator node needs from one manifest version.
#[derive(Clone, Debug)]
pub struct AggregatorSecrets {
    /// This aggregator's subset of each member's seeds, by member index.
    pub seeds: Vec<AggregatorSeeds>,
}

fn commit_to_key(key: &SealingKey) -> [u8; 32] {
    hash_value("nilhaven v1 sealing key commitment", key)
}

impl MemberEntry {
    pub(crate) fn get_seeds(&self) -> Result<&SealedSeeds, ManifestError> {
        let error = || ManifestError::MissingSeeds(vec![self.name.clone()]);
        self.seeds.as_ref().ok_or_else(error)
    }

    fn verify_endorsement(
        &self,
        subject: &'static str,
        hash: &[u8; 32],
        signature: &Signature,
    ) -> Result<(), ManifestError> {
        let result = self.keys.signing.verify(hash, signature);
        result.map_err(|_| ManifestError::InvalidEndorsement {
            subject,
            organization: self.name.clone(),
        })
    }

    fn create_unreadable_error(&self, subject: &'static str) -> ManifestError {
        ManifestError::UnreadableSecret {
            subject,
            organization: self.name.clone(),
        }
    }
}

impl Manifest {
    /// Derives the encoding of this version's values for each of `tokens` and the label at the same index.
    pub fn derive_sum_keys(
        &self,
        sealing_key: &SealingKey,
        labels: &[Label],
        tokens: &[Token],
    ) -> Vec<SumKey> {
        if self.authenticates_sums {
            sealing_key.derive_sum_keys(labels, tokens)
        } else {
            vec![SumKey::IDENTITY; tokens.len()]
        }
    }

    /// Returns what determines the flag keys of `owner_index`, whose `holders` these are. A withdrawn version
    /// shares its number with its replacement, but may have other holders.
    pub fn hash_holders(&self, owner_index: usize, holders: &Holders) -> [u8; 32] {
        let get_key = |&index: &usize| self.members[index].keys.encryption;
        let keys = [&holders.table, &holders.key]
            .map(|indices| Vec::from_iter(indices.iter().map(get_key)));
        hash_value(
            "nilhaven v1 holders of flag keys",
            &(&self.consortium, self.version, get_key(&owner_index), keys),
        )
    }

    /// Generates fresh mask seeds for `member`, encrypts them to their holders and signs them.
    pub fn generate_seeds(
        &self,
        member: MemberId,
        signing_key: &SigningKey,
        rng: &mut impl CryptoRng,
    ) -> Result<SealedSeeds, ManifestError> {
        let entry = self.require_member(member)?;
        let seeds = MemberSeeds::generate(self.aggregator_count(), rng);
        let context = self.format_context(SEEDS, member);
        let for_member = encrypt_secret(&entry.keys.encryption, &context, &seeds, rng)?;
        let mut for_aggregators = Vec::new();
        for (aggregator, recipient) in (0..).zip(&self.aggregators) {
            let subset = seeds.select_for(aggregator);
            for_aggregators.push(encrypt_secret(
                &recipient.keys.encryption,
                &context,
                &subset,
                rng,
            )?);
        }
        let hash = self.hash_seeds(entry, self.version, &for_member, &for_aggregators);
        Ok(SealedSeeds {
            manifest_version: self.version,
            for_member,
            for_aggregators,
            signature: signing_key.sign(&hash),
        })
    }

    /// Generates a fresh sealing key as `issuer`, encrypts it to every member and signs it.
    pub fn generate_sealing_key(
        &self,
        issuer: MemberId,
        signing_key: &SigningKey,
        rng: &mut impl CryptoRng,
    ) -> Result<SealedSealingKey, ManifestError> {
        self.require_member(issuer)?;
        let key = SealingKey::generate(rng);
        let context = self.format_context(SEALING_KEY, issuer);
        let for_members = (self.members.iter())
            .map(|recipient| encrypt_secret(&recipient.keys.encryption, &context, &key, rng))
            .collect::<Result<Vec<_>, _>>()?;
        let commitment = commit_to_key(&key);
        let hash = self.hash_sealing_key(issuer, self.version, &commitment, &for_members);
        Ok(SealedSealingKey {
            manifest_version: self.version,
            issuer,
            commitment,
            for_members,
            signature: signing_key.sign(&hash),
        })
    }

    /// Checks that `member` sealed `seeds` for this manifest's aggregators.
    pub fn verify_seeds(&self, member: MemberId, seeds: &SealedSeeds) -> Result<(), ManifestError> {
        let entry = self.require_member(member)?;
        let version = seeds.manifest_version;
        let hash = self.hash_seeds(entry, version, &seeds.for_member, &seeds.for_aggregators);
        entry.verify_endorsement(SEEDS, &hash, &seeds.signature)
    }

    /// Checks that a current member sealed `key` for exactly this manifest's members.
    pub fn verify_sealing_key(&self, key: &SealedSealingKey) -> Result<(), ManifestError> {
        let issuer = self.require_member(key.issuer)?;
        let version = key.manifest_version;
        let hash = self.hash_sealing_key(key.issuer, version, &key.commitment, &key.for_members);
        issuer.verify_endorsement(SEALING_KEY, &hash, &key.signature)
    }

    /// Decrypts the sealing key and the seeds of `member`. The manifest must have been verified.
    pub fn open_member_secrets(
        &self,
        member: MemberId,
        secret_key: &EncryptionSecretKey,
    ) -> Result<MemberSecrets, ManifestError> {
        let index = self
            .member_index(member)
            .ok_or(ManifestError::UnknownMember(member))?;
        let entry = &self.members[index];
        let context = self.format_context(SEEDS, member);
        let seeds = decrypt_secret(secret_key, &context, &entry.get_seeds()?.for_member)
            .filter(|seeds: &MemberSeeds| seeds.aggregator_count() == self.aggregator_count())
            .map(|seeds| seeds.bind_to_version(self.version))
            .ok_or_else(|| entry.create_unreadable_error(SEEDS))?;

        let sealed = self.get_sealing_key()?;
        let issuer = self.require_member(sealed.issuer)?;
        let context = self.format_context(SEALING_KEY, sealed.issuer);
        let sealing_key = (sealed.for_members.get(index))
            .and_then(|ciphertext| decrypt_secret(secret_key, &context, ciphertext))
            .filter(|key| commit_to_key(key) == sealed.commitment)
            .ok_or_else(|| issuer.create_unreadable_error(SEALING_KEY))?;
        Ok(MemberSecrets {
            sealing_key,
            seeds,
            flag_keys: FlagKeys::derive(
                secret_key,
                &self.hash_holders(index, &self.assign_holders()[index]),
            ),
        })
    }

    /// Decrypts the subset of every member's seeds that `aggregator` holds. The manifest must have
    /// been verified.
    pub fn open_aggregator_secrets(
        &self,
        aggregator: u8,
        secret_key: &EncryptionSecretKey,
    ) -> Result<AggregatorSecrets, ManifestError> {
        self.open_cached_secrets(aggregator, &mut SeedCache::new(secret_key.clone()))
    }

    /// Like [`Self::open_aggregator_secrets`], but decrypts only the seeds that `cache` lacks.
    pub fn open_cached_secrets(
        &self,
        aggregator: u8,
        cache: &mut SeedCache,
    ) -> Result<AggregatorSecrets, ManifestError> {
        if aggregator >= self.aggregator_count() {
            return Err(ManifestError::UnknownAggregator(aggregator));
        }
        let open_seeds = |entry: &MemberEntry| {
            let context = self.format_context(SEEDS, entry.id);
            (entry
                .get_seeds()?
                .for_aggregators
                .get(usize::from(aggregator)))
            .and_then(|ciphertext| cache.decrypt_seeds(entry.id, &context, ciphertext))
            .filter(|seeds: &AggregatorSeeds| {
                seeds.aggregator() == aggregator
                    && seeds.aggregator_count() == self.aggregator_count()
            })
            .map(|seeds| seeds.bind_to_version(self.version))
            .ok_or_else(|| entry.create_unreadable_error(SEEDS))
        };
        let seeds = self
            .members
            .iter()
            .map(open_seeds)
            .collect::<Result<_, _>>()?;
        Ok(AggregatorSecrets { seeds })
    }

    pub(crate) fn get_sealing_key(&self) -> Result<&SealedSealingKey, ManifestError> {
        self.sealing_key
            .as_ref()
            .ok_or(ManifestError::MissingSealingKey)
    }

    fn require_member(&self, member: MemberId) -> Result<&MemberEntry, ManifestError> {
        self.get_member(member)
            .ok_or(ManifestError::UnknownMember(member))
    }

    /// Naming the author keeps one member from presenting another's ciphertexts as its own.
    fn format_context(&self, subject: &str, author: MemberId) -> String {
        format!(
            "nilhaven v1 {subject} of member {author} in {}",
            self.consortium
        )
    }

    fn hash_seeds(
        &self,
        author: &MemberEntry,
        version: u32,
        for_member: &Blob,
        for_aggregators: &[Blob],
    ) -> [u8; 32] {
        let recipients: Vec<_> = self.aggregators.iter().map(|entry| &entry.keys).collect();
        let header = (&self.consortium, author.id, &author.keys, version);
        hash_value(
            "nilhaven v1 mask seeds",
            &(header, recipients, for_member, for_aggregators),
        )
    }

    fn hash_sealing_key(
        &self,
        issuer: MemberId,
        version: u32,
        commitment: &[u8; 32],
        for_members: &[Blob],
    ) -> [u8; 32] {
        let recipients: Vec<_> = self
            .members
            .iter()
            .map(|entry| (entry.id, &entry.keys))
            .collect();
        let header = (&self.consortium, issuer, version, commitment);
        hash_value(
            "nilhaven v1 sealing key",
            &(header, recipients, for_members),
        )
    }
}

/// Encrypts the postcard encoding of `secret` to `recipient`.
pub fn encrypt_secret(
    recipient: &EncryptionPublicKey,
    context: &str,
    secret: &impl Serialize,
    rng: &mut impl CryptoRng,
) -> Result<Blob, ManifestError> {
    let plaintext =
        Zeroizing::new(postcard::to_vec(secret).expect("postcard encodes every secret"));
    let ciphertext = encrypt_to(recipient, context, &plaintext, rng);
    ciphertext
        .map(|envelope| Blob(envelope.0))
        .map_err(|error| ManifestError::InvalidField {
            field: "keys",
            reason: error.to_string(),
        })
}

/// Reverses [`encrypt_secret`]. Returns `None` for a wrong key, context or plaintext type.
pub fn decrypt_secret<T: DeserializeOwned>(
    secret_key: &EncryptionSecretKey,
    context: &str,
    ciphertext: &[u8],
) -> Option<T> {
    let plaintext = decrypt(secret_key, context, &Envelope(ciphertext.to_vec())).ok()?;
    postcard::from_bytes_exact(&plaintext).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::generate_consortium;

    #[test]
    fn cache_decrypts_only_changed_seeds_and_binds_all_to_their_version() {
        let rng = &mut rand::rng();
        let consortium = generate_consortium(4, 3, 2, 2, rng);
        let key = &consortium.aggregator_keys[0].encryption;
        let mut cache = SeedCache::new(key.clone());
        consortium
            .manifest
            .open_cached_secrets(0, &mut cache)
            .unwrap();
        // Every further decryption fails.
        cache.secret_key = EncryptionSecretKey::generate(rng);

        let mut successor = consortium.manifest.draft_successor();
        assert_eq!(
            successor.open_cached_secrets(0, &mut cache).unwrap().seeds,
            successor.open_aggregator_secrets(0, key).unwrap().seeds
        );

        let seeds = successor.generate_seeds(MemberId(1), &consortium.member_keys[1].signing, rng);
        successor.members[1].seeds = Some(seeds.unwrap());
        assert!(successor.open_cached_secrets(0, &mut cache).is_err());
        cache.secret_key = key.clone();
        assert_eq!(
            successor.open_cached_secrets(0, &mut cache).unwrap().seeds,
            successor.open_aggregator_secrets(0, key).unwrap().seeds
        );
    }
}
