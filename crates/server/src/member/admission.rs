//! Feeds the gateway's admission limit with this node's own queueing time.

use crate::clock::read_monotonic;
use crate::get_busy_time;
use nilhaven_protocol::member::Admission;
use nilhaven_protocol::time::{MILLISECOND, Micros};
use nilhaven_protocol::tuning::Tuning;
use parking_lot::Mutex;

/// The limit on the node's queries in flight.
pub struct AdmissionControl(Mutex<Admission>);

/// Held by an admitted query.
pub struct Permit<'a> {
    control: &'a AdmissionControl,
    received_at: Micros,
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.control
            .0
            .lock()
            .release(self.received_at, read_monotonic());
    }
}

impl AdmissionControl {
    pub fn new(tuning: &Tuning) -> Self {
        Self(Mutex::new(Admission::new(
            Micros::from(tuning.queue_target_ms) * MILLISECOND,
        )))
    }

    /// Returns a permit, or `None` if the query must be refused as overloaded.
    pub fn try_admit(
        &self,
        aggregator_queue_time: Micros,
        received_at: Micros,
    ) -> Option<Permit<'_>> {
        let now = read_monotonic();
        let queue_time = aggregator_queue_time.max(get_busy_time(now));
        let is_admitted = self.0.lock().try_admit(queue_time, now);
        is_admitted.then(|| Permit {
            control: self,
            received_at,
        })
    }
}
