//! Frames that decode but carry nonsense, sent to running state machines.

use nilhaven_manifest::NodeId;
use nilhaven_protocol::time::{MILLISECOND, SECOND};
use nilhaven_protocol::timing::QUERY_DEADLINE;
use nilhaven_simulator::{Cluster, DiskFault, Mode, Request, Scenario};

const QUERY_COUNT: u16 = 30;

#[test]
fn no_node_panics_and_every_query_ends_while_frames_are_corrupted() {
    let scenario = Scenario {
        mode: Mode::System,
        aggregator_count: 3,
        committee_count: 1,
        retention_s: 3600,
    };
    for seed in 0..200 {
        let mut cluster = Cluster::new(scenario, seed);
        cluster.run_for(3 * SECOND / 2);
        cluster.corrupt_frames(0.1);
        let unix_ms = cluster.get_unix_ms();
        for serial in 0..QUERY_COUNT {
            if serial == 10 {
                let node = NodeId::Aggregator {
                    aggregator: 2,
                    committee: 0,
                };
                cluster.restart_node(node, DiskFault::Replaced);
            }
            // The last ten are retries.
            cluster.submit_request(Request::new(0, unix_ms, serial % 20), (serial % 2) as u8);
            cluster.run_for(30 * MILLISECOND);
        }
        cluster.run_for(QUERY_DEADLINE);
        assert_eq!(
            cluster.answers.len(),
            usize::from(QUERY_COUNT),
            "seed {seed}"
        );
    }
}
