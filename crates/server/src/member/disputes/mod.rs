//! A member node's disputes as its HTTP server sees them.

mod details;
mod exchange;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use jiff::Timestamp;
use nilhaven_api::{
    Decision, Dispute, DisputeState, FlagDetails, Identifier, IncomingDispute, ValidDispute,
};
use nilhaven_disputes::{NoticeId, Offer, OfferResult, Reply, Request, has_counting_relays};
use nilhaven_http::{
    DetailsError, DisputeBackend, DisputeError, IncomingDisputeId, ReportError, Unavailable,
};
use nilhaven_identifier::NormalizedIdentifier;
use nilhaven_protocol::message::Allowance;
use nilhaven_store::{DisputeOutcome, MatchedDispute, OwnDispute, StoreError};

use super::node::Node;
use super::reports::convert_write_error;

fn convert_read_error(error: StoreError) -> Unavailable {
    Unavailable(error.to_string())
}

fn convert_time(unix_ms: i64) -> Timestamp {
    Timestamp::from_millisecond(unix_ms).unwrap_or(Timestamp::MAX)
}

/// Returns whether the change is new.
fn convert_outcome(outcome: Result<DisputeOutcome, StoreError>) -> Result<bool, DisputeError> {
    match outcome.map_err(convert_write_error)? {
        DisputeOutcome::Applied | DisputeOutcome::Decided => Ok(true),
        DisputeOutcome::Duplicate => Ok(false),
        DisputeOutcome::Conflict | DisputeOutcome::FutureConfirmation => {
            Err(DisputeError::Conflict)
        }
        DisputeOutcome::LimitReached => Err(DisputeError::LimitReached),
        DisputeOutcome::NotFound => Err(DisputeError::NotFound),
    }
}

impl Node {
    async fn call_relay(&self, aggregator: u8, request: Request) -> Option<Reply> {
        let standby = &self.standby;
        (standby
            .relay_calls
            .call_relay(&standby.endpoint, aggregator, request))
        .await
    }

    fn get_dispute_state(&self, dispute: &OwnDispute) -> DisputeState {
        let (notice, versions) = (&dispute.offer.notice, self.manifests.get_versions());
        let mut voters = (versions.get(notice.manifest_version).into_iter())
            .flat_map(|version| version.consortium.manifest.list_counted_ids());
        let is_removed = |id| versions.get_newest().get_member_index(id).is_none();
        let lacks_relays = versions
            .get(notice.manifest_version)
            .is_some_and(|version| {
                !has_counting_relays(
                    &version.consortium.manifest,
                    &versions.get_newest().manifest,
                )
            });
        if dispute.count == Some(OwnDispute::NO_COUNT) {
            DisputeState::Cancelled
        } else if dispute.count.is_some() {
            DisputeState::Closed
        } else if voters.any(is_removed) || lacks_relays {
            DisputeState::Cancelled
        } else if self
            .store
            .get_time_range()
            .has_reached(notice.get_expiry_ms())
            == Some(true)
        {
            DisputeState::Expired
        } else {
            DisputeState::Open
        }
    }

    fn convert_own_dispute(&self, dispute: OwnDispute) -> Dispute {
        let notice = &dispute.offer.notice;
        Dispute {
            state: self.get_dispute_state(&dispute),
            opened_at: convert_time(i64::from(notice.opened_at_s) * 1000),
            review_ends_at: convert_time(notice.get_review_end_ms()),
            dispute_id: dispute.dispute_id,
            count: dispute.count.filter(|count| *count != OwnDispute::NO_COUNT),
        }
    }

    async fn convert_matched_dispute(
        &self,
        dispute: MatchedDispute,
    ) -> Result<IncomingDispute, StoreError> {
        let reports = self.store.read_disputed_reports(dispute.clone()).await?;
        Ok(IncomingDispute {
            id: dispute.compute_id().to_string(),
            identifier: reports.identifier.map(|identifier| {
                Identifier::new(identifier.identifier_type(), identifier.value())
            }),
            received_at: convert_time(dispute.receipt.received_at_ms),
            review_ends_at: convert_time(dispute.receipt.get_review_end_ms()),
            report_ids: reports.report_ids,
            report_count: reports.report_count,
            suspended_count: reports.suspended_count,
            later_report_ids: reports.later_report_ids,
            decision: dispute.decision,
        })
    }

    async fn create_own_dispute(&self, dispute: ValidDispute) -> Result<OwnDispute, ReportError> {
        let token = (self.tokenize_reported(&[&dispute.identifier], Allowance::Live)).await?[0];
        let times = self.agreed_clock.read_time_range();
        let unix_ms =
            (times.map_err(convert_write_error)?.find_period_start()).ok_or_else(|| {
                let cause = self.agreed_clock.describe_error().unwrap_or_default();
                ReportError::NotSaved(format!("the time is in doubt by over a day: {cause}"))
            })?;
        let versions = self.manifests.get_versions();
        let number = versions.get_newest().manifest.version;
        let secrets = &versions.get(number).expect("it is the newest").secrets;
        let offer = Offer::new(
            self.member,
            &token,
            (number, &secrets.sealing_key),
            (unix_ms / 1000).try_into().unwrap_or(u32::MAX),
            dispute.review_period_s,
            &mut rand::rng(),
        );
        Ok(OwnDispute {
            dispute_id: dispute.dispute_id,
            token,
            offer,
            count: None,
        })
    }

    /// Sends `offer` to every relay, and waits until a majority lists it.
    async fn publish_offer(&self, offer: Offer) -> Result<(), ReportError> {
        let versions = self.manifests.get_versions();
        let manifest = &versions.get_newest().manifest;
        let request = Request {
            offers: vec![(offer, false)],
            ..Request::default()
        };
        let calls =
            (0..manifest.aggregator_count()).map(|relay| self.call_relay(relay, request.clone()));
        let (mut replies, mut listed_count) = (FuturesUnordered::from_iter(calls), 0);
        while let Some(reply) = replies.next().await {
            let is_listed = reply.is_some_and(|reply| reply.offer_results == [OfferResult::Listed]);
            listed_count += u8::from(is_listed);
            if listed_count == manifest.threshold() {
                return Ok(());
            }
        }
        Err(ReportError::NotSaved(format!(
            "the dispute is saved, but only {listed_count} of {} aggregators list it so far",
            manifest.aggregator_count()
        )))
    }
}

impl DisputeBackend for Node {
    async fn get_flag_details(
        &self,
        identifier: NormalizedIdentifier,
    ) -> Result<FlagDetails, DetailsError> {
        self.inquire_details(identifier).await
    }

    async fn open_dispute(&self, dispute: ValidDispute) -> Result<(Dispute, bool), DisputeError> {
        self.check_history_for_write(false).await?;
        let mut dispute = self.create_own_dispute(dispute).await?;
        let is_new = convert_outcome(self.store.open_dispute(dispute.clone()).await)?;
        if !is_new {
            let saved = self.store.get_own_dispute(&dispute.dispute_id).await;
            dispute = (saved.map_err(convert_write_error)?).ok_or(DisputeError::Conflict)?;
        }
        let offer = dispute.offer;
        let dispute = self.convert_own_dispute(dispute);
        if dispute.state == DisputeState::Open {
            self.publish_offer(offer).await?;
        }
        Ok((dispute, is_new))
    }

    async fn get_dispute(&self, dispute_id: &str) -> Result<Option<Dispute>, Unavailable> {
        self.check_history_for_read(false).await?;
        let dispute = self.store.get_own_dispute(dispute_id).await;
        let dispute = dispute.map_err(convert_read_error)?;
        Ok(dispute.map(|dispute| self.convert_own_dispute(dispute)))
    }

    async fn list_disputes(&self, after: &str, limit: usize) -> Result<Vec<Dispute>, Unavailable> {
        self.check_history_for_read(false).await?;
        let disputes = self.store.list_own_disputes(after, limit).await;
        let disputes = disputes.map_err(convert_read_error)?.into_iter();
        Ok(Vec::from_iter(
            disputes.map(|dispute| self.convert_own_dispute(dispute)),
        ))
    }

    async fn list_incoming_disputes(
        &self,
        after: Option<IncomingDisputeId>,
        limit: usize,
        only_pending: bool,
    ) -> Result<Vec<IncomingDispute>, Unavailable> {
        self.check_history_for_read(false).await?;
        let disputes = (self.store).list_matched_disputes(after.map(NoticeId), limit, only_pending);
        let disputes = disputes.await.map_err(convert_read_error)?.into_iter();
        let conversions = disputes.map(|dispute| self.convert_matched_dispute(dispute));
        (futures::future::try_join_all(conversions).await).map_err(convert_read_error)
    }

    async fn get_incoming_dispute(
        &self,
        id: IncomingDisputeId,
    ) -> Result<Option<IncomingDispute>, ReportError> {
        let dispute = self.store.get_matched_dispute(NoticeId(id)).await;
        let Some(dispute) = dispute.map_err(convert_write_error)? else {
            return Ok(None);
        };
        let dispute = self.convert_matched_dispute(dispute).await;
        dispute.map(Some).map_err(convert_write_error)
    }

    async fn decide_dispute(
        &self,
        id: IncomingDisputeId,
        decision: Decision,
    ) -> Result<IncomingDispute, DisputeError> {
        self.check_history_for_write(false).await?;
        convert_outcome(self.store.decide_dispute(NoticeId(id), decision).await)?;
        (self.get_incoming_dispute(id).await?).ok_or(DisputeError::NotFound)
    }
}
