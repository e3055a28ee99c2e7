//! Sensitive requests at a member that requires the approval of a second caller.

use serde_json::json;

use crate::audit::{build_member_command, run_command, start_cluster};
use crate::harness::{TestCluster, TestDirectory, run_failing, wait_until};
use crate::http_settings::add_http_setting;

const NODES: [&str; 3] = ["m00-0", "m00-1", "m00-2"];

/// Returns a cluster whose member `m00` requires approvals, and its second `admin` token, `checker`.
fn start_with_checker() -> (TestCluster, String) {
    let cluster = start_cluster();
    let checker = run_command(&mut build_member_command(
        &cluster,
        None,
        "token create checker --scope=admin",
    ));
    for node in NODES {
        add_http_setting(&cluster, node, "require_approval = true");
        cluster.processes.kill_node(node).unwrap();
        cluster.restart_nodes(&[node]);
    }
    (cluster, checker)
}

#[test]
fn request_needs_an_unexpired_approval_of_its_own_subject_by_another_caller() {
    let (cluster, checker) = start_with_checker();
    let run = |token, line: &str| run_command(&mut build_member_command(&cluster, token, line));
    let checker = Some(&*checker);
    let owner = cluster
        .send_until_available(NODES[0], "GET", "/v1/token-backup?backup_version=4", "")
        .json["owner"]
        .take();
    let token =
        json!({"name": "restored", "scopes": ["admin"], "revoked": false, "hash": "ab".repeat(32)});
    for (subject, method, path, body) in [
        ("export", "GET", "/v1/reports", String::new()),
        ("purge", "POST", "/v1/report-purges", json!({"expired_before": "2025-01-01T00:00:00Z"}).to_string()),
        ("accept_loss", "POST", "/v1/loss-acceptances", "{}".to_owned()),
        ("prune_audit", "POST", "/v1/audit-prunings", json!({"through": {"sequence": 0, "hash": "0".repeat(64)}}).to_string()),
        (
            "admin_token --token-name created", "POST", "/v1/tokens",
            json!({"name": "created", "scopes": ["admin"], "token": format!("nh_{}", "1".repeat(48))}).to_string(),
        ),
        ("admin_token --token-name restored", "POST", "/v1/token-backup", json!({"owner": owner, "tokens": [token]}).to_string()),
    ] {
        let send_request = || cluster.send_until_available(NODES[2], method, path, &body);
        let grant = format!("approval grant {subject} --for=config");
        let error = run_failing(&mut build_member_command(&cluster, None, &grant));
        assert!(error.contains("their own approvals"), "{error}");
        run(None, &format!("approval grant {subject} --for=checker"));
        send_request().assert_problem(403, "approval_required");
        run(checker, &grant);
        let response = send_request();
        assert!(response.status < 300, "{subject}: {response:?}");
    }
    run(None, "token create payments --scope=query");
    assert!(run(None, "approval list").contains("export for config until 2"));
    assert!(run(None, "audit list --caller=checker").contains("approve export for config until 2"));

    let get_export_status = || {
        cluster
            .send_until_available(NODES[1], "GET", "/v1/reports", "")
            .status
    };
    run(checker, "approval withdraw export --for=config");
    assert_eq!(get_export_status(), 403);
    run(
        checker,
        "approval grant export --for=config --expires-in=3s",
    );
    wait_until("the expiry of the approval", || {
        let status = get_export_status();
        (status == 403).then_some(()).ok_or(status)
    });
}

#[test]
fn store_that_has_lost_every_disk_is_restored_with_an_approval() {
    let (cluster, checker) = start_with_checker();
    let build = |token, line: &str| build_member_command(&cluster, token, line);
    cluster.save_report(NODES[0], "case-1", &["d-1"]);
    let reporter = run_command(&mut build(None, "token create reporter --scope=report"));
    let directory = TestDirectory::create();
    let backup = directory.join("backup").display().to_string();
    run_command(&mut build(
        Some(&checker),
        "approval grant export --for=config",
    ));
    run_command(&mut build(None, &format!("backup {backup}")));

    cluster.kill_member("m00");
    for node in NODES {
        cluster.processes.erase_data(node).unwrap();
        cluster.processes.start_node(node).unwrap();
    }
    wait_until("the restore to ask for an approval", || {
        let error = run_failing(&mut build(None, &format!("restore {backup}")));
        (error.contains("nilhaven approval grant accept_loss --for 'config'"))
            .then_some(())
            .ok_or(error)
    });
    run_command(&mut build(
        Some(&checker),
        "approval grant accept-loss --for=config",
    ));
    let read_report =
        || cluster.send_until_available(NODES[0], "GET", "/v1/reports/case-1?restore=true", "");
    assert_eq!(read_report().status, 404, "the refused restore has written");
    let path = "/v1/reports/case-1?restore=true";
    (cluster.send_with_token(
        NODES[0],
        reporter.lines().next().unwrap(),
        "DELETE",
        path,
        "",
    ))
    .assert_problem(403, "forbidden");
    run_command(&mut build(None, &format!("restore {backup}")));
    cluster.wait_for_flags("m01-0", "d-1", 4, 1);
}
