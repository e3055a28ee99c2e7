//! The processes, disks and command line of the member under test.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;

use serde_json::Value;

use super::requests::derive_token_secret;
use super::tenants::Tenant;
use crate::harness::{EXECUTABLE, Response, TestCluster, TestDirectory, wait_until};
use crate::lost_disks::{MEMBER, NODES};

/// A node of another member, which queries and disputes.
pub const PEER_NODE: &str = "m00-0";
const TOKEN_FILE: &str = "manifests/api-tokens.json";

/// The tenant whose credentials a request has, and the node that gets it.
pub type Client<'a> = (Tenant, &'a str);

pub struct Member {
    pub cluster: TestCluster,
    /// The working directory of the commands.
    pub files: TestDirectory,
    /// The `id` of each incoming dispute, by the disputer's `dispute_id`.
    pub incoming_ids: Mutex<BTreeMap<String, String>>,
    executable: PathBuf,
}

impl Member {
    pub fn start() -> Self {
        let executable = std::env::var_os("MODEL_EXECUTABLE").unwrap_or(EXECUTABLE.into());
        let base_port = std::env::var("MODEL_BASE_PORT").ok();
        let cluster = TestCluster::start_with(|spec| {
            spec.executable = executable.clone().into();
            spec.base_port = base_port.map(|text| text.parse().expect("MODEL_BASE_PORT"));
        });
        Self {
            cluster,
            files: TestDirectory::create(),
            incoming_ids: Mutex::default(),
            executable: executable.into(),
        }
    }

    /// Splits `arguments` at spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        let (file, prepared) = (&self.cluster.file, self.cluster.processes.get_prepared());
        let urls = NODES.map(|node| file.find_node(node).unwrap().url.as_str());
        let organization = prepared.consortium.get_organization_path(MEMBER);
        let mut command = Command::new(&self.executable);
        command
            .args(arguments.split_whitespace())
            .env("NILHAVEN_URL", urls.join(","))
            .env("NILHAVEN_TOKEN", file.get_api_token(NODES[0]).unwrap())
            .env("NILHAVEN_ORG", organization)
            .current_dir(&*self.files)
            .stdin(Stdio::null());
        command
    }

    /// Asserts that the command succeeds, and returns its standard output.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        let output = self.build_command(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Sends a request with the credentials of `tenant`, until its status is not 503.
    #[track_caller]
    pub fn send_request(
        &self,
        (tenant, node): Client,
        reason: Option<&str>,
        (method, path): (&str, &str),
        body: &str,
    ) -> Response {
        let token = match tenant {
            Tenant::Sponsor => self.cluster.file.get_api_token(node).unwrap().to_owned(),
            Tenant::Sponsored(_) => derive_token_secret(&tenant.to_string()),
        };
        wait_until("a status other than 503", || {
            match (self.cluster).send_with_headers(node, &token, reason, method, path, body) {
                response if response.status == 503 => Err(response),
                response => Ok(response),
            }
        })
    }

    #[track_caller]
    pub fn read_json(&self, client: Client, path: &str) -> Value {
        let response = self.send_request(client, None, ("GET", path), "");
        assert_eq!(response.status, 200, "{path}: {response:?}");
        response.json
    }

    /// Reads every page of the list at `path`.
    pub fn read_pages(&self, client: Client, path: &str) -> Vec<Value> {
        let mut pages = vec![self.read_json(client, path)];
        loop {
            let after = match &pages.last().unwrap()["next_after"] {
                Value::Null => return pages,
                Value::String(text) => text.clone(),
                number => number.to_string(),
            };
            pages.push(self.read_json(client, &format!("{path}?after={after}")));
        }
    }

    /// Reads the array `field` of every page of the list at `path`.
    pub fn read_list(&self, client: Client, path: &str, field: &str) -> Vec<Value> {
        (self.read_pages(client, path).iter())
            .flat_map(|page| page[field].as_array().unwrap().clone())
            .collect()
    }

    /// Waits until the status of every node satisfies `is_expected`.
    #[track_caller]
    pub fn wait_for_status(&self, description: &str, is_expected: impl Fn(&Value) -> bool) {
        for node in NODES {
            wait_until(description, || {
                let status = self.read_json((Tenant::Sponsor, node), "/v1/status");
                is_expected(&status).then_some(()).ok_or(status)
            });
        }
    }

    pub fn get_node_directory(&self, node: &str) -> &Path {
        let config = &self.cluster.file.find_node(node).unwrap().config;
        config.parent().unwrap()
    }

    fn list_disk_paths(&self, node: &str, has_token_file: bool) -> Vec<PathBuf> {
        let mut paths = vec![self.cluster.file.find_node(node).unwrap().data_dir.clone()];
        paths.extend(has_token_file.then(|| self.get_node_directory(node).join(TOKEN_FILE)));
        paths
    }

    /// Copies each node's data directory at one instant, as a volume snapshot does.
    pub fn copy_disks(&self, has_token_file: bool) {
        for node in NODES {
            self.cluster.processes.pause_node(node).unwrap();
            for path in self.list_disk_paths(node, has_token_file) {
                let mut command = Command::new("cp");
                command.arg("-a").arg(&path).arg(get_copy_path(&path));
                assert!(!path.exists() || command.status().unwrap().success());
            }
            self.cluster.processes.resume_node(node).unwrap();
        }
    }

    /// Kills `nodes`, and starts them on the copies of [`Self::copy_disks`], or else on empty disks.
    pub fn replace_disks(&self, nodes: &[&str], has_token_file: bool) {
        for node in nodes {
            self.cluster.processes.kill_node(node).unwrap();
        }
        for node in nodes {
            for path in self.list_disk_paths(node, has_token_file) {
                if path.is_dir() {
                    fs::remove_dir_all(&path).unwrap();
                } else if path.exists() {
                    fs::remove_file(&path).unwrap();
                }
                if get_copy_path(&path).exists() {
                    fs::rename(get_copy_path(&path), &path).unwrap();
                }
            }
            self.cluster.processes.start_node(node).unwrap();
        }
    }

    /// Waits until all nodes vote and agree whether the store is behind, and returns that.
    pub fn wait_for_history(&self) -> bool {
        wait_until("the comparison with the witness", || {
            let stores = NODES
                .map(|node| self.read_json((Tenant::Sponsor, node), "/v1/status")["store"].take());
            let is_agreed = |history: &str| {
                stores.iter().all(|store| {
                    store["history"] == history
                        && (store["role"] == "leader" || store["role"] == "follower")
                })
            };
            match (is_agreed("behind"), is_agreed("current")) {
                (false, false) => Err(stores),
                (is_behind, _) => Ok(is_behind),
            }
        })
    }
}

fn get_copy_path(path: &Path) -> PathBuf {
    path.with_extension("copy")
}
