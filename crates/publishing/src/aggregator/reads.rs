//! Periodic reads of the relays' minimums.
//!
//! A read is complete once a majority of recovered or attested relays, or else every relay, has
//! replied. A stored minimum is on a majority of the disks, and fewer than a majority are bad, so
//! either set includes every minimum that was stored before the read started. A replaced process
//! of a relay counts like a bad disk.

use std::collections::{BTreeMap, VecDeque};

use nilhaven_manifest::MemberId;

use super::minimums::MinimumTable;
use crate::minimum::{Minimum, Stamp};
use crate::relay_epochs::{RelayEpochs, RelayProcess};
use crate::timing::{MINIMUM_LEASE, Micros, QUORUM_TIMEOUT, READ_INTERVAL};
use crate::topology::Topology;

struct Read {
    request_id: u64,
    started_at: Micros,
    /// A bitmap of the relays that have replied.
    relays: u32,
    recovered_processes: Vec<RelayProcess>,
    result: Option<BTreeMap<MemberId, Minimum>>,
}

/// The reads whose leases have not expired, oldest first.
#[derive(Default)]
pub(super) struct Reads(VecDeque<Read>);

impl Reads {
    pub fn start_read(&mut self, request_id: u64, now: Micros) {
        self.0.retain(|read| now < read.started_at + MINIMUM_LEASE);
        self.0.push_back(Read {
            request_id,
            started_at: now,
            relays: 0,
            recovered_processes: Vec::new(),
            result: None,
        });
    }

    /// Counts a reply whose minimums are merged into `table`. If that completes the read, returns
    /// when the read started.
    pub fn count_reply(
        &mut self,
        request_id: u64,
        (relay, is_recovered): (u8, bool),
        table: &MinimumTable,
        epochs: &RelayEpochs,
        topology: &Topology,
        now: Micros,
    ) -> Option<Micros> {
        let read = (self.0.iter_mut()).find(|read| read.request_id == request_id)?;
        if read.result.is_some() || now >= read.started_at + QUORUM_TIMEOUT {
            return None;
        }
        read.relays |= 1 << relay;
        (read.recovered_processes).extend(is_recovered.then(|| epochs.get_process(relay)));
        let recovered_relays = epochs.select_current(&read.recovered_processes);
        if recovered_relays.count_ones() < topology.majority
            && read.relays.count_ones() < topology.aggregator_count.into()
        {
            return None;
        }
        let minimums = table.list_minimums();
        read.result = Some(minimums.map(|minimum| (minimum.owner, minimum)).collect());
        Some(read.started_at)
    }

    /// Returns bitmaps of the relays that have replied lately, and of the recovered ones.
    pub fn get_replying_relays(&self, epochs: &RelayEpochs) -> (u32, u32) {
        self.0.iter().fold((0, 0), |(relays, recovered), read| {
            (
                relays | read.relays,
                recovered | epochs.select_current(&read.recovered_processes),
            )
        })
    }

    pub fn has_result(&self) -> bool {
        self.0.iter().any(|read| read.result.is_some())
    }

    /// Returns whether a read that started in the last [`QUORUM_TIMEOUT`] is complete.
    pub fn has_recent_result(&self, now: Micros) -> bool {
        (self.0.iter()).any(|read| read.result.is_some() && now < read.started_at + QUORUM_TIMEOUT)
    }

    /// Returns whether a result's lease lasts beyond the start of the next read, even if that is late.
    pub fn has_lasting_result(&self) -> bool {
        let newest_start = self.0.back().map_or(0, |read| read.started_at);
        self.0.iter().any(|read| {
            read.result.is_some()
                && newest_start + 2 * READ_INTERVAL < read.started_at + MINIMUM_LEASE
        })
    }

    /// Returns the end of the lease of the latest read that allows `version` of `owner`.
    pub fn get_lease_end(&self, owner: MemberId, version: Stamp) -> Option<Micros> {
        self.0.iter().rev().find_map(|read| {
            let minimum = read.result.as_ref()?.get(&owner)?;
            (minimum.allows_version(version)).then_some(read.started_at + MINIMUM_LEASE)
        })
    }
}
