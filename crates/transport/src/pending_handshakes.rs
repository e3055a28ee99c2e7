//! Limits the accepted connections whose peers have not yet authenticated.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A full table closes a connection instead of waiting for one, so silent clients delay no peer.
pub(crate) struct PendingHandshakes {
    capacity: usize,
    /// By source and then by sequence number. No inner map is empty.
    senders: Mutex<HashMap<IpAddr, BTreeMap<u64, oneshot::Sender<()>>>>,
}

/// A connection's entry, which is removed when this is dropped.
pub(crate) struct HandshakeSlot {
    table: Arc<PendingHandshakes>,
    source: IpAddr,
    sequence: u64,
    eviction: oneshot::Receiver<()>,
}

impl PendingHandshakes {
    pub(crate) fn new(capacity: usize) -> Arc<Self> {
        let senders = Mutex::default();
        Arc::new(Self { capacity, senders })
    }

    /// If the table is full, evicts the oldest connection of the source that has the most.
    pub(crate) fn insert_connection(
        self: &Arc<Self>,
        address: IpAddr,
        sequence: u64,
    ) -> HandshakeSlot {
        // One host usually has a whole /64.
        let source = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let (sender, eviction) = oneshot::channel();
        let mut senders = self.senders.lock();
        senders.entry(source).or_default().insert(sequence, sender);
        if senders.values().map(BTreeMap::len).sum::<usize>() > self.capacity {
            let largest = (senders.values_mut()).max_by_key(|connections| {
                (
                    connections.len(),
                    std::cmp::Reverse(connections.keys().next().copied()),
                )
            });
            drop(largest.and_then(BTreeMap::pop_first));
            senders.retain(|_, connections| !connections.is_empty());
        }
        HandshakeSlot {
            table: self.clone(),
            source,
            sequence,
            eviction,
        }
    }
}

impl HandshakeSlot {
    /// Returns the result of `step`, or `None` after an eviction, which ends the slot's use.
    pub(crate) async fn run_step<T>(&mut self, step: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = &mut self.eviction => None,
            result = step => Some(result),
        }
    }
}

impl Drop for HandshakeSlot {
    fn drop(&mut self) {
        let mut senders = self.table.senders.lock();
        if let Some(connections) = senders.get_mut(&self.source) {
            connections.remove(&self.sequence);
            if connections.is_empty() {
                senders.remove(&self.source);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn busiest_source_evicts_only_its_own_oldest_connections() {
        let table = PendingHandshakes::new(3);
        let addresses = [
            "192.0.2.1",
            "2001:db8::1",
            "2001:db8::2",
            "2001:db8::3",
            "2001:db8::4",
        ];
        let insert = |(sequence, address): (_, &str)| {
            table.insert_connection(address.parse().unwrap(), sequence)
        };
        let slots = Vec::from_iter((0..).zip(addresses).map(insert));
        for (mut slot, is_kept) in slots.into_iter().zip([true, false, false, true, true]) {
            assert_eq!(slot.run_step(async {}).await.is_some(), is_kept);
        }
        assert!(table.senders.lock().is_empty());
    }
}
