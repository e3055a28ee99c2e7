//! The store's interface to its member's [fence](crate::replication::fence).

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crate::api::store::Store;
use crate::replication::fence::facts::Facts;
use crate::replication::fence::{FenceTag, update_facts};
use crate::replication::lease::LEASE_DURATION;
use crate::types::clock::get_boot_time_ms;

impl Store {
    /// Makes lookups and the history check depend on [`Self::record_fence_read`]. Call it before
    /// [`Self::set_host`], with a `secret` that all nodes of the member share for ever.
    pub fn enable_fence(&self, secret: [u8; 32]) {
        let node = &self.inner.node;
        node.history.fence.lease_end_ms.store(0, Ordering::Release);
        update_facts(node, |facts| *facts = Facts::new(secret));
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
