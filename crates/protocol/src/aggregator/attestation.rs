//! Whether the local acceptor holds the disk with which it last voted, and what it knows of its peers' disks.

use std::io;

use crate::decision_store::{DecisionStore, DiskEvidence, DiskState};
use crate::message::{Attestation, RecoveryEpochs};

/// The part of attestation that ends with one run of the acceptor.
pub(super) struct Attestor {
    pub is_attested_by_operator: bool,
    pub recovery_epochs: RecoveryEpochs,
}

impl Attestor {
    pub fn new(store: &impl DecisionStore) -> Self {
        Self {
            is_attested_by_operator: false,
            // The disk does not say whose recovery introduced its epoch.
            recovery_epochs: [store.get_marks().epoch; _],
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

    pub fn observe_recovery(&mut self, aggregator: u8, epoch: u32) {
        let known_epoch = &mut self.recovery_epochs[usize::from(aggregator)];
        *known_epoch = epoch.max(*known_epoch);
    }
}

/// Records `manifest_version`, and that the disk is intact if the acceptor `has_recovered` in this run.
pub(super) fn refresh_evidence(
    store: &mut impl DecisionStore,
    has_recovered: bool,
    manifest_version: u32,
) -> io::Result<()> {
    let previous = store.get_evidence();
    let evidence = if has_recovered {
        DiskEvidence {
            state: DiskState::Intact,
            manifest_version,
        }
    } else {
        DiskEvidence {
            manifest_version: manifest_version.max(previous.manifest_version),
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
