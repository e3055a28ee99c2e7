//! `nilhaven config`: node directories.

use std::{net::SocketAddr, path::PathBuf};

use nilhaven_config::{CONFIG_FILE_NAME, NodeConfig, TlsFiles};
use nilhaven_server::process::check_services;
use nilhaven_setup::{NodeOptions, Organization, check_node, check_reload};

use super::organization::OrganizationOption;

#[derive(clap::Args)]
pub struct IssuerOptions {
    #[command(flatten)]
    organization: OrganizationOption,
    /// The lifetime of the node's certificate [default: 397d]
    #[arg(long, value_name = "DURATION", value_parser = super::token::parse_lifetime)]
    expires_in: Option<jiff::Timestamp>,
}

impl IssuerOptions {
    fn open(self) -> anyhow::Result<Organization> {
        Ok(self
            .organization
            .open()?
            .with_certificate_expiry(self.expires_in))
    }
}

#[derive(clap::Args)]
pub struct GenerateOptions {
    #[command(flatten)]
    organization: IssuerOptions,
    /// The directory that receives node.toml, keys/ and manifests/
    #[arg(long, value_name = "DIR")]
    node_dir: PathBuf,
    /// A member's node number, or an aggregator's committee
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    node: u8,
    /// The store addresses of all of a member's nodes, in order of node number
    #[arg(long, value_name = "HOST:PORT,..", value_delimiter = ',')]
    store_peers: Vec<String>,
    /// The local address for links [default: from the node's published address]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The address of the HTTP API; any but loopback needs a certificate
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8400")]
    http_listen: SocketAddr,
    /// The PEM certificate chain of the HTTP API; a relative path is inside the node directory
    #[arg(long, value_name = "FILE", requires = "http_private_key")]
    http_certificate: Option<PathBuf>,
    /// The PEM private key of the HTTP API; a relative path is inside the node directory
    #[arg(long, value_name = "FILE", requires = "http_certificate")]
    http_private_key: Option<PathBuf>,
    /// The data directory; a relative path is inside the node directory
    #[arg(long, value_name = "DIR", default_value = "data")]
    data_dir: PathBuf,
}

#[derive(clap::Subcommand)]
pub enum ConfigCommand {
    /// Write a node's configuration, keys and manifests to a directory
    Generate(GenerateOptions),
    /// Replace a node directory's certificate, which a running node loads, and its keys
    Renew {
        #[command(flatten)]
        organization: IssuerOptions,
        /// A directory that `config generate` wrote
        #[arg(long, value_name = "DIR")]
        node_dir: PathBuf,
    },
    /// Check a node's configuration, keys and manifests without starting it
    Check {
        /// The node's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Check only the files of `http.tls`, as a running node does on SIGHUP
        #[arg(long)]
        reload: bool,
    },
}

pub fn run_config(command: ConfigCommand) -> anyhow::Result<()> {
    match command {
        ConfigCommand::Generate(options) => generate_node(options)?,
        ConfigCommand::Renew {
            organization,
            node_dir,
        } => {
            let organization = organization.open()?;
            let node = organization.renew_node(&node_dir)?;
            warn_of_unaccepted_enrolment(&organization)?;
            println!(
                "renewed the keys of {node}; it loads its certificate and a staged key share while it runs, and other keys at its next start"
            );
        }
        ConfigCommand::Check {
            config,
            reload: true,
        } => {
            print_warnings(&check_reload(&config)?);
            println!("the files of [http.tls] can be reloaded");
        }
        ConfigCommand::Check { config, .. } => {
            check_services(&NodeConfig::load(&config)?)?;
            let report = check_node(&config)?;
            print_warnings(&report.warnings);
            let (version, hash) = (
                report.manifest.manifest().version,
                hex::encode(report.manifest.hash()),
            );
            println!(
                "{} is configured correctly for manifest version {version}",
                report.node
            );
            println!("hash: {hash}");
        }
    }
    Ok(())
}

fn print_warnings(warnings: &[String]) {
    for warning in warnings {
        eprintln!("warning: {warning}");
    }
}

fn generate_node(options: GenerateOptions) -> anyhow::Result<()> {
    let tls_paths = options.http_certificate.zip(options.http_private_key);
    let node_options = NodeOptions {
        number: options.node,
        data_dir: options.data_dir,
        http_listen: options.http_listen,
        http_tls: tls_paths.map(|(certificate, private_key)| TlsFiles {
            certificate,
            private_key,
            client_ca: None,
            client_crl: None,
            client_crl_covers_earlier_keys: false,
        }),
        listen: options.listen,
        store_peers: options.store_peers,
    };
    let organization = options.organization.open()?;
    let node = organization.generate_node(&options.node_dir, &node_options)?;
    warn_of_unaccepted_enrolment(&organization)?;
    println!(
        "wrote {} for {node}",
        options.node_dir.join(CONFIG_FILE_NAME).display()
    );
    Ok(())
}

fn warn_of_unaccepted_enrolment(organization: &Organization) -> anyhow::Result<()> {
    if !organization.is_enrolment_accepted()? {
        eprintln!(
            "warning: this organization changed its CAs or addresses after its last `nilhaven manifest accept`, \
             so the node is based on the earlier ones; accept the version that has the change, then renew the node or generate it anew"
        );
    }
    Ok(())
}
