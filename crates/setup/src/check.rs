//! An offline check of everything that a node reads when it starts.

use std::{
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
};

use nilhaven_config::{
    AggregatorConfig, CertificateValidity, ConfigError, HttpSection, ManifestDirectory,
    MemberConfig, NodeConfig, STORAGE_KEYS_FILE, TlsIdentity, files::check_on_tmpfs,
    find_node_certificate_warning, find_staged_share, get_staged_share_path,
};
use nilhaven_identifier::SUPPORTED_VERSIONS;
use nilhaven_manifest::{NodeId, SignedManifest};
use nilhaven_scoring::ScorerConfig;
use nilhaven_transport::certificates::read_expiry_time;
use nilhaven_transport::{Trust, get_crypto_provider};

use crate::SetupError;

/// Reports are acknowledged at three durable copies, so fewer nodes cannot keep that guarantee.
const MIN_DURABLE_NODE_COUNT: usize = 3;

/// The result of a successful [`check_node`].
#[derive(Clone, Debug)]
pub struct CheckReport {
    /// The node.
    pub node: NodeId,
    /// The node's latest manifest.
    pub manifest: SignedManifest,
    /// Conditions that do not prevent a start but need the operator's attention.
    pub warnings: Vec<String>,
}

/// Checks the configuration at `path`, the key files and their modes, the manifest chain, and that
/// the keys and the certificate are the ones that the latest manifest lists. It opens no socket.
pub fn check_node(path: &Path) -> Result<CheckReport, SetupError> {
    let config = NodeConfig::load(path)?;
    check_private_mode(path)?;
    let (runtime_directory, is_local_cluster) = match &config {
        NodeConfig::Member(config) => (&config.runtime_dir, config.local_cluster),
        NodeConfig::Aggregator(config) => (&config.runtime_dir, config.local_cluster),
    };
    if let Some(directory) = runtime_directory.as_deref().filter(|_| !is_local_cluster) {
        check_on_tmpfs(directory)
            .map_err(|error| ConfigError::describe_setting("runtime_dir", error))?;
    }
    let http = config.get_http();
    // Expiry is no error here: a node that clients cannot reach must still start, for its siblings and its peers.
    let tls_warnings = check_http_tls(http)?;
    let mut report = match &config {
        NodeConfig::Member(config) => check_member(config)?,
        NodeConfig::Aggregator(config) => check_aggregator(config)?,
    };
    report.warnings.extend(tls_warnings);
    let manifest = report.manifest.manifest();
    if !SUPPORTED_VERSIONS.contains(&manifest.normalization_version) {
        return Err(SetupError::UnsupportedNormalization(
            manifest.normalization_version,
        ));
    }
    report
        .warnings
        .extend(crate::review::list_warnings(manifest));
    Ok(report)
}

/// Checks only the files that SIGHUP loads, and that a running node would accept them. Returns the warnings.
pub fn check_reload(path: &Path) -> Result<Vec<String>, SetupError> {
    let config = NodeConfig::load(path)?;
    let warnings = check_http_tls(config.get_http())?;
    if let Some(identity) = config.get_http().load_tls()? {
        CertificateValidity::check_server_chain(
            &identity.certificate_chain,
            jiff::Timestamp::now(),
        )?;
    }
    Ok(warnings)
}

fn check_http_tls(http: &HttpSection) -> Result<Vec<String>, ConfigError> {
    let mut warnings = Vec::new();
    if let (Some(files), Some(identity)) = (&http.tls, http.load_tls()?) {
        let validity = CertificateValidity::from_server_chain(&identity.certificate_chain);
        warnings.extend(validity.find_warning(jiff::Timestamp::now()));
        check_key_pair(&files.private_key, identity)?;
    }
    if let Some(trust) = http.load_client_trust()? {
        HttpSection::check_client_trust(&trust)?;
        warnings.extend(trust.list_warnings());
    }
    Ok(warnings)
}

fn check_member(config: &MemberConfig) -> Result<CheckReport, SetupError> {
    let identity = config.load_identity()?;
    check_private_mode(&config.keys.encryption_key)?;
    let storage_keys_path = (config.keys.fingerprint_key).with_file_name(STORAGE_KEYS_FILE);
    let key_paths = [&config.keys.fingerprint_key, &storage_keys_path];
    let key_paths = Vec::from_iter(key_paths.into_iter().filter(|path| path.exists()));
    (key_paths.iter()).try_for_each(|path| check_private_mode(path))?;
    if let ScorerConfig::Grpc(service) = &config.scorer
        && let Some(path) = &service.client_private_key
    {
        check_private_mode(path)?;
    }
    let latest = ManifestDirectory::open(&config.manifest_dir)?.load_latest()?;
    latest
        .manifest()
        .open_member_secrets(config.member, &identity.encryption_key)?;
    let mut report = check_certificate(
        config.node_id(),
        &config.keys.node_certificate,
        identity.tls,
        latest,
    )?;
    for path in key_paths.iter().filter(|_| config.keys.command.is_some()) {
        report.warnings.push(format!(
            "{} is not needed with keys.command, and helps to decrypt the data directory; delete it",
            path.display()
        ));
    }
    if config.keys.command.is_none()
        && is_on_same_volume(&config.keys.fingerprint_key, &config.data_dir)
    {
        report.warnings.push(format!(
            "{} is on the same volume as data_dir, so a copy of that volume can be decrypted; \
             move one of them, set keys.command, or encrypt the volume",
            config.keys.fingerprint_key.display()
        ));
    }
    let node_count = config.store.peers.len();
    if node_count < MIN_DURABLE_NODE_COUNT {
        report.warnings.push(format!(
            "store.peers lists {node_count} nodes; a report survives two disk losses only with \
             {MIN_DURABLE_NODE_COUNT} or more"
        ));
    }
    Ok(report)
}

/// A path that does not exist yet is on the volume of its nearest ancestor.
fn is_on_same_volume(left: &Path, right: &Path) -> bool {
    let [left, right] = [left, right].map(|path| {
        let path = std::path::absolute(path).ok()?;
        let metadata = path
            .ancestors()
            .find_map(|ancestor| ancestor.metadata().ok());
        metadata.map(|metadata| metadata.dev())
    });
    left.is_some() && left == right
}

fn check_aggregator(config: &AggregatorConfig) -> Result<CheckReport, SetupError> {
    let identity = config.load_identity()?;
    check_private_mode(&config.keys.encryption_key)?;
    check_private_mode(&config.keys.key_share)?;
    let staged_path = get_staged_share_path(&config.keys.key_share);
    if staged_path.exists() {
        check_private_mode(&staged_path)?;
    }
    let latest = ManifestDirectory::open(&config.manifest_dir)?.load_latest()?;
    let manifest = latest.manifest();
    manifest.open_aggregator_secrets(config.aggregator, &identity.encryption_key)?;
    let staged = find_staged_share(&config.keys.key_share, &manifest.oprf.public_keys)?;
    let share = staged.as_ref().unwrap_or(&identity.key_share);
    if share.aggregator() != config.aggregator || !share.matches(&manifest.oprf.public_keys) {
        return Err(SetupError::WrongKeyShare);
    }
    let addresses = &manifest.aggregators[usize::from(config.aggregator)].addresses;
    let address = addresses.get(usize::from(config.committee)).cloned();
    let address = address.ok_or(SetupError::UnknownCommittee(config.node_id()))?;
    let mut report = check_certificate(
        config.node_id(),
        &config.keys.node_certificate,
        identity.tls,
        latest,
    )?;
    if !address.ends_with(&format!(":{}", config.listen.port())) {
        let listen = config.listen;
        report.warnings.push(format!(
            "the node listens on {listen}, but its peers dial {address}"
        ));
    }
    Ok(report)
}

fn check_certificate(
    node: NodeId,
    path: &Path,
    identity: TlsIdentity,
    manifest: SignedManifest,
) -> Result<CheckReport, SetupError> {
    let leaf = identity.certificate_chain[0].clone();
    check_key_pair(path, identity)?;
    let found = Trust::from_manifest(manifest.manifest()).verify_certificate(&leaf)?;
    if found != node {
        return Err(SetupError::WrongNode {
            expected: node,
            found,
        });
    }
    let mut after_rotation = manifest.manifest().clone();
    let members = after_rotation
        .members
        .iter_mut()
        .map(|entry| &mut entry.ca_certificates);
    let aggregators = after_rotation
        .aggregators
        .iter_mut()
        .map(|entry| &mut entry.ca_certificates);
    for certificates in members.chain(aggregators) {
        certificates.drain(..certificates.len() - 1);
    }
    let expiry_warning =
        find_node_certificate_warning(read_expiry_time(&leaf), jiff::Timestamp::now());
    let mut warnings = Vec::from_iter(expiry_warning);
    if Trust::from_manifest(&after_rotation)
        .verify_certificate(&leaf)
        .is_err()
    {
        warnings.push(
            "the certificate is from the old CA; renew it before that CA is retired".to_owned(),
        );
    }
    Ok(CheckReport {
        node,
        manifest,
        warnings,
    })
}

fn check_key_pair(key_path: &Path, identity: TlsIdentity) -> Result<(), ConfigError> {
    check_private_mode(key_path)?;
    let provider = get_crypto_provider();
    rustls::sign::CertifiedKey::from_der(
        identity.certificate_chain,
        identity.private_key,
        &provider,
    )
    .map(drop)
    .map_err(|error| {
        ConfigError::describe_malformed(
            key_path,
            format!("the private key does not fit its certificate: {error}"),
        )
    })
}

fn check_private_mode(path: &Path) -> Result<(), ConfigError> {
    let metadata = fs::metadata(path).map_err(ConfigError::wrap_io("inspect", path))?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o007 != 0 {
        let reason =
            format!("it holds a secret, and mode {mode:04o} gives every user access; use 0600");
        return Err(ConfigError::describe_malformed(path, reason));
    }
    Ok(())
}
