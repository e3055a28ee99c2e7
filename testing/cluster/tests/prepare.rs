//! Preparation of cluster directories. No node runs in these tests.

use std::path::Path;

use nilhaven_cluster::{ClusterError, ClusterFile, ClusterSpec, Hosts, PreparedCluster, prepare};
use nilhaven_config::{AggregatorConfig, MemberConfig};

fn build_spec(directory: &Path) -> ClusterSpec {
    ClusterSpec {
        members: 4,
        nodes_per_member: 3,
        aggregators: 3,
        min_responders: 2,
        ..ClusterSpec::new(directory, "/bin/false")
    }
}

#[test]
fn second_run_keeps_keys_and_edits_until_a_parameter_changes() {
    let directory = tempfile::tempdir().unwrap();
    let mut spec = build_spec(directory.path());
    let first = prepare(&spec).unwrap();
    assert!(matches!(
        prepare(&spec),
        Err(ClusterError::DirectoryInUse(_))
    ));
    assert_ne!(first.scorers[0], first.scorers[1]);
    let (first_file, first_hash) = (first.file.clone(), first.manifest.hash());
    drop(first);
    let config_path = &first_file.members[0].nodes[0].config;
    let edited = MemberConfig {
        worker_threads: 2,
        ..MemberConfig::load(config_path).unwrap()
    };
    edited.save(config_path).unwrap();

    let second = prepare(&spec).unwrap();
    assert_eq!(
        (&second.file, second.manifest.hash()),
        (&first_file, first_hash)
    );
    assert_eq!(MemberConfig::load(config_path).unwrap(), edited);
    drop(second);

    spec.link_delays.rtt_ms = [10.0, 20.0];
    assert_eq!(prepare(&spec).unwrap().manifest.hash(), first_hash);
    assert_eq!(
        MemberConfig::load(config_path)
            .unwrap()
            .injection
            .unwrap()
            .link_delays,
        spec.link_delays
    );

    spec.cohort_size = 1;
    assert!(matches!(
        prepare(&spec),
        Err(ClusterError::ParameterMismatch {
            parameter: "cohort_size",
            ..
        })
    ));
}

#[test]
fn foreign_files_are_not_deleted() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("nodes")).unwrap();
    let result = prepare(&build_spec(directory.path()));
    assert!(matches!(
        result,
        Err(ClusterError::DirectoryNotEmpty { entry: "nodes", .. })
    ));
    assert!(directory.path().join("nodes").exists());
}

#[test]
fn hosts_place_nodes_and_the_directory_can_move() {
    let directory = tempfile::tempdir().unwrap();
    let (original, moved) = (
        directory.path().join("original"),
        directory.path().join("moved"),
    );
    let hosts = Hosts {
        member_hosts: vec!["x.test".into(), "y.test".into()],
        aggregator_hosts: vec!["z.test".into()],
        data_root: Some("/disk".into()),
        nodes: [("a2-1".into(), "w.test".into())].into(),
    };
    prepare(&ClusterSpec {
        hosts: Some(hosts),
        committees: 2,
        ..build_spec(&original)
    })
    .unwrap();
    std::fs::rename(&original, &moved).unwrap();
    assert!(ClusterFile::load(&moved).unwrap().ca_file.unwrap().exists());

    let cluster = PreparedCluster::open(&moved).unwrap();
    let node = cluster.file.find_node("m00-1").unwrap();
    assert_eq!(
        (node.url.as_str(), node.data_dir.as_path()),
        ("https://y.test:9001", Path::new("/disk/m00-1"))
    );
    let config = MemberConfig::load(&node.config).unwrap();
    assert_eq!(config.store.peers[2].address, "x.test:9020");
    assert!(config.injection.is_none() && config.http.load_tls().unwrap().is_some());
    assert_eq!(
        cluster.manifest.manifest().aggregators[2].addresses,
        ["z.test:9032", "w.test:9035"]
    );
    let config = AggregatorConfig::load(&cluster.file.find_node("a2-1").unwrap().config).unwrap();
    assert_eq!(config.listen.to_string(), "0.0.0.0:9035");
    config.load_identity().unwrap();
}

#[test]
fn version_1_fixtures_open() {
    let directory = Path::new("tests/fixtures/v1");
    assert_eq!(
        ClusterSpec::load_saved(directory).unwrap().unwrap().members,
        4
    );
    let file = ClusterFile::load(directory).unwrap();
    assert_eq!(file.find_node("a0").unwrap().url, "http://127.0.0.1:9012");
    assert_eq!(file.get_api_token("m00-0").unwrap(), "example-member-token");
}
