//! Signed messages between aggregators, for the key ceremony, share refresh and share repair.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use nilhaven_config::files::{Access, Document, read_file, replace_file};
use nilhaven_crypto::envelope::EncryptionSecretKey;
use nilhaven_manifest::{AggregatorEntry, Blob, Signed, Statement, decrypt_secret, encrypt_secret};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Organization, SetupError};

/// The content of one kind of message.
pub(crate) trait Body: Serialize + DeserializeOwned {
    /// The name of the kind, in file names, errors and signatures.
    const KIND: &'static str;
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Message<B> {
    /// A hash of everything that the sender took as input to this step.
    #[serde(with = "hex")]
    session: [u8; 32],
    body: B,
}

impl<B: Body> Statement for Message<B> {
    const CONTEXT: &'static str = "nilhaven v1 set-up message";

    fn compute_hash(&self) -> [u8; 32] {
        nilhaven_manifest::hash_value(Self::CONTEXT, &(B::KIND, self))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct MessageFile<B>(Signed<Message<B>>);

impl<B: Body> Document for MessageFile<B> {
    const KIND: &'static str = B::KIND;
    const ACCESS: Access = Access::Public;
}

/// Returns the path of the file of `kind` that `sender` writes into `directory`.
pub(crate) fn get_message_path(directory: &Path, kind: &str, sender: &str) -> PathBuf {
    directory.join(format!("{kind}-{sender}.json"))
}

/// Returns the path of `sender`'s own copy of the file of `kind` that it writes into `directory`.
fn get_copy_path(directory: &Path, kind: &str, sender: &Organization) -> PathBuf {
    let section = directory.file_name().unwrap_or_default().to_string_lossy();
    (sender.directory).join(format!("sent-{section}-{kind}.json"))
}

/// Publishes `sender`'s latest message of type `B` again if `directory` has lost it, and returns
/// whether it did. This repeats a step whose secret state is already deleted.
pub(crate) fn restore_lost_message<B: Body>(
    directory: &Path,
    sender: &Organization,
) -> Result<bool, SetupError> {
    let copy_path = get_copy_path(directory, B::KIND, sender);
    let path = get_message_path(directory, B::KIND, sender.get_name());
    let is_lost = copy_path.exists() && !path.exists();
    if is_lost {
        replace_file(&path, &read_file(&copy_path)?, Access::Public)?;
    }
    Ok(is_lost)
}

/// The messages of one step: a directory, its participants and the hash of their common inputs.
pub(crate) struct Channel<'a> {
    pub directory: &'a Path,
    pub aggregators: &'a [AggregatorEntry],
    pub session: [u8; 32],
}

impl Channel<'_> {
    /// Signs `body` as `sender` and writes it.
    pub fn write_message<B: Body>(&self, sender: &Organization, body: B) -> Result<(), SetupError> {
        let message = Message {
            session: self.session,
            body,
        };
        let file = MessageFile(message.sign_with(&sender.keys.signing));
        file.write_to(&get_copy_path(self.directory, B::KIND, sender))?;
        Ok(file.write_to(&get_message_path(
            self.directory,
            B::KIND,
            sender.get_name(),
        ))?)
    }

    /// Reads the message of each of `senders`, and checks its signature and its session.
    pub fn read_messages<B: Body>(&self, senders: &[u8]) -> Result<BTreeMap<u8, B>, SetupError> {
        let mut bodies = BTreeMap::new();
        let mut missing_senders = Vec::new();
        for &index in senders {
            let entry = &self.aggregators[usize::from(index)];
            let (kind, sender) = (B::KIND, entry.name.clone());
            let path = get_message_path(self.directory, kind, &sender);
            if !path.exists() {
                missing_senders.push(sender);
                continue;
            }
            let MessageFile::<B>(message) = MessageFile::read_from(&path)?;
            if !message.is_signed_by(&entry.keys.signing) {
                return Err(SetupError::InvalidMessage { kind, sender });
            }
            if message.statement.session != self.session {
                return Err(SetupError::SessionMismatch { kind, sender });
            }
            bodies.insert(index, message.statement.body);
        }
        if !missing_senders.is_empty() {
            return Err(SetupError::MissingMessages {
                kind: B::KIND,
                senders: missing_senders,
            });
        }
        Ok(bodies)
    }

    /// Encrypts each of `secrets` to the aggregator that it is keyed by, and writes one message.
    pub fn write_secrets<S: Body>(
        &self,
        sender: &Organization,
        secrets: BTreeMap<u8, S>,
    ) -> Result<(), SetupError> {
        let context = self.format_context::<S>(sender.get_name());
        let mut ciphertexts = BTreeMap::new();
        for (recipient, secret) in secrets {
            let key = &self.aggregators[usize::from(recipient)].keys.encryption;
            ciphertexts.insert(
                recipient,
                encrypt_secret(key, &context, &secret, &mut rand::rng())?,
            );
        }
        self.write_message(
            sender,
            Encrypted::<S>(ciphertexts, std::marker::PhantomData),
        )
    }

    /// Decrypts the secret that each of `senders` addressed to `recipient`, keyed by sender.
    pub fn read_secrets<S: Body>(
        &self,
        senders: &[u8],
        recipient: &Organization,
    ) -> Result<BTreeMap<u8, S>, SetupError> {
        let own_index = recipient.find_own_index(self.aggregators)?;
        self.decrypt_secrets(senders, own_index, &recipient.keys.encryption)
    }

    /// Like [`Self::read_secrets`], for the aggregator `own_index` with the secret `key`.
    pub fn decrypt_secrets<S: Body>(
        &self,
        senders: &[u8],
        own_index: u8,
        key: &EncryptionSecretKey,
    ) -> Result<BTreeMap<u8, S>, SetupError> {
        let decrypt_message = |(index, message): (u8, Encrypted<S>)| {
            let sender = self.aggregators[usize::from(index)].name.clone();
            let context = self.format_context::<S>(&sender);
            let secret = (message.0.get(&own_index))
                .and_then(|blob| decrypt_secret(key, &context, blob))
                .ok_or(SetupError::InvalidMessage {
                    kind: S::KIND,
                    sender,
                })?;
            Ok((index, secret))
        };
        self.read_messages(senders)?
            .into_iter()
            .map(decrypt_message)
            .collect()
    }

    fn format_context<S: Body>(&self, sender: &str) -> String {
        format!(
            "nilhaven v1 {} from {sender} in {}",
            S::KIND,
            hex::encode(self.session)
        )
    }
}

/// One ciphertext of an `S` per recipient.
#[derive(Serialize, Deserialize)]
#[serde(transparent, bound = "")]
struct Encrypted<S>(
    BTreeMap<u8, Blob>,
    #[serde(skip)] std::marker::PhantomData<S>,
);

impl<S: Body> Body for Encrypted<S> {
    const KIND: &'static str = S::KIND;
}
