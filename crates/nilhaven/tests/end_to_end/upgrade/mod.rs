//! Upgrades from the previous release's real executable: one node at a time under load, and all nodes at once.

mod authenticated_sums;
mod clients;
mod cluster;
mod device_forms;
mod release_0_3_0;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use self::clients::{Attempt, COMMON_DEVICE, Clients, ExpectedSums};
use self::cluster::{MEMBER_COUNT, MixedCluster, PREVIOUS_RELEASE, Release};
use crate::harness::{Api, StopOnDrop, VISIBILITY_DELAY, build_query, wait_until};

/// The pause between one member's writes, and between its queries.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// A write takes most of a second, so one writer would send few.
const WRITERS_PER_MEMBER: usize = 4;
/// A query on loopback takes this long only if a process has stalled.
const STALL_LATENCY: Duration = Duration::from_millis(100);
/// How long coordinators may go on leaving out a member that has stalled.
const STALL_EFFECT_DURATION: Duration = Duration::from_secs(2);

/// Runs `change` while every member saves, retracts and queries.
fn run_under_load(all_clients: &[Clients], change: impl FnOnce()) {
    let is_stopped = AtomicBool::new(false);
    let repeat_request = |send_request: &dyn Fn()| {
        while !is_stopped.load(Ordering::Relaxed) {
            send_request();
            std::thread::sleep(REQUEST_INTERVAL);
        }
    };
    std::thread::scope(|scope| {
        let _guard = StopOnDrop(&is_stopped);
        for clients in all_clients {
            // Writes wait while a node of their member is down, and queries must not.
            for _ in 0..WRITERS_PER_MEMBER {
                scope.spawn(|| repeat_request(&|| clients.write_report()));
            }
            scope.spawn(|| {
                repeat_request(&|| {
                    clients.send_query(&clients.get_visible_writes(4));
                })
            });
        }
        change();
    });
}

/// Upgrades `names` in order, as the operations guide says. After each, every gateway must get all members' answers.
fn upgrade_nodes(cluster: &mut MixedCluster, api: &Api, names: &[String], signal: Signal) {
    for name in names {
        eprintln!("upgrading {name}");
        cluster.stop_node(name, signal);
        cluster.start_node(name, Release::Current);
        cluster.wait_until_ready(api);
        for node in api.file.members.iter().flat_map(|member| &member.nodes) {
            api.wait_for_responders(&node.name, &[COMMON_DEVICE], MEMBER_COUNT);
        }
    }
}

/// Checks that the holders answer for the member of `clients` while its nodes, some of them `upgraded`, are down.
fn check_cover(cluster: &mut MixedCluster, api: &Api, clients: &Clients, upgraded: &[String]) {
    let nodes = [0, 1, 2].map(|node| format!("{}-{node}", clients.member));
    api.wait_for_coverage(&nodes[0]);
    nodes
        .iter()
        .for_each(|name| cluster.stop_node(name, Signal::KILL));
    let expected = clients.get_visible_writes(8);
    let body = wait_until("a complete verdict", || {
        let body = api
            .query_once("m02-0", &build_query(&expected.list_devices()))
            .json;
        if body["complete"] == true {
            Ok(body)
        } else {
            Err(body)
        }
    });
    expected.check_sums(&body, 0);
    for name in &nodes {
        let is_upgraded = upgraded.contains(name);
        cluster.start_node(
            name,
            if is_upgraded {
                Release::Current
            } else {
                Release::Previous
            },
        );
    }
    cluster.wait_until_ready(api);
}

/// Checks that no verdict is incomplete, except after a stall. Those depend on the machine's speed.
fn check_completeness(all_clients: &[Clients]) {
    let lists = Vec::from_iter(
        all_clients
            .iter()
            .map(|clients| clients.attempts.lock().unwrap()),
    );
    let attempts = Vec::from_iter(lists.iter().flat_map(|list| list.iter()));
    let follows_stall = |attempt: &Attempt| {
        attempts.iter().any(|other| {
            other.latency >= STALL_LATENCY
                && other.sent_at <= attempt.sent_at + attempt.latency
                && attempt.sent_at <= other.sent_at + other.latency + STALL_EFFECT_DURATION
        })
    };
    for attempt in &attempts {
        let is_incomplete = attempt.response.json["complete"] == false;
        assert!(
            !is_incomplete || follows_stall(attempt),
            "{}",
            attempt.response.text
        );
    }
}

/// Returns every report and retraction that `node` exports.
fn export_reports(api: &Api, node: &str) -> [Vec<Value>; 2] {
    let (mut export, mut path) = ([Vec::new(), Vec::new()], "/v1/reports".to_owned());
    loop {
        let page = api.send_until_available(node, "GET", &path, "").json;
        for (values, key) in export.iter_mut().zip(["reports", "retracted_ids"]) {
            values.extend_from_slice(page[key].as_array().unwrap());
        }
        match page["next_after"].as_str() {
            Some(after) => path = format!("/v1/reports?after={after}"),
            None => return export,
        }
    }
}

/// Checks that every acknowledged write is at each node of its member, and counts once in verdicts.
fn check_writes(api: &Api, clients: &Clients) {
    for node in 0..3 {
        let node = format!("{}-{node}", clients.member);
        let [reports, retracted_ids] = export_reports(api, &node);
        for write in clients.writes.lock().unwrap().iter() {
            let id = json!(write.report_id);
            let state = (
                reports.iter().any(|report| report["report_id"] == id),
                retracted_ids.contains(&id),
            );
            assert_eq!(
                state,
                (!write.is_retracted, write.is_retracted),
                "{id} at {node}"
            );
        }
    }
    let ExpectedSums(sums) = clients.get_visible_writes(usize::MAX);
    assert_eq!(sums.len(), clients.writes.lock().unwrap().len());
    for expected in sums.chunks(8).map(|chunk| ExpectedSums(chunk.to_vec())) {
        let body = api.wait_for_responders("m01-1", &expected.list_devices(), MEMBER_COUNT);
        expected.check_sums(&body, 0);
    }
}

/// Checks every write, and that every final answer is repeated although its sums have changed since.
fn check_history(api: &Api, all_clients: &[Clients]) {
    all_clients[0].retract_report(COMMON_DEVICE);
    std::thread::sleep(VISIBILITY_DELAY);
    api.wait_for_flags(
        "m01-0",
        COMMON_DEVICE,
        MEMBER_COUNT,
        u32::from(MEMBER_COUNT) - 1,
    );
    let check_member = |clients: &Clients| {
        check_writes(api, clients);
        let attempts = clients.attempts.lock().unwrap();
        let finals = Vec::from_iter(
            attempts
                .iter()
                .filter(|attempt| attempt.response.json["final"] == true),
        );
        assert!(!finals.is_empty(), "{} got no final answer", clients.member);
        for attempt in finals {
            let retry = api.query_until_final(&format!("{}-0", clients.member), &attempt.query);
            assert_eq!(retry.text, attempt.response.text);
        }
    };
    std::thread::scope(|scope| {
        for clients in all_clients {
            scope.spawn(|| check_member(clients));
        }
    });
}

/// Upgrades the nodes in the order of `get_rank`, and stops each with `signal`.
fn check_rolling_upgrade<K: Ord>(get_rank: impl Fn(&String) -> K, signal: Signal) {
    let mut cluster = MixedCluster::start(PREVIOUS_RELEASE);
    let api = &Api::new(cluster.file.clone());
    let all_clients = Clients::start_all(api);
    let mut names = cluster.list_nodes();
    names.sort_by_key(get_rank);
    let (first_half, second_half) = names.split_at(names.len() / 2);

    run_under_load(&all_clients, || {
        upgrade_nodes(&mut cluster, api, first_half, signal)
    });
    for index in [0, 5] {
        check_cover(&mut cluster, api, &all_clients[index], first_half);
    }
    run_under_load(&all_clients, || {
        upgrade_nodes(&mut cluster, api, second_half, signal)
    });
    check_completeness(&all_clients);
    check_history(api, &all_clients);
}

/// Every member's Raft group is mixed for most of the time, with first one and then two upgraded nodes.
#[test]
fn rolling_upgrade_of_aggregators_first_keeps_every_verdict_and_report() {
    let get_node_number = |name: &String| name.split_once('-').map(|parts| parts.1.to_owned());
    check_rolling_upgrade(get_node_number, Signal::TERM);
}

/// Upgraded members serve beside old ones, under old aggregators. Each node is killed, not stopped.
#[test]
fn rolling_upgrade_of_members_first_keeps_every_verdict_and_report() {
    check_rolling_upgrade(|name| std::cmp::Reverse(name.clone()), Signal::KILL);
}

#[test]
fn data_of_the_previous_release_opens_whole_on_all_nodes_at_once() {
    check_simultaneous_upgrade(PREVIOUS_RELEASE);
}

#[test]
fn data_of_release_0_3_0_opens_whole_on_all_nodes_at_once() {
    check_simultaneous_upgrade("0.3.0");
}

/// No running node can make up for what another's disk has lost.
fn check_simultaneous_upgrade(release: &str) {
    let mut cluster = MixedCluster::start(release);
    let api = &Api::new(cluster.file.clone());
    let all_clients = Clients::start_all(api);
    for clients in &all_clients {
        let expected = clients.get_visible_writes(4);
        wait_until("a final answer", || {
            clients
                .send_query(&expected)
                .then_some(())
                .ok_or(clients.member)
        });
    }
    let [kept_token, revoked_token] = ["kept", "revoked"].map(|name| {
        let token = format!("nh_{}", &blake3::hash(name.as_bytes()).to_hex()[..48]);
        let body = json!({"name": name, "scopes": ["query"], "token": token}).to_string();
        let response = api.send_until_available("m00-0", "POST", "/v1/tokens", &body);
        assert!(matches!(response.status, 200 | 201), "{response:?}");
        token
    });
    let response = api.send_until_available("m00-0", "DELETE", "/v1/tokens/revoked", "");
    assert_eq!(response.status, 200, "{response:?}");
    let member_nodes = api.file.members.iter().flat_map(|member| &member.nodes);
    let read_data = |node: &str| {
        let export = export_reports(api, node);
        let mut status = api.send(node, "GET", "/v1/status", "").json;
        (
            export,
            status["store"]["identifier_count"].take(),
            status["manifest_hash"].take(),
        )
    };
    let old_data = Vec::from_iter(member_nodes.map(|node| (&node.name, read_data(&node.name))));

    let names = cluster.list_nodes();
    for (name, signal) in names
        .iter()
        .zip([Signal::TERM, Signal::KILL].into_iter().cycle())
    {
        cluster.stop_node(name, signal);
    }
    names
        .iter()
        .for_each(|name| cluster.start_node(name, Release::Current));
    cluster.wait_until_ready(api);

    for (node, ([reports, retracted_ids], identifier_count, manifest_hash)) in old_data {
        assert!(
            identifier_count.as_u64().unwrap() > 100,
            "{node} has no history"
        );
        let (export, new_count, new_hash) = read_data(node);
        assert_eq!(
            (new_count, new_hash),
            (identifier_count, manifest_hash),
            "{node}"
        );
        assert_eq!(
            (export[0].len(), &export[1]),
            (reports.len(), &retracted_ids),
            "{node}"
        );
        // A later release may add fields.
        for (old, new) in reports.iter().zip(&export[0]) {
            let mut fields = old.as_object().unwrap().iter();
            assert!(
                fields.all(|(key, value)| new[key] == *value),
                "{old} became {new} at {node}"
            );
        }
    }
    for node in ["m00-0", "m00-1", "m00-2"] {
        let get_status = |token| {
            api.send_with_token(node, token, "GET", "/v1/status", "")
                .status
        };
        assert_eq!(
            [get_status(&kept_token), get_status(&revoked_token)],
            [200, 401],
            "{node}"
        );
    }
    check_history(api, &all_clients);
}
