//! Keeps a running node's manifest chain, and fetches newer versions from its peers.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use anyhow::Context as _;
use bytes::Bytes;
use nilhaven_api::{ManifestReceipt, NodeStatus};
use nilhaven_config::{ConfigError, ManifestDirectory};
use nilhaven_http::ManifestError;
use nilhaven_manifest::ManifestError::UnreadableSecret;
use nilhaven_manifest::{Manifest, MemberId, NodeId, SignedManifest};
use nilhaven_protocol::consortium::{Consortium, Version, Versions};
use nilhaven_protocol::message::ManifestMessage;
use nilhaven_protocol::node::ManifestEvent;
use nilhaven_protocol::time::Micros;
use nilhaven_transport::Endpoint;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use crate::clock::read_monotonic;
use crate::manifest_approval::ApprovalState;
use crate::manifest_delta::VersionFile;
use crate::manifest_relay::RelayLimits;
use crate::manifest_writer::ManifestWriter;
use crate::network::Network;

/// A parser's error quotes the peer's text, so it is escaped and cut to this length in the log.
const MAX_LOGGED_CHARACTERS: usize = 500;
const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Opens the local organization's secrets in one version; `None` if the version does not name it.
type SecretsOpener<S> = dyn Fn(&Manifest) -> anyhow::Result<Option<S>> + Send + Sync;

/// A version that is not in use, because the manifest directory has failed.
struct RejectedWrite {
    file: Bytes,
    version: u32,
    cause: String,
}

/// The manifest versions of a node whose organization's secrets have type `S`.
pub struct Manifests<S> {
    writer: Mutex<ManifestWriter>,
    /// Whether a task repeats a failed write.
    is_retrying: AtomicBool,
    /// The next version, while that cannot be stored.
    rejected_write: Mutex<Option<RejectedWrite>>,
    open_secrets: Box<SecretsOpener<S>>,
    /// The signed file of each version, from version 1.
    files: Mutex<Vec<Arc<VersionFile>>>,
    latest_version: AtomicU32,
    versions: watch::Sender<Versions<S>>,
    /// Held during an installation.
    installation: Arc<Semaphore>,
    relay: Mutex<RelayLimits>,
    /// `None` on an aggregator node.
    approval: Option<Mutex<ApprovalState>>,
}

impl<S: Send + Sync + 'static> Manifests<S> {
    /// Loads and verifies the chain in `directory`. `member` is `None` on an aggregator node.
    pub fn load(
        directory: &Path,
        member: Option<MemberId>,
        open_secrets: impl Fn(&Manifest) -> anyhow::Result<Option<S>> + Send + Sync + 'static,
    ) -> anyhow::Result<Arc<Self>> {
        let (path, directory) = (directory, ManifestDirectory::open(directory)?);
        let chain = directory.load_chain()?;
        let approval = member.map(|member| ApprovalState::load(path, member, chain.clone()));
        let mut opened = Vec::new();
        for signed in &chain {
            opened.extend(open_version(
                signed.manifest(),
                &open_secrets,
                None,
                member.is_some(),
            )?);
        }
        let mut opened = opened.into_iter();
        let first = opened
            .next()
            .context("no manifest version has secrets that this node's encryption key opens")?;
        let mut versions = Versions::new(first);
        opened.for_each(|version| versions.insert(version));
        let manifests = Arc::new(Self {
            writer: Mutex::new(ManifestWriter::new(directory)),
            is_retrying: AtomicBool::new(false),
            rejected_write: Mutex::default(),
            open_secrets: Box::new(open_secrets),
            files: Mutex::new(
                chain
                    .iter()
                    .map(|signed| VersionFile::new(signed).into())
                    .collect(),
            ),
            latest_version: AtomicU32::new(chain.len() as u32),
            versions: watch::Sender::new(versions),
            installation: Arc::new(Semaphore::new(1)),
            relay: Mutex::default(),
            approval: approval.transpose()?.map(Mutex::new),
        });
        manifests.update_versions(None);
        Ok(manifests)
    }

    /// Adds `new_version` together with the unapproved versions, so that no reader sees it alone.
    fn update_versions(&self, new_version: Option<Version<S>>) {
        let unapproved = self
            .approval
            .as_ref()
            .map(|approval| approval.lock().evaluate_chain());
        self.versions.send_modify(|versions| {
            versions.unapproved = unapproved.unwrap_or_default();
            if let Some(version) = new_version {
                versions.insert(version);
            }
        });
    }

    /// Durably approves the manifest with `hash`, and returns its version if it is installed.
    pub async fn approve_manifest(self: &Arc<Self>, hash: [u8; 32]) -> anyhow::Result<Option<u32>> {
        let permit = self.installation.clone().acquire_owned().await;
        let manifests = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            let approval = manifests
                .approval
                .as_ref()
                .context("only members approve manifests")?;
            approval.lock().save_approval(hash)?;
            manifests.update_versions(None);
            Ok(approval.lock().find_version(hash))
        });
        task.await?
    }

    /// Returns the versions that name the local organization.
    pub fn get_versions(&self) -> Versions<S> {
        self.versions.borrow().clone()
    }

    /// Returns a receiver that is notified of each installation.
    pub fn subscribe(&self) -> watch::Receiver<Versions<S>> {
        self.versions.subscribe()
    }

    /// Calls `apply` now, and from a task after each later installation.
    pub fn follow_versions(&self, mut apply: impl FnMut(Versions<S>) + Send + 'static) {
        let mut receiver = self.subscribe();
        apply(self.get_versions());
        tokio::spawn(async move {
            while receiver.changed().await.is_ok() {
                let versions = receiver.borrow_and_update().clone();
                apply(versions);
            }
        });
    }

    /// Returns the newest signed file.
    pub fn get_latest_file(&self) -> Bytes {
        self.get_latest_version_file().bytes.clone()
    }

    fn get_latest_version_file(&self) -> Arc<VersionFile> {
        Arc::clone(self.files.lock().last().expect("a chain is never empty"))
    }

    /// Returns why an aggregator node does not use the next version, if it has received that.
    pub fn describe_unsaved_version(&self) -> Option<String> {
        let rejected = self.rejected_write.lock();
        let RejectedWrite { version, cause, .. } = rejected.as_ref()?;
        Some(format!(
            "manifest version {version} cannot be stored in manifest_dir, so this node stays on version {} and repeats the write: {cause}",
            version - 1
        ))
    }

    /// Returns a status with the fields that both node types fill alike.
    pub fn create_status(
        &self,
        endpoints: [&Endpoint; 2],
        not_ready_reasons: Vec<String>,
    ) -> NodeStatus {
        let versions = self.get_versions();
        let newest = versions.get_newest();
        NodeStatus {
            ready: not_ready_reasons.is_empty(),
            not_ready_reasons,
            manifest_version: newest.manifest.version,
            required_approval: (self.approval.as_ref())
                .and_then(|approval| approval.lock().required_action.clone()),
            manifest_hash: hex::encode(newest.hash),
            member_count: newest.counted_member_count as u16,
            min_responders: newest.manifest.min_responders,
            max_report_age_days: newest.manifest.max_report_age_days,
            recommended_scorer: newest.manifest.recommended_scorer.clone(),
            external_bytes_sent: (endpoints.iter())
                .map(|endpoint| endpoint.get_byte_counts().external_sent)
                .sum(),
            ..NodeStatus::default()
        }
    }

    /// Verifies `file` against the chain, stores it durably and starts to use it. A member node
    /// uses it even if that write fails. Either node repeats the write.
    pub async fn install(self: &Arc<Self>, file: Bytes) -> Result<ManifestReceipt, ManifestError> {
        self.run_installation(move |manifests| manifests.install_blocking(&file))
            .await
    }

    /// Like [`Self::install`], but ignores a second peer's copy of a version without parsing it.
    async fn install_delta(self: &Arc<Self>, delta: Bytes) -> Result<(), ManifestError> {
        let install =
            move |manifests: &Self| match manifests.get_latest_version_file().apply_delta(&delta) {
                Ok(Some(file)) => manifests.install_blocking(&file).map(drop),
                Ok(None) => Ok(()),
                Err(error) => Err(ManifestError::Rejected(error.to_string())),
            };
        self.run_installation(install).await
    }

    async fn run_installation<T: Send + 'static>(
        self: &Arc<Self>,
        install: impl FnOnce(&Self) -> Result<T, ManifestError> + Send + 'static,
    ) -> Result<T, ManifestError> {
        let permit = self.installation.clone().acquire_owned().await;
        let manifests = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            install(&manifests)
        });
        let result = (task.await).map_err(|error| ManifestError::NotSaved(error.to_string()))?;
        if matches!(result, Err(ManifestError::NotSaved(_)))
            && !self.is_retrying.swap(true, Ordering::Relaxed)
        {
            tokio::spawn(self.clone().retry_writes());
        }
        result
    }

    async fn retry_writes(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SAVE_RETRY_INTERVAL).await;
            let permit = self.installation.clone().acquire_owned().await;
            let manifests = self.clone();
            let task = tokio::task::spawn_blocking(move || {
                // With the permit, so that the failure of a later version starts another task.
                let _permit = permit;
                let is_saved = manifests.repeat_writes();
                manifests.is_retrying.store(!is_saved, Ordering::Relaxed);
                is_saved
            });
            if task.await.unwrap_or(true) {
                return;
            }
        }
    }

    /// Returns whether every received version is now stored.
    fn repeat_writes(&self) -> bool {
        let file = (self.rejected_write.lock().as_ref()).map(|rejected| rejected.file.clone());
        match file.map(|file| self.install_blocking(&file)) {
            Some(Err(ManifestError::NotSaved(_))) => false,
            _ => {
                *self.rejected_write.lock() = None;
                self.writer.lock().save_versions().is_ok()
            }
        }
    }

    fn install_blocking(&self, file: &[u8]) -> Result<ManifestReceipt, ManifestError> {
        let reject = |error: anyhow::Error| ManifestError::Rejected(format!("{error:#}"));
        let signed = SignedManifest::from_bytes(file).map_err(|error| reject(error.into()))?;
        let version = signed.manifest().version;
        let latest_version = self.latest_version.load(Ordering::Relaxed);
        if version > latest_version + 1 {
            return Err(ManifestError::Rejected(format!(
                "version {version} does not follow the installed version {latest_version}"
            )));
        }
        let convert_error = |error| match error {
            ConfigError::Io { .. } => {
                let cause = format!("{:#}", anyhow::Error::new(error));
                if version > self.latest_version.load(Ordering::Relaxed) {
                    let (file, cause) = (Bytes::copy_from_slice(file), cause.clone());
                    *self.rejected_write.lock() = Some(RejectedWrite {
                        file,
                        version,
                        cause,
                    });
                }
                ManifestError::NotSaved(cause)
            }
            _ => reject(error.into()),
        };
        let mut writer = self.writer.lock();
        let is_new = writer.verify_candidate(&signed).map_err(convert_error)?;
        // Before the file is stored: a version whose secrets do not open would prevent a restart.
        let opened = open_version(
            signed.manifest(),
            &self.open_secrets,
            Some(read_monotonic()),
            self.approval.is_some(),
        )
        .map_err(reject)?;
        if is_new {
            // An aggregator's attested disk must have every version under which it has voted.
            let may_defer = self.approval.is_some();
            writer
                .add_version(&signed, may_defer)
                .map_err(convert_error)?;
        }
        let installed = version > latest_version;
        if installed {
            *self.rejected_write.lock() = None;
            self.files.lock().push(VersionFile::new(&signed).into());
            self.latest_version.store(version, Ordering::Relaxed);
            self.relay.lock().handle_installation();
            if let Some(approval) = &self.approval {
                approval.lock().add_version(signed);
            }
            match opened {
                Some(opened) => self.update_versions(Some(opened)),
                None => tracing::error!(
                    version,
                    "the manifest no longer names this organization, or has no usable secrets for it"
                ),
            }
            tracing::info!(version, "installed a manifest");
        }
        writer.save_versions().map_err(convert_error)?;
        Ok(ManifestReceipt { version, installed })
    }

    /// Returns whether this is a member node, and the latest version omits its member.
    pub fn is_member_removed(&self) -> bool {
        (self.approval.as_ref()).is_some_and(|approval| approval.lock().is_member_removed())
    }

    /// Fetches, serves or installs a version for a peer.
    pub fn handle_event(self: &Arc<Self>, network: &Network, event: ManifestEvent) {
        match event {
            ManifestEvent::Offered(peer, version) => self.observe_version(network, peer, version),
            ManifestEvent::Received(peer, message) => self.handle_message(network, peer, message),
        }
    }

    /// Asks `peer` for the next version if it holds a newer one than this node.
    fn observe_version(&self, network: &Network, peer: NodeId, peer_version: u32) {
        let latest_version = self.latest_version.load(Ordering::Relaxed);
        if peer_version > latest_version && self.relay.lock().try_fetch(peer, read_monotonic()) {
            network.send_message(
                peer,
                ManifestMessage::Fetch {
                    version: latest_version + 1,
                },
            );
        }
    }

    /// Serves or installs a version for `peer`.
    fn handle_message(self: &Arc<Self>, network: &Network, peer: NodeId, message: ManifestMessage) {
        match message {
            ManifestMessage::Fetch { version } => {
                let previous_index = (version as usize).wrapping_sub(2);
                let files = (self.files.lock().get(previous_index..))
                    .and_then(|files| files.first_chunk().cloned());
                if let Some([previous, file]) = files
                    && self.relay.lock().try_serve(peer, version, read_monotonic())
                {
                    let delta = file.encode_delta(&previous);
                    network.send_message(peer, ManifestMessage::Signed(delta));
                }
            }
            ManifestMessage::Signed(delta) if self.relay.lock().try_receive(peer) => {
                let manifests = self.clone();
                tokio::spawn(async move {
                    if let Err(error) = manifests.install_delta(delta).await {
                        let error: String = error
                            .to_string()
                            .chars()
                            .take(MAX_LOGGED_CHARACTERS)
                            .collect();
                        tracing::warn!(%peer, ?error, "cannot install a peer's manifest");
                    }
                });
            }
            ManifestMessage::Signed(_) | ManifestMessage::Hash(_) => {}
        }
    }
}

/// A member skips a version whose secrets do not decrypt, so that it can still install the one that
/// replaces them.
fn open_version<S>(
    manifest: &Manifest,
    open_secrets: &SecretsOpener<S>,
    installed_at: Option<Micros>,
    is_member: bool,
) -> anyhow::Result<Option<Version<S>>> {
    let result = open_secrets(manifest);
    if let Err(error) = &result
        && let Some(UnreadableSecret { .. }) = error.downcast_ref()
        && is_member
    {
        tracing::error!(version = manifest.version, %error, "this node cannot serve under the version");
        return Ok(None);
    }
    let secrets = result.with_context(|| {
        format!(
            "cannot open this organization's secrets in manifest version {}",
            manifest.version
        )
    })?;
    Ok(secrets.map(|secrets| Version {
        consortium: Consortium::new(manifest.clone()),
        secrets,
        installed_at,
    }))
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::testing::generate_consortium;
    use nilhaven_protocol::time::SECOND;

    use super::*;

    #[test]
    fn a_member_follows_the_chain_past_secrets_that_do_not_decrypt() {
        let directory = tempfile::tempdir().unwrap();
        let consortium = generate_consortium(4, 3, 2, 2, &mut rand::rng());
        let mut manifest = consortium.manifest.clone();
        let genesis = consortium.sign_manifest(manifest.clone());
        (ManifestDirectory::open(directory.path())
            .unwrap()
            .install(&genesis))
        .unwrap();
        let load = || {
            let keys = consortium.member_keys.clone();
            let open_secrets = move |manifest: &Manifest| {
                let key = &keys[usize::from(manifest.version == 2)].encryption;
                Ok(Some(manifest.open_member_secrets(MemberId(0), key)?))
            };
            Manifests::load(directory.path(), Some(MemberId(0)), open_secrets).unwrap()
        };
        let running = load();
        for expected_version in [1, 3] {
            manifest = manifest.draft_successor();
            let file = consortium.sign_manifest(manifest.clone()).to_bytes();
            running.install_blocking(&file).unwrap();
            for versions in [running.get_versions(), load().get_versions()] {
                assert_eq!(versions.get_newest().manifest.version, expected_version);
            }
        }
        let later = read_monotonic() + 60 * SECOND;
        assert!(running.get_versions().get_current(1, later).is_none());
    }

    #[tokio::test]
    async fn an_aggregator_names_a_version_that_it_cannot_store_and_installs_it_later() {
        let parent = tempfile::tempdir().unwrap();
        let [path, moved_path] = ["manifests", "moved"].map(|name| parent.path().join(name));
        let consortium = generate_consortium(4, 3, 2, 2, &mut rand::rng());
        let genesis = consortium.sign_manifest(consortium.manifest.clone());
        ManifestDirectory::open(&path)
            .unwrap()
            .install(&genesis)
            .unwrap();
        let manifests = Manifests::load(&path, None, |_| Ok(Some(()))).unwrap();
        let mut versions = manifests.subscribe();

        std::fs::rename(&path, &moved_path).unwrap();
        let file = consortium
            .sign_manifest(consortium.manifest.draft_successor())
            .to_bytes();
        let result = manifests.install(file.into()).await;
        assert!(matches!(result, Err(ManifestError::NotSaved(_))));
        assert_eq!(manifests.get_versions().get_newest().manifest.version, 1);
        let reason = manifests.describe_unsaved_version().unwrap();
        assert!(
            reason.contains("version 2 cannot be stored") && reason.contains("No such file"),
            "{reason}"
        );

        std::fs::rename(&moved_path, &path).unwrap();
        versions.changed().await.unwrap();
        assert_eq!(manifests.get_versions().get_newest().manifest.version, 2);
        assert_eq!(manifests.describe_unsaved_version(), None);
    }

    /// A start's time is linear in the length of the chain.
    #[test]
    #[should_panic(expected = "a start opens every version")]
    fn known_issue_a_start_opens_the_secrets_of_every_version() {
        let directory = tempfile::tempdir().unwrap();
        let consortium = generate_consortium(4, 3, 2, 2, &mut rand::rng());
        let chain = ManifestDirectory::open(directory.path()).unwrap();
        let mut manifest = consortium.manifest.clone();
        for _ in 0..8 {
            chain
                .install(&consortium.sign_manifest(manifest.clone()))
                .unwrap();
            manifest = manifest.draft_successor();
        }
        let call_count = Arc::new(AtomicU32::new(0));
        let counter = Arc::clone(&call_count);
        let open_secrets = move |_: &Manifest| Ok(Some(counter.fetch_add(1, Ordering::Relaxed)));
        Manifests::load(directory.path(), None, open_secrets).unwrap();
        let call_count = call_count.load(Ordering::Relaxed);
        assert_eq!(call_count, 1, "a start opens every version");
    }
}
