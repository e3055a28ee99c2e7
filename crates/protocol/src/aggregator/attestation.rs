//! Whether the local acceptor holds the disk with which it last voted, and what it knows of its peers' disks.
//!
//! A process or a marker is *superseded* if a node has recorded a recovery of the same node in an epoch above its
//! confirmed one. A recovery with an intact marker is recorded only in round 3, when that marker has confirmed
//! the epoch, so a failure at any step leaves the marker valid. See `journal/design/attestation.md`.

use std::io;

use nilhaven_crypto::MAX_AGGREGATORS;

use super::registers::Registers;
use crate::decision_store::{DecisionStore, DiskEvidence, DiskState};
use crate::message::{Attestation, EpochClaim, RecoveryEpochs};

/// The part of attestation that ends with one run of the acceptor.
pub(super) struct Attestor {
    pub is_attested_by_operator: bool,
    /// See [`crate::message::SourceState::confirmed_epoch`].
    pub confirmed_epoch: u32,
    /// The epoch of each node's last recovery that the acceptor has served or heard of.
    recovery_epochs: RecoveryEpochs,
    /// Stands in for those if the log of an earlier release lacks them, until a quorum of voting peers has supplied them.
    assumed_epochs: RecoveryEpochs,
    /// For each node, the highest epoch that one of its processes may act in on this acceptor's word, with
    /// the ID of the request if a recovery has introduced it.
    claims: [(u32, Option<u64>); MAX_AGGREGATORS as usize],
}

impl Attestor {
    pub fn new(store: &impl DecisionStore) -> Self {
        let disk_epoch = store.get_marks().epoch;
        let (recovery_epochs, assumed_epochs) = match store.get_metadata().recovery_epochs {
            Some(epochs) => (epochs, RecoveryEpochs::default()),
            // The disk does not say whose recovery introduced its epoch.
            None => (RecoveryEpochs::default(), [disk_epoch; _]),
        };
        Self {
            is_attested_by_operator: false,
            confirmed_epoch: store.get_evidence().confirmed_epoch.unwrap_or(disk_epoch),
            recovery_epochs,
            assumed_epochs,
            claims: Default::default(),
        }
    }

    pub fn get_attestation(
        &self,
        store: &impl DecisionStore,
        manifest_version: u32,
    ) -> Option<Attestation> {
        let evidence = store.get_evidence();
        if self.is_attested_by_operator {
            return Some(Attestation::Operator);
        }
        (evidence.state == DiskState::Intact && evidence.manifest_version <= manifest_version)
            .then_some(Attestation::Marker)
    }

    pub fn get_recovery_epochs(&self) -> RecoveryEpochs {
        std::array::from_fn(|index| self.recovery_epochs[index].max(self.assumed_epochs[index]))
    }

    /// Ends the assumptions once a recovery has merged what its sources know.
    pub fn clear_assumptions(&mut self) {
        self.assumed_epochs = RecoveryEpochs::default();
    }

    pub fn merge_recoveries(&mut self, epochs: RecoveryEpochs) {
        for (known_epoch, epoch) in self.recovery_epochs.iter_mut().zip(epochs) {
            *known_epoch = epoch.max(*known_epoch);
        }
    }

    /// Records that a process of `aggregator` has read `epoch` here, and so may enter it.
    pub fn observe_epoch_read(&mut self, aggregator: u8, epoch: u32) {
        let claim = &mut self.claims[usize::from(aggregator)];
        if epoch > claim.0 {
            *claim = (epoch, None);
        }
    }

    /// Grants `request` to a recovery of `aggregator` in round 2. Returns false if another process of that
    /// node may act in this epoch or a higher one, or if the marker that `request` relies on is superseded.
    pub fn claim_epoch(&mut self, aggregator: u8, request: EpochClaim, request_id: u64) -> bool {
        let (index, claim) = (usize::from(aggregator), (request.epoch, Some(request_id)));
        let known_epoch = self.get_recovery_epochs()[index];
        let is_superseded = (request.marker_epoch).is_some_and(|epoch| known_epoch > epoch);
        if is_superseded || (request.epoch <= self.claims[index].0 && self.claims[index] != claim) {
            return false;
        }
        self.claims[index] = claim;
        request.marker_epoch.is_some() || self.record_recovery(aggregator, request.epoch)
    }

    /// Records the recovery of `aggregator` in `epoch`. Returns false if that is no longer the node's claim.
    pub fn record_recovery(&mut self, aggregator: u8, epoch: u32) -> bool {
        let index = usize::from(aggregator);
        let is_claimed = self.claims[index].0 == epoch;
        if is_claimed {
            self.recovery_epochs[index] = epoch.max(self.recovery_epochs[index]);
        }
        is_claimed
    }
}

/// Writes the known recoveries to the metadata, if they have changed.
pub(super) fn save_recoveries(registers: &mut Registers<impl DecisionStore>) -> io::Result<()> {
    let recovery_epochs = Some(registers.attestor.get_recovery_epochs());
    registers.update_metadata(|metadata| metadata.recovery_epochs = recovery_epochs)
}

/// Records `manifest_version`, the confirmed epoch, and that the disk is intact if the acceptor `has_recovered` in this run.
pub(super) fn refresh_evidence(
    registers: &mut Registers<impl DecisionStore>,
    has_recovered: bool,
    manifest_version: u32,
) -> io::Result<()> {
    let confirmed_epoch = Some(registers.attestor.confirmed_epoch);
    let store = &mut registers.store;
    let previous = store.get_evidence();
    let evidence = if has_recovered {
        DiskEvidence {
            state: DiskState::Intact,
            manifest_version,
            confirmed_epoch,
        }
    } else {
        DiskEvidence {
            manifest_version: manifest_version.max(previous.manifest_version),
            confirmed_epoch,
            ..previous
        }
    };
    if evidence != previous {
        store.write_evidence(evidence)?;
    }
    Ok(())
}

/// Records in the marker that no other process of the local node can recover in an epoch up to `epoch`.
pub(super) fn confirm_marker_epoch(
    registers: &mut Registers<impl DecisionStore>,
    epoch: u32,
) -> io::Result<()> {
    registers.attestor.confirmed_epoch = epoch;
    registers.store.write_evidence(DiskEvidence {
        confirmed_epoch: Some(epoch),
        ..registers.store.get_evidence()
    })
}

pub(super) fn revoke_marker(store: &mut impl DecisionStore) -> io::Result<()> {
    match store.get_evidence() {
        evidence if evidence.state == DiskState::Intact => store.write_evidence(DiskEvidence {
            state: DiskState::Unverified,
            ..evidence
        }),
        _ => Ok(()),
    }
}
