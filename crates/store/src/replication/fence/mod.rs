//! Stops a stale node, by the tags that its member keeps in every committee: its *fence*.
//!
//! An accepted loss or a revocation is acknowledged once its tag is stored. A read of the fence returns
//! every stored tag, and is a lease: without one the node answers no lookup, and it trusts API tokens
//! only if its siblings cannot have revoked one.

pub(crate) mod facts;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::watch;

use self::facts::Facts;
use crate::replication::host::{Host, SharedHost};
use crate::replication::node::Node;
use crate::types::clock::get_boot_time_ms;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The end of the lease in a store without a fence.
const UNLIMITED_MS: u64 = u64::MAX;

/// A keyed hash of one fact about the member.
pub type FenceTag = [u8; 8];

pub(crate) struct Fence {
    host: SharedHost,
    pub facts: watch::Sender<Facts>,
    /// [`Facts::is_check_outdated`], for lookups.
    is_check_outdated: AtomicBool,
    /// In boot time, and 0 before the first read.
    pub lease_end_ms: AtomicU64,
}

impl Fence {
    pub(crate) fn new(host: SharedHost) -> Self {
        Self {
            host,
            facts: watch::Sender::default(),
            is_check_outdated: false.into(),
            lease_end_ms: UNLIMITED_MS.into(),
        }
    }

    fn find_writer(&self) -> Option<&dyn Host> {
        (self.host.get().map(|host| &**host)).filter(|host| host.has_fence())
    }

    /// Returns whether the node has applied every tag that was stored [`crate::LEASE_DURATION`] ago.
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
        self.find_writer().is_some() || self.lease_end_ms.load(Ordering::Acquire) != UNLIMITED_MS
    }

    /// Adds `tags`, and returns whether they are stored.
    pub(crate) fn store_tags(&self, tags: &[FenceTag]) -> bool {
        match self.find_writer() {
            Some(writer) => writer.store_fence_tags(tags),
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
