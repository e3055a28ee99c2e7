//! Keeps the start of the fresh window in the member's replicated store.
//!
//! Aggregators know an outage's start only in memory. Without this record, a restart of all of them
//! would hide the reports filed earlier in the outage (`journal/promise-check.md`).

use crate::clock::read_monotonic;
use nilhaven_store::Store;
use tokio::task::JoinHandle;

use crate::member::exchange::Exchange;

/// Rounding to whole seconds and the nodes' different views move the start by up to this much.
const TOLERANCE_S: u32 = 2;

/// Writes the start when it changes, one write at a time.
#[derive(Default)]
pub struct FreshStartRecorder {
    write: Option<JoinHandle<()>>,
}

impl FreshStartRecorder {
    /// Starts a write if the record is outdated. The next call repeats one that has failed.
    pub fn record_change(&mut self, exchange: &Exchange, store: &Store) {
        if self
            .write
            .as_ref()
            .is_some_and(|write| !write.is_finished())
        {
            return;
        }
        let window = exchange.read_gateway(|gateway| gateway.get_fresh_window(read_monotonic()));
        let (Some(window), Ok(store_time_s), Ok(recorded_s)) =
            (window, store.get_store_time_s(), store.get_fresh_start_s())
        else {
            return;
        };
        let start_s = window
            .extend_to(recorded_s, store_time_s)
            .get_start_s(store_time_s);
        let is_outdated = match (recorded_s, start_s) {
            (Some(recorded_s), Some(start_s)) => recorded_s.abs_diff(start_s) > TOLERANCE_S,
            _ => recorded_s != start_s,
        };
        if is_outdated {
            let store = store.clone();
            self.write = Some(tokio::spawn(async move {
                if let Err(error) = store.set_fresh_start_s(start_s).await {
                    tracing::debug!(%error, "cannot record the start of the fresh window");
                }
            }));
        }
    }
}
