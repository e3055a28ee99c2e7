//! Asks the relays for the details of a flag, and as leader answers the inquiries of all members.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use nilhaven_api::FlagDetails;
use nilhaven_api::limits::RECENT_DAYS;
use nilhaven_disputes::{
    Answer, Facts, INQUIRY_LIFETIME_MS, Inquiry, InquiryId, InquiryResult, Reply, Request,
};
use nilhaven_http::DetailsError;
use nilhaven_identifier::NormalizedIdentifier;
use nilhaven_protocol::message::Allowance;

use crate::member::node::Node;

/// Allows for two of the members' polls while one relay does not reply.
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(8);
const RESULT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The recent answers. Relays' shares fit together only if all got the same one.
#[derive(Default)]
pub(super) struct AnswerCache(BTreeMap<InquiryId, (Instant, Answer)>);

impl Node {
    pub(super) async fn inquire_details(
        &self,
        identifier: NormalizedIdentifier,
    ) -> Result<FlagDetails, DetailsError> {
        let versions = self.manifests.get_versions();
        let manifest = &versions.get_newest().manifest;
        if !manifest.allows_flag_details(self.member) {
            return Err(DetailsError::Disabled);
        }
        let token = (self.tokenize_reported(&[&identifier], Allowance::Live)).await?[0];
        let sealing_key = &(versions.get(manifest.version).expect("it is the newest"))
            .secrets
            .sealing_key;
        let inquiry = Inquiry::new(&token, (manifest.version, sealing_key), &mut rand::rng());
        let polls = (0..manifest.aggregator_count())
            .map(async |relay| (relay, self.wait_for_result(relay, inquiry).await));
        let mut results = FuturesUnordered::from_iter(polls);
        let open_details = async {
            let (mut shares, mut refusal_count) = (Vec::new(), 0);
            while let Some((relay, result)) = results.next().await {
                match result {
                    InquiryResult::Counted(counted) => shares.push((relay, counted)),
                    _ => refusal_count += 1,
                }
                if let Some(details) = inquiry.open_details(manifest, sealing_key, &shares) {
                    return Ok(details);
                }
                if manifest.aggregator_count() - refusal_count < manifest.threshold() {
                    return Err(DetailsError::LimitReached);
                }
            }
            Err(DetailsError::Incomplete)
        };
        (tokio::time::timeout(INQUIRY_TIMEOUT, open_details).await)
            .unwrap_or(Err(DetailsError::Incomplete))
    }

    /// Repeats `inquiry` until the result of `relay` is not pending.
    async fn wait_for_result(&self, relay: u8, inquiry: Inquiry) -> InquiryResult {
        loop {
            let request = Request {
                inquiry: Some(inquiry),
                ..Request::default()
            };
            match self
                .call_relay(relay, request)
                .await
                .and_then(|reply| reply.inquiry_result)
            {
                None | Some(InquiryResult::Pending) => {
                    tokio::time::sleep(RESULT_POLL_INTERVAL).await
                }
                Some(result) => return result,
            }
        }
    }

    /// Sends each relay the answers that its reply asks for.
    pub(super) async fn answer_inquiries(&self, cache: &mut AnswerCache, replies: &[(u8, Reply)]) {
        let lifetime = Duration::from_millis(2 * INQUIRY_LIFETIME_MS);
        (cache.0).retain(|_, (created_at, _)| created_at.elapsed() < lifetime);
        let mut find_answer = |inquiry: &Inquiry| {
            let id = inquiry.compute_id();
            if let Some(&(_, answer)) = cache.0.get(&id) {
                return Some((id, answer));
            }
            let answer = self.create_answer(inquiry)?;
            cache.0.insert(id, (Instant::now(), answer));
            Some((id, answer))
        };
        let calls = replies.iter().filter_map(|(relay, reply)| {
            let request = Request {
                answers: reply
                    .inquiries
                    .iter()
                    .filter_map(&mut find_answer)
                    .collect(),
                ..Request::default()
            };
            (!request.answers.is_empty()).then(|| self.call_relay(*relay, request))
        });
        join_all(Vec::from_iter(calls)).await;
    }

    /// Answers only under the newest version, since sums over different members would differ by their facts.
    fn create_answer(&self, inquiry: &Inquiry) -> Option<Answer> {
        let versions = self.manifests.get_versions();
        let (version, newest) = (
            versions.get(inquiry.manifest_version)?,
            &versions.get_newest().manifest,
        );
        if inquiry.manifest_version != newest.version
            || !newest.allows_flag_details(self.member)
            || versions.awaits_approval()
        {
            return None;
        }
        let token = inquiry.unseal_token(&version.secrets.sealing_key)?;
        // Whether or not the token is flagged, since a missing answer would otherwise show that.
        // Unlike a verdict, details cannot say that they may include expired reports.
        let unix_day = (self.store.get_time().get_unix_day())
            .filter(|_| !self.store.may_count_expired_reports())?;
        let unix_ms = self.store.get_unix_ms().ok()? as u64;
        let features = self.store.look_up_counted_features(unix_ms, token).ok()?;
        let facts = features.map_or_else(Facts::default, |features| Facts {
            is_flagged: true,
            is_recent: u32::from(features.confirmed_unix_day()) + RECENT_DAYS >= unix_day,
            category_mask: features.category_mask(),
        });
        Some(inquiry.mask_facts(token, facts, &version.secrets, &mut rand::rng()))
    }
}
