//! Evidence that a restarted node holds the disk with which it last voted.
//!
//! A disk cannot show that it is current, because a restored backup has valid checksums. A
//! [`Marker`] outside the disk can, until the machine reboots. See `journal/design/attestation.md`.

mod marker;

use serde::{Deserialize, Serialize};

pub use crate::marker::{Marker, delete_open_markers, read_boot_id};

/// What a node knows of its disk without an operator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    /// There is no evidence either way, as after a reboot.
    #[default]
    Unverified,
    /// It holds everything that the node has synced since it last completed a recovery.
    Intact,
    /// It lacks something that the node had synced: it is restored or damaged.
    Altered,
}

/// What keeps a recovery from starting. Bit `i` of each set stands for node `i`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecoveryWait {
    /// Identifies the local run on its opened disk. An operator's attestation must name it.
    pub incarnation: u64,
    /// The nodes that do not reply.
    pub missing_nodes: u16,
    /// The nodes that reply, but neither vote nor are attested.
    pub unattested_nodes: u16,
    /// Why an operator cannot attest the local node, if so.
    pub refusal: Option<AttestationError>,
}

impl RecoveryWait {
    /// Checks an operator's attestation of `incarnation` against the node's current `wait`.
    pub fn check_attestation(wait: Option<Self>, incarnation: u64) -> Result<(), AttestationError> {
        let wait = wait.ok_or(AttestationError::NotWaiting)?;
        match wait.refusal {
            _ if incarnation != wait.incarnation => Err(AttestationError::OtherIncarnation),
            None | Some(AttestationError::AlreadyAttested) => Ok(()),
            Some(refusal) => Err(refusal),
        }
    }
}

/// Why a node takes no attestation from its operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AttestationError {
    /// The node has recovered, or is recovering from enough sources.
    #[error("the node is not waiting for other nodes, and needs no attestation")]
    NotWaiting,
    /// The attestation is for another node or an earlier start.
    #[error("incarnation is not this node's current one; `nilhaven status` prints that")]
    OtherIncarnation,
    /// The node counts as a source already.
    #[error("this node is attested")]
    AlreadyAttested,
    /// The node has never voted with this disk.
    #[error("this node cannot be attested, because its disk is empty")]
    EmptyDisk,
    /// See [`DiskState::Altered`].
    #[error("this node cannot be attested, because its disk is restored or damaged")]
    AlteredDisk,
}

impl AttestationError {
    /// Returns the [`RecoveryWait::refusal`] of a waiting node.
    pub fn find_refusal(is_attested: bool, is_empty: bool, state: DiskState) -> Option<Self> {
        match state {
            _ if is_attested => Some(Self::AlreadyAttested),
            _ if is_empty => Some(Self::EmptyDisk),
            DiskState::Altered => Some(Self::AlteredDisk),
            DiskState::Unverified | DiskState::Intact => None,
        }
    }
}
