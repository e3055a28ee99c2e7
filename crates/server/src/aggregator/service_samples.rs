//! Samples every member once a second for the service history.

use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use nilhaven_api::Month;
use nilhaven_protocol::time::MILLISECOND;
use tokio::time::MissedTickBehavior;

use super::node::Node;
use super::service_history::{Presence, Sample, ServiceHistory};
use crate::clock::{read_clocks, read_monotonic};

/// A crash loses the samples of this many seconds.
const SAVE_INTERVAL_S: u64 = 60;
/// After this node's own start, pause or isolation, members get this long to reconnect.
const RECONNECTION_TIME_S: u64 = 5;

pub(super) fn read_current_month() -> Month {
    let time = Timestamp::from_millisecond(read_clocks().unix_ms as i64);
    time.unwrap_or(Timestamp::MAX).into()
}

impl Node {
    /// Runs `operation` on a thread that may block.
    pub(super) async fn use_service_history<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut ServiceHistory) -> T + Send + 'static,
    ) -> T {
        let history = Arc::clone(&self.service_history);
        let task = tokio::task::spawn_blocking(move || operation(&mut history.lock()));
        task.await.expect("the operation does not panic")
    }

    /// Samples and saves periodically until `shutdown` ends, and saves once more then.
    pub(super) async fn sample_service_until(&self, shutdown: impl Future<Output = ()>) {
        tokio::select! {
            () = self.sample_service_repeatedly() => {}
            () = shutdown => {}
        }
        self.save_service_samples().await;
    }

    async fn sample_service_repeatedly(&self) {
        let mut interval = tokio::time::interval(Duration::from_secs(1));
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut healthy_s = 0;
        for elapsed_s in 1.. {
            let was_paused = interval.tick().await.elapsed() > interval.period();
            let has_quorum =
                (self.driver.lock_node().get_coordinator()).is_coordinating(read_monotonic());
            healthy_s = if has_quorum && !was_paused {
                healthy_s + 1
            } else {
                0
            };
            if healthy_s > RECONNECTION_TIME_S {
                let (month, samples) = (read_current_month(), self.sample_members());
                (self.use_service_history(move |history| history.add_samples(month, samples)))
                    .await;
            }
            if elapsed_s % SAVE_INTERVAL_S == 0 {
                self.save_service_samples().await;
            }
        }
    }

    async fn save_service_samples(&self) {
        if let Err(error) = self.use_service_history(ServiceHistory::save_samples).await {
            tracing::error!(%error, "cannot save the members' service history");
        }
    }

    fn sample_members(&self) -> Vec<Sample> {
        let (versions, now) = (self.manifests.get_versions(), read_monotonic());
        let availability = self.read_availability(versions.get_newest());
        let members = versions.get_newest().manifest.members.iter().enumerate();
        // No verdict counts a staged member, so it is never missing from one.
        let samples = members
            .filter(|(_, member)| !member.is_staged)
            .map(|(index, member)| {
                let health =
                    (self.driver.lock_node().get_coordinator()).get_member_health(member.id, now);
                let presence = if availability.live.contains(index) {
                    Presence::Live
                } else if availability.is_covered(index) {
                    Presence::Covered
                } else {
                    Presence::Missing
                };
                Sample {
                    name: member.name.clone(),
                    presence,
                    response_ms: health.response_time.map(|time| time.div_ceil(MILLISECOND)),
                }
            });
        samples.collect()
    }
}
