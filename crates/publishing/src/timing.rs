//! Every duration of the protocol. Only monotonic clocks are used.

pub use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};
pub(crate) use nilhaven_protocol::timing::compute_repeat_time;

/// How often an owner publishes a version, changed or not.
pub const VERSION_INTERVAL: Micros = SECOND;
/// How long a write waits for a version that includes it before the owner withdraws.
pub const WITHDRAWAL_TIMEOUT: Micros = 2 * SECOND;
/// How long after the start of a read of the minimums its result may be used. A covered answer
/// includes every write that was acknowledged at least this long ago.
pub const MINIMUM_LEASE: Micros = 3 * SECOND;

/// How long an owner waits for a version's receipts before it tries another relay.
pub(crate) const VERSION_RECEIPT_TIMEOUT: Micros = 200 * MILLISECOND;
/// What each byte of a version adds to that, in nanoseconds: one upload and four copies at 200 Mbit/s.
pub(crate) const VERSION_BYTE_TIMEOUT_NS: u64 = 200;
/// The same for a shard, which has up to 3 MB. It starts again while the shard is in a queue.
pub(crate) const SHARD_RECEIPT_TIMEOUT: Micros = 2 * SECOND;
/// How often a single holder, which may cheat, can make an owner start a new term.
pub(crate) const REFUSAL_INTERVAL: Micros = 600 * SECOND;
/// An import counts as finished this long after its last write.
pub(crate) const IMPORT_IDLE_TIMEOUT: Micros = 2 * SECOND;

/// How often a member node sends its inventory. This also keeps its connections alive.
pub(crate) const INVENTORY_INTERVAL: Micros = SECOND;
/// The delay of the inventory that lists a session's first version.
pub(crate) const URGENT_INVENTORY_DELAY: Micros = 50 * MILLISECOND;
/// How often a starting node sends its inventory while a cover plan lacks it.
pub(crate) const PLAN_CHECK_INTERVAL: Micros = 100 * MILLISECOND;
/// The longest that this delays its readiness. Fetching the large tables of running owners can take minutes.
pub(crate) const PLAN_CHECK_TIMEOUT: Micros = 3 * SECOND;
/// An inventory or an offer is disregarded after this long.
pub(crate) const INVENTORY_TIMEOUT: Micros = 2_500 * MILLISECOND;
/// How often a relay repeats a status that has not changed.
pub(crate) const STATUS_INTERVAL: Micros = 3_500 * MILLISECOND;
/// A member node gives up on an aggregator node that has sent nothing for this long.
pub const STATUS_TIMEOUT: Micros = 6 * SECOND;
/// A node that gets versions from a sibling leaves its next inventory this late to the next batch.
pub(crate) const SIBLING_BATCH_MARGIN: Micros = 100 * MILLISECOND;
/// A relay passes over a holder's node whose inventory is older than this, if another's is not.
pub(crate) const LATE_INVENTORY_AGE: Micros = INVENTORY_INTERVAL + 3 * SIBLING_BATCH_MARGIN;
/// How long a link between siblings may be idle before the next inventory sends a keep-alive on it.
pub(crate) const SIBLING_KEEP_ALIVE_INTERVAL: Micros = 3_500 * MILLISECOND;
/// How long a holder waits for a payload before it requests it again.
pub(crate) const FETCH_TIMEOUT: Micros = 2 * SECOND;
/// That timeout doubles up to this one while fetches fail.
pub(crate) const MAX_FETCH_TIMEOUT: Micros = 8 * SECOND;
/// The longest that a holder's receipt waits for its disk.
pub(crate) const MAX_RECEIPT_DELAY: Micros = 500 * MILLISECOND;
/// How long a holder writes nothing after a disk error.
pub(crate) const DISK_RETRY_INTERVAL: Micros = 10 * SECOND;
/// The least time for which a node that is short of memory declines an owner's table.
pub(crate) const DECLINE_DURATION: Micros = 60 * SECOND;
/// After this long it tries again even without room for the table's last size, which may have shrunk.
pub(crate) const MAX_DECLINE_DURATION: Micros = 600 * SECOND;
/// An owner that has sent a relay no minimum for this long counts as absent, even if a node of it is connected.
pub(crate) const PUBLISHER_TIMEOUT: Micros = 2 * VERSION_INTERVAL;
/// A holder that no relay has answered for this long erases what it holds. Peers refuse a removed member,
/// so it may never get the manifest version that says so.
pub const ISOLATION_TIMEOUT: Micros = 72 * 3_600 * SECOND;
/// An offered version may be superseded, yet allowed until its lease ends. The offer of the newer
/// version then follows within this time.
pub(crate) const CATCH_UP_DELAY: Micros = MINIMUM_LEASE + 2 * INVENTORY_INTERVAL;

/// A version that has waited this long in a queue is dropped, because a newer one follows it.
pub(crate) const MAX_VERSION_QUEUE_TIME: Micros = VERSION_INTERVAL;
/// The same for a shard.
pub(crate) const MAX_SHARD_QUEUE_TIME: Micros = 30 * SECOND;
/// How often one chunk passes a full window, in case an acknowledgement was dropped.
pub(crate) const WINDOW_PROBE_INTERVAL: Micros = 2 * SECOND;

/// The least time between an aggregator's disk syncs. Each covers all owners.
pub(crate) const SYNC_INTERVAL: Micros = 125 * MILLISECOND;
/// How often an owner repeats a minimum that no majority has confirmed.
pub(crate) const MINIMUM_RETRY_INTERVAL: Micros = 500 * MILLISECOND;
/// How often an aggregator reads the minimums of a majority.
pub(crate) const READ_INTERVAL: Micros = 500 * MILLISECOND;
/// The replies that form a majority, for a write or a read, arrive within this time of the request.
pub const QUORUM_TIMEOUT: Micros = 1_400 * MILLISECOND;
/// For this long after its start an aggregator neither recovers nor answers reads. By then every
/// majority that counts a reply of its previous process is complete or void.
pub(crate) const RECOVERY_DELAY: Micros = 1_500 * MILLISECOND;

/// The versions that a holder keeps of each owner.
pub(crate) const HELD_VERSION_COUNT: usize = 5;

/// The time whose bandwidth budget a relay may spend at once: two wake intervals of a busy relay.
pub(crate) const BURST_DURATION: Micros = 16 * MILLISECOND;

const _: () = {
    assert!(STATUS_INTERVAL + 2 * INVENTORY_INTERVAL < STATUS_TIMEOUT);
    assert!(SIBLING_KEEP_ALIVE_INTERVAL + 2 * INVENTORY_INTERVAL < STATUS_TIMEOUT);
    assert!(VERSION_INTERVAL + VERSION_RECEIPT_TIMEOUT + MAX_RECEIPT_DELAY < WITHDRAWAL_TIMEOUT);
    assert!(QUORUM_TIMEOUT < RECOVERY_DELAY);
    assert!(MINIMUM_LEASE + VERSION_INTERVAL < HELD_VERSION_COUNT as Micros * VERSION_INTERVAL);
    assert!(VERSION_INTERVAL + 3 * VERSION_RECEIPT_TIMEOUT < WITHDRAWAL_TIMEOUT);
};
