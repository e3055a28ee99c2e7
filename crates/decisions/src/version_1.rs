//! The proposals of version 1 segments, which have no covered members.

use std::sync::Arc;

use nilhaven_crypto::sharing::Nonce;
use nilhaven_protocol::member_set::MemberSet;
use nilhaven_protocol::value::{Ballot, Basis, Entry, Proposal, Scoring, SumFormat};
use serde::Deserialize;

#[derive(Deserialize)]
pub(crate) struct ProposalV1 {
    ballot: Ballot,
    manifest_version: u32,
    scoring: Option<([u8; 32], MemberSet, Vec<Nonce>)>,
    entries: Vec<Entry>,
}

impl From<ProposalV1> for Proposal {
    fn from(proposal: ProposalV1) -> Self {
        let scoring = proposal.scoring.map(|(digest, answered, nonces)| Scoring {
            digest,
            answered,
            nonces,
            covers: Vec::new(),
            format: SumFormat::Version1,
            is_time_lagging: false,
        });
        Self {
            ballot: proposal.ballot,
            basis: Arc::new(Basis {
                manifest_version: proposal.manifest_version,
                scoring,
            }),
            entries: proposal.entries,
        }
    }
}
