//! Keeps a faulty peer from using up the committee's epochs or rounds.
//!
//! An acceptor never returns to a lower ballot, so one that cannot be exceeded would stop it for ever. The limits
//! are far above the ballots of correct nodes, whatever the clock says. They rise with the clock, so that
//! correct nodes can also exceed a ballot at the limits.

use crate::message::{
    AcceptorMessage, CoordinatorMessage, EpochClaim, Message, MessageError, PromiseException,
    RecoveryReply, RecoveryRequest,
};
use crate::value::Ballot;

/// The limit of epochs at Unix time 0. It rises by 1 a second.
const BASE_EPOCH_LIMIT: u64 = 1 << 28;
/// The limit of rounds at Unix time 0.
const BASE_ROUND_LIMIT: u64 = 1 << 56;
const ROUNDS_PER_MS: u64 = 1_000;

/// Refuses a `message` with an epoch or a round above the limits at the local time `unix_ms`.
pub(super) fn check_ballot_limits(message: &Message, unix_ms: u64) -> Result<(), MessageError> {
    use RecoveryRequest::{AnnounceEpoch, Fence, SyncEpoch};

    let allows_epoch = |epoch: u32| u64::from(epoch) <= BASE_EPOCH_LIMIT + unix_ms / 1000;
    let allows_ballot = |ballot: Ballot| {
        allows_epoch(ballot.epoch)
            && ballot.round.saturating_sub(BASE_ROUND_LIMIT) / ROUNDS_PER_MS <= unix_ms
    };
    let is_allowed = match message {
        Message::Coordinator(CoordinatorMessage::Heartbeat(heartbeat)) => {
            allows_epoch(heartbeat.usable_epoch)
        }
        Message::Coordinator(CoordinatorMessage::Promise(promise)) => promise
            .exceptions
            .iter()
            .all(|(_, exception)| match exception {
                PromiseException::Blocked(ballot) => allows_ballot(*ballot),
                PromiseException::Accepted(_) | PromiseException::Expired => true,
            }),
        Message::Acceptor(AcceptorMessage::Prepare(prepare)) => allows_ballot(prepare.ballot),
        Message::Acceptor(AcceptorMessage::Accept(accept)) => allows_ballot(accept.proposal.ballot),
        Message::Acceptor(AcceptorMessage::RecoveryRequest {
            request: AnnounceEpoch(epoch) | Fence(epoch) | SyncEpoch(EpochClaim { epoch, .. }, _),
            ..
        }) => allows_epoch(*epoch),
        Message::Acceptor(AcceptorMessage::RecoveryReply { reply, .. }) => match reply {
            RecoveryReply::Epoch(state) => {
                allows_epoch(state.epoch) && state.recovery_epochs.into_iter().all(allows_epoch)
            }
            RecoveryReply::Values { proposals, .. } => {
                (proposals.iter()).all(|proposal| allows_ballot(proposal.ballot))
            }
            _ => true,
        },
        _ => true,
    };
    (is_allowed.then_some(())).ok_or(MessageError::Invalid(
        "an epoch or a round exceeds its limit",
    ))
}
