//! Shards and versions, encrypted to the holders of one kind and signed by their owner.
//!
//! A session has one content key for each kind, which every payload carries in an HPKE envelope
//! for each holder. A payload is encrypted with AES-256-GCM under a key derived from its random ID.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use nilhaven_crypto::envelope::{EncryptionSecretKey, Envelope, decrypt, encrypt_to};
use nilhaven_manifest::{MemberId, hash_value};
use nilhaven_standby::{HolderKind, Part, VersionSeed};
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
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VersionMetadata {
    pub stamp: Stamp,
    pub seed: VersionSeed,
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
    /// The content key, encrypted to each holder of `kind`.
    pub envelopes: Vec<(MemberId, Bytes)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SealedPayload {
    pub header: Header,
    pub signature: Bytes,
    pub ciphertext: Bytes,
}

fn compute_digest(consortium: &str, header: &Header, ciphertext: &[u8]) -> [u8; 32] {
    let signed = (consortium, header, *blake3::hash(ciphertext).as_bytes());
    hash_value("nilhaven v1 standby payload", &signed)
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
    authenticator: Arc<dyn Authenticator>,
    consortium: String,
    owner: MemberId,
    kind: HolderKind,
    key: ContentKey,
    envelopes: Vec<(MemberId, Bytes)>,
}

impl Sealer {
    /// A holder whose public key is invalid gets no envelope.
    pub fn new(
        owner: MemberId,
        kind: HolderKind,
        topology: &Topology,
        authenticator: Arc<dyn Authenticator>,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let key = ContentKey(rng.random());
        let context = format_envelope_context(&topology.consortium, owner);
        let envelopes = (topology.owners[&owner].holders.iter())
            .filter(|(_, (holder_kind, _))| *holder_kind == kind)
            .filter_map(|(&holder, (_, public_key))| {
                let envelope = encrypt_to(public_key, &context, &key.0, rng).ok()?;
                Some((holder, envelope.0.into()))
            })
            .collect();
        Self {
            authenticator,
            consortium: topology.consortium.clone(),
            owner,
            kind,
            key,
            envelopes,
        }
    }

    /// `id` must be fresh.
    pub fn seal_payload(&self, id: PayloadId, metadata: &Metadata, part: &Part) -> SealedPayload {
        assert_eq!(part.kind(), self.kind, "part is for the other holder kind");
        let header = Header {
            owner: self.owner,
            kind: self.kind,
            id,
            envelopes: self.envelopes.clone(),
        };
        let ciphertext =
            (self.key).encrypt_payload(id, &[&encode_value(metadata), &part.to_bytes()]);
        let digest = compute_digest(&self.consortium, &header, &ciphertext);
        SealedPayload {
            header,
            signature: self.authenticator.sign_digest(&digest),
            ciphertext,
        }
    }
}

/// A verified and decrypted payload.
pub(crate) struct OpenPayload {
    pub header: Header,
    /// A table shares its memory with `plaintext`.
    pub part: Part,
    plaintext: Bytes,
    signature: Bytes,
    key: ContentKey,
}

impl OpenPayload {
    /// Reproduces what the owner sent, for another holder.
    pub fn reseal_payload(&self) -> SealedPayload {
        SealedPayload {
            header: self.header.clone(),
            signature: self.signature.clone(),
            ciphertext: self.key.encrypt_payload(self.header.id, &[&self.plaintext]),
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.plaintext.len()
    }
}

/// Opens the payloads that are sealed to one member.
pub(crate) struct Opener {
    member: MemberId,
    secret_key: EncryptionSecretKey,
    /// Each owner's latest envelope and its contents.
    key_cache: BTreeMap<MemberId, (Bytes, ContentKey)>,
}

impl Opener {
    pub fn new(member: MemberId, secret_key: EncryptionSecretKey) -> Self {
        Self {
            member,
            secret_key,
            key_cache: Default::default(),
        }
    }

    /// Returns `None` unless the owner signed `payload`, and it is well formed and for this member.
    pub fn open_payload(
        &mut self,
        payload: SealedPayload,
        authenticator: &dyn Authenticator,
        topology: &Topology,
    ) -> Option<(Metadata, OpenPayload)> {
        let header = payload.header;
        let digest = compute_digest(&topology.consortium, &header, &payload.ciphertext);
        if !authenticator.verify_signature(header.owner, &digest, &payload.signature) {
            return None;
        }
        let key = self.open_envelope(&header, topology)?;
        let plaintext = key.decrypt_payload(header.id, payload.ciphertext)?;
        let (metadata, part) = postcard::take_from_bytes(&plaintext).ok()?;
        let opened = OpenPayload {
            part: Part::from_bytes(header.kind, plaintext.slice_ref(part)).ok()?,
            header,
            plaintext,
            signature: payload.signature,
            key,
        };
        Some((metadata, opened))
    }

    fn open_envelope(&mut self, header: &Header, topology: &Topology) -> Option<ContentKey> {
        let (_, envelope) = (header.envelopes.iter()).find(|(holder, _)| *holder == self.member)?;
        if let Some((cached_envelope, key)) = self.key_cache.get(&header.owner)
            && cached_envelope == envelope
        {
            return Some(*key);
        }
        let context = format_envelope_context(&topology.consortium, header.owner);
        let bytes = decrypt(&self.secret_key, &context, &Envelope(envelope.to_vec())).ok()?;
        let key = ContentKey(bytes[..].try_into().ok()?);
        self.key_cache.insert(header.owner, (envelope.clone(), key));
        Some(key)
    }
}
