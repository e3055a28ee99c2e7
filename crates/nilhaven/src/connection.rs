//! The options with which the client commands reach a member's nodes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use nilhaven_client::{Client, ClientConfig};
use nilhaven_cluster::ClusterFile;

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionArgs {
    /// Base URL of a member node. Repeat it, or separate URLs with commas, for failover.
    #[arg(long, global = true, env = "NILHAVEN_URL", value_delimiter = ',')]
    url: Vec<String>,
    /// The member's API token. Other users can see arguments, so prefer --token-file.
    #[arg(long, global = true, env = "NILHAVEN_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// File that contains the API token; overrides --token.
    #[arg(long, global = true, env = "NILHAVEN_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// PEM certificates to trust instead of the operating system's.
    #[arg(long, global = true, env = "NILHAVEN_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Directory of a cluster from `cluster up`, instead of --url and --token.
    #[arg(long, global = true, conflicts_with = "url")]
    dir: Option<PathBuf>,
    /// The member of that cluster to act as, such as m00.
    #[arg(long, global = true, value_name = "NAME")]
    member: Option<String>,
}

impl ConnectionArgs {
    pub fn load_config(&self) -> anyhow::Result<ClientConfig> {
        let (config, ca_file) = match (&self.dir, &self.member) {
            (Some(directory), member) => load_cluster_member(directory, member.as_deref())?,
            (None, Some(_)) => bail!("--member requires --dir"),
            (None, None) if self.url.is_empty() => {
                bail!("pass --url and --token-file, or --dir and --member")
            }
            (None, None) => (ClientConfig::new(&self.url, self.read_token()?), None),
        };
        self.add_ca_certificates(config, ca_file.as_deref())
    }

    /// Like [`Self::load_config`], but `--dir` without `--member` selects every node of the cluster.
    pub fn load_node_configs(&self) -> anyhow::Result<Vec<ClientConfig>> {
        let (Some(directory), None) = (&self.dir, &self.member) else {
            return Ok(vec![self.load_config()?]);
        };
        let cluster = ClusterFile::load(directory)?;
        let aggregators = (cluster.aggregators.iter())
            .map(|aggregator| ClientConfig::new([&aggregator.node.url], &aggregator.api_token));
        let members = cluster.members.iter().map(|member| {
            ClientConfig::new(member.nodes.iter().map(|node| &node.url), &member.api_token)
        });
        aggregators
            .chain(members)
            .map(|config| self.add_ca_certificates(config, cluster.ca_file.as_deref()))
            .collect()
    }

    fn add_ca_certificates(
        &self,
        mut config: ClientConfig,
        default_file: Option<&Path>,
    ) -> anyhow::Result<ClientConfig> {
        if let Some(path) = self.ca_file.as_deref().or(default_file) {
            let pem = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            config.ca_certificates_pem = Some(pem);
        }
        Ok(config)
    }

    pub fn create_client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(self.load_config()?)?)
    }

    fn read_token(&self) -> anyhow::Result<String> {
        let token = match &self.token_file {
            Some(path) => fs::read_to_string(path)
                .with_context(|| format!("cannot read {}", path.display()))?,
            None => (self.token.clone())
                .context("--url requires --token-file, --token or NILHAVEN_TOKEN")?,
        };
        Ok(token.trim().to_owned())
    }
}

/// Returns the configuration of the member `name`, and the cluster's CA file.
fn load_cluster_member(
    directory: &Path,
    name: Option<&str>,
) -> anyhow::Result<(ClientConfig, Option<PathBuf>)> {
    let cluster = ClusterFile::load(directory)?;
    let Some(member) = cluster
        .members
        .iter()
        .find(|member| Some(&*member.id) == name)
    else {
        let names: Vec<_> = cluster.members.iter().map(|member| &*member.id).collect();
        bail!("--member must be one of {}", names.join(", "));
    };
    let urls = member.nodes.iter().map(|node| &node.url);
    Ok((ClientConfig::new(urls, &member.api_token), cluster.ca_file))
}

/// Runs a client command to completion.
pub fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(command)
}
