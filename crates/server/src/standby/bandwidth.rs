//! Measures an aggregator node's query traffic, to which its relay yields.

use std::sync::{Arc, OnceLock};

use nilhaven_publishing::StandbyAggregator;
use nilhaven_publishing::timing::{MILLISECOND, Micros, SECOND};
use nilhaven_transport::Endpoint;

const MEASUREMENT_INTERVAL: Micros = 250 * MILLISECOND;

pub struct BandwidthMonitor {
    total_bytes_per_s: u64,
    query_endpoint: Arc<OnceLock<Endpoint>>,
    measured_at: Option<Micros>,
    query_bytes: u64,
}

impl BandwidthMonitor {
    /// There are no queries until `query_endpoint` is set.
    pub fn new(total_bytes_per_s: u64, query_endpoint: Arc<OnceLock<Endpoint>>) -> Self {
        Self {
            total_bytes_per_s,
            query_endpoint,
            measured_at: None,
            query_bytes: 0,
        }
    }

    /// Updates the budget and the metrics of `relay`, if a measurement is due.
    pub fn update_budget(&mut self, relay: &mut StandbyAggregator, now: Micros) {
        let elapsed = self.measured_at.map_or(SECOND, |time| now - time);
        if elapsed < MEASUREMENT_INTERVAL {
            return;
        }
        let counts = self.query_endpoint.get().map(Endpoint::get_byte_counts);
        let query_bytes =
            counts.map_or(0, |counts| counts.external_sent + counts.external_received);
        let query_bytes_per_s = (query_bytes - self.query_bytes) * SECOND / elapsed;
        (self.measured_at, self.query_bytes) = (Some(now), query_bytes);
        relay.set_bandwidth(self.total_bytes_per_s, query_bytes_per_s, now);
        metrics::gauge!("nilhaven_standby_queued_bytes").set(relay.get_queued_bytes() as f64);
        metrics::counter!("nilhaven_standby_dropped_payloads_total")
            .absolute(relay.get_dropped_count());
    }
}
