//! Decides which shards to rebuild, and takes each through its build, delivery and commit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use nilhaven_standby::HolderKind;
use rand::RngExt;

use super::build::{BuiltShard, ShardBuild, ShardRecord};
use super::delivery::Delivery;
use crate::member::Context;
use crate::payload::{PayloadId, Sealer, ShardReference};
use crate::sizing::Layout;
use crate::store::{ShardLabel, StoreRequest};
use crate::timing::Micros;

/// Shards that are scanned, built or in transit at a time: two for each of five relays.
const MAX_ACTIVE_JOBS: usize = 10;

enum Phase {
    Building,
    Delivering {
        key: [u8; 16],
        delivery: Delivery,
    },
    Committing,
    /// Committed or failed. The job excludes its buckets from rebuilds until a read shows the result.
    Finished {
        is_read_started: bool,
    },
}

const FINISHED: Phase = Phase::Finished {
    is_read_started: false,
};

struct Job {
    buckets: Range<u16>,
    phase: Phase,
}

#[derive(Default)]
pub(super) struct ShardScheduler {
    /// The store's records at the last read.
    records: Vec<(Range<u16>, Option<ShardRecord>)>,
    /// Committed shards that no further version may use.
    invalid_ids: BTreeSet<PayloadId>,
    /// The buckets without a usable shard at the last read.
    stale_buckets: BTreeSet<u16>,
    jobs: BTreeMap<PayloadId, Job>,
    last_serial: u64,
}

impl ShardScheduler {
    /// Abandons all jobs, and forgets the records until the next read.
    pub fn reset_state(&mut self, context: &mut Context) {
        let ids = std::mem::take(self).jobs.into_keys();
        (context.store_requests).extend(ids.map(StoreRequest::DiscardShard));
    }

    pub fn handle_read_start(&mut self) {
        for job in self.jobs.values_mut() {
            if let Phase::Finished { is_read_started } = &mut job.phase {
                *is_read_started = true;
            }
        }
    }

    pub fn set_labels(&mut self, labels: &[(Range<u16>, Option<ShardLabel>)], context: &Context) {
        self.jobs.retain(
            |_, job| !matches!(job.phase, Phase::Finished { is_read_started } if is_read_started),
        );
        self.records = (labels.iter())
            .map(|(buckets, label)| (buckets.clone(), label.as_ref().map(ShardRecord::from_label)))
            .collect();
        let previous_invalid_ids = std::mem::take(&mut self.invalid_ids);
        self.stale_buckets.clear();
        let digest = context.get_assignment().digest;
        self.invalidate_shards(|record| {
            record.assignment_digest != digest || previous_invalid_ids.contains(&record.id)
        });
        let records = self.records.iter().filter_map(|(_, record)| *record);
        let serials = records.map(|record| u64::from_be_bytes(record.serial));
        self.last_serial = serials.fold(self.last_serial, Ord::max);
    }

    /// Schedules an immediate rebuild of the shards for which `is_invalid` returns true.
    pub fn invalidate_shards(&mut self, is_invalid: impl Fn(&ShardRecord) -> bool) {
        for (buckets, record) in &self.records {
            if record.as_ref().is_none_or(&is_invalid) {
                self.invalid_ids.extend(record.map(|record| record.id));
                self.stale_buckets.extend(buckets.clone());
            }
        }
    }

    pub fn has_stale_buckets(&self) -> bool {
        !self.stale_buckets.is_empty()
    }

    /// Returns the shard list of a version. No bucket may be stale.
    pub fn list_references(&self, kind: HolderKind) -> Vec<(u16, ShardReference)> {
        let create_reference = |(buckets, record): &(Range<u16>, Option<ShardRecord>)| {
            let record = record.expect("a bucket without a record is stale");
            let reference = match kind {
                HolderKind::Table => ShardReference::Table(record.id),
                HolderKind::Key => ShardReference::Key(record.key),
            };
            (buckets.end - buckets.start, reference)
        };
        self.records.iter().map(create_reference).collect()
    }

    pub fn count_active_jobs(&self) -> usize {
        let is_active = |job: &&Job| !matches!(job.phase, Phase::Finished { .. });
        self.jobs.values().filter(is_active).count()
    }

    pub fn rebuild_stale_shards(
        &mut self,
        layout: Layout,
        sealer: &Arc<Sealer>,
        context: &mut Context,
    ) {
        let mut free_job_count = MAX_ACTIVE_JOBS.saturating_sub(self.count_active_jobs());
        let mut next_bucket = 0;
        while free_job_count > 0
            && let Some(&bucket) = self.stale_buckets.range(next_bucket..).next()
        {
            let buckets = layout.get_shard_buckets(bucket);
            next_bucket = buckets.end;
            free_job_count -= usize::from(self.try_start_job(buckets, layout, sealer, context));
        }
    }

    /// Rebuilds the shards that overlap `ranges`, which versions may use meanwhile.
    pub fn rebuild_ranges(
        &mut self,
        ranges: &[Range<u16>],
        layout: Layout,
        sealer: &Arc<Sealer>,
        context: &mut Context,
    ) {
        let mut free_job_count = MAX_ACTIVE_JOBS.saturating_sub(self.count_active_jobs());
        for range in ranges {
            let mut next_bucket = range.start;
            while free_job_count > 0 && next_bucket < range.end {
                let buckets = layout.get_shard_buckets(next_bucket);
                next_bucket = buckets.end;
                free_job_count -= usize::from(self.try_start_job(buckets, layout, sealer, context));
            }
        }
    }

    pub fn rebuild_oldest_shard(
        &mut self,
        layout: Layout,
        sealer: &Arc<Sealer>,
        context: &mut Context,
    ) {
        let records = self.records.iter();
        let oldest = records.min_by_key(|(_, record)| record.map(|record| record.serial));
        if let Some((buckets, _)) = oldest
            && self.count_active_jobs() < MAX_ACTIVE_JOBS
        {
            let buckets = layout.get_shard_buckets(buckets.start);
            self.try_start_job(buckets, layout, sealer, context);
        }
    }

    /// Returns false if another job overlaps `buckets`.
    fn try_start_job(
        &mut self,
        buckets: Range<u16>,
        layout: Layout,
        sealer: &Arc<Sealer>,
        context: &mut Context,
    ) -> bool {
        let mut others = self.jobs.values().map(|job| &job.buckets);
        if others.any(|other| other.start < buckets.end && buckets.start < other.end) {
            return false;
        }
        let id = PayloadId(context.rng.random());
        let build = ShardBuild {
            id,
            buckets: buckets.clone(),
            capacity: layout.shard_capacity,
            sealer: sealer.clone(),
            rng: context.fork_rng(),
        };
        (context.store_requests).push_back(StoreRequest::BuildShard(Box::new(build)));
        let phase = Phase::Building;
        self.jobs.insert(id, Job { buckets, phase });
        true
    }

    pub fn handle_built(
        &mut self,
        id: PayloadId,
        shard: Option<BuiltShard>,
        context: &mut Context,
        now: Micros,
    ) {
        if let Some(job) = self.jobs.get_mut(&id) {
            job.phase = shard.map_or(FINISHED, |BuiltShard { key, frame }| {
                let delivery = Delivery::start_shard(id, frame, context, now);
                Phase::Delivering { key, delivery }
            });
        } else {
            (context.store_requests).push_back(StoreRequest::DiscardShard(id));
        }
    }

    pub fn find_delivery(&mut self, id: PayloadId) -> Option<&mut Delivery> {
        match &mut self.jobs.get_mut(&id)?.phase {
            Phase::Delivering { delivery, .. } => Some(delivery),
            _ => None,
        }
    }

    pub fn finish_job(&mut self, id: PayloadId) {
        if let Some(job) = self.jobs.get_mut(&id) {
            job.phase = FINISHED;
        }
    }

    pub fn advance_deliveries(&mut self, context: &mut Context, now: Micros) {
        for (&id, job) in &mut self.jobs {
            let Phase::Delivering { key, delivery } = &mut job.phase else {
                continue;
            };
            delivery.retry_if_due(context, now);
            if delivery.is_confirmed() {
                self.last_serial += 1;
                let record = ShardRecord {
                    id,
                    key: *key,
                    assignment_digest: context.get_assignment().digest,
                    serial: self.last_serial.to_be_bytes(),
                };
                let label = record.to_label();
                (context.store_requests).push_back(StoreRequest::CommitShard { id, label });
                job.phase = Phase::Committing;
            } else if delivery.get_deadline().is_none() {
                (context.store_requests).push_back(StoreRequest::DiscardShard(id));
                job.phase = FINISHED;
            }
        }
    }

    pub fn list_deadlines(&self) -> impl Iterator<Item = Micros> {
        self.jobs.values().filter_map(|job| match &job.phase {
            Phase::Delivering { delivery, .. } => delivery.get_deadline(),
            _ => None,
        })
    }
}
