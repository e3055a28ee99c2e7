//! The kinds of step. Every run has each of them at least once.

use strum::{EnumIter, EnumString};

/// A request that changes the store. Writes with disjoint keys are sent concurrently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter, EnumString)]
pub enum WriteKind {
    Save,
    SaveBatch,
    StageBatch,
    Amend,
    ChangeLevel,
    ChangeLevels,
    Retract,
    RetractRevision,
    Purge,
    OpenDispute,
    ReceiveDispute,
    Suspend,
    Uphold,
    RetractDisputed,
    RecordOutcome,
    CreateToken,
    RevokeToken,
    GrantApproval,
    WithdrawApproval,
    PruneAudit,
}

impl WriteKind {
    /// Returns how often the kind is drawn, relative to the others. More is created than deleted.
    pub fn get_weight(self) -> usize {
        match self {
            Self::Amend | Self::ReceiveDispute | Self::Suspend => 3,
            Self::Save | Self::RecordOutcome | Self::CreateToken | Self::GrantApproval => 2,
            _ => 1,
        }
    }
}

/// An operator's procedure, a fault with its recovery, or an event in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter, EnumString)]
pub enum ProcedureKind {
    RacePurge,
    Expire,
    ChangeMaxAge,
    Export,
    BackUpFull,
    BackUpDifferential,
    FollowBackup,
    RotateKey,
    Compact,
    RestartMember,
    LoseSomeDisks,
    /// Deletes a tenant, and creates another. A run without tenants omits it.
    ReplaceTenant,
    RestoreIntoCurrentStore,
    /// This and the following kinds first lose all disks.
    RestoreFull,
    RestoreDifferential,
    RestoreFollowed,
    RebuildFromExport,
    AcceptOldDisks,
}
