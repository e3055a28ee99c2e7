//! The leader's exchange with the relays: it offers the member's own disputes, receives all, and votes.
//!
//! What it sends, and when, does not depend on whether the member flags a token. The search for a
//! flagger's reports does, and so runs in another task.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use nilhaven_api::DisputeState;
use nilhaven_crypto::Token;
use nilhaven_disputes::{
    Arrival, Cursor, MAX_LIST_LENGTH, Notice, NoticeId, OfferResult, Reply, Request, Vote,
    open_count,
};
use nilhaven_store::{AcknowledgedBallots, OwnDispute, Receipt, Role, StoreError};

use super::details::AnswerCache;
use crate::manifest_approval::has_approved_members;
use crate::member::node::Node;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(3600);

/// What carries over from one round to the next. Losing it only repeats work.
#[derive(Default)]
struct Exchange {
    /// The own disputes are offered in turn, one page in each round.
    offered_through: String,
    /// The position in each relay's notices, before which every notice has a receipt.
    cursors: BTreeMap<u8, Cursor>,
    /// The votes that each relay has asked for.
    votes: BTreeMap<u8, Vec<(NoticeId, Vote)>>,
    ballots: AcknowledgedBallots,
    answers: AnswerCache,
}

impl Node {
    /// Starts the tasks on low-priority threads. They work while this node leads its store.
    pub fn start_dispute_tasks(self: &Arc<Self>) {
        nilhaven_http::spawn_in_background(Arc::clone(self).exchange_repeatedly());
        nilhaven_http::spawn_in_background(Arc::clone(self).maintain_repeatedly());
    }

    /// Waits for one poll interval, and then until this node leads.
    async fn wait_for_next_round(&self) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if self.store.get_status().role == Role::Leader && self.store.is_ready() {
                return;
            }
        }
    }

    async fn exchange_repeatedly(self: Arc<Self>) {
        let (mut exchange, mut last_identity) = (Exchange::default(), None);
        loop {
            self.wait_for_next_round().await;
            // Another history may lack receipts that the cursors have passed.
            let (_, identity) = self.store.identify_history();
            if std::mem::replace(&mut last_identity, identity) != identity {
                exchange = Exchange::default();
            }
            if let Err(error) = self.run_round(&mut exchange).await {
                tracing::debug!(%error, "the exchange of disputes will be repeated");
            }
        }
    }

    async fn resolve_while_leading(&self) -> Result<(), StoreError> {
        while self.store.resolve_disputes().await? && self.store.get_status().role == Role::Leader {
        }
        Ok(())
    }

    /// Flags the receipts in the page after `after` whose reports have returned after a loss, and advances `after`.
    async fn evaluate_redelivered_notices(
        &self,
        after: &mut Option<NoticeId>,
    ) -> Result<(), StoreError> {
        let (notices, next_after) = self.store.list_redelivered_notices(*after).await?;
        let (unix_ms, versions) = (self.store.get_unix_ms()?, self.manifests.get_versions());
        let unseal_notice = |notice: Notice| {
            let version = versions.get(notice.manifest_version)?;
            let token = notice.unseal_token(&version.secrets.sealing_key)?;
            (notice.is_deliverable(unix_ms)).then(|| (notice.compute_id(), token))
        };
        let (ids, tokens): (Vec<_>, Vec<_>) = notices.into_iter().filter_map(unseal_notice).unzip();
        if !tokens.is_empty() {
            let flags = self.find_flags(unix_ms, &tokens).await?;
            let flagged = (ids.into_iter().zip(tokens).zip(flags))
                .filter_map(|(pair, is_flagged)| is_flagged.then_some(pair));
            let flagged = Vec::from_iter(flagged);
            if !flagged.is_empty() {
                self.store.flag_receipts(flagged).await?;
            }
        }
        *after = next_after;
        Ok(())
    }

    async fn maintain_repeatedly(self: Arc<Self>) {
        let (mut cleaned_at, mut evaluated_through) = (Instant::now(), None);
        loop {
            self.wait_for_next_round().await;
            let mut result = (self
                .evaluate_redelivered_notices(&mut evaluated_through)
                .await)
                .and(self.resolve_while_leading().await);
            if cleaned_at.elapsed() >= CLEANUP_INTERVAL
                && let Ok(proven_ms) = self.agreed_clock.read_proven_unix_ms().await
            {
                cleaned_at = Instant::now();
                result = result.and(self.store.delete_outdated_disputes(proven_ms).await);
            }
            if let Err(error) = result {
                tracing::debug!(%error, "the maintenance of disputes will be repeated");
            }
        }
    }

    async fn run_round(&self, exchange: &mut Exchange) -> Result<(), StoreError> {
        // Every period ends by the earliest possible time.
        let unix_ms = self.agreed_clock.read_time_range()?.earliest_ms;
        let own_disputes = self.take_offered_page(exchange, unix_ms).await?;
        let offers = Vec::from_iter(own_disputes.iter().map(|dispute| {
            let is_due = unix_ms >= dispute.offer.notice.get_review_end_ms();
            let is_open = self.get_dispute_state(dispute) == DisputeState::Open;
            (dispute.offer, is_due && is_open)
        }));
        let relay_count = (self.manifests.get_versions().get_newest().manifest).aggregator_count();
        let calls = (0..relay_count).map(|relay| {
            let request = Request {
                cursor: Some(exchange.cursors.get(&relay).copied().unwrap_or_default()),
                offers: offers.clone(),
                votes: exchange.votes.remove(&relay).unwrap_or_default(),
                ..Request::default()
            };
            self.call_relay(relay, request)
        });
        let replies = join_all(Vec::from_iter(calls)).await.into_iter();
        let replies = Vec::from_iter(
            (0..)
                .zip(replies)
                .filter_map(|(relay, reply)| Some((relay, reply?))),
        );
        self.answer_inquiries(&mut exchange.answers, &replies).await;
        self.save_counts(&own_disputes, &replies).await?;
        self.prepare_votes(exchange, &replies, unix_ms).await?;
        self.receive_notices(exchange, &replies).await
    }

    /// Returns those of the next page of own disputes that some member may still lack.
    async fn take_offered_page(
        &self,
        exchange: &mut Exchange,
        unix_ms: i64,
    ) -> Result<Vec<OwnDispute>, StoreError> {
        let page = (self.store).list_own_disputes(&exchange.offered_through, MAX_LIST_LENGTH);
        let mut page = page.await?;
        let last = page.last().filter(|_| page.len() == MAX_LIST_LENGTH);
        exchange.offered_through = last.map(|last| last.dispute_id.clone()).unwrap_or_default();
        page.retain(|dispute| {
            dispute.count.is_none() && dispute.offer.notice.is_deliverable(unix_ms)
        });
        Ok(page)
    }

    /// Saves the counts that `replies` to the offers of `disputes` open.
    async fn save_counts(
        &self,
        disputes: &[OwnDispute],
        replies: &[(u8, Reply)],
    ) -> Result<(), StoreError> {
        let versions = self.manifests.get_versions();
        let find_count = |(index, dispute): (usize, &OwnDispute)| {
            let shares = replies.iter().filter_map(|(relay, reply)| {
                match reply.offer_results.get(index)? {
                    OfferResult::Counted(share) => Some((*relay, *share)),
                    _ => None,
                }
            });
            let shares = Some(Vec::from_iter(shares)).filter(|shares| !shares.is_empty())?;
            let notice = &dispute.offer.notice;
            let version = versions.get(notice.manifest_version)?;
            let (manifest, secrets) = (&version.consortium.manifest, &version.secrets);
            // A member abstains if the members have changed before it got the dispute.
            let has_other_members = |number| {
                versions.get(number).is_some_and(|later| {
                    (later.consortium.manifest.list_counted_ids()).ne(manifest.list_counted_ids())
                })
            };
            let is_cancelled = shares.len() >= manifest.threshold().into()
                && (notice.manifest_version..=versions.get_newest().manifest.version)
                    .any(has_other_members);
            let count = open_count(notice, manifest, &secrets.sealing_key, &shares)
                .or(is_cancelled.then_some(OwnDispute::NO_COUNT))?;
            Some((dispute.dispute_id.clone(), count))
        };
        let counts = Vec::from_iter(disputes.iter().enumerate().filter_map(find_count));
        if !counts.is_empty() {
            self.store.close_disputes(counts).await?;
        }
        Ok(())
    }

    /// Saves a receipt for each new notice in `replies`, and then advances the cursors.
    async fn receive_notices(
        &self,
        exchange: &mut Exchange,
        replies: &[(u8, Reply)],
    ) -> Result<(), StoreError> {
        let (unix_ms, versions) = (self.store.get_unix_ms()?, self.manifests.get_versions());
        let times = self.agreed_clock.read_time_range()?;
        let newest = &versions.get_newest().manifest;
        let mut receipts = BTreeMap::new();
        for notice in replies.iter().flat_map(|(_, reply)| &reply.notices) {
            // A version from before this member joined is unknown, and its disputes are not for it.
            if let Some(version) = versions.get(notice.manifest_version)
                && let Some(token) = notice.unseal_token(&version.secrets.sealing_key)
            {
                let received_at_ms = match notice.date_arrival(times) {
                    Arrival::ReceivedAt(time_ms) => time_ms,
                    Arrival::Deferred => return Err(StoreError::UnknownTime),
                    Arrival::Ignored => continue,
                };
                let receipt = Receipt {
                    notice: *notice,
                    received_at_ms,
                    is_flagged: false,
                    // Two counts over different members would differ by their flags.
                    may_vote: (version.consortium.manifest.list_counted_ids())
                        .eq(newest.list_counted_ids()),
                    ballot: None,
                };
                receipts.insert(notice.compute_id(), (receipt, token));
            }
        }
        if !receipts.is_empty() {
            let saved = (self.store.get_receipts(receipts.keys().copied().collect())).await?;
            let (mut receipts, tokens): (Vec<_>, Vec<_>) = (receipts.into_values().zip(saved))
                .filter_map(|(receipt, saved)| saved.is_none().then_some(receipt))
                .unzip();
            if !receipts.is_empty() {
                let flags = self.find_flags(unix_ms, &tokens).await?;
                (receipts.iter_mut().zip(flags))
                    .for_each(|(receipt, is_flagged)| receipt.is_flagged = is_flagged);
                (self
                    .store
                    .save_receipts(receipts.into_iter().zip(tokens).collect()))
                .await?;
            }
        }
        let is_known = |notice: &Notice| notice.manifest_version <= newest.version;
        for (relay, reply) in replies {
            if reply.notices.iter().all(is_known) {
                exchange.cursors.insert(*relay, reply.next_cursor);
            }
        }
        Ok(())
    }

    /// Returns for each of `tokens` whether the member flags it, or would without a suspension.
    async fn find_flags(&self, unix_ms: i64, tokens: &[Token]) -> Result<Vec<bool>, StoreError> {
        // A suspension may start or end between two of these reads.
        let earlier = self.store.find_suspended_flags(tokens.to_vec()).await?;
        let mut levels = vec![0; tokens.len()];
        (self
            .store
            .look_up_levels(unix_ms as u64, tokens, &mut levels))
        .or(Err(StoreError::UnknownLevels))?;
        let later = self.store.find_suspended_flags(tokens.to_vec()).await?;
        let is_flagged = |index: usize| earlier[index] || levels[index] > 0 || later[index];
        Ok((0..tokens.len()).map(is_flagged).collect())
    }

    /// Freezes the due ballots that `replies` ask for, and queues their votes for the next round.
    async fn prepare_votes(
        &self,
        exchange: &mut Exchange,
        replies: &[(u8, Reply)],
        unix_ms: i64,
    ) -> Result<(), StoreError> {
        let ids = BTreeSet::from_iter(replies.iter().flat_map(|(_, reply)| &reply.missing_votes));
        if ids.is_empty() {
            return Ok(());
        }
        let (ids, versions) = (
            Vec::from_iter(ids.into_iter().copied()),
            self.manifests.get_versions(),
        );
        let receipts = (self.store).freeze_ballots(ids.clone(), unix_ms, &mut exchange.ballots);
        let receipts = receipts.await?;
        let create_vote = |(id, receipt): (NoticeId, Option<Receipt>)| {
            let Receipt {
                notice,
                ballot,
                may_vote,
                ..
            } = receipt?;
            if !may_vote {
                return Some((id, Vote::create_abstention(&mut rand::rng())));
            }
            let version = (versions.get(notice.manifest_version))
                .filter(|version| has_approved_members(&versions, &version.consortium.manifest))?;
            Some((id, ballot?.mask(&notice, &version.secrets)?))
        };
        let votes = BTreeMap::from_iter(ids.into_iter().zip(receipts).filter_map(create_vote));
        for (relay, reply) in replies {
            let requested =
                (reply.missing_votes.iter()).filter_map(|id| Some((*id, *votes.get(id)?)));
            exchange.votes.insert(*relay, requested.collect());
        }
        Ok(())
    }
}
