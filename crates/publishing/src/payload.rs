//! Shards and versions, encrypted to the holders of one kind and authenticated by their owner.
//!
//! Every payload carries its session's [`KeyBlock`], in which the owner has signed an HPKE envelope
//! for each holder. An envelope has the kind's content key and that holder's MAC key. The payload is
//! encrypted with AES-256-GCM and has one MAC for each holder, so that no holder can forge it for
//! another, and public-key operations happen only once in a session.

use std::collections::BTreeMap;

use bytes::Bytes;
use nilhaven_crypto::envelope::{EncryptionSecretKey, Envelope, decrypt, encrypt_to};
use nilhaven_manifest::{MemberId, hash_value};
use nilhaven_standby::{HeldFlagKey, HolderKind, Part, VersionSeed};
use rand::{CryptoRng, RngExt};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use crate::message::encode_value;
use crate::minimum::{Authenticator, Stamp};
use crate::topology::Topology;

/// The random ID of a shard or a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PayloadId(pub(crate) [u8; 16]);

/// What precedes the [`Part`] in a payload's plaintext.
#[derive(Serialize, Deserialize)]
pub(crate) enum Metadata {
    /// The part is a shard's table.
    Shard { first_bucket: u16 },
    /// The part is the delta's table or key.
    Version(VersionMetadata),
    /// The same, with levels that a maximum report age of this many days has limited.
    AgeLimitedVersion(VersionMetadata, u32),
}

impl Metadata {
    pub fn from_version(version: VersionMetadata, max_report_age_days: Option<u32>) -> Self {
        match max_report_age_days {
            None => Self::Version(version),
            Some(days) => Self::AgeLimitedVersion(version, days),
        }
    }

    pub fn get_max_report_age_days(&self) -> Option<u32> {
        match *self {
            Self::AgeLimitedVersion(_, days) => Some(days),
            Self::Shard { .. } | Self::Version(_) => None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VersionMetadata {
    pub stamp: Stamp,
    pub seed: VersionSeed,
    pub flag_key: HeldFlagKey,
    /// The days for which the shards and the delta have levels.
    pub unix_days: std::ops::RangeInclusive<u32>,
    /// Consecutive runs of buckets: the length of each, and its shard.
    pub shards: Vec<(u16, ShardReference)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ShardReference {
    Table(PayloadId),
    Key([u8; 16]),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub owner: MemberId,
    pub kind: HolderKind,
    pub id: PayloadId,
    pub keys: KeyBlock,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyBlock {
    envelopes: Vec<(MemberId, Bytes)>,
    signature: Bytes,
}

impl Header {
    /// Returns whether a node of the owner has signed the key block, under a current CA.
    pub fn is_authentic(&self, authenticator: &dyn Authenticator, topology: &Topology) -> bool {
        let context = format_envelope_context(&topology.consortium, self.owner);
        let digest = hash_envelopes(&context, &self.keys.envelopes);
        authenticator.verify_signature(self.owner, &digest, &self.keys.signature)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SealedPayload {
    pub header: Header,
    /// In the order of the envelopes.
    pub macs: Vec<[u8; 32]>,
    ciphertext: Bytes,
}

/// The most bytes of a payload's header and MACs, which need under 2 KiB. A holder keeps them with each of up to
/// 4,096 shards of an owner, outside its memory limit.
const MAX_HEADER_BYTES: usize = 16 << 10;

type MacKey = [u8; 32];

fn hash_payload(header: &Header, ciphertext: &[u8]) -> [u8; 32] {
    let hash = *blake3::hash(ciphertext).as_bytes();
    hash_value(
        "nilhaven v1 standby payload",
        &(header.kind, header.id, hash),
    )
}

fn hash_envelopes(context: &str, envelopes: &[(MemberId, Bytes)]) -> [u8; 32] {
    hash_value("nilhaven v1 standby key block", &(context, envelopes))
}

fn format_envelope_context(consortium: &str, owner: MemberId) -> String {
    format!("nilhaven v1 standby content key of member {owner} in {consortium}")
}

#[derive(Clone, Copy)]
struct ContentKey([u8; 32]);

impl ContentKey {
    /// The nonce is constant because each derived key encrypts one plaintext.
    fn derive_cipher(&self, id: PayloadId) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, blake3::keyed_hash(&self.0, &id.0).as_bytes());
        (
            LessSafeKey::new(key.expect("a BLAKE3 hash has the length of an AES-256 key")),
            Nonce::assume_unique_for_key([0; 12]),
        )
    }

    fn encrypt_payload(&self, id: PayloadId, plaintext: &[&[u8]]) -> Bytes {
        let length: usize = plaintext.iter().map(|slice| slice.len()).sum();
        let mut buffer = Vec::with_capacity(length + MAX_TAG_LEN);
        (plaintext.iter()).for_each(|slice| buffer.extend_from_slice(slice));
        let (cipher, nonce) = self.derive_cipher(id);
        cipher
            .seal_in_place_append_tag(nonce, Aad::empty(), &mut buffer)
            .expect("a payload is below the 64 GiB limit of AES-GCM");
        buffer.into()
    }

    fn decrypt_payload(&self, id: PayloadId, ciphertext: Bytes) -> Option<Bytes> {
        let mut buffer = Vec::from(ciphertext);
        let (cipher, nonce) = self.derive_cipher(id);
        let plaintext = cipher.open_in_place(nonce, Aad::empty(), &mut buffer);
        let length = plaintext.ok()?.len();
        Some(Bytes::from(buffer).slice(..length))
    }
}

/// Seals one owner's payloads for its holders of one kind.
pub(crate) struct Sealer {
    owner: MemberId,
    kind: HolderKind,
    content_key: ContentKey,
    mac_keys: Vec<MacKey>,
    key_block: KeyBlock,
}

impl Sealer {
    /// A holder whose public key is invalid gets no envelope.
    pub fn new(
        owner: MemberId,
        kind: HolderKind,
        topology: &Topology,
        authenticator: &dyn Authenticator,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let content_key = ContentKey(rng.random());
        let context = format_envelope_context(&topology.consortium, owner);
        let (mac_keys, envelopes): (Vec<_>, Vec<_>) = (topology.owners[&owner].holders.iter())
            .filter(|(_, (holder_kind, _))| *holder_kind == kind)
            .filter_map(|(&holder, (_, public_key))| {
                let mac_key: MacKey = rng.random();
                let keys = [content_key.0, mac_key];
                let envelope = encrypt_to(public_key, &context, keys.as_flattened(), rng).ok()?;
                Some((mac_key, (holder, envelope.0.into())))
            })
            .unzip();
        let signature = authenticator.sign_digest(&hash_envelopes(&context, &envelopes));
        Self {
            owner,
            kind,
            content_key,
            mac_keys,
            key_block: KeyBlock {
                envelopes,
                signature,
            },
        }
    }

    /// `id` must be fresh.
    pub fn seal_payload(&self, id: PayloadId, metadata: &Metadata, part: &Part) -> SealedPayload {
        assert_eq!(part.kind(), self.kind, "part is for the other holder kind");
        let header = Header {
            owner: self.owner,
            kind: self.kind,
            id,
            keys: self.key_block.clone(),
        };
        let ciphertext =
            (self.content_key).encrypt_payload(id, &[&encode_value(metadata), &part.to_bytes()]);
        let digest = hash_payload(&header, &ciphertext);
        let compute_mac = |key| blake3::keyed_hash(key, &digest).into();
        SealedPayload {
            header,
            macs: self.mac_keys.iter().map(compute_mac).collect(),
            ciphertext,
        }
    }
}

/// A verified and decrypted payload.
pub(crate) struct OpenPayload {
    pub header: Header,
    /// A table shares its memory with `plaintext`.
    pub part: Part,
    /// Whether a current CA vouches for the signer.
    pub is_authentic: bool,
    plaintext: Bytes,
    macs: Vec<[u8; 32]>,
    content_key: ContentKey,
}

impl OpenPayload {
    /// Reproduces what the owner sent, for another holder.
    pub fn reseal_payload(&self) -> SealedPayload {
        SealedPayload {
            header: self.header.clone(),
            macs: self.macs.clone(),
            ciphertext: (self.content_key).encrypt_payload(self.header.id, &[&self.plaintext]),
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.plaintext.len()
    }
}

/// A key block, and the contents of this member's envelope.
struct OpenKeyBlock {
    block: KeyBlock,
    /// Whether a current CA vouches for the signer.
    is_authentic: bool,
    envelope_index: usize,
    content_key: ContentKey,
    mac_key: MacKey,
}

/// Opens the payloads that are sealed to one member.
pub(crate) struct Opener {
    member: MemberId,
    secret_key: EncryptionSecretKey,
    /// The latest of each owner.
    key_blocks: BTreeMap<MemberId, OpenKeyBlock>,
}

impl Opener {
    pub fn new(member: MemberId, secret_key: EncryptionSecretKey) -> Self {
        Self {
            member,
            secret_key,
            key_blocks: BTreeMap::new(),
        }
    }

    /// Makes each key block be verified again, after a change of the trusted certificates.
    pub fn forget_key_blocks(&mut self) {
        self.key_blocks.clear();
    }

    /// Returns `None` unless `payload` is from its owner, well formed, and for this member.
    /// With `was_verified`, a sibling has verified its signature, perhaps under a CA that is now retired.
    pub fn open_payload(
        &mut self,
        payload: SealedPayload,
        was_verified: bool,
        authenticator: &dyn Authenticator,
        topology: &Topology,
    ) -> Option<(Metadata, OpenPayload)> {
        let SealedPayload {
            header,
            macs,
            ciphertext,
        } = payload;
        if postcard::serialized_size(&(&header, &macs)).ok()? > MAX_HEADER_BYTES {
            return None;
        }
        if (self.key_blocks.get(&header.owner)).is_none_or(|keys| keys.block != header.keys) {
            let keys = self.open_key_block(&header, authenticator, topology)?;
            self.key_blocks.insert(header.owner, keys);
        }
        let keys = &self.key_blocks[&header.owner];
        if !keys.is_authentic && !was_verified {
            return None;
        }
        let expected_mac = blake3::keyed_hash(&keys.mac_key, &hash_payload(&header, &ciphertext));
        // `blake3::Hash` compares in constant time.
        if expected_mac != *macs.get(keys.envelope_index)? {
            return None;
        }
        let plaintext = keys.content_key.decrypt_payload(header.id, ciphertext)?;
        let (metadata, part) = postcard::take_from_bytes(&plaintext).ok()?;
        let opened = OpenPayload {
            part: Part::from_bytes(header.kind, plaintext.slice_ref(part)).ok()?,
            is_authentic: keys.is_authentic,
            header,
            plaintext,
            macs,
            content_key: keys.content_key,
        };
        Some((metadata, opened))
    }

    fn open_key_block(
        &self,
        header: &Header,
        authenticator: &dyn Authenticator,
        topology: &Topology,
    ) -> Option<OpenKeyBlock> {
        let envelopes = &header.keys.envelopes;
        let context = format_envelope_context(&topology.consortium, header.owner);
        let envelope_index = (envelopes.iter()).position(|(holder, _)| *holder == self.member)?;
        let envelope = Envelope(envelopes[envelope_index].1.to_vec());
        let keys = decrypt(&self.secret_key, &context, &envelope).ok()?;
        let (content_key, mac_key) = keys.split_first_chunk()?;
        Some(OpenKeyBlock {
            block: header.keys.clone(),
            is_authentic: header.is_authentic(authenticator, topology),
            envelope_index,
            content_key: ContentKey(*content_key),
            mac_key: mac_key.try_into().ok()?,
        })
    }
}
