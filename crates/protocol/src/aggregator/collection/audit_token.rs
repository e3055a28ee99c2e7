//! A batch's part in an [audit](crate::aggregator::audits).

use std::sync::Arc;

use super::Collection;
use crate::aggregator::audits::Audit;
use crate::message::{AuditRequest, AuditSeed};

impl Collection {
    /// Adds the token of `seed` to the batch, before the first poll.
    pub fn insert_audit_token(&mut self, seed: AuditSeed) {
        let (label, sealed_token) = seed.derive_token();
        let batch = Arc::make_mut(&mut self.batch);
        let audit_slot = batch.labels.partition_point(|other| other.0 < label.0);
        batch.labels.insert(audit_slot, label);
        batch.sealed_tokens.insert(audit_slot, sealed_token);
        for slot in self.open.iter_mut().flat_map(|query| &mut query.slots) {
            *slot += u32::from(*slot as usize >= audit_slot);
        }
        self.live_sums.push(Default::default());
        self.digest = batch.compute_digest(&self.version.consortium.hash);
        self.audit_token = Some((seed, audit_slot));
    }

    /// Returns the audit of the responses so far, if the batch has an audit token.
    pub fn create_audit(&self) -> Option<Audit> {
        let (seed, slot) = self.audit_token?;
        let (responses, masked_values) = (0..)
            .zip(&self.members)
            .filter_map(|(member_index, progress)| {
                let scores = progress.scores.as_ref()?;
                Some(((member_index, scores.nonce), scores.values[slot]))
            })
            .unzip();
        Some(Audit {
            version: Arc::clone(&self.version),
            request: AuditRequest {
                seed,
                batch: Arc::clone(&self.batch),
                responses,
            },
            masked_values,
        })
    }
}
