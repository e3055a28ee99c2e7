//! Stops a stale node, by the tags that its member keeps in every committee: its *fence*.
//!
//! An accepted loss or a revocation is acknowledged once its tag is stored. A read of the fence returns
//! every stored tag, and is a lease: without one the node answers no lookup, and it trusts API tokens
//! only if its siblings cannot have revoked one.

pub(crate) mod facts;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::sync::watch;

use self::facts::Facts;
use crate::clock::get_boot_time_ms;
use crate::lease::LEASE_DURATION;
use crate::node::Node;
use crate::store::Store;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The end of the lease in a store without a fence.
const UNLIMITED_MS: u64 = u64::MAX;

/// A keyed hash of one fact about the member.
pub type FenceTag = [u8; 8];

/// Adds tags to the member's fence without waiting, and returns whether all of them are stored.
pub type FenceWriter = Arc<dyn Fn(&[FenceTag]) -> bool + Send + Sync>;

pub(crate) struct Fence {
    writer: OnceLock<FenceWriter>,
    pub facts: watch::Sender<Facts>,
    /// [`Facts::is_check_outdated`], for lookups.
    is_check_outdated: AtomicBool,
    /// In boot time, and 0 before the first read.
    lease_end_ms: AtomicU64,
}

impl Default for Fence {
    fn default() -> Self {
        Self {
            writer: OnceLock::new(),
            facts: watch::Sender::default(),
            is_check_outdated: false.into(),
            lease_end_ms: UNLIMITED_MS.into(),
        }
    }
}

impl Fence {
    /// Returns whether the node has applied every tag that was stored [`LEASE_DURATION`] ago.
    pub(crate) fn has_lease(&self) -> bool {
        get_boot_time_ms() < self.lease_end_ms.load(Ordering::Acquire)
    }

    pub(crate) fn is_check_outdated(&self) -> bool {
        self.is_check_outdated.load(Ordering::Acquire)
    }

    pub(crate) fn get_newest_history(&self) -> u64 {
        self.facts.borrow().get_newest_history()
    }

    pub(crate) fn has_been_read(&self) -> bool {
        self.lease_end_ms.load(Ordering::Acquire) > 0
    }

    pub(crate) async fn wait_for_first_read(&self) {
        poll_until(|| self.has_been_read()).await;
    }

    pub(crate) async fn wait_for_lease(&self) {
        poll_until(|| self.has_lease()).await;
    }

    pub(crate) async fn wait_for_recheck(&self) {
        poll_until(|| !self.is_check_outdated()).await;
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.writer.get().is_some() || self.lease_end_ms.load(Ordering::Acquire) != UNLIMITED_MS
    }

    /// Adds `tags`, and returns whether they are stored.
    pub(crate) fn store_tags(&self, tags: &[FenceTag]) -> bool {
        match self.writer.get() {
            Some(writer) => writer(tags),
            None => !self.is_enabled(),
        }
    }

    /// Waits until a check has passed with a witness of `history`, and the end of each earlier one is stored.
    pub(crate) async fn wait_for_history(&self, history: u64) {
        poll_until(|| {
            let facts = self.facts.borrow().clone();
            facts.get_newest_history() == history
                && !facts.is_check_outdated()
                && self.store_tags(&facts.list_history_tags())
        })
        .await;
    }
}

pub(crate) async fn poll_until(condition: impl Fn() -> bool) {
    while !condition() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Changes the facts, and applies them to lookups and API tokens before it returns.
pub(crate) fn update_facts(node: &Node, update: impl FnOnce(&mut Facts)) {
    let fence = &node.history.fence;
    fence.facts.send_if_modified(|facts| {
        let previous = facts.clone();
        update(facts);
        if *facts == previous {
            return false;
        }
        (fence.is_check_outdated).store(facts.is_check_outdated(), Ordering::Release);
        node.api_tokens.set_facts(facts.clone());
        if facts.is_check_outdated() {
            node.history.request_recheck();
        }
        true
    });
}

/// Keeps a tag in the fence for each ended history and each revocation that the node knows of. Every node
/// does so, so a tag needs no leader, and returns to a committee that has lost it.
pub(crate) async fn write_known_tags(node: &Node) {
    let fence = &node.history.fence;
    loop {
        node.api_tokens.tag_changes.notified().await;
        let (facts, table) = (fence.facts.borrow().clone(), node.api_tokens.get_table());
        let mut tags = facts.list_history_tags();
        let revoked = table.list_revoked();
        tags.extend(revoked.map(|(hash, _)| facts.compute_revocation_tag(hash)));
        fence.store_tags(&tags);
    }
}

impl Store {
    /// Makes lookups and the history check depend on [`Self::record_fence_read`]. Call it before
    /// [`Self::set_witness_source`], with a `secret` that all nodes of the member share for ever.
    pub fn enable_fence(&self, secret: [u8; 32]) {
        let node = &self.inner.node;
        node.history.fence.lease_end_ms.store(0, Ordering::Release);
        update_facts(node, |facts| *facts = Facts::new(secret));
    }

    /// Sets where tags are written. Later calls are ignored.
    pub fn set_fence_writer(&self, writer: FenceWriter) {
        let _ = self.inner.node.history.fence.writer.set(writer);
        self.inner.node.api_tokens.tag_changes.notify_one();
    }

    /// Applies the tags that the aggregators have. Those that the member has not written have no effect.
    pub fn set_fence_tags(&self, tags: BTreeSet<FenceTag>) {
        update_facts(&self.inner.node, |facts| facts.set_tags(tags));
    }

    /// Records that [`Self::set_fence_tags`] has had every tag that was stored `measure_age()` ago.
    pub fn record_fence_read(&self, measure_age: impl FnOnce() -> Duration) {
        // In this order, a pause between the two readings shortens the lease.
        let now_ms = get_boot_time_ms();
        if let Some(remaining) = LEASE_DURATION.checked_sub(measure_age()) {
            let lease_end_ms = &self.inner.node.history.fence.lease_end_ms;
            lease_end_ms.fetch_max(now_ms + remaining.as_millis() as u64, Ordering::AcqRel);
            // The next process would find an earlier generation, and so wait for its own read.
            if let Err(error) = self.inner.node.directory.attestor.record_fence_read() {
                tracing::warn!(%error, "cannot record a read of the fence");
            }
        }
    }

    /// Returns why the fence stops this node's lookups, if it does. It takes no lock.
    pub fn check_fence(&self) -> Result<(), FenceError> {
        let fence = &self.inner.node.history.fence;
        if !fence.has_lease() {
            Err(FenceError::NoLease)
        } else if fence.is_check_outdated() {
            Err(FenceError::LaterHistory)
        } else {
            Ok(())
        }
    }
}

/// Why a node cannot rule out that other machines have replaced it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FenceError {
    /// No read of the fence is recent enough.
    #[error(
        "no majority of the aggregators in any committee has confirmed in the last 3 s that this \
         member has not been restored on other machines; check the links to them, and that they are ready"
    )]
    NoLease,
    /// A history has started since the node's last history check.
    #[error(
        "this member has accepted a loss, and a majority of the aggregators in committee 0 has not \
         confirmed this node's data since; stop this node if the member was restored on other machines"
    )]
    LaterHistory,
}
