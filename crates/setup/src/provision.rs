//! Generation of a node directory: configuration, keys and manifests.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use nilhaven_config::{
    AggregatorConfig, AggregatorKeyFiles, Approvals, CONFIG_FILE_NAME, ConfigError, HttpSection,
    MANIFEST_DIRECTORY_NAME, ManifestDirectory, MemberConfig, MemberKeyFiles, NodeConfig,
    STORAGE_KEYS_FILE, StoreSection, TlsFiles, activate_staged_share,
    files::{Access, Document, create_private_directory, replace_file},
    get_staged_share_path,
};
use nilhaven_crypto::{oprf::KeyShare, storage::StorageKeys};
use nilhaven_manifest::{Manifest, NodeId, Role};
use nilhaven_transport::certificates::{issue_node_certificate, issue_node_certificate_until};

use crate::{Organization, SetupError};

/// What an operator chooses for one node.
#[derive(Clone, Debug)]
pub struct NodeOptions {
    /// A member's node number, or an aggregator's committee.
    pub number: u8,
    /// See [`MemberConfig::data_dir`].
    pub data_dir: PathBuf,
    /// See [`HttpSection::listen`].
    pub http_listen: SocketAddr,
    /// See [`HttpSection::tls`].
    pub http_tls: Option<TlsFiles>,
    /// The local address for links. By default it is the node's published address if that is an IP
    /// address, and otherwise its port on all interfaces.
    pub listen: Option<SocketAddr>,
    /// The store address of each of a member's nodes, by node number. Empty for an aggregator.
    pub store_peers: Vec<String>,
}

impl NodeOptions {
    /// Selects the listen address of the node among its organization's `published_addresses`.
    fn select_listen_address(
        &self,
        published_addresses: &[String],
    ) -> Result<SocketAddr, ConfigError> {
        let address = published_addresses.get(usize::from(self.number));
        let derive_address = |address: &String| {
            let port = address.rsplit_once(':')?.1.parse().ok()?;
            Some(
                address
                    .parse()
                    .unwrap_or(SocketAddr::from((Ipv4Addr::UNSPECIFIED, port))),
            )
        };
        self.listen
            .or_else(|| address.and_then(derive_address))
            .ok_or_else(|| {
                ConfigError::describe_setting(
                    "store.peers",
                    format!("node {} has no host:port; --store-peers lists one for each node, starting with node 0", self.number),
                )
            })
    }
}

/// Returns whether the node gets its storage keys from a command, so that they stay off its disk.
fn has_key_command(node_directory: &Path) -> bool {
    let config = NodeConfig::load(&node_directory.join(CONFIG_FILE_NAME));
    matches!(config, Ok(NodeConfig::Member(config)) if config.keys.command.is_some())
}

impl Organization {
    /// Sets when the node certificates that this value issues expire. `None` selects the default lifetime.
    #[must_use]
    pub fn with_certificate_expiry(mut self, not_after: Option<jiff::Timestamp>) -> Self {
        self.certificate_expiry = not_after;
        self
    }

    /// Writes a self-contained node directory from the latest accepted manifest. An existing
    /// configuration is not overwritten.
    pub fn generate_node(
        &self,
        node_directory: &Path,
        options: &NodeOptions,
    ) -> Result<NodeId, SetupError> {
        let config_path = node_directory.join(CONFIG_FILE_NAME);
        if config_path.exists() {
            return Err(SetupError::AlreadyExists(config_path));
        }
        let accepted = self.read_accepted_manifest()?;
        let config = self.build_config(accepted.manifest(), options)?;
        config.validate()?;
        let node = self.write_node_files(options.number, node_directory)?;
        config.save(&config_path)?;
        Ok(node)
    }

    /// Gives a generated node directory a new certificate, the current keys and all accepted
    /// manifests. Its configuration is kept.
    pub fn renew_node(&self, node_directory: &Path) -> Result<NodeId, SetupError> {
        let found = NodeConfig::load(&node_directory.join(CONFIG_FILE_NAME))?.node_id();
        let (NodeId::Member { node: number, .. }
        | NodeId::Aggregator {
            committee: number, ..
        }) = found;
        let expected = self.find_node_id(self.read_accepted_manifest()?.manifest(), number)?;
        if expected != found {
            return Err(SetupError::WrongNode { expected, found });
        }
        self.write_node_files(number, node_directory)
    }

    fn build_config(
        &self,
        manifest: &Manifest,
        options: &NodeOptions,
    ) -> Result<NodeConfig, SetupError> {
        let data_dir = options.data_dir.clone();
        let http = HttpSection {
            listen: options.http_listen,
            api_token: self.read_api_token()?,
            recovery_token: None,
            oidc: None,
            require_approval: None,
            idle_timeout_s: None,
            tls: options.http_tls.clone(),
        };
        Ok(match self.find_node_id(manifest, options.number)? {
            NodeId::Member { member, node } => {
                let listen = options.select_listen_address(&options.store_peers)?;
                let store = StoreSection::new(listen, options.store_peers.iter().cloned());
                NodeConfig::Member(Box::new(MemberConfig {
                    scorer: nilhaven_config::parse_recommended_scorer(manifest)?
                        .unwrap_or_default(),
                    ..MemberConfig::new(member, node, data_dir, http, store)
                }))
            }
            NodeId::Aggregator { .. } if !options.store_peers.is_empty() => {
                return Err(ConfigError::describe_setting(
                    "store.peers",
                    "an aggregator has no store",
                )
                .into());
            }
            NodeId::Aggregator {
                aggregator,
                committee,
            } => {
                let addresses = &manifest.aggregators[usize::from(aggregator)].addresses;
                let listen = options.select_listen_address(addresses)?;
                NodeConfig::Aggregator(Box::new(AggregatorConfig::new(
                    aggregator, committee, data_dir, http, listen,
                )))
            }
        })
    }

    /// Manifests come first: they fail on a directory of another consortium before a key is replaced.
    fn write_node_files(&self, number: u8, node_directory: &Path) -> Result<NodeId, SetupError> {
        let chain = self.open_manifests()?.load_chain()?;
        let directory = node_directory.join(MANIFEST_DIRECTORY_NAME);
        let destination = ManifestDirectory::open(&directory)?;
        for manifest in &chain {
            destination.install(manifest)?;
        }
        self.approve_accepted_version(&directory)?;
        // A running node may have received versions that the organization has not accepted yet.
        let latest = destination.load_latest()?;
        self.write_node_keys(latest.manifest(), number, node_directory)
    }

    /// Approves the latest accepted version in a member node's `manifest_directory`. Accepting a
    /// weaker version took its hash, as approving it does.
    pub(crate) fn approve_accepted_version(
        &self,
        manifest_directory: &Path,
    ) -> Result<(), SetupError> {
        if self.get_enrolment().role == Role::Member {
            let mut approvals = Approvals::load(manifest_directory)?;
            approvals.insert_hash(self.read_accepted_manifest()?.hash());
            approvals.save(manifest_directory)?;
        }
        Ok(())
    }

    /// Returns the ID of this organization's node `number`: a member's node number, or an
    /// aggregator's committee.
    pub fn find_node_id(&self, manifest: &Manifest, number: u8) -> Result<NodeId, SetupError> {
        if self.get_enrolment().role == Role::Member {
            return Ok(NodeId::Member {
                member: self.find_own_id(manifest)?,
                node: number,
            });
        }
        let aggregator = self.find_own_index(&manifest.aggregators)?;
        let node = NodeId::Aggregator {
            aggregator,
            committee: number,
        };
        if usize::from(number)
            >= manifest.aggregators[usize::from(aggregator)]
                .addresses
                .len()
        {
            return Err(SetupError::UnknownCommittee(node));
        }
        Ok(node)
    }

    /// Writes the fingerprint key to `path`, and any rotated keys beside it. It drops no key of the node.
    fn write_storage_keys(&self, path: &Path) -> Result<(), SetupError> {
        let (keys, keys_path) = (
            self.read_storage_keys()?,
            path.with_file_name(STORAGE_KEYS_FILE),
        );
        if StorageKeys::read_from(&keys_path).is_ok_and(|installed| !keys.includes(&installed)) {
            let reason =
                "it has a storage key that the organization directory lacks; copy it there first";
            return Err(ConfigError::describe_malformed(&keys_path, reason).into());
        }
        keys.get_fingerprint_key().write_to(path)?;
        if keys != StorageKeys::new(keys.get_fingerprint_key().clone()) {
            keys.write_to(&keys_path)?;
        }
        Ok(())
    }

    /// Writes the key files of node `number` to their default paths in `node_directory`, with a
    /// new certificate from the newest CA that `manifest` lists. A running node loads that certificate.
    ///
    /// The signing key and the CA keys are not copied: nodes do not need them.
    pub fn write_node_keys(
        &self,
        manifest: &Manifest,
        number: u8,
        node_directory: &Path,
    ) -> Result<NodeId, SetupError> {
        let node = self.find_node_id(manifest, number)?;
        let ca = self.read_issuing_ca(manifest)?;
        let identity = match self.certificate_expiry {
            Some(not_after) => issue_node_certificate_until(&ca, node, not_after)?,
            None => issue_node_certificate(&ca, node)?,
        };
        let paths = MemberKeyFiles::default();
        let certificate_path = node_directory.join(paths.node_certificate);
        create_private_directory(certificate_path.parent().unwrap_or(node_directory))?;
        match node {
            NodeId::Member { .. } if has_key_command(node_directory) => {}
            NodeId::Member { .. } => {
                self.write_storage_keys(&node_directory.join(paths.fingerprint_key))?;
            }
            NodeId::Aggregator { aggregator, .. } => {
                activate_staged_share(&self.get_key_share_path(), &manifest.oprf.public_keys)?;
                let share = self.read_key_share()?;
                if share.aggregator() != aggregator || !share.matches(&manifest.oprf.public_keys) {
                    return Err(SetupError::WrongKeyShare);
                }
                let path = node_directory.join(AggregatorKeyFiles::default().key_share);
                activate_staged_share(&path, &manifest.oprf.public_keys)?;
                share.write_to(&path)?;
                if self.get_staged_share_path().exists() {
                    KeyShare::read_from(&self.get_staged_share_path())?
                        .write_to(&get_staged_share_path(&path))?;
                }
            }
        }
        self.keys
            .encryption
            .write_to(&node_directory.join(paths.encryption_key))?;
        let pem = identity.certificate_pem + &identity.private_key_pem;
        replace_file(&certificate_path, pem.as_bytes(), Access::Private)?;
        Ok(node)
    }
}
