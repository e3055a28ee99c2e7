//! Whether a restarted relay holds the disk with which it last confirmed a minimum.
//!
//! The relay's own marker shows that its files are current on this machine. Whether the node has
//! since run on another one is known to the acceptor, whose recovery asks its peers.

use std::io;
use std::path::Path;

use nilhaven_attestation::{AttestationError, DiskState, Marker, RecoveryWait};
use nilhaven_protocol::aggregator::AcceptorState;
use nilhaven_publishing::{DiskEvidence, Readiness};
use serde::{Deserialize, Serialize};

use super::minimum_files::{FileDigest, MinimumFiles};

/// The last file that was synced.
#[derive(Default, Serialize, Deserialize)]
struct SyncedFile {
    digest: Option<FileDigest>,
    /// See [`MinimumFiles::get_write_count`]. A marker of release 0.6.0 has its zero padding here.
    write_count: u64,
}

pub struct RelayAttestation {
    marker: Marker<SyncedFile>,
    incarnation: u64,
    was_disk_empty: bool,
    is_attested_by_operator: bool,
    is_acceptor_attested: bool,
    /// The highest `usable_epoch` of the acceptor in this process.
    epoch: u32,
    readiness: Readiness,
}

impl RelayAttestation {
    /// Compares `files`, which are in `directory`, with their marker.
    pub fn open(
        runtime_directory: Option<&Path>,
        directory: &Path,
        files: &MinimumFiles,
    ) -> io::Result<Self> {
        let keep_lower_bounds = |synced: &mut SyncedFile| synced.digest = None;
        let mut marker = Marker::open(runtime_directory, directory, keep_lower_bounds)?;
        let newest = files.get_newest_digest();
        marker.update(|state, synced| {
            // A process that ended between a sync and its record left the recorded file too.
            let lacks_file = synced
                .digest
                .is_some_and(|digest| !files.has_digest(digest));
            if newest.is_none() || lacks_file || files.get_write_count() < synced.write_count {
                *state = DiskState::Altered;
            }
            (synced.digest, synced.write_count) = (newest, files.get_write_count());
        })?;
        Ok(Self {
            marker,
            incarnation: rand::random(),
            was_disk_empty: newest.is_none(),
            is_attested_by_operator: false,
            is_acceptor_attested: false,
            epoch: 0,
            readiness: Readiness::default(),
        })
    }

    /// Must succeed before any confirmation of the sync that wrote `digest` is sent.
    pub fn record_sync(&mut self, digest: FileDigest) -> io::Result<()> {
        self.marker.update(|_, synced| {
            synced.digest = Some(digest);
            synced.write_count += 1;
        })
    }

    fn is_recovered(&self) -> bool {
        matches!(self.readiness, Readiness::Isolated | Readiness::Ready)
    }

    pub fn set_marker_state(&mut self, new_state: DiskState) {
        if let Err(error) = self.marker.update(|state, _| *state = new_state) {
            tracing::error!(%error, "cannot update the relay's marker");
        }
    }

    pub fn get_readiness(&self) -> Readiness {
        self.readiness
    }

    pub fn set_readiness(&mut self, readiness: Readiness) {
        self.readiness = readiness;
        if self.is_recovered() && self.marker.get_state() != DiskState::Intact {
            self.set_marker_state(DiskState::Intact);
        }
    }

    pub fn handle_acceptor_state(&mut self, acceptor: &AcceptorState) {
        self.epoch = self.epoch.max(acceptor.usable_epoch);
        self.is_acceptor_attested = acceptor.was_disk_attested == Some(true);
        // The acceptor's recovery is about to erase the only sign that the marker is superseded.
        if acceptor.was_disk_attested == Some(false)
            && !self.is_recovered()
            && self.marker.get_state() == DiskState::Intact
        {
            self.set_marker_state(DiskState::Unverified);
        }
    }

    pub fn get_epoch(&self) -> u32 {
        self.epoch
    }

    pub fn get_evidence(&self) -> DiskEvidence {
        DiskEvidence {
            is_run_recorded: self.epoch > 0,
            is_attested: self.is_attested_by_operator
                || (self.is_acceptor_attested && self.marker.get_state() == DiskState::Intact),
        }
    }

    fn find_refusal(&self) -> Option<AttestationError> {
        let is_attested = self.get_evidence().is_attested;
        AttestationError::find_refusal(is_attested, self.was_disk_empty, self.marker.get_state())
    }

    pub fn get_wait(&self) -> Option<RecoveryWait> {
        match self.readiness {
            Readiness::Waiting {
                missing_relays,
                unattested_relays,
            } => Some(RecoveryWait {
                incarnation: self.incarnation,
                missing_nodes: missing_relays,
                unattested_nodes: unattested_relays,
                refusal: self.find_refusal(),
            }),
            _ => None,
        }
    }

    /// Takes the operator's word for the data directory, unless the marker contradicts it.
    pub fn accept_attestation(&mut self) {
        self.is_attested_by_operator |= self.find_refusal().is_none();
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Starts a relay on `root/data` whose acceptor's recovery has the result `was_disk_attested`.
    fn start_relay(root: &Path, was_disk_attested: bool) -> (MinimumFiles, RelayAttestation) {
        let directory = root.join("data");
        fs::create_dir_all(&directory).unwrap();
        let files = MinimumFiles::open(&directory).unwrap().0;
        let mut attestation = RelayAttestation::open(Some(root), &directory, &files).unwrap();
        assert_eq!(attestation.get_evidence(), DiskEvidence::default());
        attestation.handle_acceptor_state(&AcceptorState {
            was_disk_attested: Some(was_disk_attested),
            ..AcceptorState::default()
        });
        (files, attestation)
    }

    fn is_attested(root: &Path, was_disk_attested: bool) -> bool {
        let attestation = start_relay(root, was_disk_attested).1;
        attestation.get_evidence().is_attested
    }

    fn run_relay(root: &Path, readiness: Readiness) {
        let (mut files, mut attestation) = start_relay(root, true);
        let digest = files.write_contents(b"minimums").unwrap();
        attestation.record_sync(digest).unwrap();
        attestation.set_readiness(readiness);
    }

    #[test]
    fn marker_attests_a_recovered_disk_until_the_acceptor_finds_it_superseded() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path();
        run_relay(root, Readiness::Recovering);
        assert!(!is_attested(root, true));
        run_relay(root, Readiness::Ready);
        assert!(is_attested(root, true));
        for _ in 0..2 {
            let mut files = start_relay(root, true).0;
            files.write_contents(b"not in the marker").unwrap();
        }
        assert!(is_attested(root, true));
        assert!(!is_attested(root, false));
        assert!(!is_attested(root, true));
    }

    #[test]
    fn operator_can_attest_a_disk_from_another_host_unless_it_is_an_old_copy() {
        for is_old_copy in [false, true] {
            let root = tempfile::tempdir().unwrap();
            let (root, directory) = (root.path(), root.path().join("data"));
            let paths = ["minimums-0", "minimums-1"].map(|name| directory.join(name));
            run_relay(root, Readiness::Ready);
            let copy = paths.clone().map(|path| fs::read(path).unwrap());
            run_relay(root, Readiness::Ready);
            let mut files = MinimumFiles::open(&directory).unwrap().0;
            RelayAttestation::open(None, &directory, &files).unwrap();
            for _ in 0..2 {
                files.write_contents(b"on another host").unwrap();
            }
            for (path, contents) in paths.iter().zip(copy).filter(|_| is_old_copy) {
                fs::write(path, contents).unwrap();
            }
            let mut attestation = start_relay(root, true).1;
            assert!(!attestation.get_evidence().is_attested);
            attestation.accept_attestation();
            assert_eq!(attestation.get_evidence().is_attested, !is_old_copy);
        }
    }

    #[test]
    fn disk_that_lost_its_last_sync_is_not_attested_even_by_the_operator() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path();
        run_relay(root, Readiness::Ready);
        run_relay(root, Readiness::Ready);
        fs::write(root.join("data/minimums-1"), b"").unwrap();
        for _ in 0..2 {
            let mut attestation = start_relay(root, true).1;
            attestation.accept_attestation();
            assert!(!attestation.get_evidence().is_attested);
        }
    }
}
