//! The certificate and the idle timeout of a node's HTTP server.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::time::Duration;

use nilhaven_client::{Client, ClientConfig};
use nilhaven_config::files::{Access, replace_file};
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{TestCluster, build_command, run_failing, wait_until};

fn start_cluster() -> TestCluster {
    TestCluster::start_with(|spec| (spec.members, spec.nodes_per_member) = (4, 1))
}

/// Adds `setting` to the `[http]` table of node `name`, and returns the path of its configuration.
pub fn add_http_setting(cluster: &TestCluster, name: &str, setting: &str) -> PathBuf {
    let path = &cluster.file.find_node(name).unwrap().config;
    let text = fs::read_to_string(path).unwrap();
    fs::write(path, text.replace("[http]", &format!("[http]\n{setting}"))).unwrap();
    path.clone()
}

fn send_hangup(cluster: &TestCluster, name: &str) {
    let pid = cluster.processes.get_pid(name).unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::HUP).unwrap();
}

/// Returns a self-signed certificate that expires at the start of `year`, and its private key.
fn generate_certificate(year: i32) -> (String, String) {
    let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    parameters.not_after = rcgen::date_time_ymd(year, 1, 1);
    let key = rcgen::KeyPair::generate().unwrap();
    (
        parameters.self_signed(&key).unwrap().pem(),
        key.serialize_pem(),
    )
}

/// Returns the metrics of node `name`, over a new connection that trusts only `certificate`.
fn fetch_metrics(cluster: &TestCluster, name: &str, certificate: &str) -> Result<String, String> {
    let url = cluster
        .file
        .find_node(name)
        .unwrap()
        .url
        .replace("http:", "https:");
    let mut config = ClientConfig::new([url], cluster.file.get_api_token(name).unwrap());
    config.ca_certificates_pem = Some(certificate.into());
    let node = Client::new(config).unwrap().nodes()[0].clone();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime
        .block_on(node.get_metrics())
        .map_err(|error| format!("{error:?}"))
}

/// Returns a chain whose last certificate has expired and is not needed, its private key, and the root.
fn generate_cross_signed_chain() -> (String, String, String) {
    let create_ca = |name: &str| {
        let mut parameters = rcgen::CertificateParams::default();
        parameters
            .distinguished_name
            .push(rcgen::DnType::CommonName, name);
        parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        (parameters, rcgen::KeyPair::generate().unwrap())
    };
    let [mut root, former_root, issuer] = ["root", "former root", "issuer"].map(create_ca);
    let sign = |subject: &(rcgen::CertificateParams, rcgen::KeyPair), ca: &(_, rcgen::KeyPair)| {
        let ca = rcgen::Issuer::from_params(&ca.0, &ca.1);
        subject.0.signed_by(&subject.1, &ca).unwrap().pem()
    };
    let root_pem = root.0.self_signed(&root.1).unwrap().pem();
    root.0.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    let leaf = (parameters, rcgen::KeyPair::generate().unwrap());
    let chain = [
        sign(&leaf, &issuer),
        sign(&issuer, &root),
        sign(&root, &former_root),
    ];
    (chain.concat(), leaf.1.serialize_pem(), root_pem)
}

#[test]
fn changed_files_are_loaded_without_a_signal_and_a_failure_has_a_metric() {
    let (cluster, name) = (start_cluster(), "m00-0");
    let setting = r#"tls = { certificate = "http.pem", private_key = "http.pem" }"#;
    let path = add_http_setting(&cluster, name, setting).with_file_name("http.pem");
    let write_file = |text: String| replace_file(&path, text.as_bytes(), Access::Private).unwrap();
    let wait_for_metric = |certificate: &str, value: u8| {
        wait_until("the result of the reload", || {
            let text = fetch_metrics(&cluster, name, certificate)?;
            let line = format!("\nnilhaven_http_tls_reload_failed {value}\n");
            text.contains(&line)
                .then_some(())
                .ok_or(format!("no {line}"))
        })
    };
    let (first, first_key) = generate_certificate(2100);
    write_file(first.clone() + &first_key);
    cluster.processes.kill_node(name).unwrap();
    cluster.processes.start_node(name).unwrap();
    wait_for_metric(&first, 0);
    write_file("truncated".to_owned());
    wait_for_metric(&first, 1);
    let (chain, key, root) = generate_cross_signed_chain();
    write_file(chain + &key);
    wait_for_metric(&root, 0);
    // A client that trusts only the former root needs the expired certificate.
    let metrics = fetch_metrics(&cluster, name, &root).unwrap();
    assert!(metrics.contains("nilhaven_http_certificate_expiry_timestamp_seconds 1577836800\n"));
}

#[test]
fn an_expired_certificate_is_reported_and_sighup_loads_its_renewal() {
    const EXPIRY: &str = "expired at 2020-01-01T00:00:00Z";
    let cluster = start_cluster();
    let [expired, renewed, other] = [2020, 2100, 2101].map(generate_certificate);
    for name in ["m00-0", "a0"] {
        send_hangup(&cluster, name);
        cluster.wait_for_log(name, "ignoring SIGHUP");

        let setting = r#"tls = { certificate = "http.pem", private_key = "http.pem" }"#;
        let config = add_http_setting(&cluster, name, setting);
        let write_files = |certificate: &str, key: &str| {
            let (path, text) = (
                config.with_file_name("http.pem"),
                [certificate, key].concat(),
            );
            replace_file(&path, text.as_bytes(), Access::Private).unwrap();
        };
        write_files(&expired.0, &expired.1);
        let check = build_command(&["config", "check", "--config"])
            .arg(&config)
            .output()
            .unwrap();
        let stderr = String::from_utf8_lossy(&check.stderr);
        assert!(
            check.status.success() && stderr.contains(EXPIRY),
            "{check:?}"
        );
        let stderr =
            run_failing(build_command(&["config", "check", "--reload", "--config"]).arg(&config));
        assert!(stderr.contains("is valid only from"), "{stderr}");
        cluster.processes.kill_node(name).unwrap();
        cluster.processes.start_node(name).unwrap();
        cluster.wait_for_log(name, EXPIRY);

        write_files(&renewed.0, &renewed.1);
        send_hangup(&cluster, name);
        wait_until("the renewed certificate's expiry in the metrics", || {
            let metrics = fetch_metrics(&cluster, name, &renewed.0)?;
            let expected = "nilhaven_http_certificate_expiry_timestamp_seconds 4102444800\n";
            metrics.contains(expected).then_some(()).ok_or(metrics)
        });

        for (certificate, key, expected_cause) in [
            (&*other.0, &*renewed.1, "private_key does not fit"),
            (&expired.0, &expired.1, "is valid only from"),
            ("", "", "http.pem"),
        ] {
            write_files(certificate, key);
            send_hangup(&cluster, name);
            cluster.wait_for_log(name, expected_cause);
            fetch_metrics(&cluster, name, &renewed.0).unwrap();
        }
    }
}

#[test]
fn the_idle_timeout_is_a_setting() {
    let cluster = start_cluster();
    let config = add_http_setting(&cluster, "m01-0", "idle_timeout_s = 0");
    let stderr = run_failing(build_command(&["config", "check", "--config"]).arg(config));
    assert!(
        stderr.contains("http.idle_timeout_s") && stderr.contains("between 1 and"),
        "{stderr}"
    );

    add_http_setting(&cluster, "m00-0", "idle_timeout_s = 1");
    cluster.processes.kill_node("m00-0").unwrap();
    cluster.restart_nodes(&["m00-0"]);
    let url = &cluster.file.find_node("m00-0").unwrap().url;
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    stream
        .write_all(b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n")
        .unwrap();
    // The default would keep the connection open for longer than this.
    stream
        .set_read_timeout(Some(Duration::from_secs(100)))
        .unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
}
