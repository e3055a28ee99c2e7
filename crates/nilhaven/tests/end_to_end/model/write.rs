//! A write with its arguments, which both the model and the member receive.

use jiff::Timestamp;
use uuid::Uuid;

/// The identifiers that reports name. They are few, so that reports and disputes share them.
pub const DEVICES: [&str; 6] = [
    "device-a", "device-b", "device-c", "device-d", "device-e", "device-f",
];
/// The identifier of the reports whose amendments race a purge.
pub const RACE_DEVICE: &str = "device-race";

#[derive(Clone, Debug, PartialEq)]
pub struct Content {
    /// In ascending order.
    pub suspects: Vec<&'static str>,
    pub victim: Option<&'static str>,
    pub confirmed_at: Timestamp,
    pub expires_at: Option<Timestamp>,
    pub level: Option<u8>,
    pub amount_minor: u64,
}

/// In the order in which one can replace another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Decision {
    Suspend,
    Uphold,
    Retract,
}

impl Decision {
    pub fn get_name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    pub revision: u64,
    pub is_fraud: bool,
    pub amount_minor: u64,
}

#[derive(Clone, Debug)]
pub struct LevelChange {
    pub report_id: String,
    pub revision: u64,
    pub level: Option<u8>,
}

#[derive(Clone, Debug)]
pub enum Write {
    Save(String, Content),
    SaveBatch(Vec<(String, Content)>),
    StageBatch(Vec<(String, Content)>),
    Amend {
        report_id: String,
        revision: u64,
        content: Content,
    },
    ChangeLevel(LevelChange),
    ChangeLevels(Vec<LevelChange>),
    Retract(String),
    RetractRevision(String, u64),
    Purge,
    /// The member disputes an identifier that nobody flags.
    OpenDispute(String),
    /// Another member disputes `device`, which the member flags.
    ReceiveDispute {
        dispute_id: String,
        device: &'static str,
    },
    Decide {
        dispute_id: String,
        decision: Decision,
    },
    RecordOutcome(Uuid, Outcome),
    CreateToken(String),
    RevokeToken(String),
    GrantApproval(String),
    WithdrawApproval(String),
    PruneAudit,
}

/// The part of the store that a write reads or changes.
enum Footprint {
    Everything,
    AllReports,
    Reports(Vec<String>),
    Row(String),
}

impl Write {
    fn get_footprint(&self) -> Footprint {
        match self {
            Self::Save(report_id, _)
            | Self::Amend { report_id, .. }
            | Self::ChangeLevel(LevelChange { report_id, .. })
            | Self::RetractRevision(report_id, _)
            | Self::Retract(report_id) => Footprint::Reports(vec![report_id.clone()]),
            Self::SaveBatch(reports) | Self::StageBatch(reports) => {
                Footprint::Reports(reports.iter().map(|(id, _)| id.clone()).collect())
            }
            Self::ChangeLevels(changes) => {
                let report_ids = changes.iter().map(|change| change.report_id.clone());
                Footprint::Reports(report_ids.collect())
            }
            Self::Purge | Self::ReceiveDispute { .. } | Self::Decide { .. } => {
                Footprint::AllReports
            }
            Self::RecordOutcome(query_id, _) => Footprint::Row(query_id.to_string()),
            Self::OpenDispute(name)
            | Self::CreateToken(name)
            | Self::RevokeToken(name)
            | Self::GrantApproval(name)
            | Self::WithdrawApproval(name) => Footprint::Row(name.clone()),
            Self::PruneAudit => Footprint::Everything,
        }
    }

    pub fn needs_sponsor(&self) -> bool {
        matches!(
            self,
            Self::CreateToken(_)
                | Self::RevokeToken(_)
                | Self::GrantApproval(_)
                | Self::WithdrawApproval(_)
                | Self::PruneAudit
        )
    }

    /// Returns whether both orders of the two writes have the same result.
    pub fn commutes_with(&self, other: &Self) -> bool {
        use Footprint::{AllReports, Everything, Reports, Row};
        match (self.get_footprint(), other.get_footprint()) {
            (Everything, _) | (_, Everything) => false,
            (Row(left), Row(right)) => left != right,
            (Row(_), _) | (_, Row(_)) => true,
            (AllReports, _) | (_, AllReports) => false,
            (Reports(left), Reports(right)) => left.iter().all(|id| !right.contains(id)),
        }
    }
}
