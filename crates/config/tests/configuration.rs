//! Loading and validation of node configurations.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use nilhaven_config::{AggregatorConfig, ConfigError, MemberConfig, NodeConfig};

const MEMBER: &str = include_str!("fixtures/v1-member.toml");
const AGGREGATOR: &str = include_str!("fixtures/v1-aggregator.toml");
const TOKEN: &str = "fixture-token-0123456789";

fn load_text(text: &str) -> Result<NodeConfig, ConfigError> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    fs::write(&path, text).unwrap();
    NodeConfig::load(&path)
}

#[track_caller]
fn assert_invalid(text: &str, expected_key: &str) {
    let result = load_text(text);
    assert!(
        matches!(result, Err(ConfigError::InvalidSetting { key, .. }) if key == expected_key),
        "{result:?}"
    );
}

#[test]
fn relative_paths_are_resolved_against_the_files_directory() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    let config = MemberConfig::load(&fixtures.join("v1-member.toml")).unwrap();
    assert_eq!(config.node_id().to_string(), "member-3-node-1");
    assert_eq!(config.data_dir, Path::new("/var/lib/nilhaven/data"));
    assert_eq!(config.manifest_dir, fixtures.join("manifests"));
    assert_eq!(config.keys.node_certificate, fixtures.join("keys/node.pem"));
    assert_eq!(
        config.http.tls.unwrap().private_key,
        fixtures.join("http.key")
    );
    assert_eq!(
        config.store.list_peers()[2],
        (2, "node2.bank.example:7500".to_owned())
    );
}

#[test]
fn a_saved_configuration_is_private_and_loads_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    for text in [MEMBER, AGGREGATOR] {
        let config = load_text(text).unwrap();
        config.save(&path).unwrap();
        assert_eq!(
            fs::metadata(&path).unwrap().permissions().mode() & 0o777,
            0o600
        );
        assert_eq!(NodeConfig::load(&path).unwrap(), config);
    }
}

#[test]
fn version_1_fixtures_load_and_a_later_version_is_refused() {
    assert_eq!(
        load_text(MEMBER).unwrap().node_id().to_string(),
        "member-3-node-1"
    );
    assert_eq!(
        load_text(AGGREGATOR).unwrap().node_id().to_string(),
        "aggregator-2-committee-0"
    );
    assert_invalid(
        &format!("format_version = 2\nlater_key = true\n{MEMBER}"),
        "format_version",
    );
}

#[test]
fn an_unknown_key_is_reported_with_its_line() {
    let message = load_text(&MEMBER.replace("node = 1\ndata_dir", "node = 1\ndata_directory"))
        .unwrap_err()
        .to_string();
    assert!(
        message.contains("line 3: unknown field `data_directory`"),
        "{message}"
    );
}

#[test]
fn the_api_token_appears_in_no_error_or_debug_output() {
    assert!(!format!("{:?}", load_text(MEMBER).unwrap()).contains(TOKEN));
    for defect in [format!("{TOKEN}\" x"), format!("{TOKEN} with spaces\"")] {
        let error = load_text(&MEMBER.replace(&format!("{TOKEN}\""), &defect)).unwrap_err();
        assert!(!format!("{error} {error:?}").contains(TOKEN), "{error}");
    }
}

#[test]
fn invalid_settings_are_named() {
    assert_invalid(&MEMBER.replace(TOKEN, "short"), "http.api_token");
    assert_invalid(
        &AGGREGATOR.replace("127.0.0.1:8400", "0.0.0.0:8400"),
        "http.tls",
    );
    assert_invalid(&format!("worker_threads = 0\n{MEMBER}"), "worker_threads");
    assert_invalid(&MEMBER.replace("/var/lib/nilhaven/data", "."), "data_dir");
    assert_invalid(&MEMBER.replacen("node = 1", "node = 7", 1), "store.peers");
    assert_invalid(&MEMBER.replace("node = 2", "node = 0"), "store.peers");
    assert_invalid(&MEMBER.replace("node = 2", "node = 16"), "store.peers");
    assert_invalid(
        &MEMBER.replace("node2.bank.example:7500", "node2"),
        "store.peers",
    );
    assert_invalid(
        &MEMBER.replace("[2.0, 3.0, 5.0]", "[5.0, 3.0, 2.0]"),
        "scorer",
    );
}

#[test]
fn test_cluster_on_other_addresses_may_inject_only_scoring_delays() {
    let scoring = "scoring = { seed = 1, member = 0, node = 0, median_ms = 3.0, sigma = 0.7, \
        node_stall_fraction = 0.0, member_stall_fraction = 0.0, stall_ms = [0.0, 0.0] }";
    let text = format!("local_cluster = true\n{MEMBER}\n[injection]\n{scoring}\n");
    let NodeConfig::Member(config) = load_text(&text).unwrap() else {
        panic!("expected a member's configuration");
    };
    assert!(config.injection.is_some() && config.get_link_injection().is_none());
    assert_invalid(&text.replace("local_cluster = true", ""), "injection");
    for setting in [
        "capture_file = 'frames.jsonl'",
        "link_delays = { seed = 1, rtt_ms = [1.0, 2.0], jitter_ms = 0.0 }",
    ] {
        assert_invalid(&format!("{text}{setting}"), "injection");
    }
}

#[test]
fn injection_is_accepted_only_in_a_loopback_cluster() {
    let local = format!("local_cluster = true\n{AGGREGATOR}\n[injection]\n");
    load_text(&local).unwrap();
    assert_invalid(&local.replace("local_cluster = true", ""), "injection");
    assert_invalid(
        &local.replace("127.0.0.1:7400", "0.0.0.0:7400"),
        "injection",
    );
    assert_invalid(
        &format!("local_cluster = true\n{MEMBER}\n[injection]\n"),
        "injection",
    );
    for rtt_ms in ["[9.0, 1.0]", "[-1.0, 1.0]", "[0.0, inf]", "[nan, 1.0]"] {
        let delays = format!("link_delays = {{ seed = 1, rtt_ms = {rtt_ms}, jitter_ms = 0.0 }}");
        assert_invalid(&format!("{local}{delays}"), "injection.link_delays");
    }
}

#[test]
fn new_aggregator_file_does_not_record_the_core_count_of_its_author() {
    let Ok(NodeConfig::Aggregator(fixture)) = load_text(AGGREGATOR) else {
        panic!("the fixture must load as an aggregator");
    };
    let config = AggregatorConfig::new(0, 0, "data".into(), fixture.http, fixture.listen);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    config.save(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    assert!(!text.contains("worker_threads"), "{text}");

    fs::write(&path, format!("worker_threads = 12\n{text}")).unwrap();
    assert_eq!(
        AggregatorConfig::load(&path).unwrap().get_worker_threads(),
        12
    );
    assert_invalid(&format!("worker_threads = 0\n{text}"), "worker_threads");
}
