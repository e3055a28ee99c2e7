//! The options with which the client commands reach a member's nodes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use nilhaven_client::{Client, ClientConfig, NodeClient};
#[cfg(feature = "testing")]
use nilhaven_cluster::ClusterFile;

// The variables are read here and not by clap, so that an option overrides every variable that it
// competes with. Otherwise `--token` would lose to NILHAVEN_TOKEN_FILE, and act as another member.
#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionArgs {
    /// Base URL of a node. Repeat it, or separate URLs with commas, for failover. [env: NILHAVEN_URL]
    #[arg(long, global = true, value_delimiter = ',')]
    url: Vec<String>,
    /// The API token. Other users can see arguments, so prefer --token-file. [env: NILHAVEN_TOKEN]
    #[arg(long, global = true, conflicts_with = "token_file")]
    token: Option<String>,
    /// File that contains only the API token. [env: NILHAVEN_TOKEN_FILE]
    #[arg(long, global = true, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// PEM certificates to trust instead of the operating system's. [env: NILHAVEN_CA_FILE]
    #[arg(long, global = true, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// PEM client certificate, with its private key unless --key-file has that. [env: NILHAVEN_CERT_FILE]
    #[arg(long, global = true, value_name = "FILE")]
    cert_file: Option<PathBuf>,
    /// PEM private key of the client certificate. [env: NILHAVEN_KEY_FILE]
    #[arg(long, global = true, value_name = "FILE", requires = "cert_file")]
    key_file: Option<PathBuf>,
    /// Why the command is run, for the member's audit log. It must not contain an identifier.
    #[arg(long, global = true, value_name = "TEXT")]
    reason: Option<String>,
    /// Directory of a cluster from `cluster up`, instead of --url and --token.
    #[cfg(feature = "testing")]
    #[arg(long, global = true, conflicts_with_all = ["url", "token", "token_file"])]
    dir: Option<PathBuf>,
    /// The member of that cluster to act as, such as m00.
    #[cfg(feature = "testing")]
    #[arg(long, global = true, value_name = "NAME")]
    member: Option<String>,
}

impl ConnectionArgs {
    pub fn load_config(&self) -> anyhow::Result<ClientConfig> {
        #[cfg(feature = "testing")]
        if self.dir.is_some() || self.member.is_some() {
            let directory = self.dir.as_ref().context("--member requires --dir")?;
            let (config, ca_file) = load_cluster_member(directory, self.member.as_deref())?;
            return self.add_certificates(config, ca_file.as_deref());
        }
        let config = ClientConfig::new(self.read_urls()?, self.read_token()?);
        let ca_file = read_variable("NILHAVEN_CA_FILE").map(PathBuf::from);
        self.add_certificates(config, ca_file.as_deref())
    }

    /// Returns a client for each node. `--dir` without `--member` selects every node of the cluster.
    pub fn create_node_clients(&self) -> anyhow::Result<Vec<NodeClient>> {
        let mut nodes = Vec::new();
        for config in self.load_node_configs()? {
            nodes.extend_from_slice(Client::new(config)?.nodes());
        }
        Ok(nodes)
    }

    fn load_node_configs(&self) -> anyhow::Result<Vec<ClientConfig>> {
        #[cfg(feature = "testing")]
        if let (Some(directory), None) = (&self.dir, &self.member) {
            return self.load_cluster_configs(directory);
        }
        Ok(vec![self.load_config()?])
    }

    #[cfg(feature = "testing")]
    fn load_cluster_configs(&self, directory: &Path) -> anyhow::Result<Vec<ClientConfig>> {
        let cluster = load_cluster_file(directory)?;
        let aggregators = (cluster.aggregators.iter())
            .map(|aggregator| ClientConfig::new([&aggregator.node.url], &aggregator.api_token));
        let members = cluster.members.iter().map(|member| {
            ClientConfig::new(member.nodes.iter().map(|node| &node.url), &member.api_token)
        });
        aggregators
            .chain(members)
            .map(|config| self.add_certificates(config, cluster.ca_file.as_deref()))
            .collect()
    }

    fn add_certificates(
        &self,
        mut config: ClientConfig,
        default_file: Option<&Path>,
    ) -> anyhow::Result<ClientConfig> {
        if let Some(path) = self.ca_file.as_deref().or(default_file) {
            let pem = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            config.ca_certificates_pem = Some(pem);
        }
        let identity_paths = match &self.cert_file {
            Some(_) => [self.cert_file.clone(), self.key_file.clone()],
            None => ["NILHAVEN_CERT_FILE", "NILHAVEN_KEY_FILE"]
                .map(|name| read_variable(name).map(PathBuf::from)),
        };
        for path in identity_paths.iter().flatten() {
            let pem = config.client_identity_pem.get_or_insert_default();
            pem.extend(fs::read(path).with_context(|| format!("cannot read {}", path.display()))?);
            pem.push(b'\n');
        }
        Ok(config)
    }

    pub fn create_client(&self) -> anyhow::Result<Client> {
        self.create_client_from(self.load_config()?)
    }

    /// Like [`Self::create_client`], with a changed result of [`Self::load_config`].
    pub fn create_client_from(&self, config: ClientConfig) -> anyhow::Result<Client> {
        let client = Client::new(config)?;
        Ok(match &self.reason {
            Some(reason) => client.with_reason(reason),
            None => client,
        })
    }

    fn read_urls(&self) -> anyhow::Result<Vec<String>> {
        if !self.url.is_empty() {
            return Ok(self.url.clone());
        }
        let urls = read_variable("NILHAVEN_URL")
            .context("pass --url and --token-file, or --dir and --member")?;
        Ok(urls.split(',').map(|url| url.trim().to_owned()).collect())
    }

    fn read_token(&self) -> anyhow::Result<String> {
        if let Some(token) = &self.token {
            return Ok(token.trim().to_owned());
        }
        let path = self.token_file.clone();
        match path.or_else(|| read_variable("NILHAVEN_TOKEN_FILE").map(PathBuf::from)) {
            Some(path) => read_token_file(&path),
            None => read_variable("NILHAVEN_TOKEN")
                .context("--url requires --token-file, --token or NILHAVEN_TOKEN"),
        }
    }
}

/// Returns the trimmed value of the environment variable `name`, unless it is unset or empty.
fn read_variable(name: &str) -> Option<String> {
    let value = std::env::var(name).ok()?;
    Some(value.trim().to_owned()).filter(|value| !value.is_empty())
}

fn read_token_file(path: &Path) -> anyhow::Result<String> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let token = text.trim_start_matches('\u{feff}').trim();
    ensure!(
        !token.is_empty() && !token.contains(char::is_whitespace),
        "{} must contain only the API token, as `nilhaven org token` prints it",
        path.display()
    );
    Ok(token.to_owned())
}

#[cfg(feature = "testing")]
fn load_cluster_file(directory: &Path) -> anyhow::Result<ClusterFile> {
    ClusterFile::load(directory).with_context(|| {
        let directory = directory.display();
        format!("--dir {directory} requires a running `nilhaven cluster up` with ready nodes")
    })
}

/// Returns the configuration of the member `name`, and the cluster's CA file.
#[cfg(feature = "testing")]
fn load_cluster_member(
    directory: &Path,
    name: Option<&str>,
) -> anyhow::Result<(ClientConfig, Option<PathBuf>)> {
    let cluster = load_cluster_file(directory)?;
    let Some(member) = cluster
        .members
        .iter()
        .find(|member| Some(&*member.id) == name)
    else {
        let names: Vec<_> = cluster.members.iter().map(|member| &*member.id).collect();
        anyhow::bail!("--member must be one of {}", names.join(", "));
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
