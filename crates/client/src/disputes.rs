//! The calls that open, read and decide disputes, and that for the details of a flag.

use std::time::Duration;

use nilhaven_api::{
    Decision, DecisionRequest, Dispute, DisputePage, DisputeRequest, FieldError, FlagDetails,
    FlagDetailsRequest, Identifier, IncomingDispute, validate_dispute_id,
};
use reqwest::Method;

use crate::request::Request;
use crate::{Client, ClientError};

/// A node awaits the members' flag details for 8 s, and each attempt spends one of the day's inquiries.
const MIN_INQUIRY_HEDGE_DELAY: Duration = Duration::from_secs(9);

impl Client {
    /// Counts the flaggers of `identifier` by category and recency. It takes about a second, and needs every member.
    pub async fn get_flag_details(
        &self,
        identifier: Identifier,
    ) -> Result<FlagDetails, ClientError> {
        let body = FlagDetailsRequest { identifier };
        let mut request = Request::new(Method::POST, "v1/flag-details").with_json(&body);
        request.min_hedge_delay = MIN_INQUIRY_HEDGE_DELAY;
        self.execute(request).await
    }

    /// Asks every member that flags the identifier to review its reports. Repeating the call is safe.
    pub async fn open_dispute(&self, dispute: &DisputeRequest) -> Result<Dispute, ClientError> {
        self.execute(Request::new(Method::POST, "v1/disputes").with_json(dispute))
            .await
    }

    /// Reads one of the member's own disputes, with its count once it is closed.
    pub async fn get_dispute(&self, dispute_id: &str) -> Result<Dispute, ClientError> {
        validate_dispute_id(dispute_id)?;
        let mut request = Request::new(Method::GET, "v1/disputes");
        request.path_segments.push(dispute_id);
        self.execute(request).await
    }

    /// Returns one page of the member's own disputes. `after` is the previous page's `next_after`.
    pub async fn list_disputes(
        &self,
        after: Option<&str>,
    ) -> Result<DisputePage<Dispute>, ClientError> {
        self.execute(create_page_request("v1/disputes", after))
            .await
    }

    /// Returns one page of the disputes about identifiers that the member flags; with `only_pending`,
    /// of those that are neither upheld nor retracted.
    pub async fn list_incoming_disputes(
        &self,
        after: Option<&str>,
        only_pending: bool,
    ) -> Result<DisputePage<IncomingDispute>, ClientError> {
        let request = create_page_request("v1/incoming-disputes", after);
        self.execute(request.with_parameter("pending", only_pending))
            .await
    }

    /// Applies `decision` to the reports of the incoming dispute `id`. If it has a later decision, that is
    /// the problem `decision_conflict`.
    pub async fn decide_dispute(
        &self,
        id: &str,
        decision: Decision,
    ) -> Result<IncomingDispute, ClientError> {
        validate_dispute_id(id).map_err(|error| FieldError::new("id", error.cause))?;
        let mut request = Request::new(Method::PUT, "v1/incoming-disputes");
        request.path_segments.extend([id, "decision"]);
        self.execute(request.with_json(&DecisionRequest { decision }))
            .await
    }
}

fn create_page_request<'a>(path: &'a str, after: Option<&str>) -> Request<'a> {
    let request = Request::new(Method::GET, path);
    match after {
        Some(after) => request.with_parameter("after", after),
        None => request,
    }
}
