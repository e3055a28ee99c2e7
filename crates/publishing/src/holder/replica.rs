//! One node's copy of one owner's shards and versions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use nilhaven_standby::{HeldVersion, HolderKind, Part, VersionId};

use crate::minimum::{Session, Stamp};
use crate::payload::{Header, Metadata, OpenPayload, PayloadId, ShardReference, VersionMetadata};
use crate::store::BUCKET_COUNT;
use crate::timing::HELD_VERSION_COUNT;

struct Version {
    payload: OpenPayload,
    metadata: VersionMetadata,
    max_report_age_days: Option<u32>,
    /// Set once all shards are present.
    held: Option<Arc<HeldVersion>>,
}

impl Version {
    fn list_shard_ids(&self) -> impl Iterator<Item = PayloadId> {
        (self.metadata.shards.iter()).filter_map(|(_, reference)| match reference {
            ShardReference::Table(id) => Some(*id),
            ShardReference::Key(_) => None,
        })
    }

    /// Shards may differ in width while an owner grows. A wider one then takes several slots.
    fn assemble_parts(&self, shards: &BTreeMap<PayloadId, OpenPayload>) -> Option<HeldVersion> {
        let runs = &self.metadata.shards;
        let slot_bits = runs.iter().map(|run| run.0.trailing_zeros()).min()?;
        let mut slots = Vec::new();
        for (bucket_count, reference) in runs {
            let part = match reference {
                ShardReference::Table(id) => shards.get(id)?.part.clone(),
                ShardReference::Key(key) => {
                    Part::from_bytes(HolderKind::Key, Bytes::copy_from_slice(key)).ok()?
                }
            };
            slots.extend(std::iter::repeat_n(
                part,
                (bucket_count >> slot_bits).into(),
            ));
        }
        let (id, seed) = (self.payload.header.id, self.metadata.seed.clone());
        HeldVersion::new(
            VersionId(id.0),
            seed,
            self.metadata.flag_key.clone(),
            self.metadata.unix_days.clone(),
            slots.into(),
            self.payload.part.clone(),
        )
        .ok()
    }
}

#[derive(Default)]
pub(super) struct Replica {
    shards: BTreeMap<PayloadId, OpenPayload>,
    /// By first bucket, the latest shard that no version has referred to yet.
    unreferenced_shards: BTreeMap<u16, PayloadId>,
    versions: BTreeMap<Stamp, Version>,
}

impl Replica {
    /// Returns false if `metadata` is invalid.
    pub fn insert_payload(&mut self, metadata: Metadata, payload: OpenPayload) -> bool {
        let max_report_age_days = metadata.get_max_report_age_days();
        match metadata {
            Metadata::Shard { first_bucket } => {
                if first_bucket >= BUCKET_COUNT {
                    return false;
                }
                let id = payload.header.id;
                if !self.list_referenced_shards().any(|other| other == id) {
                    self.unreferenced_shards.insert(first_bucket, id);
                }
                self.shards.insert(id, payload);
            }
            Metadata::Version(metadata) | Metadata::AgeLimitedVersion(metadata, _) => {
                let bucket_counts = metadata.shards.iter().map(|run| u64::from(run.0));
                if bucket_counts.sum::<u64>() != u64::from(BUCKET_COUNT) {
                    return false;
                }
                let version = Version {
                    payload,
                    metadata,
                    max_report_age_days,
                    held: None,
                };
                self.versions.insert(version.metadata.stamp, version);
            }
        }
        for version in self.versions.values_mut() {
            if version.held.is_none() {
                version.held = version.assemble_parts(&self.shards).map(Arc::new);
            }
        }
        self.evict_payloads();
        true
    }

    /// Updates [`OpenPayload::is_authentic`]. Calls `is_authentic` once for each key block.
    pub fn verify_payloads(&mut self, is_authentic: impl Fn(&Header) -> bool) {
        let mut results = BTreeMap::new();
        let versions = self
            .versions
            .values_mut()
            .map(|version| &mut version.payload);
        for payload in versions.chain(self.shards.values_mut()) {
            let result = results.entry(payload.header.keys.clone());
            payload.is_authentic = *result.or_insert_with(|| is_authentic(&payload.header));
        }
    }

    /// Removes the payloads that a retired CA has signed.
    pub fn remove_retired(&mut self) {
        let payload_count = self.shards.len() + self.versions.len();
        self.shards.retain(|_, shard| shard.is_authentic);
        self.versions
            .retain(|_, version| version.payload.is_authentic);
        if self.shards.len() + self.versions.len() == payload_count {
            return;
        }
        for version in self.versions.values_mut() {
            if (version.list_shard_ids()).any(|id| !self.shards.contains_key(&id)) {
                version.held = None;
            }
        }
        self.evict_payloads();
    }

    fn list_referenced_shards(&self) -> impl Iterator<Item = PayloadId> {
        self.versions.values().flat_map(Version::list_shard_ids)
    }

    /// Keeps the newest complete versions, as many incomplete ones, and their shards.
    fn evict_payloads(&mut self) {
        for is_complete in [true, false] {
            let evicted: Vec<Stamp> = (self.versions.iter().rev())
                .filter(|(_, version)| version.held.is_some() == is_complete)
                .skip(HELD_VERSION_COUNT)
                .map(|(&stamp, _)| stamp)
                .collect();
            self.versions.retain(|stamp, _| !evicted.contains(stamp));
            if is_complete && let Some(newest_evicted) = evicted.first() {
                self.versions = self.versions.split_off(newest_evicted);
            }
        }
        let mut retained: BTreeSet<PayloadId> = self.list_referenced_shards().collect();
        (self.unreferenced_shards).retain(|_, id| retained.insert(*id));
        self.shards.retain(|id, _| retained.contains(id));
    }

    fn find_version(&self, id: PayloadId) -> Option<&Version> {
        (self.versions.values()).find(|version| version.payload.header.id == id)
    }

    pub fn find_payload(&self, id: PayloadId) -> Option<&OpenPayload> {
        let version = self.find_version(id).map(|version| &version.payload);
        version.or_else(|| self.shards.get(&id))
    }

    pub fn is_shard(&self, id: PayloadId) -> bool {
        self.shards.contains_key(&id)
    }

    pub fn list_shards(&self) -> impl Iterator<Item = PayloadId> {
        self.shards.keys().copied()
    }

    /// Returns what a receipt for `id` confirms: a shard, or a complete version and its shards.
    pub fn list_required_payloads(&self, id: PayloadId) -> impl Iterator<Item = PayloadId> {
        let version = self
            .find_version(id)
            .filter(|version| version.held.is_some());
        let own_id = (version.is_some() || self.is_shard(id)).then_some(id);
        (own_id.into_iter()).chain(version.into_iter().flat_map(Version::list_shard_ids))
    }

    pub fn find_higher_session(&self, session: Session) -> Option<Session> {
        let highest = self.versions.last_key_value()?.0.session;
        (highest > session).then_some(highest)
    }

    /// Returns the newest version, complete or not.
    pub fn get_newest_id(&self) -> Option<PayloadId> {
        Some(self.versions.last_key_value()?.1.payload.header.id)
    }

    /// Returns nothing if `id` is not a version in this replica.
    pub fn list_missing_shards(&self, id: PayloadId) -> impl Iterator<Item = PayloadId> {
        (self.find_version(id).into_iter())
            .flat_map(Version::list_shard_ids)
            .filter(|shard| !self.shards.contains_key(shard))
    }

    /// Returns the complete versions, oldest first.
    pub fn list_complete(&self) -> impl Iterator<Item = (Stamp, &Arc<HeldVersion>)> {
        (self.versions.iter()).filter_map(|(&stamp, version)| Some((stamp, version.held.as_ref()?)))
    }

    /// Like [`Self::list_complete`], but only the versions whose owner had applied `required_age`, if there is one.
    pub fn list_usable(
        &self,
        required_age: Option<Option<u32>>,
    ) -> impl Iterator<Item = (Stamp, &Arc<HeldVersion>)> {
        (self.list_complete()).filter(move |(stamp, _)| {
            required_age.is_none_or(|days| self.versions[stamp].max_report_age_days == days)
        })
    }

    /// Like [`Self::count_bytes`], but for one set of shards. During a rebuild the replica has two: the
    /// newest version's, and those that no version refers to yet.
    pub fn count_table_bytes(&self) -> usize {
        let get_size = |id| self.shards.get(&id).map_or(0, OpenPayload::count_bytes);
        let newest = self.versions.values().next_back();
        let shard_ids = newest.into_iter().flat_map(Version::list_shard_ids);
        let current_bytes: usize = BTreeSet::from_iter(shard_ids)
            .into_iter()
            .map(get_size)
            .sum();
        let next_bytes = self
            .unreferenced_shards
            .values()
            .copied()
            .map(get_size)
            .sum();
        let versions = self.versions.values();
        current_bytes.max(next_bytes)
            + versions
                .map(|version| version.payload.count_bytes())
                .sum::<usize>()
    }

    pub fn count_bytes(&self) -> usize {
        let versions = self.versions.values().map(|version| &version.payload);
        let payloads = versions.chain(self.shards.values());
        payloads.map(OpenPayload::count_bytes).sum()
    }
}
