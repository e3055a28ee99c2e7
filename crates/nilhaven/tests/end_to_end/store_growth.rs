//! A member that grows from 3 to 5 nodes, and drains one, under queries and reports.

use std::fs::File;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use nilhaven_cluster::{NodeInfo, PortReservation};
use nilhaven_config::{HttpSection, MemberConfig, StorePeer, StoreSection};
use rustix::process::Signal;

use crate::consortium::load::{report_at_every_member, run_under_load};
use crate::harness::{
    Api, BackgroundProcess, TestCluster, build_command, build_report, wait_until,
};

/// Starts a further node of the member that `template` configures.
fn start_new_node(
    cluster: &TestCluster,
    template: &MemberConfig,
    peer: &StorePeer,
    http_port: u16,
) -> (BackgroundProcess, NodeInfo) {
    let prepared = cluster.processes.get_prepared();
    let name = format!("m02-{}", peer.node);
    let directory = prepared.spec.directory.join("nodes").join(&name);
    let listen = SocketAddr::from(([127, 0, 0, 1], http_port));
    let http = HttpSection {
        listen,
        ..template.http.clone()
    };
    let store = StoreSection {
        listen: peer.address.parse().unwrap(),
        ..template.store.clone()
    };
    let config = MemberConfig {
        scorer: template.scorer.clone(),
        ..MemberConfig::new(template.member, peer.node, "data".into(), http, store)
    };
    prepared
        .consortium
        .provision_node(config.node_id(), &directory)
        .unwrap();
    let info = NodeInfo {
        name,
        node_id: config.node_id(),
        url: format!("http://{listen}"),
        data_dir: directory.join("data"),
        config: directory.join("node.toml"),
        log: directory.join("node.log"),
        ..cluster.file.find_node("m02-0").unwrap().clone()
    };
    config.save(&info.config).unwrap();
    let mut command = build_command(&["member", "--config", info.config.to_str().unwrap()]);
    let process = BackgroundProcess::spawn(command.stderr(File::create(&info.log).unwrap()));
    wait_until("the HTTP port to open", || {
        std::net::TcpStream::connect(listen)
    });
    (process, info)
}

/// Runs `change` while reports are sent to the node that `target` names. Returns the acknowledged
/// report IDs, each of which is also its report's device.
fn run_with_reports(api: &Api, target: &Mutex<&str>, change: impl FnOnce()) -> Vec<String> {
    std::thread::scope(|scope| {
        let (stop_sender, stop_receiver) = channel::<()>();
        let writer = scope.spawn(move || {
            let mut acknowledged = Vec::new();
            while stop_receiver.recv_timeout(Duration::from_millis(50))
                == Err(RecvTimeoutError::Timeout)
            {
                let name = format!("d-{}", acknowledged.len());
                let report = build_report(&name, &[&name]).to_string();
                // The lock keeps the node from being stopped during the request.
                let node = target.lock().unwrap();
                match api.send(&node, "POST", "/v1/reports", &report).status {
                    200 | 201 => acknowledged.push(name),
                    status => assert_eq!(status, 503),
                }
            }
            acknowledged
        });
        change();
        drop(stop_sender);
        writer.join().unwrap()
    })
}

#[test]
fn member_grows_to_five_nodes_and_drains_one_without_losing_a_report() {
    let cluster = TestCluster::start();
    report_at_every_member(&cluster);
    let ports = PortReservation::choose_range(4).unwrap();
    let new_peers = [3, 4].map(|node| StorePeer {
        node,
        address: format!("127.0.0.1:{}", ports.base_port + u16::from(node) - 3),
    });
    let (mut file, mut new_processes) = (cluster.file.clone(), Vec::new());
    let (target, mut acknowledged) = (Mutex::new("m02-1"), Vec::new());

    let bodies = run_under_load(&cluster, || {
        acknowledged = run_with_reports(&cluster, &target, || {
            let configs = [("m02-0", "m02-1"), ("m02-1", "m02-0"), ("m02-2", "m02-0")].map(
                |(node, other)| {
                    let path = &cluster.file.find_node(node).unwrap().config;
                    let mut config = MemberConfig::load(path).unwrap();
                    config.store.peers.extend(new_peers.clone());
                    config.save(path).unwrap();
                    *target.lock().unwrap() = other;
                    cluster.processes.stop_node(node).unwrap();
                    cluster.restart_nodes(&[node]);
                    config
                },
            );
            for (peer, http_port) in new_peers.iter().zip(ports.base_port + 2..) {
                let (process, info) = start_new_node(&cluster, &configs[0], peer, http_port);
                new_processes.push(process);
                file.members[2].nodes.push(info);
            }
            let api = Api::new(file.clone());
            for node in ["m02-3", "m02-4"] {
                assert_eq!(
                    api.send_until_available(node, "GET", "/readyz", "").status,
                    200
                );
            }
            // Three copies now exist without m02-2 and m02-3.
            assert!(new_processes[0].stop(Signal::TERM).success());
            cluster.processes.stop_node("m02-2").unwrap();
            api.save_report("m02-4", "after-draining", &["after-draining"]);
        });
    });
    assert!(bodies.iter().any(|body| body["responders"] == 6));
    assert!(!acknowledged.is_empty());

    // Only the new node is fast enough to count, so it must hold every report, each once.
    let api = Api::new(file);
    for node in ["m02-0", "m02-1"] {
        assert!(
            api.send(
                node,
                "PUT",
                "/v1/injection",
                r#"{"scoring_delay_ms": 2000}"#
            )
            .status
                < 300
        );
    }
    api.save_report("m02-4", "marker", &["marker"]);
    api.wait_for_flags("m04-0", "marker", 6, 1);
    for names in acknowledged.chunks(8) {
        let devices: Vec<&str> = names.iter().map(String::as_str).collect();
        let verdict = api.wait_for_responders("m04-0", &devices, 6);
        let results = verdict["identifiers"].as_array().unwrap();
        assert!(
            results.iter().all(|result| result["score_sum"] == 1),
            "{names:?}: {verdict}"
        );
    }
}
