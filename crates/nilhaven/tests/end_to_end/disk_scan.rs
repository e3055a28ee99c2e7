//! Searches the files of a stopped member node, with its keys and without the store's code.

use std::fs;

use nilhaven_cluster::NodeInfo;
use nilhaven_config::{FINGERPRINT_KEY_FILE, read_storage_keys};
use nilhaven_crypto::storage::StorageKeys;
use nilhaven_identifier::{IdentifierType, normalize};
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::list_files;
use crate::store_decryption::decrypt_values;

/// The forms in which a node's files have an identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Traces {
    plaintext: bool,
    /// In a live row of any database.
    encrypted: bool,
    search_hash: bool,
}

impl Traces {
    pub const NONE: Self = Self {
        plaintext: false,
        encrypted: false,
        search_hash: false,
    };
    pub const STORED: Self = Self {
        plaintext: false,
        encrypted: true,
        search_hash: true,
    };
}

fn read_node_keys(node: &NodeInfo) -> StorageKeys {
    read_storage_keys(
        &node
            .config
            .with_file_name("keys")
            .join(FINGERPRINT_KEY_FILE),
    )
    .unwrap()
}

/// Returns the plaintext of every live row in the databases of a member node.
pub fn decrypt_databases(node: &NodeInfo) -> Vec<Vec<u8>> {
    let (keys, paths) = (read_node_keys(node), list_files(&node.data_dir));
    let databases = paths.iter().filter(|path| path.ends_with("KEY-ID"));
    Vec::from_iter(databases.flat_map(|path| decrypt_values(path.parent().unwrap(), &keys)))
}

pub fn find_card_traces<const COUNT: usize>(
    node: &NodeInfo,
    cards: [&str; COUNT],
) -> [Traces; COUNT] {
    let keys = read_node_keys(node);
    let paths = list_files(&node.data_dir);
    let files = Vec::from_iter(
        paths
            .iter()
            .chain([&node.log])
            .map(|path| fs::read(path).unwrap()),
    );
    let values = decrypt_databases(node);
    let contains = |contents: &[Vec<u8>], pattern: &[u8]| {
        contents
            .iter()
            .any(|bytes| memchr::memmem::find(bytes, pattern).is_some())
    };
    cards.map(|card| {
        let identifier = normalize(IdentifierType::Card, card, None).unwrap();
        let hash = (keys.derive_search_key()).compute_hash(xxh3_64(identifier.as_bytes()));
        Traces {
            plaintext: contains(&files, card.as_bytes()),
            encrypted: contains(&values, card.as_bytes()),
            // A table omits the bytes that a key shares with the previous one.
            search_hash: contains(&files, &hash.to_be_bytes()[2..]),
        }
    })
}
