//! The proposals of segments of versions 2 to 4, whose members never answered by a time that lagged.

use std::sync::Arc;

use nilhaven_crypto::sharing::Nonce;
use nilhaven_protocol::member_set::MemberSet;
use nilhaven_protocol::value::{Ballot, Basis, Cover, Entry, Proposal, Scoring, SumFormat};
use serde::Deserialize;

#[derive(Deserialize)]
struct ScoringV2 {
    digest: [u8; 32],
    answered: MemberSet,
    nonces: Vec<Nonce>,
    covers: Vec<Cover>,
    format: SumFormat,
}

#[derive(Deserialize)]
pub(crate) struct ProposalV2 {
    ballot: Ballot,
    manifest_version: u32,
    scoring: Option<ScoringV2>,
    entries: Vec<Entry>,
}

impl From<ProposalV2> for Proposal {
    fn from(proposal: ProposalV2) -> Self {
        let scoring = proposal.scoring.map(|scoring| Scoring {
            digest: scoring.digest,
            answered: scoring.answered,
            nonces: scoring.nonces,
            covers: scoring.covers,
            format: scoring.format,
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
