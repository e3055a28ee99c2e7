//! Whether the local acceptor holds the disk with which it last voted, and what it knows of its peers' disks.

use std::io;

use nilhaven_crypto::MAX_AGGREGATORS;

use super::registers::Registers;
use crate::decision_store::{DecisionStore, DiskEvidence, DiskState};
use crate::message::{Attestation, RecoveryEpochs};

/// The part of attestation that ends with one run of the acceptor.
pub(super) struct Attestor {
    pub is_attested_by_operator: bool,
    /// The epoch of each node's last recovery that the acceptor has served or heard of.
    recovery_epochs: RecoveryEpochs,
    /// Stands in for those after a start without a marker, until a quorum of voting peers has supplied what earlier runs knew.
    assumed_epochs: RecoveryEpochs,
    /// For each node, the highest epoch that one of its processes may act in on this acceptor's word, with
    /// the ID of the request if a recovery has introduced it.
    claims: [(u32, Option<u64>); MAX_AGGREGATORS as usize],
}

impl Attestor {
    pub fn new(store: &impl DecisionStore) -> Self {
        let (evidence, disk_epoch) = (store.get_evidence(), store.get_marks().epoch);
        let (recovery_epochs, assumed_epochs) = match evidence.recovery_epochs {
            // An epoch that the disk lacks was never reported as synced.
            Some(epochs) if evidence.state == DiskState::Intact => (
                epochs.map(|epoch| epoch.min(disk_epoch)),
                RecoveryEpochs::default(),
            ),
            // The disk does not say whose recovery introduced its epoch.
            _ => (RecoveryEpochs::default(), [disk_epoch; _]),
        };
        Self {
            is_attested_by_operator: false,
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

    /// Records that a recovery of `aggregator` introduces `epoch` with `request_id`. Returns false if
    /// another process of that node may act in this epoch or a higher one.
    pub fn claim_epoch(&mut self, aggregator: u8, epoch: u32, request_id: u64) -> bool {
        let (index, claim) = (usize::from(aggregator), (epoch, Some(request_id)));
        let is_granted = epoch > self.claims[index].0 || self.claims[index] == claim;
        if is_granted {
            self.claims[index] = claim;
            self.recovery_epochs[index] = epoch.max(self.recovery_epochs[index]);
        }
        is_granted
    }
}

/// Records `manifest_version`, the known recoveries, and that the disk is intact if the acceptor `has_recovered` in this run.
pub(super) fn refresh_evidence(
    registers: &mut Registers<impl DecisionStore>,
    has_recovered: bool,
    manifest_version: u32,
) -> io::Result<()> {
    let recovery_epochs = Some(registers.attestor.get_recovery_epochs());
    let store = &mut registers.store;
    let previous = store.get_evidence();
    let evidence = if has_recovered {
        DiskEvidence {
            state: DiskState::Intact,
            manifest_version,
            recovery_epochs,
        }
    } else {
        DiskEvidence {
            manifest_version: manifest_version.max(previous.manifest_version),
            recovery_epochs,
            ..previous
        }
    };
    if evidence != previous {
        store.write_evidence(evidence)?;
    }
    Ok(())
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
