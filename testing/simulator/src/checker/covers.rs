//! Finds the levels behind each cover, and checks them against the owner's acknowledged writes.

use std::collections::BTreeMap;

use nilhaven_crypto::Token;
use nilhaven_crypto::sharing::FieldElement;
use nilhaven_crypto::sharing::Nonce;
use nilhaven_manifest::MemberId;
use nilhaven_protocol::message::{BatchRequest, Words};
use nilhaven_protocol::time::{Micros, SECOND};
use nilhaven_protocol::value::Cover;
use nilhaven_standby::{Holdings, MAX_LEVEL, VersionId, decode_words, encode_level};

use crate::{Levels, Violation};

/// A cover includes every write that was acknowledged this long before its holders were asked.
const MAX_STALENESS: Micros = 3 * SECOND;

/// An owner's levels after one write.
pub(crate) struct Snapshot {
    pub levels: Levels,
    pub acknowledged_at: Option<Micros>,
}

#[derive(Default)]
struct Version {
    /// The holdings of a table holder and of a key holder that have answered from the version.
    holdings: [Holdings; 2],
    levels: Option<Levels>,
}

#[derive(Default)]
pub(crate) struct CoverChecker {
    /// The version of each batch and owner, and when it was first requested.
    requests: BTreeMap<(u64, MemberId), (VersionId, Micros)>,
    /// The same for each owner, key holder and nonce.
    replies: BTreeMap<(MemberId, MemberId, Nonce), (VersionId, Micros)>,
    versions: BTreeMap<VersionId, Version>,
}

impl CoverChecker {
    pub fn observe_request(&mut self, request: &BatchRequest, now: Micros) {
        for standby in &request.standby_requests {
            self.requests
                .entry((request.batch.batch_id, standby.owner))
                .or_insert((standby.version_id, now));
        }
    }

    pub fn observe_words(
        &mut self,
        holder: MemberId,
        holdings: &Holdings,
        batch_id: u64,
        owner: MemberId,
        words: &Words,
    ) {
        let request = self.requests[&(batch_id, owner)];
        let version = self.versions.entry(request.0).or_default();
        if version.levels.is_none() {
            version.holdings[usize::from(words.negated_blinds.is_some())] = holdings.clone();
        }
        if let Some(blinds) = &words.negated_blinds {
            self.replies.insert((owner, holder, blinds.nonce), request);
        }
    }

    /// Returns the levels that `cover` stands for. They must be one of the owner's `snapshots`, and not stale.
    pub fn find_levels(
        &mut self,
        cover: &Cover,
        snapshots: &[Snapshot],
        tokens: &[Token],
    ) -> Result<Levels, Violation> {
        let owner = MemberId(cover.owner_index);
        let reply = self
            .replies
            .get(&(owner, MemberId(cover.key_holder_index), cover.nonce));
        let &(version_id, requested_at) = reply.ok_or(Violation::InvalidCover(owner))?;
        let version = self.versions.entry(version_id).or_default();
        // Words fail to decode for a few tokens in a million, independently under each digest.
        version.levels = version.levels.or_else(|| {
            (0..4)
                .find_map(|attempt| version.decode_levels(owner, version_id, [attempt; 32], tokens))
        });
        let index = snapshots
            .iter()
            .rposition(|snapshot| Some(snapshot.levels) == version.levels);
        let index = index.ok_or(Violation::InvalidCover(owner))?;
        let mut later_times = snapshots[index + 1..]
            .iter()
            .filter_map(|snapshot| snapshot.acknowledged_at);
        if later_times.any(|time| time + MAX_STALENESS <= requested_at) {
            return Err(Violation::StaleCover(owner));
        }
        Ok(snapshots[index].levels)
    }
}

impl Version {
    fn decode_levels(
        &self,
        owner: MemberId,
        id: VersionId,
        digest: [u8; 32],
        tokens: &[Token],
    ) -> Option<Levels> {
        let table = self.holdings[0]
            .get(owner, id)?
            .encode_words(&digest, 0, tokens, |_| FieldElement::ONE);
        let key = self.holdings[1]
            .get(owner, id)?
            .encode_words(&digest, 0, tokens, |_| FieldElement::ONE);
        let mut levels = Levels::default();
        for (index, value) in decode_words(&table.words, &key.words)
            .into_iter()
            .enumerate()
        {
            let value = value? + key.negated_blinds[index];
            levels[index] = (0..=MAX_LEVEL).find(|&level| encode_level(level) == value)?;
        }
        Some(levels)
    }
}
