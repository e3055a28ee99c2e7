//! Restarts of relays while another one is missing.

use nilhaven_publishing::timing::SECOND;
use nilhaven_publishing::{DiskEvidence, Readiness};

use crate::cluster::*;
use crate::faults::restart_with_stale_holders;

fn start_without_owner_and_last_relay() -> Cluster {
    let mut cluster = Cluster::start(1);
    cluster.write_level(0, 4, false);
    cluster.run_until(2 * SECOND, Cluster::is_acknowledged);
    cluster.kill_nodes(&[list_nodes(OWNER), vec![get_relay(4)]].concat());
    cluster
}

#[test]
fn rolling_restart_that_waits_for_readiness_needs_no_attestation() {
    let mut cluster = start_without_owner_and_last_relay();
    for relay in (0..4).map(get_relay) {
        cluster.disks.remove(&relay);
        cluster.restart_nodes(&[relay]);
        cluster.run_until(3 * SECOND, |cluster| {
            cluster.get_readiness(relay) == Some(Readiness::Ready)
        });
        assert!(cluster.is_covered());
    }
}

#[test]
fn relays_wait_until_a_majority_is_recovered_or_attested() {
    let mut cluster = start_without_owner_and_last_relay();
    let restarted = [get_relay(0), get_relay(1)];
    cluster.restart_nodes(&restarted);
    cluster.run_for(10 * SECOND);
    let expected = Readiness::Waiting {
        missing_relays: 0b10000,
        unattested_relays: 0b00011,
    };
    assert_eq!(cluster.get_readiness(restarted[0]), Some(expected));
    assert_eq!(
        cluster.get_readiness(get_relay(2)),
        Some(Readiness::Isolated)
    );

    cluster.attested_relays.insert(restarted[0]);
    cluster.restart_nodes(&restarted);
    cluster.run_until(4 * SECOND, |cluster| {
        let is_ready = |&relay| cluster.get_readiness(relay) == Some(Readiness::Ready);
        cluster.is_covered() && restarted.iter().all(is_ready)
    });
}

/// Relay 2 is paused, so an attested majority includes relay 0 or 1.
fn attest_first_relay_with_stale_holders(old_disk_count: u8) {
    let mut cluster = restart_with_stale_holders(old_disk_count);
    cluster.attested_relays.extend([0, 3, 4].map(get_relay));
    cluster.restart_nodes(&list_aggregators());
    cluster.pause_node(get_relay(2), 20 * SECOND);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_readiness(get_relay(3)), Some(Readiness::Ready));
    assert_eq!(cluster.count_planned_nodes(get_relay(3)), Some(0));
}

#[test]
fn attested_relays_do_not_revive_a_stale_version() {
    attest_first_relay_with_stale_holders(0);
}

/// The positive control.
#[test]
#[should_panic(expected = "lacks the write")]
fn attestation_of_an_old_disk_revives_a_stale_version() {
    attest_first_relay_with_stale_holders(2);
}

#[test]
fn relay_confirms_no_minimum_until_its_run_is_recorded() {
    let mut cluster = Cluster::start(2);
    for is_run_recorded in [false, true] {
        for relay in (0..3).map(get_relay) {
            cluster
                .get_aggregator(relay)
                .set_disk_evidence(DiskEvidence {
                    is_run_recorded,
                    is_attested: false,
                });
        }
        cluster.write_level(0, 1, false);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.is_acknowledged(), is_run_recorded);
    }
}
