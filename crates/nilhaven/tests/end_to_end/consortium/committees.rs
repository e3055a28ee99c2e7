//! Adding a committee under query load.

use nilhaven_cluster::{AggregatorInfo, PortReservation};
use nilhaven_manifest::RoutingEntry;
use nilhaven_setup::{ManifestChanges, local::LocalConsortium};

use super::load::{report_at_every_member, run_under_load};
use super::{Operators, list_nodes};
use crate::harness::{Api, BackgroundProcess, TestCluster, build_query, wait_until};

/// The running nodes `a0-1`, `a1-1` and `a2-1`.
struct SecondCommittee {
    api: Api,
    operators: Operators,
    _processes: Vec<BackgroundProcess>,
    _ports: PortReservation,
}

impl SecondCommittee {
    /// Publishes the committee's addresses and starts its nodes, with no routing entry yet.
    fn start(cluster: &TestCluster) -> Self {
        let operators = Operators::for_cluster(cluster);
        let ports = PortReservation::choose_range(6).unwrap();
        let genesis = cluster.processes.get_prepared().consortium.get_manifest();
        for (port, entry) in (ports.base_port..).zip(&genesis.manifest().aggregators) {
            let arguments = format!(
                "org set-addresses --address {} --address 127.0.0.1:{port}",
                entry.addresses[0]
            );
            operators.run_command(&entry.name, &arguments);
        }
        operators.change_manifest(cluster, "--update a0,a1,a2", &[], &list_nodes(cluster));
        let (mut file, mut processes) = (cluster.file.clone(), Vec::new());
        for (http_port, name) in (ports.base_port + 3..).zip(["a0", "a1", "a2"]) {
            operators.run_command(name, "manifest accept");
            let (process, node, api_token) = operators.start_node(name, 1, http_port, "");
            processes.push(process);
            file.aggregators.push(AggregatorInfo { node, api_token });
        }
        let api = Api::new(file);
        assert_eq!(
            api.send_until_available("a0-1", "GET", "/readyz", "")
                .status,
            200
        );
        Self {
            api,
            operators,
            _processes: processes,
            _ports: ports,
        }
    }

    /// Routes query IDs from `from_ms` on to both committees. The commands require a minute of
    /// notice, so the version is signed and sent directly.
    fn publish_routing(&self, from_ms: u64) {
        let changes = ManifestChanges {
            add_routing: Some(RoutingEntry {
                from_ms,
                committee_count: 2,
            }),
            ..ManifestChanges::default()
        };
        let mut consortium = LocalConsortium::open(&self.operators.root).unwrap();
        let file = consortium.sign_successor(&changes).unwrap().to_bytes();
        let receipt = self
            .api
            .send("a1", "PUT", "/v1/manifest", str::from_utf8(&file).unwrap());
        assert_eq!(receipt.status, 200, "{receipt:?}");
    }

    fn list_decisions(&self, from_ms: u64, to_ms: u64) -> String {
        let path = format!("/v1/decisions?from_ms={from_ms}&to_ms={to_ms}");
        self.api.send("a0-1", "GET", &path, "").text
    }

    fn wait_for_verdicts(&self, from_ms: u64) {
        wait_until("10 verdicts of the second committee", || {
            let decisions = self.list_decisions(from_ms, from_ms + 600_000);
            (decisions.matches(r#""digest":""#).count() >= 10)
                .then_some(())
                .ok_or(decisions)
        });
    }
}

fn get_unix_ms() -> u64 {
    jiff::Timestamp::now().as_millisecond() as u64
}

#[test]
fn a_second_committee_takes_new_query_ids_and_old_ones_keep_their_answers() {
    let cluster = TestCluster::start();
    report_at_every_member(&cluster);
    let mut second = None;
    run_under_load(&cluster, || {
        let second = second.insert(SecondCommittee::start(&cluster));
        let from_ms = get_unix_ms() + 8000;
        second.publish_routing(from_ms);
        second.wait_for_verdicts(from_ms);
        assert_eq!(second.list_decisions(from_ms - 60_000, from_ms), "");
    });
}

#[test]
fn query_ids_that_move_after_they_were_opened_keep_their_answers() {
    const DEVICE: &str = "reported-later";
    let cluster = TestCluster::start();
    report_at_every_member(&cluster);
    let from_ms = get_unix_ms();
    let queries = [(); 40].map(|()| build_query(&[DEVICE]));
    let answers = queries
        .each_ref()
        .map(|query| cluster.query_until_final("m01-0", query).text);
    // A second opening of any of these IDs would now give another body.
    cluster.save_report("m02-0", "case-2", &[DEVICE]);
    cluster.wait_for_flags("m01-0", DEVICE, 6, 1);

    let mut second = None;
    run_under_load(&cluster, || {
        let second = second.insert(SecondCommittee::start(&cluster));
        second.publish_routing(from_ms);
        second.wait_for_verdicts(get_unix_ms());
    });

    let decisions = second
        .as_ref()
        .unwrap()
        .list_decisions(from_ms, get_unix_ms());
    let has_moved =
        |query: &serde_json::Value| decisions.contains(query["query_id"].as_str().unwrap());
    for (query, answer) in queries.iter().zip(answers) {
        assert_eq!(cluster.query_until_final("m01-1", query).text, answer);
    }
    assert!(queries.iter().any(has_moved), "{decisions}");
}
