//! Set-up by separate organizations, and changes to a running consortium, through the command line.

mod approval;
mod certificate_expiry;
mod changes;
mod committees;
mod disputes;
mod flag_details;
mod homes;
mod joining;
pub mod load;
mod mistakes;
mod publishing;
mod recommended_scorer;
mod report_age;
mod roster;
mod rotation;
mod setup;
mod staging;
mod unreadable_secrets;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

use nilhaven_cluster::NodeInfo;
use nilhaven_config::NodeConfig;

use crate::harness::{Api, BackgroundProcess, TestCluster, build_command, wait_until};

/// Runs commands as any organization in `ROOT/organizations`, on the exchange `ROOT/exchange`.
pub struct Operators {
    pub root: PathBuf,
}

impl Operators {
    pub fn for_cluster(cluster: &TestCluster) -> Self {
        let directory = cluster
            .processes
            .get_prepared()
            .consortium
            .get_organization_path("a0");
        Self {
            root: directory.ancestors().nth(2).unwrap().to_owned(),
        }
    }

    /// Splits `arguments` at spaces. The command sees only the directory of `organization`.
    fn build_command(&self, organization: &str, arguments: &str) -> Command {
        let mut command = build_command(&arguments.split_whitespace().collect::<Vec<_>>());
        command
            .current_dir(&self.root)
            .env("RUNTIME_DIRECTORY", self.root.join("run"))
            .env("NILHAVEN_EXCHANGE", "exchange");
        command.env(
            "NILHAVEN_ORG",
            Path::new("organizations").join(organization),
        );
        command
    }

    /// Asserts that the command succeeds, and returns its standard output.
    #[track_caller]
    pub fn run_command(&self, organization: &str, arguments: &str) -> String {
        let output = self
            .build_command(organization, arguments)
            .output()
            .unwrap();
        assert!(
            output.status.success(),
            "{organization}: {arguments}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    /// Creates the organization `name`, and enrols it as a member of the consortium of `cluster`.
    #[track_caller]
    pub fn enrol_member(&self, cluster: &TestCluster, name: &str) {
        let manifest = cluster.processes.get_prepared().manifest.manifest();
        let consortium = &manifest.consortium;
        let arguments = format!("org init --consortium {consortium} --name {name} --role member");
        self.run_command(name, &arguments);
    }

    #[track_caller]
    fn run_at_each(&self, organizations: &[&str], arguments: &str) -> Vec<String> {
        organizations
            .iter()
            .map(|name| self.run_command(name, arguments))
            .collect()
    }

    /// Drafts `changes`, collects the secrets of `contributors`, any consents and two signatures, and
    /// returns the hash of the final manifest.
    #[track_caller]
    fn sign_version(&self, changes: &str, contributors: &[&str]) -> String {
        self.sign_version_as(&["a0", "a2"], changes, contributors)
    }

    #[track_caller]
    fn sign_version_as(&self, signers: &[&str], changes: &str, contributors: &[&str]) -> String {
        let review = self.run_command("nobody", &format!("manifest draft {changes}"));
        if changes.contains("--add") {
            let names = find_field(
                &review,
                "needs `nilhaven manifest contribute --accept-exposure`, at",
            );
            let consenters = Vec::from_iter(names.split(", "));
            self.run_at_each(&consenters, "manifest contribute --accept-exposure");
        }
        self.run_at_each(contributors, "manifest contribute");
        let hash = find_field(&self.run_command("nobody", "manifest assemble"), "hash");
        self.run_at_each(signers, &format!("manifest sign --hash {hash}"));
        assert_eq!(
            find_field(&self.run_command("nobody", "manifest finalize"), "hash"),
            hash
        );
        hash
    }

    /// Signs a version, publishes it at `a1`, and waits until every node of `observers` has it.
    #[track_caller]
    pub fn change_manifest(
        &self,
        api: &Api,
        changes: &str,
        contributors: &[&str],
        observers: &[&str],
    ) -> String {
        let hash = self.sign_version(changes, contributors);
        self.publish_manifests(api, &hash, observers);
        hash
    }

    #[track_caller]
    fn publish_manifests(&self, api: &Api, hash: &str, observers: &[&str]) {
        let (url, token) = (
            &api.file.find_node("a1").unwrap().url,
            api.file.get_api_token("a1").unwrap(),
        );
        self.run_command(
            "a1",
            &format!("manifest publish --url {url} --token {token}"),
        );
        for node in observers {
            wait_until(&format!("the new manifest at {node}"), || {
                let status = api.send(node, "GET", "/v1/status", "");
                status.text.contains(hash).then_some(()).ok_or(status)
            });
        }
    }

    /// Approves the manifest with `hash` at every node of each of `members`.
    #[track_caller]
    fn approve_manifest(&self, members: &[nilhaven_cluster::MemberInfo], hash: &str) {
        for member in members {
            let urls: String = member
                .nodes
                .iter()
                .map(|node| format!(" --url {}", node.url))
                .collect();
            self.run_command(
                &member.id,
                &format!(
                    "manifest approve --hash {hash} --token {}{urls}",
                    member.api_token
                ),
            );
        }
    }

    /// Generates node `number` of `organization` with the further `options`, checks it and starts it.
    #[track_caller]
    fn start_node(
        &self,
        organization: &str,
        number: u8,
        http_port: u16,
        options: &str,
    ) -> (BackgroundProcess, NodeInfo, String) {
        let name = format!("{organization}-{number}");
        let arguments = format!(
            "config generate --node-dir {name} --node {number} --http-listen 127.0.0.1:{http_port} {options}"
        );
        self.run_command(organization, &arguments);
        self.run_command("nobody", &format!("config check --config {name}/node.toml"));
        let directory = self.root.join(&name);
        let config = NodeConfig::load(&directory.join("node.toml")).unwrap();
        let role = if matches!(config, NodeConfig::Member(_)) {
            "member"
        } else {
            "aggregator"
        };
        let log = directory.join("node.log");
        let mut command =
            self.build_command("nobody", &format!("{role} --config {name}/node.toml"));
        let process = BackgroundProcess::spawn(command.stderr(File::create(&log).unwrap()));
        let info = NodeInfo {
            name,
            node_id: config.node_id(),
            host: "127.0.0.1".to_owned(),
            url: format!("http://127.0.0.1:{http_port}"),
            pid: Some(process.0.id()),
            data_dir: directory.join("data"),
            config: directory.join("node.toml"),
            log,
            capture_file: None,
            command: Vec::new(),
        };
        wait_until("the HTTP port to open", || {
            std::net::TcpStream::connect(("127.0.0.1", http_port))
        });
        (process, info, config.get_http().api_token.0.clone())
    }

    /// Starts the three nodes of `member` on six ports from `base_port`.
    #[track_caller]
    fn start_member(
        &self,
        member: &str,
        base_port: u16,
    ) -> (Vec<BackgroundProcess>, nilhaven_cluster::MemberInfo) {
        let peers = [0, 1, 2]
            .map(|number| format!("127.0.0.1:{}", base_port + number))
            .join(",");
        let options = format!("--store-peers {peers}");
        let start_node =
            |number| self.start_node(member, number, base_port + 3 + u16::from(number), &options);
        let (processes, nodes, mut tokens): (Vec<_>, Vec<_>, Vec<_>) =
            (0..3).map(start_node).collect();
        (
            processes,
            nilhaven_cluster::MemberInfo {
                id: member.to_owned(),
                api_token: tokens.remove(0),
                nodes,
            },
        )
    }
}

/// Returns the value of the line `name: value` in a command's output.
#[track_caller]
fn find_field(output: &str, name: &str) -> String {
    let value = output
        .lines()
        .find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    value
        .unwrap_or_else(|| panic!("no {name} in {output}"))
        .to_owned()
}

fn list_nodes(api: &Api) -> Vec<&str> {
    api.file
        .iter_nodes()
        .map(|node| node.name.as_str())
        .collect()
}
