//! Replica health and hedging: a gateway neither asks nor awaits a node that is down or stalled.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::connection::{Connection, Dialer};

const REDIAL_INTERVAL: Duration = Duration::from_millis(500);
/// A timeout causes a new handshake, so a short one would add load to an overloaded machine.
const PROBE_TIMEOUT: Duration = Duration::from_secs(60);

/// A gateway's link to one node.
pub struct Link {
    /// `None` while the node is down or stalled.
    available_connection: Mutex<Option<Arc<Connection>>>,
    probe_request: Notify,
    hedge_timeout: Duration,
}

impl Link {
    pub fn start(dialer: Dialer, hedge_timeout: Duration) -> Arc<Self> {
        let link = Arc::new(Self {
            available_connection: Mutex::default(),
            probe_request: Notify::new(),
            hedge_timeout,
        });
        tokio::spawn(link.clone().maintain_connection(dialer));
        link
    }

    pub fn is_available(&self) -> bool {
        self.available_connection.lock().is_some()
    }

    /// A probe passes through the scorer, so its response marks the end of a stall.
    async fn maintain_connection(self: Arc<Self>, dialer: Dialer) {
        loop {
            if let Ok(connection) = dialer.open_connection().await.map(Arc::new) {
                while let Ok(Some(_)) =
                    timeout(PROBE_TIMEOUT, connection.request_levels(Bytes::new())).await
                {
                    *self.available_connection.lock() = Some(connection.clone());
                    self.probe_request.notified().await;
                }
            }
            sleep(REDIAL_INTERVAL).await;
        }
    }

    fn mark_unavailable(&self) {
        if self.available_connection.lock().take().is_some() {
            self.probe_request.notify_one();
        }
    }
}

/// Asks one available replica, and the next whenever the last one fails or is overdue.
/// Returns the first response, or `None` when no replica is left.
pub async fn request_member_levels(replicas: &[Arc<Link>], hashes: &Bytes) -> Option<Bytes> {
    let mut calls = FuturesUnordered::new();
    for link in replicas {
        let Some(connection) = link.available_connection.lock().clone() else {
            continue;
        };
        calls.push(async move { connection.request_levels(hashes.clone()).await });
        if let Ok(Some(Some(levels))) = timeout(link.hedge_timeout, calls.next()).await {
            return Some(levels);
        }
        link.mark_unavailable();
    }
    None
}
