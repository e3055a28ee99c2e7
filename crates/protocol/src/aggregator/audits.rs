//! Identifies a member whose values make sums invalid.
//!
//! After a gateway has reported an invalid or tampered sum, the coordinator adds an audit token to some batches. All
//! correct members have the same value for it, which says nothing about their reports. The coordinator
//! unmasks each member's value with its peers' shares, and compares it with the majority's.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use nilhaven_crypto::sharing::{
    Contribution, add_contribution_mask_shares, reconstruct_contribution,
};
use nilhaven_manifest::{AggregatorSecrets, MemberId};

use crate::consortium::Version;
use crate::message::{AuditRequest, AuditSeed, AuditShares};
use crate::time::{MILLISECOND, Micros, SECOND};

/// How long a coordinator treats a member that has failed an audit as absent.
pub const EXCLUSION_TIME: Micros = 600 * SECOND;
/// The audits that follow a report. They detect a member that corrupts 5% of its values with a probability of 99%.
const AUDITS_PER_REPORT: u32 = 100;
/// The least time between two audits. It bounds the cost of false reports.
const AUDIT_INTERVAL: Micros = 100 * MILLISECOND;
/// The most audits that wait for shares. Beyond it the oldest is dropped.
const MAX_PENDING_AUDITS: usize = 16;

/// The responses to one batch with an audit token.
pub(super) struct Audit {
    pub version: Arc<Version<AggregatorSecrets>>,
    pub request: AuditRequest,
    /// The audit token's value in each of [`AuditRequest::responses`].
    pub masked_values: Vec<Contribution>,
}

/// [`AuditShares::mask_shares`] by aggregator.
type MaskShares = BTreeMap<u8, Vec<Contribution>>;

impl Audit {
    /// Returns the members whose value differs from a majority's, by the shares of all aggregators but `omitted`.
    fn list_deviating_members(&self, mask_shares: &MaskShares, omitted: u8) -> Vec<MemberId> {
        let unmask_value = |(index, &masked_value): (usize, &Contribution)| {
            let points = (mask_shares.iter())
                .filter(|(aggregator, _)| **aggregator != omitted)
                .map(|(&aggregator, shares)| (aggregator, shares[index]));
            masked_value - reconstruct_contribution(points)
        };
        let values = Vec::from_iter(self.masked_values.iter().enumerate().map(unmask_value));
        let has_majority = |value: &&Contribution| {
            2 * values.iter().filter(|other| other == value).count() > values.len()
        };
        let Some(expected) = values.iter().find(has_majority) else {
            return Vec::new();
        };
        let members = &self.version.consortium.manifest.members;
        (self.request.responses.iter().zip(&values))
            .filter(|(_, value)| *value != expected)
            .map(|(&(member_index, _), _)| members[usize::from(member_index)].id)
            .collect()
    }
}

pub(super) struct Audits {
    seed_key: [u8; 32],
    remaining_count: u32,
    next_audit_at: Micros,
    pending: VecDeque<(Audit, MaskShares)>,
}

impl Audits {
    /// `seed` must be secret and fresh.
    pub fn new(seed: &[u8; 32]) -> Self {
        Self {
            seed_key: blake3::derive_key("nilhaven audit seeds 1", seed),
            remaining_count: 0,
            next_audit_at: 0,
            pending: VecDeque::new(),
        }
    }

    /// Takes a gateway's report of an invalid sum. It is no evidence against anybody.
    pub fn handle_report(&mut self) {
        self.remaining_count = AUDITS_PER_REPORT;
    }

    /// Returns the seed for the new batch `batch_id`, if an audit is due.
    pub fn take_due_seed(&mut self, batch_id: u64, now: Micros) -> Option<AuditSeed> {
        if now < self.next_audit_at {
            return None;
        }
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        self.next_audit_at = now + AUDIT_INTERVAL;
        let hash = blake3::keyed_hash(&self.seed_key, &batch_id.to_le_bytes());
        Some(AuditSeed(hash.into()))
    }

    pub fn add_audit(&mut self, audit: Audit) {
        self.pending.truncate(MAX_PENDING_AUDITS - 1);
        self.pending.push_front((audit, MaskShares::new()));
    }

    /// Takes the shares of aggregator `sender`, and returns the members that have failed the audit.
    ///
    /// An audit needs t + 1 aggregators, of which any t must show the deviation. So no single
    /// aggregator's shares can incriminate a member.
    pub fn add_shares(&mut self, sender: u8, shares: AuditShares) -> Vec<MemberId> {
        let Some(index) = self.pending.iter().position(|(audit, _)| {
            audit.request.batch.batch_id == shares.batch_id
                && audit.masked_values.len() == shares.mask_shares.len()
        }) else {
            return Vec::new();
        };
        let (audit, mask_shares) = &mut self.pending[index];
        mask_shares.insert(sender, shares.mask_shares);
        if mask_shares.len() <= audit.version.consortium.get_threshold() {
            return Vec::new();
        }
        let results =
            (mask_shares.keys()).map(|&omitted| audit.list_deviating_members(mask_shares, omitted));
        let faulty_members = results.reduce(|mut members, others| {
            members.retain(|member| others.contains(member));
            members
        });
        self.pending.remove(index);
        faulty_members.unwrap_or_default()
    }
}

/// Answers a validated `request` under its batch's `version`, unless the seeds of one of its members are missing.
pub(super) fn compute_audit_shares(
    version: &Version<AggregatorSecrets>,
    request: &AuditRequest,
) -> Option<AuditShares> {
    let digest = request.batch.compute_digest(&version.consortium.hash);
    let (label, _) = request.seed.derive_token();
    let mask_shares = request.responses.iter().map(|&(member_index, nonce)| {
        let mut share = [Contribution::default()];
        let seeds = version.secrets.seeds.get(usize::from(member_index))?;
        add_contribution_mask_shares(
            &[seeds.bind_to_response(&digest, nonce)],
            &[label],
            &mut share,
        );
        Some(share[0])
    });
    Some(AuditShares {
        batch_id: request.batch.batch_id,
        mask_shares: mask_shares.collect::<Option<_>>()?,
    })
}
