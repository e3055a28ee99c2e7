//! What the dispute routes need from a member node.

use nilhaven_api::{
    Decision, Dispute, FlagDetails, IncomingDispute, NormalizedIdentifier, ValidDispute,
};

use crate::backend::UNSUPPORTED;
use crate::{ReportError, Unavailable};

/// The ID of an incoming dispute.
pub type IncomingDisputeId = [u8; 20];

/// Why a dispute was not opened or decided.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum DisputeError {
    /// The write was not acknowledged.
    Write(ReportError),
    /// The dispute ID has other content, or the incoming dispute has a later decision.
    Conflict,
    /// The member has opened its daily number of disputes.
    LimitReached,
    /// No incoming dispute has the ID.
    NotFound,
}

impl From<ReportError> for DisputeError {
    fn from(error: ReportError) -> Self {
        Self::Write(error)
    }
}

/// Why a request for flag details has no result.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum DetailsError {
    /// The identifier got no token.
    Tokenization(ReportError),
    /// Some member has not declared that it shares details.
    Disabled,
    /// The member has made its daily number of requests.
    LimitReached,
    /// Some member, or a majority of the relays, did not answer in time.
    Incomplete,
}

impl From<ReportError> for DetailsError {
    fn from(error: ReportError) -> Self {
        Self::Tokenization(error)
    }
}

/// A member node's disputes and flag details. The provided methods are those of a backend that serves queries only.
pub trait DisputeBackend {
    /// Counts the flaggers of an identifier by category and recency, over all members.
    fn get_flag_details(
        &self,
        _identifier: NormalizedIdentifier,
    ) -> impl Future<Output = Result<FlagDetails, DetailsError>> + Send {
        async { Err(DetailsError::Disabled) }
    }

    /// Saves a dispute durably, and has a majority of the relays list it. Also returns whether it is new.
    fn open_dispute(
        &self,
        _dispute: ValidDispute,
    ) -> impl Future<Output = Result<(Dispute, bool), DisputeError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into()).into()) }
    }

    /// Reads one of the member's own disputes.
    fn get_dispute(
        &self,
        _dispute_id: &str,
    ) -> impl Future<Output = Result<Option<Dispute>, Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }

    /// Returns the first `limit` own disputes whose IDs follow `after`.
    fn list_disputes(
        &self,
        _after: &str,
        _limit: usize,
    ) -> impl Future<Output = Result<Vec<Dispute>, Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }

    /// Returns the first `limit` incoming disputes whose IDs follow `after`; with `only_pending`, of
    /// those that are neither upheld nor retracted.
    fn list_incoming_disputes(
        &self,
        _after: Option<IncomingDisputeId>,
        _limit: usize,
        _only_pending: bool,
    ) -> impl Future<Output = Result<Vec<IncomingDispute>, Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }

    /// Reads one incoming dispute.
    fn get_incoming_dispute(
        &self,
        _id: IncomingDisputeId,
    ) -> impl Future<Output = Result<Option<IncomingDispute>, ReportError>> + Send {
        async { Ok(None) }
    }

    /// Durably records `decision`, and applies it to the dispute's reports.
    fn decide_dispute(
        &self,
        _id: IncomingDisputeId,
        _decision: Decision,
    ) -> impl Future<Output = Result<IncomingDispute, DisputeError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into()).into()) }
    }
}
