//! Injected link delays, partitions and frame capture. Only local clusters enable them.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use nilhaven_manifest::{MemberId, NodeId};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::capture::{CaptureFile, CapturedFrame, Direction};
use crate::trust::Organization;

/// The simulated wide-area network between organizations. The default has no delay.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkDelays {
    /// Determines the round-trip time of every pair of organizations.
    pub seed: u64,
    /// The uniform range from which each pair draws its round-trip time.
    pub rtt_ms: [f64; 2],
    /// The upper bound of a uniform extra one-way delay per frame.
    pub jitter_ms: f64,
    /// Member `i` and aggregator `i` are at site `i` modulo the site count. The round-trip time between their sites is
    /// added to what a pair draws from `rtt_ms`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<Site>,
    /// The index in `sites` of each aggregator, if it is not the default.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub aggregator_sites: Vec<usize>,
}

/// One row of a symmetric matrix of round-trip times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    /// Identifies the site in error messages.
    pub name: String,
    /// The round-trip time to another organization at each site, this one included.
    pub rtt_ms: Vec<f64>,
}

impl Site {
    /// Fails with the reason unless `sites` form a symmetric matrix of finite times that are not negative.
    pub fn validate_matrix(sites: &[Self]) -> Result<(), String> {
        let site_count = sites.len();
        for (index, Self { name, rtt_ms }) in sites.iter().enumerate() {
            let is_time = |time_ms| (0.0..f64::INFINITY).contains(time_ms);
            if rtt_ms.len() != site_count || !rtt_ms.iter().all(is_time) {
                return Err(format!(
                    "rtt_ms of site {name} is {rtt_ms:?}; expected {site_count} finite values of at least 0"
                ));
            }
            for (other, &time_ms) in sites[..index].iter().zip(rtt_ms) {
                if other.rtt_ms[index] != time_ms {
                    return Err(format!(
                        "rtt_ms from site {name} to {} is {time_ms}, but {} in the other direction",
                        other.name, other.rtt_ms[index]
                    ));
                }
            }
        }
        Ok(())
    }
}

impl LinkDelays {
    /// Returns the round-trip time without jitter. It is symmetric, and zero within an organization.
    pub fn get_round_trip(&self, first: Organization, second: Organization) -> Duration {
        if first == second {
            return Duration::ZERO;
        }
        let input = format!("{}/{}/{}", self.seed, first.min(second), first.max(second));
        let hash = *blake3::hash(input.as_bytes()).as_bytes();
        let fraction = f64::from(u32::from_le_bytes([hash[0], hash[1], hash[2], hash[3]]))
            / f64::from(u32::MAX);
        let [low_ms, high_ms] = self.rtt_ms;
        let site_ms = self.get_site_rtt_ms(first, second).unwrap_or(0.0);
        convert_milliseconds(site_ms + low_ms + fraction * (high_ms - low_ms))
    }

    fn get_site_rtt_ms(&self, first: Organization, second: Organization) -> Option<f64> {
        let [row, column] = [first, second].map(|organization| {
            let index = match organization {
                Organization::Member(member) => usize::from(member.0),
                Organization::Aggregator(aggregator) => {
                    let index = usize::from(aggregator);
                    self.aggregator_sites.get(index).copied().unwrap_or(index)
                }
            };
            index.checked_rem(self.sites.len())
        });
        self.sites[row?].rtt_ms.get(column?).copied()
    }
}

/// Converts `milliseconds`, treating negative and non-finite values as zero.
fn convert_milliseconds(milliseconds: f64) -> Duration {
    Duration::try_from_secs_f64(milliseconds / 1e3).unwrap_or_default()
}

/// The one-way delay of one link.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LinkDelay {
    base: Duration,
    max_jitter: Duration,
}

impl LinkDelay {
    pub(crate) fn sample_delay(&self) -> Duration {
        if self.max_jitter.is_zero() {
            return self.base;
        }
        self.base + self.max_jitter.mul_f64(rand::random())
    }
}

/// The faults injected at one node. Clones share their state, so one handle controls all of the
/// node's endpoints.
#[derive(Clone, Debug)]
pub struct Faults(Arc<FaultState>);

#[derive(Debug)]
struct FaultState {
    local: Organization,
    link_delays: LinkDelays,
    inbound_partitioned: AtomicBool,
    outbound_partitioned: AtomicBool,
    extra_delay_us: AtomicU64,
    is_memory_rolled_back: AtomicBool,
    /// The members to which the partition is limited. Every change of the partition notifies it.
    partition_members: watch::Sender<Option<Vec<MemberId>>>,
    capture: OnceLock<CaptureFile>,
}

impl Faults {
    /// Creates the faults of node `local`, with no partition and no extra delay.
    pub fn new(local: NodeId, link_delays: LinkDelays) -> Self {
        Self(Arc::new(FaultState {
            local: local.into(),
            link_delays,
            inbound_partitioned: AtomicBool::new(false),
            outbound_partitioned: AtomicBool::new(false),
            extra_delay_us: AtomicU64::new(0),
            is_memory_rolled_back: AtomicBool::new(false),
            partition_members: watch::Sender::new(None),
            capture: OnceLock::new(),
        }))
    }

    /// Stops traffic from (`inbound`) or to (`outbound`) all peers, without notifying either side.
    ///
    /// As with TCP, a connection that outlives the partition delivers the held frames afterwards.
    /// A partition in either direction blocks new connections.
    pub fn set_partition(&self, inbound: bool, outbound: bool) {
        self.0.inbound_partitioned.store(inbound, Relaxed);
        self.0.outbound_partitioned.store(outbound, Relaxed);
        self.0.partition_members.send_modify(|_| {});
    }

    /// Limits [`Self::set_partition`] to the nodes of `members`, or with `None` applies it to all peers.
    pub fn set_partition_members(&self, members: Option<Vec<MemberId>>) {
        self.0.partition_members.send_replace(members);
    }

    /// Adds `delay` to every frame that this node sends, and to every frame that it receives.
    pub fn set_extra_delay(&self, delay: Duration) {
        let delay_us = u64::try_from(delay.as_micros()).unwrap_or(u64::MAX);
        self.0.extra_delay_us.store(delay_us, Relaxed);
    }

    /// Makes the node's endpoints lose their connections and forget the cookies that they have sent, as the
    /// resumption of a memory snapshot does.
    pub fn roll_back_memory(&self) {
        self.0.is_memory_rolled_back.store(true, Relaxed);
        self.0.partition_members.send_modify(|_| {});
    }

    pub(crate) fn is_memory_rolled_back(&self) -> bool {
        self.0.is_memory_rolled_back.load(Relaxed)
    }

    /// Appends every later frame to the file at `path`; see [`crate::capture::read_capture`].
    ///
    /// Capture shows exactly what a party can observe. It is off by default because it writes
    /// plaintext to disk at one system call per frame; enable it for privacy tests and the demo
    /// (journal/design/transport.md).
    pub fn start_capture(&self, path: &Path) -> io::Result<()> {
        self.0
            .capture
            .set(CaptureFile::open(path)?)
            .map_err(|_| io::Error::other("frame capture has already started"))
    }

    pub(crate) fn capture_frame(
        &self,
        direction: Direction,
        peer: NodeId,
        protocol: &str,
        payload: &[u8],
    ) {
        let Some(file) = self.0.capture.get() else {
            return;
        };
        let frame = CapturedFrame {
            direction,
            peer,
            protocol: protocol.to_owned(),
            payload: payload.to_vec(),
        };
        if let Err(error) = file.append_frame(&frame) {
            tracing::error!(%error, "cannot write to the frame capture file");
        }
    }

    /// Returns the delays that this node applies to the frames that it sends to `peer`, and to those
    /// that it receives. An aggregator applies both delays of a member's link: it is awake anyway,
    /// while the member node would pay for a wake-up per frame that a real network does not cause.
    pub(crate) fn get_link_delays(&self, peer: NodeId) -> (LinkDelay, LinkDelay) {
        let (local, peer) = (self.0.local, Organization::from(peer));
        let none = LinkDelay::default;
        let one_way = || LinkDelay {
            base: self.0.link_delays.get_round_trip(local, peer) / 2,
            max_jitter: convert_milliseconds(self.0.link_delays.jitter_ms),
        };
        match (local, peer) {
            _ if local == peer => (none(), none()),
            (Organization::Member(_), Organization::Aggregator(_)) => (none(), none()),
            (Organization::Aggregator(_), Organization::Member(_)) => (one_way(), one_way()),
            _ => (one_way(), none()),
        }
    }

    pub(crate) fn get_extra_delay(&self) -> Duration {
        Duration::from_micros(self.0.extra_delay_us.load(Relaxed))
    }

    pub(crate) fn is_inbound_partitioned(&self, peer: NodeId) -> bool {
        self.0.inbound_partitioned.load(Relaxed) && self.is_in_partition_scope(Some(peer))
    }

    pub(crate) fn is_outbound_partitioned(&self, peer: NodeId) -> bool {
        self.0.outbound_partitioned.load(Relaxed) && self.is_in_partition_scope(Some(peer))
    }

    /// A `peer` of `None` is not yet authenticated, and only a partition from all peers covers it.
    fn is_in_partition_scope(&self, peer: Option<NodeId>) -> bool {
        self.0.partition_members.borrow().as_ref().is_none_or(|members| {
            matches!(peer, Some(NodeId::Member { member, .. }) if members.contains(&member))
        })
    }

    pub(crate) fn subscribe_to_partitions(&self) -> watch::Receiver<Option<Vec<MemberId>>> {
        self.0.partition_members.subscribe()
    }

    /// Returns once neither direction to `peer` is partitioned.
    pub(crate) async fn wait_until_healed(&self, peer: Option<NodeId>) {
        let mut changes = self.subscribe_to_partitions();
        while (self.0.inbound_partitioned.load(Relaxed)
            || self.0.outbound_partitioned.load(Relaxed))
            && self.is_in_partition_scope(peer)
        {
            // `self` owns the sender, so the channel cannot close.
            let _ = changes.changed().await;
        }
    }
}
