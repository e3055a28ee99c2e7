//! API tokens that expire, under wrong clocks and across a restore.

use jiff::{SignedDuration, Timestamp};
use nilhaven_client::{Client, ClientConfig};
use serde_json::json;

use crate::harness::{
    RECOVERY_TOKEN, TestCluster, TestDirectory, build_command, build_query, build_report,
    wait_until,
};
use crate::member_clocks::{restart_with_clock_error, start_with_clock_error};

const NODE: &str = "m00-0";
const AGGREGATORS: [&str; 3] = ["a0", "a1", "a2"];
const DAY: SignedDuration = SignedDuration::from_hours(24);

fn start_cluster() -> TestCluster {
    TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member, spec.min_responders) = (4, 1, 2);
    })
}

/// Runs the command line as member `m00`, and returns its standard output.
#[track_caller]
fn run_command(cluster: &TestCluster, token: &str, arguments: &[&str]) -> String {
    let url = &cluster.file.find_node(NODE).unwrap().url;
    let mut command = build_command(arguments);
    let output = command
        .args(["--url", url, "--token", token])
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

fn get_status_code(cluster: &TestCluster, token: &str) -> u16 {
    (cluster.send_with_token(NODE, token, "GET", "/v1/status", "")).status
}

#[track_caller]
fn wait_for_status_code(cluster: &TestCluster, token: &str, expected: u16) {
    wait_until("the expected status code", || {
        let status = get_status_code(cluster, token);
        (status == expected).then_some(()).ok_or(status)
    });
}

#[test]
fn only_running_founder_takes_a_save_and_a_confirmation_with_a_token_that_expires() {
    let cluster = TestCluster::start_selected(
        |spec| spec.nodes_per_member = 1,
        |name| name == NODE || AGGREGATORS.contains(&name),
    );
    let config = cluster.file.get_api_token(NODE).unwrap();
    let arguments = [
        "token",
        "create",
        "founder",
        "--scope=admin",
        "--scope=report",
        "--expires-in=1d",
    ];
    let token = run_command(&cluster, config, &arguments);
    let report = build_report("case-1", &["mule"]).to_string();
    wait_until("a saved report", || {
        let response = cluster.send_with_token(NODE, &token, "POST", "/v1/reports", &report);
        (response.status < 300).then_some(()).ok_or(response)
    });
    let status = cluster.send(NODE, "GET", "/v1/status", "").text;
    assert!(
        status.contains("awaits more of the other members"),
        "{status}"
    );
    run_command(&cluster, &token, &["confirm-time"]);
}

#[test]
fn expired_token_is_rejected_whatever_the_wall_clocks_say() {
    let cluster = start_cluster();
    let config = cluster.file.get_api_token(NODE).unwrap();
    let create_token = |name, lifetime| {
        let arguments = [
            "token",
            "create",
            name,
            "--scope=admin",
            "--expires-in",
            lifetime,
        ];
        run_command(&cluster, config, &arguments)
    };
    let expired = create_token("expired", "5s");
    wait_for_status_code(&cluster, &expired, 401);
    let query = build_query(&["d-1"]).to_string();
    (cluster.send_with_token(NODE, &expired, "POST", "/v1/verdicts", &query))
        .assert_problem(401, "unauthorized");
    (cluster.send_until_available(NODE, "DELETE", "/v1/tokens/config", ""))
        .assert_problem(409, "token_conflict");
    let creation =
        json!({"name": "past", "scopes": ["query"], "expires_at": Timestamp::now() - DAY});
    let response = cluster.send(NODE, "POST", "/v1/tokens", &creation.to_string());
    response.assert_problem(422, "invalid_request");
    assert_eq!(response.json["field"], "expires_at");
    let valid = create_token("valid", "1d");
    let list = run_command(&cluster, &valid, &["token", "list"]);
    assert!(list.contains("expired admin until 2"), "{list}");

    let client = Client::new(ClientConfig::new(
        [&cluster.file.find_node(NODE).unwrap().url],
        &expired,
    ))
    .unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    assert!(runtime.block_on(client.list_tokens()).is_err());
    client.set_token(&valid).unwrap();
    runtime.block_on(client.list_tokens()).unwrap();

    for offset in [DAY * 2, -DAY] {
        restart_with_clock_error(&cluster, NODE, offset);
        wait_for_status_code(&cluster, &valid, 200);
        wait_for_status_code(&cluster, &expired, 401);
    }

    // Now every wall clock is a day behind, and says that the token is valid.
    cluster.processes.kill_node(NODE).unwrap();
    for name in AGGREGATORS {
        restart_with_clock_error(&cluster, name, -DAY);
    }
    start_with_clock_error(&cluster, NODE, -DAY);
    assert_ne!(get_status_code(&cluster, &expired), 200);
    wait_for_status_code(&cluster, &valid, 200);
    wait_until("a clock error in the status", || {
        let error = cluster.send(NODE, "GET", "/v1/status", "").json["store"]["clock_error"].take();
        let is_expected = error.as_str().is_some_and(|text| text.contains("behind"));
        is_expected.then_some(()).ok_or(error)
    });
    assert_ne!(get_status_code(&cluster, &expired), 200);
}

#[test]
fn restore_keeps_expiry_times_and_does_not_revive_config_as_the_last_admin() {
    let cluster = start_cluster();
    let config = cluster.file.get_api_token(NODE).unwrap();
    let run = |token, line: &str| run_command(&cluster, token, &Vec::from_iter(line.split(' ')));
    let first = run(config, "token create first --scope=admin");
    let payments = run(
        config,
        "token create payments --scope=query --expires-at=2200-01-01",
    );
    run(&first, "token revoke config");
    let directory = TestDirectory::create();
    let backup = directory.join("backup").display().to_string();
    run(&first, &format!("backup {backup}"));
    let second = run(&first, "token create second --scope=admin");
    run(&second, "token revoke first");

    lose_node_files(&cluster);
    let output = run(RECOVERY_TOKEN, &format!("restore {backup}"));
    assert!(
        output.contains("scope admin: none; set http.recovery_token"),
        "{output}"
    );
    cluster.wait_for_token_file(NODE, "2200-01-01T00:00:00Z");
    for (token, expected) in [(config, 401), (&first, 401), (&payments, 200)] {
        assert_eq!(get_status_code(&cluster, token), expected);
    }
}

/// Restarts the node with [`RECOVERY_TOKEN`] and without its data and its token file.
fn lose_node_files(cluster: &TestCluster) {
    cluster.processes.kill_node(NODE).unwrap();
    let node = cluster.file.find_node(NODE).unwrap();
    std::fs::remove_dir_all(&node.data_dir).unwrap();
    cluster.erase_token_file(NODE);
    cluster.set_recovery_token(NODE);
    cluster.processes.start_node(NODE).unwrap();
    wait_until("a store that is behind", || {
        let status = cluster.send_with_token(NODE, RECOVERY_TOKEN, "GET", "/v1/status", "");
        let is_behind = status.json["store"]["history"] == "behind";
        is_behind.then_some(()).ok_or(status)
    });
}

/// Returns a cluster whose member has lost every copy of a token's hash, and that token.
fn lose_named_token() -> (TestCluster, String) {
    let cluster = start_cluster();
    let config = cluster.file.get_api_token(NODE).unwrap();
    let token = run_command(
        &cluster,
        config,
        &["token", "create", "payments", "--scope=query"],
    );
    lose_node_files(&cluster);
    (cluster, token)
}

#[test]
fn token_that_the_store_may_have_lost_gets_503_until_the_loss_is_accepted() {
    let (cluster, token) = lose_named_token();
    wait_until("a response that names the cause", || {
        let response = cluster.send_with_token(NODE, &token, "GET", "/v1/status", "");
        assert_eq!(response.status, 503);
        let detail = response.json["detail"].to_string();
        detail
            .contains("the token is unknown")
            .then_some(())
            .ok_or(detail)
    });
    run_command(&cluster, RECOVERY_TOKEN, &["accept-loss"]);
    assert_eq!(get_status_code(&cluster, &token), 401);
}

/// See journal/bugs/lost-volumes-reject-named-tokens.md.
#[test]
#[should_panic(expected = "the named token does not work")]
fn known_issue_named_token_does_not_outlast_the_loss_of_every_volume() {
    let (cluster, token) = lose_named_token();
    let response = cluster.send_with_token(NODE, &token, "GET", "/v1/status", "");
    assert_eq!(response.status, 200, "the named token does not work");
}

#[test]
fn config_stays_revoked_without_any_disk_and_after_the_restore_of_an_earlier_backup() {
    for is_token_in_backup in [true, false] {
        let cluster = start_cluster();
        let config = cluster.file.get_api_token(NODE).unwrap();
        let run =
            |token, line: &str| run_command(&cluster, token, &Vec::from_iter(line.split(' ')));
        let create_admin = || run(config, "token create operator --scope=admin");
        let directory = TestDirectory::create();
        let backup = directory.join("backup").display().to_string();
        let admin = is_token_in_backup.then(create_admin);
        run(config, &format!("backup {backup}"));
        let admin = admin.unwrap_or_else(create_admin);
        run(&admin, "token revoke config");
        lose_node_files(&cluster);
        assert_eq!(get_status_code(&cluster, config), 401);
        let output = run(RECOVERY_TOKEN, &format!("restore {backup}"));
        assert_eq!(
            output.contains("scope admin: operator\n"),
            is_token_in_backup,
            "{output}"
        );
        assert_eq!(get_status_code(&cluster, config), 401);
        assert_eq!(get_status_code(&cluster, &admin) == 200, is_token_in_backup);
    }
}
