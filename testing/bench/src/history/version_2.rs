//! History files of version 2, in which a recovery's copies look like votes.

use serde::Deserialize;

use super::{RunContext, as_toml};
use crate::record::QueryKey;
use crate::{LoadRecord, NodeRecord, Value};

pub(super) const FILE_HEADER: &[u8] = b"nilhaven history 2\n";

#[derive(Deserialize)]
pub(super) struct RunHistory {
    #[serde(with = "as_toml")]
    context: RunContext,
    load: LoadRecord,
    proposals: Vec<Proposal>,
    nodes: NodeRecord,
}

#[derive(Deserialize)]
struct Proposal {
    committee: u8,
    ballot: [u64; 3],
    value: Value,
    acceptors: u16,
    queries: Box<[QueryKey]>,
}

impl From<RunHistory> for super::RunHistory {
    fn from(history: RunHistory) -> Self {
        let convert_proposal = |proposal: Proposal| crate::Proposal {
            committee: proposal.committee,
            ballot: proposal.ballot,
            value: proposal.value,
            acceptors: proposal.acceptors,
            queries: proposal.queries,
            is_copy: false,
        };
        Self {
            context: history.context,
            load: history.load,
            proposals: history
                .proposals
                .into_iter()
                .map(convert_proposal)
                .collect(),
            nodes: history.nodes,
            trace: None,
        }
    }
}
