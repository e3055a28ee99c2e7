//! The responder: answers a batch for its own member, and for the absent members that it holds for.

use std::collections::BTreeMap;

use nilhaven_crypto::Token;
use nilhaven_crypto::sharing::{Contribution, Nonce, SumKey};
use nilhaven_manifest::{MemberSecrets, NodeId};
use nilhaven_standby::{HolderKind, Holdings};
use nilhaven_time::LevelTime;
use rand::rngs::StdRng;

use super::node::{Context, MemberEvent};
use crate::consortium::Versions;
use crate::message::{
    Batch, BatchReply, BatchRequest, MaskedValues, MemberMessage, Outbox, Part, StandbyReply,
    StandbyRequest, Words, derive_standby_digest,
};
use crate::node::DroppedWork;
use crate::tally::encode_contribution;
use crate::time::{MILLISECOND, Micros, Now};
use crate::timing::QUERY_DEADLINE;

/// How far a batch's timestamp may be from the committee's clock. It limits replay.
const MAX_BATCH_SKEW_MS: u64 = 30_000;
/// The most replies that an injected delay holds: over a second of every coordinator's batches.
const MAX_DELAYED_REPLIES: usize = 2_048;

/// The member's own levels.
pub trait LevelSource: Send {
    /// Returns whether the node may answer batches.
    fn is_ready(&self) -> bool;

    /// Returns the time whose levels answer a batch with the timestamp `batch_unix_ms`. It differs only
    /// if the member's own time contradicts the committee's clock.
    fn resolve_time(&self, batch_unix_ms: u64) -> LevelTime {
        LevelTime::from_exact_time(batch_unix_ms)
    }

    /// Writes the level of each of `tokens` at `unix_ms` to `levels`. Returns false if they may be out of date.
    fn look_up_levels(&self, unix_ms: u64, tokens: &[Token], levels: &mut [u8]) -> bool;

    /// Returns how long the reply to a batch that arrives at `now` is held. Only tests delay replies.
    fn sample_reply_delay(&mut self, _now: Micros) -> Micros {
        0
    }
}

/// Why a node declines a batch. Its member is then covered or left out, never counted as 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeclineCause {
    /// The node lacks the manifest version, or has long had a newer one.
    #[error("manifest version {0} is unknown or superseded")]
    ManifestVersion(u32),
    /// The manifest version weakens the member's privacy.
    #[error("manifest version {0} is not approved by this member's operator")]
    Unapproved(u32),
    /// The batch may be a replay.
    #[error("the batch's timestamp is more than {MAX_BATCH_SKEW_MS} ms from the committee's clock")]
    Timestamp,
    /// The committee's clock is unknown.
    #[error("no majority of aggregators is reachable")]
    NoMajority,
    /// The node's levels may be out of date.
    #[error("the report store has not confirmed that it is up to date")]
    StaleStore,
}

pub(super) struct Responder {
    pub levels: Box<dyn LevelSource>,
    pub holdings: Holdings,
    /// The batches of the current step, in order of arrival, with their coordinators.
    batches: Vec<(NodeId, BatchRequest)>,
    /// Replies by the time at which their injected delay ends.
    delayed: BTreeMap<Micros, Outbox>,
}

impl Responder {
    pub fn new(levels: Box<dyn LevelSource>) -> Self {
        Self {
            levels,
            holdings: Holdings::default(),
            batches: Vec::new(),
            delayed: BTreeMap::new(),
        }
    }

    pub fn queue_batch(&mut self, coordinator: NodeId, request: BatchRequest) {
        self.batches.push((coordinator, request));
    }

    /// Answers the batches of this step, unless they have expired.
    ///
    /// A batch has no deadline, but a later one of its coordinator shows its age. Comparing only those two
    /// timestamps makes a skew of wall clocks harmless, and limits the effect of a jump to one step.
    fn answer_batches(&mut self, context: &mut Context, now: Now) {
        let mut batches = std::mem::take(&mut self.batches);
        for (coordinator, request) in &batches {
            let mut later_batches = batches.iter().rev();
            let last = later_batches.find(|batch| batch.0 == *coordinator);
            let last_ms = last.map_or(0, |batch| batch.1.batch.unix_ms);
            if last_ms.saturating_sub(request.batch.unix_ms) > QUERY_DEADLINE / MILLISECOND {
                (context.events).push_back(MemberEvent::WorkDropped(DroppedWork::ExpiredBatch));
            } else {
                self.handle_batch(*coordinator, request, context, now);
            }
        }
        batches.clear();
        self.batches = batches;
    }

    fn handle_batch(
        &mut self,
        coordinator: NodeId,
        request: &BatchRequest,
        context: &mut Context,
        now: Now,
    ) {
        let replies = self
            .answer_batch(request, context, now)
            .unwrap_or_else(|cause| {
                context
                    .events
                    .push_back(MemberEvent::BatchDeclined(coordinator, cause));
                vec![BatchReply::Decline]
            });
        let outbox = match self.levels.sample_reply_delay(now.monotonic) {
            0 => &mut context.outbox,
            _ if self.delayed.len() >= MAX_DELAYED_REPLIES => return,
            delay => self.delayed.entry(now.monotonic + delay).or_default(),
        };
        let batch_id = request.batch.batch_id;
        for reply in replies {
            outbox.send(coordinator, MemberMessage::BatchReply { batch_id, reply });
        }
    }

    fn answer_batch(
        &self,
        request: &BatchRequest,
        context: &mut Context,
        now: Now,
    ) -> Result<Vec<BatchReply>, DeclineCause> {
        let batch = &*request.batch;
        let version = context
            .versions
            .get_current(batch.manifest_version, now.monotonic);
        let version = version.ok_or(DeclineCause::ManifestVersion(batch.manifest_version))?;
        if context
            .versions
            .unapproved
            .contains(&batch.manifest_version)
        {
            return Err(DeclineCause::Unapproved(batch.manifest_version));
        }
        // A batch of a version in its grace period names that version's keys by default.
        let min_key_version = (self.holdings.min_flag_key_version).min(batch.manifest_version);
        let key_version = batch.get_flag_key_version(context.member);
        let key_source = (context.versions.get(key_version)).filter(|_| {
            key_version >= min_key_version
                && (version.consortium).allows_flag_key_version(context.member, key_version)
        });
        let key_source = (request.needs_scores)
            .then(|| key_source.ok_or(DeclineCause::ManifestVersion(key_version)))
            .transpose()?;
        let clock = &context.links.clock;
        if !clock.is_known() {
            return Err(DeclineCause::NoMajority);
        }
        if batch.unix_ms.abs_diff(clock.get_unix_ms(now)) > MAX_BATCH_SKEW_MS {
            return Err(DeclineCause::Timestamp);
        }
        let secrets = &version.secrets;
        let tokens = (secrets.sealing_key).unseal_all(&batch.labels, &batch.sealed_tokens);
        let mut opened = OpenedBatch {
            batch,
            secrets,
            time: self.levels.resolve_time(batch.unix_ms),
            digest: batch.compute_digest(&version.consortium.hash),
            sum_keys: secrets.sealing_key.derive_sum_keys(&batch.labels, &tokens),
            tokens,
            rng: &mut context.rng,
        };
        let mut replies = Vec::with_capacity(1 + request.standby_requests.len());
        if let Some(key_source) = key_source {
            let mut levels = vec![0; opened.tokens.len()];
            if !self
                .levels
                .look_up_levels(opened.time.unix_ms, &opened.tokens, &mut levels)
            {
                return Err(DeclineCause::StaleStore);
            }
            let flags = (key_source.secrets.flag_keys).derive_flags(&opened.digest, levels.len());
            let values = (levels.into_iter().zip(flags).zip(&opened.sum_keys))
                .map(|((level, flag), &sum_key)| encode_contribution(level, flag, sum_key))
                .collect();
            replies.push(BatchReply::Scores(
                opened.mask_values(opened.digest, values),
            ));
        }
        for standby_request in &request.standby_requests {
            let reply = opened.answer_for_owner(standby_request, &self.holdings, &context.versions);
            replies.push(BatchReply::Standby(standby_request.owner, reply));
        }
        Ok(replies)
    }

    /// Answers the queued batches, and sends the replies whose injected delay has ended.
    pub fn handle_timeout(&mut self, context: &mut Context, now: Now) {
        self.answer_batches(context, now);
        for (_, replies) in self.delayed.extract_if(..=now.monotonic, |_, _| true) {
            context.outbox.append(replies);
        }
    }

    pub fn get_timeout(&self) -> Micros {
        self.delayed.keys().next().copied().unwrap_or(Micros::MAX)
    }
}

/// A checked batch with its tokens.
struct OpenedBatch<'a> {
    batch: &'a Batch,
    secrets: &'a MemberSecrets,
    /// The result of [`LevelSource::resolve_time`].
    time: LevelTime,
    /// Computed locally: the words of two token lists under one digest would reveal levels.
    digest: [u8; 32],
    tokens: Vec<Token>,
    sum_keys: Vec<SumKey>,
    rng: &'a mut StdRng,
}

impl OpenedBatch<'_> {
    fn mask_values(&mut self, digest: [u8; 32], mut values: Vec<Contribution>) -> MaskedValues {
        let nonce = Nonce::generate(self.rng);
        self.secrets
            .seeds
            .mask_contributions(&digest, nonce, &self.batch.labels, &mut values);
        MaskedValues {
            nonce,
            values,
            is_time_lagging: self.time.is_lagging,
        }
    }

    fn answer_for_owner(
        &mut self,
        request: &StandbyRequest,
        holdings: &Holdings,
        versions: &Versions<MemberSecrets>,
    ) -> StandbyReply {
        let key_source = versions.get(self.batch.get_flag_key_version(request.owner));
        let key_hash =
            key_source.and_then(|source| source.consortium.get_holders_hash(request.owner));
        let version = holdings.get(request.owner, request.version_id);
        let Some(version) =
            version.filter(|version| Some(version.get_flag_key().holders_hash) == key_hash)
        else {
            return StandbyReply::UnknownVersion;
        };
        // Any day could be the wrong one, so the coordinator must use another holder or omit the owner.
        if !version.selects_one_day(&self.time.get_cover_times(self.batch.lagging_unix_ms)) {
            return StandbyReply::UnknownVersion;
        }
        let encoded = version.encode_answer(
            &self.digest,
            self.time.unix_ms,
            &self.tokens,
            &self.sum_keys,
        );
        match request.part {
            Part::Hash => StandbyReply::Hash(blake3::hash(&encoded.bytes).into()),
            Part::Words => StandbyReply::Words(Words {
                bytes: encoded.bytes,
                negated_blinds: (version.kind() == HolderKind::Key).then(|| {
                    let digest = derive_standby_digest(&self.digest, request.owner);
                    self.mask_values(digest, encoded.negated_blinds)
                }),
            }),
        }
    }
}
