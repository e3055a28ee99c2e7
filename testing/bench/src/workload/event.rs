//! The `[[events]]` entries of a workload file.

use serde::{Deserialize, Serialize};

/// A burst or a fault, with its time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// Start, in seconds after warm-up. Required unless `whole_run` is set.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at_s: Option<f64>,
    /// Length. Required unless `whole_run` is set.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub duration_s: Option<f64>,
    /// Starts the event before warm-up, and ends it after the measured interval.
    #[serde(default)]
    pub whole_run: bool,
    /// The index of the first target node. The others follow it cyclically. By default the targets are drawn.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_node: Option<u16>,
    /// The same for the target members.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_member: Option<u16>,
    /// The effect. It receives the remaining keys, and rejects unknown ones.
    #[serde(flatten)]
    pub kind: EventKind,
}

/// The effect of an event.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum EventKind {
    /// Extra queries and reports on one identifier.
    HotIdentifier {
        /// Queries per second.
        rate: f64,
        /// Number of members that query and report.
        members: u16,
        /// Reports per second.
        report_rate: f64,
    },
    /// Extra queries.
    QueryBurst {
        /// Queries per second.
        rate: f64,
        /// Number of members that send them; all by default.
        members: Option<u16>,
    },
    /// Extra reports.
    ReportBurst {
        /// Reports per second.
        rate: f64,
        /// Number of members that send them; all by default.
        members: Option<u16>,
    },
    /// An extra scoring delay on every node of some members.
    MemberSlow {
        /// Number of members.
        members: u16,
        /// The extra delay.
        delay_ms: f64,
    },
    /// Stops every node of some members, then restarts them.
    MemberDown {
        /// Number of members.
        members: u16,
    },
    /// SIGKILL, then a restart.
    Kill {
        /// The type of the nodes.
        role: Role,
        /// Number of nodes; in each member if `role` is `member_node`.
        count: u16,
        /// Number of members; 1 by default.
        members: Option<u16>,
        /// The disk that the nodes restart from.
        #[serde(default)]
        disk: Disk,
    },
    /// SIGTERM, then a restart. Clients get no notice.
    Stop {
        /// The type of the nodes.
        role: Role,
        /// Number of nodes; in each member if `role` is `member_node`.
        count: u16,
        /// Number of members; 1 by default.
        members: Option<u16>,
    },
    /// SIGSTOP, then SIGCONT.
    Pause {
        /// The type of the nodes.
        role: Role,
        /// Number of nodes; in each member if `role` is `member_node`.
        count: u16,
        /// Number of members; 1 by default.
        members: Option<u16>,
    },
    /// Disconnects nodes from all other nodes, but not from clients.
    Partition {
        /// The type of the nodes.
        role: Role,
        /// Number of nodes; in each member if `role` is `member_node`.
        count: u16,
        /// Number of members; 1 by default.
        members: Option<u16>,
        /// The traffic that is dropped.
        #[serde(default)]
        direction: Direction,
        /// Cuts aggregators off from only that many members.
        from_members: Option<u16>,
    },
    /// An extra one-way delay on every link of some nodes.
    LinkDelay {
        /// The type of the nodes.
        role: Role,
        /// Number of nodes; in each member if `role` is `member_node`.
        count: u16,
        /// Number of members; 1 by default.
        members: Option<u16>,
        /// The extra delay.
        delay_ms: f64,
    },
}

/// The node type that a fault targets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Aggregator nodes, of any committee.
    Aggregator,
    /// Member nodes.
    MemberNode,
}

/// The state of a killed node's data directory at its restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    /// As the process left it.
    #[default]
    Intact,
    /// Deleted.
    Empty,
    /// A copy from before the run.
    Old,
}

/// The traffic that a partition drops, from the target's point of view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// Both directions.
    #[default]
    Both,
    /// What the target would receive.
    Inbound,
    /// What the target sends.
    Outbound,
}

/// How many targets of which type an event needs.
pub(super) enum Selection {
    /// Whole members; `None` is all of them.
    Members(Option<u16>),
    Nodes {
        role: Role,
        count: u16,
        members: Option<u16>,
    },
}

impl EventKind {
    /// Returns false for the kinds that only add traffic.
    pub fn is_fault(&self) -> bool {
        !matches!(
            self,
            Self::HotIdentifier { .. } | Self::QueryBurst { .. } | Self::ReportBurst { .. }
        )
    }

    pub(super) fn get_selection(&self) -> Selection {
        match *self {
            Self::HotIdentifier { members, .. }
            | Self::MemberSlow { members, .. }
            | Self::MemberDown { members } => Selection::Members(Some(members)),
            Self::QueryBurst { members, .. } | Self::ReportBurst { members, .. } => {
                Selection::Members(members)
            }
            Self::Kill {
                role,
                count,
                members,
                ..
            }
            | Self::Stop {
                role,
                count,
                members,
            }
            | Self::Pause {
                role,
                count,
                members,
            }
            | Self::Partition {
                role,
                count,
                members,
                ..
            }
            | Self::LinkDelay {
                role,
                count,
                members,
                ..
            } => Selection::Nodes {
                role,
                count,
                members,
            },
        }
    }
}
