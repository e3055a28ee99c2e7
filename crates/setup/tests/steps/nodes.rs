//! Node directories, their check, and certificate rotation.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use nilhaven_config::ManifestDirectory;
use nilhaven_manifest::Role;
use nilhaven_setup::{
    ManifestChanges, NodeOptions, Prerequisite, SetupError, check_node, local::LocalConsortium,
};

use crate::{create_consortium, list_files, list_names};

/// Generates node `number` of organization `name`, and returns its directory.
fn generate_node(
    root: &Path,
    consortium: &LocalConsortium,
    name: &str,
    number: u8,
) -> Result<PathBuf, SetupError> {
    let organization = consortium.open_organization(name)?;
    let options = NodeOptions {
        number,
        data_dir: "data".into(),
        http_listen: "127.0.0.1:8400".parse().unwrap(),
        http_tls: None,
        listen: None,
        store_peers: match organization.get_enrolment().role {
            Role::Member => list_names(&["n0.example:7500", "n1.example:7500", "n2.example:7500"]),
            Role::Aggregator => Vec::new(),
        },
    };
    let directory = root.join(format!("{name}-{number}"));
    organization
        .generate_node(&directory, &options)
        .map(|_| directory)
}

const VOLUME_WARNING: &str = "on the same volume as data_dir";

#[test]
fn keys_on_another_volume_than_the_data_get_no_warning() {
    let (root, consortium) = create_consortium(3);
    let directory = generate_node(root.path(), &consortium, "m00", 0).unwrap();
    // The check only reads the device number, and `/dev` is a file system of its own.
    std::os::unix::fs::symlink("/dev", directory.join("data")).unwrap();
    let report = check_node(&directory.join("node.toml")).unwrap();
    assert_eq!(report.warnings, [""; 0]);
}

#[test]
fn the_check_rejects_a_runtime_directory_that_is_not_on_a_tmpfs() {
    let (root, consortium) = create_consortium(3);
    for name in ["m00", "a0"] {
        let directory = generate_node(root.path(), &consortium, name, 0).unwrap();
        let path = directory.join("node.toml");
        let settings = fs::read_to_string(&path).unwrap();
        let check_with = |runtime_directory: &str| {
            fs::write(
                &path,
                format!("runtime_dir = {runtime_directory:?}\n{settings}"),
            )
            .unwrap();
            check_node(&path)
        };
        // The temporary directory may be on a tmpfs, and `/proc` never is.
        let message = check_with("/proc/nilhaven").unwrap_err().to_string();
        assert!(
            message.contains("runtime_dir: /proc/nilhaven: the directory is not on a tmpfs"),
            "{message}"
        );
        check_with("/dev/shm/nilhaven-absent/markers").unwrap();
    }
}

#[test]
fn a_generated_node_passes_the_check_and_holds_no_signing_key() {
    let (root, consortium) = create_consortium(3);
    let generate = |name, number| generate_node(root.path(), &consortium, name, number);
    for (name, number, expected) in [
        ("m03", 2, "member-3-node-2"),
        ("a1", 0, "aggregator-1-committee-0"),
    ] {
        let directory = generate(name, number).unwrap();
        let report = check_node(&directory.join("node.toml")).unwrap();
        assert_eq!(report.node.to_string(), expected);
        let warnings = report
            .warnings
            .iter()
            .map(|warning| warning.contains(VOLUME_WARNING));
        let expected_warnings = Vec::from_iter(expected.starts_with("member").then_some(true));
        assert_eq!(Vec::from_iter(warnings), expected_warnings, "{report:?}");
        let texts = list_files(&directory)
            .into_iter()
            .map(|path| fs::read_to_string(path).unwrap());
        assert!(
            !texts
                .into_iter()
                .any(|text| text.contains("signing_key") || text.contains("certificate_authority"))
        );
        assert!(matches!(
            generate(name, number),
            Err(SetupError::AlreadyExists(_))
        ));
    }
    assert!(matches!(
        generate("a1", 1),
        Err(SetupError::UnknownCommittee(_))
    ));
    assert!(
        generate("m03", 3)
            .unwrap_err()
            .to_string()
            .contains("store.peers")
    );
    let result = consortium
        .open_organization("m02")
        .unwrap()
        .renew_node(&root.path().join("m03-2"));
    assert!(matches!(result, Err(SetupError::WrongNode { .. })));
}

#[test]
fn the_check_finds_another_nodes_files_and_open_modes() {
    let (root, consortium) = create_consortium(3);
    let [m00, sibling, m01, a0, a1] = [("m00", 0), ("m00", 1), ("m01", 0), ("a0", 0), ("a1", 0)]
        .map(|(name, number)| generate_node(root.path(), &consortium, name, number).unwrap());
    let cases = [
        (
            &m00,
            &sibling,
            "keys/node.pem",
            "found those of member-0-node-1",
        ),
        (&m00, &m01, "keys/encryption-key.json", "wrong key"),
        (
            &a0,
            &a1,
            "keys/key-share.json",
            "the key share does not belong",
        ),
    ];
    for (node, other, file, expected) in cases {
        let (path, config_path) = (node.join(file), node.join("node.toml"));
        let original = fs::read(&path).unwrap();
        fs::copy(other.join(file), &path).unwrap();
        let message = check_node(&config_path).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
        fs::write(&path, original).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        assert!(
            check_node(&config_path)
                .unwrap_err()
                .to_string()
                .contains("mode 0644")
        );
        fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
        check_node(&config_path).unwrap();
    }

    let [own, other] =
        [&m00, &sibling].map(|node| fs::read_to_string(node.join("keys/node.pem")).unwrap());
    let find_key = |pem: &str| pem.find("-----BEGIN PRIVATE KEY").unwrap();
    fs::write(
        m00.join("keys/node.pem"),
        [&own[..find_key(&own)], &other[find_key(&other)..]].concat(),
    )
    .unwrap();
    assert!(
        check_node(&m00.join("node.toml"))
            .unwrap_err()
            .to_string()
            .contains("does not fit its certificate")
    );
}

#[test]
fn both_cas_are_trusted_during_a_rotation_and_only_the_new_one_afterwards() {
    let (root, mut consortium) = create_consortium(3);
    let [renewed, stale] =
        [0, 1].map(|number| generate_node(root.path(), &consortium, "m00", number).unwrap());
    let mut member = consortium.open_organization("m00").unwrap();
    let mut publish_enrolment = || {
        let changes = ManifestChanges {
            update_enrolments: list_names(&["m00"]),
            ..ManifestChanges::default()
        };
        let successor = consortium.sign_successor(&changes).unwrap();
        for node in [&renewed, &stale] {
            ManifestDirectory::open(&node.join("manifests"))
                .unwrap()
                .install(&successor)
                .unwrap();
        }
    };
    let count_warnings = |node: &Path| {
        let warnings = check_node(&node.join("node.toml"))?.warnings.into_iter();
        Ok::<_, SetupError>(
            warnings
                .filter(|warning| !warning.contains(VOLUME_WARNING))
                .count(),
        )
    };

    member.add_ca().unwrap();
    assert!(matches!(
        member.add_ca(),
        Err(SetupError::OutOfOrder(Prerequisite::NoRotationInProgress))
    ));
    assert!(matches!(
        member.retire_ca(),
        Err(SetupError::OutOfOrder(Prerequisite::ReplacementPublished))
    ));
    publish_enrolment();
    member.renew_node(&renewed).unwrap();
    assert_eq!(
        (
            count_warnings(&renewed).unwrap(),
            count_warnings(&stale).unwrap()
        ),
        (0, 1)
    );

    member.retire_ca().unwrap();
    publish_enrolment();
    assert_eq!(count_warnings(&renewed).unwrap(), 0);
    assert!(matches!(count_warnings(&stale), Err(SetupError::Trust(_))));
}

#[test]
fn the_check_finds_an_open_mode_of_a_staged_share_and_of_a_scorer_key() {
    let (root, consortium) = create_consortium(3);
    let [member, aggregator] =
        ["m00", "a0"].map(|name| generate_node(root.path(), &consortium, name, 0).unwrap());
    let staged_share = aggregator.join("keys/key-share.staged.json");
    fs::copy(aggregator.join("keys/key-share.json"), &staged_share).unwrap();
    let scorer_key = member.join("scorer.key");
    fs::copy(member.join("keys/node.pem"), &scorer_key).unwrap();
    let config_path = member.join("node.toml");
    let mut config: toml::Table = fs::read_to_string(&config_path).unwrap().parse().unwrap();
    let scorer = toml::toml! {
        kind = "grpc"
        url = "https://localhost:7600"
        ca_certificate = "keys/node.pem"
        client_certificate = "keys/node.pem"
        client_private_key = "scorer.key"
    };
    config.insert("scorer".to_owned(), scorer.into());
    fs::write(&config_path, config.to_string()).unwrap();
    for (node, secret) in [(aggregator, staged_share), (member, scorer_key)] {
        check_node(&node.join("node.toml")).unwrap();
        fs::set_permissions(secret, Permissions::from_mode(0o666)).unwrap();
        let message = check_node(&node.join("node.toml")).unwrap_err().to_string();
        assert!(message.contains("mode 0666"), "{message}");
    }
}

#[test]
fn a_generated_node_has_approved_the_accepted_version_and_no_later_one() {
    let (root, mut consortium) = create_consortium(3);
    let lower_setting = |min_responders, cohort_size| ManifestChanges {
        min_responders,
        cohort_size,
        ..ManifestChanges::default()
    };
    consortium
        .sign_successor(&lower_setting(Some(4), None))
        .unwrap();
    consortium
        .sign_successor(&lower_setting(Some(3), None))
        .unwrap();
    let node = generate_node(root.path(), &consortium, "m00", 0).unwrap();
    consortium
        .sign_successor(&lower_setting(None, Some(1)))
        .unwrap();
    let chain = consortium
        .get_exchange()
        .open_manifests()
        .unwrap()
        .load_chain()
        .unwrap();
    let approvals = nilhaven_config::Approvals::load(&node.join("manifests")).unwrap();
    let unapproved = approvals.list_unapproved(&chain, nilhaven_manifest::MemberId(0));
    assert_eq!(Vec::from_iter(unapproved.iter().map(|entry| entry.0)), [4]);
}
