//! The in-memory tables: one standard hash map per shard.

use std::collections::HashMap;

use nilhaven_crypto::Token;
use parking_lot::RwLock;

use crate::Features;
use crate::entry::{Entry, Key, SHARD_COUNT};

pub(crate) struct TableBuilder(HashMap<Key, Features>);

impl TableBuilder {
    pub fn with_capacity(entry_count: usize) -> Self {
        Self(HashMap::with_capacity(entry_count))
    }

    pub fn apply_entries(&mut self, entries: &[Entry]) {
        for entry in entries {
            match entry.get_features() {
                Some(features) => self.0.insert(entry.key, features),
                None => self.0.remove(&entry.key),
            };
        }
    }
}

pub(crate) struct Tables(Vec<RwLock<TableBuilder>>);

impl Tables {
    pub fn new() -> Self {
        Self(
            (0..SHARD_COUNT)
                .map(|_| RwLock::new(TableBuilder::with_capacity(0)))
                .collect(),
        )
    }

    pub fn replace_shard(&self, shard: usize, table: TableBuilder) {
        *self.0[shard].write() = table;
    }

    pub fn apply_entries(&self, entries: &[Entry]) {
        for entry in entries {
            self.0[entry.key.get_shard()]
                .write()
                .apply_entries(&[*entry]);
        }
    }

    pub fn lookup_all(&self, tokens: &[Token], output: &mut [Option<Features>]) {
        for (token, output) in tokens.iter().zip(output) {
            let key = Key::from_token(token);
            *output = self.0[key.get_shard()].read().0.get(&key).copied();
        }
    }

    pub fn count_entries(&self) -> usize {
        self.0.iter().map(|table| table.read().0.len()).sum()
    }

    pub fn count_bytes(&self) -> usize {
        let slot_bytes = size_of::<(Key, Features)>() + 1;
        self.0
            .iter()
            .map(|table| table.read().0.capacity() * 8 / 7 * slot_bytes)
            .sum()
    }
}
