//! Measures an aggregator node's links, disk and members for its fault detector.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use nilhaven_api::FaultCause;
use nilhaven_protocol::aggregator::MemberHealth;
use nilhaven_protocol::time::{MILLISECOND, Micros};

use super::node::Node;
use crate::clock::read_monotonic;
use crate::faults::{
    MAX_ROUND_TRIP, SAMPLE_INTERVAL, describe_own_slow_links, describe_slow_aggregators,
    format_time,
};

/// A vote waits for the sync in progress and then for its own, so this costs a query up to 50 ms.
const MAX_SYNC_TIME: Micros = 25 * MILLISECOND;

impl Node {
    /// Samples every condition for ever.
    pub async fn detect_faults(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            self.sample_disk();
            let link_faults = self.driver.network.get_endpoint().take_link_faults();
            (self.faults.lock()).add_link_samples(&[link_faults], read_monotonic());
            self.sample_peers_and_members();
        }
    }

    fn sample_disk(&self) {
        let reader = self.disk.lock().reader.clone();
        let Some(time) = reader.and_then(|reader| reader.take_sync_time()) else {
            return;
        };
        let time = time.as_micros() as Micros;
        let detail = (time > MAX_SYNC_TIME).then(|| {
            format!(
                "the disk is slow: a sync of the decision log takes {}, over the limit of {}, and every verdict waits for one; move data_dir to a faster disk",
                format_time(time),
                format_time(MAX_SYNC_TIME)
            )
        });
        self.faults
            .lock()
            .add_sample(FaultCause::DiskSlow, None, detail, read_monotonic());
    }

    fn sample_peers_and_members(&self) {
        let (versions, now) = (self.manifests.get_versions(), read_monotonic());
        let manifest = &versions.get_newest().manifest;
        let state = self.driver.lock_node();
        let coordinator = state.get_coordinator();
        let is_coordinating = coordinator.is_coordinating(now);
        let members = Vec::from_iter(
            (manifest.members.iter().filter(|member| !member.is_staged))
                .map(|member| (member, coordinator.get_member_health(member.id, now))),
        );
        let peers = Vec::from_iter((0..).zip(&manifest.aggregators).filter_map(
            |(aggregator, entry)| {
                Some((
                    entry.name.clone(),
                    coordinator.get_peer_health(aggregator, now)?.0,
                ))
            },
        ));
        drop(state);

        let mut round_trips =
            Vec::from_iter(members.iter().filter_map(|(_, health)| health.round_trip));
        round_trips.sort_unstable();
        let median = round_trips.get(round_trips.len().saturating_sub(1) / 2);
        let own_round_trip = median.copied().filter(|&time| time > MAX_ROUND_TRIP);
        // Slow links of this node make every peer and every member look slow.
        let can_judge_others = own_round_trip.is_none();
        let has_batches = self.has_finished_batch.swap(false, Ordering::Relaxed);
        let mut detector = self.faults.lock();
        detector.add_sample(
            FaultCause::OwnLinksSlow,
            None,
            own_round_trip.map(describe_own_slow_links),
            now,
        );
        let detail = describe_slow_aggregators(&peers, self.position.get_threshold());
        detector.add_sample(
            FaultCause::AggregatorsSlow,
            None,
            detail.filter(|_| can_judge_others),
            now,
        );
        for (member, health) in members {
            let name = &*member.name;
            let mut add_sample = |cause, detail: Option<String>| {
                let detail = detail.map(|detail| format!("member {name} {detail}"));
                detector.add_sample(cause, Some(name), detail, now);
            };
            // Without a quorum, members stop answering and no table counts.
            add_sample(
                FaultCause::MemberMissing,
                describe_missing_member(&health)
                    .filter(|_| is_coordinating && !self.standby.is_covered(member.id)),
            );
            let slow_round_trip = health.round_trip.filter(|&time| time > MAX_ROUND_TRIP);
            let detail = slow_round_trip.filter(|_| can_judge_others).map(|time| {
                format!(
                    "has slow links: its round trip takes {}, over the limit of {}",
                    format_time(time),
                    format_time(MAX_ROUND_TRIP)
                )
            });
            add_sample(FaultCause::MemberLinksSlow, detail);
            if has_batches {
                let detail = describe_late_member(&health)
                    .filter(|_| can_judge_others && slow_round_trip.is_none());
                add_sample(FaultCause::MemberLate, detail);
            }
        }
    }
}

fn describe_missing_member(health: &MemberHealth) -> Option<String> {
    health.outage.is_some().then(|| {
        let state = match health.linked_node_count {
            0 => "has not started or cannot connect",
            _ => "has no ready node",
        };
        format!("{state}, and no holder covers it, so every verdict is incomplete")
    })
}

fn describe_late_member(health: &MemberHealth) -> Option<String> {
    let round_trip = format_time(health.round_trip?);
    match health.response_time {
        Some(_) if !health.is_slow => None,
        Some(time) => Some(format!(
            "answers late: a batch takes {}, and its round trip only {round_trip}",
            format_time(time)
        )),
        None => Some(format!(
            "answers late: a batch is overdue, and its round trip takes only {round_trip}"
        )),
    }
}
