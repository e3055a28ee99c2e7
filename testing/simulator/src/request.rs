//! Simulated requests. Their identifiers follow from the query ID, so the checker can recompute any sum.

use std::sync::Arc;

use nilhaven_crypto::FingerprintKey;
use nilhaven_crypto::sharing::{FieldElement, Nonce, SumKey};
use nilhaven_manifest::MemberId;
use nilhaven_protocol::member::{Identifier, Query};
use nilhaven_protocol::query::{Fingerprint, QueryId, QueryKey};
use nilhaven_protocol::tally::encode_level;
use nilhaven_protocol::value::{Basis, Entry, Scoring, SumFormat};
use rand::RngExt as _;

use crate::levels::{REPORTED_COUNT, draw_levels};
use crate::{Checker, Fixture, Levels, SimulationRng};

pub(crate) fn create_fingerprint_key() -> FingerprintKey {
    FingerprintKey::from_bytes([1; 32])
}

/// A client's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    /// The register.
    pub key: QueryKey,
    /// Selects one of the two lists of identifiers that are sent under `key`.
    is_conflict: bool,
    /// Whether it only looks for an existing answer.
    pub is_retry_only: bool,
    /// Whether it prefers a provisional refusal to an incomplete verdict.
    pub requires_complete: bool,
    /// Whether it is a background query.
    pub is_background: bool,
}

impl Request {
    /// Creates request number `serial` of `member`, whose ID has the timestamp `unix_ms`.
    pub fn new(member: u16, unix_ms: u64, serial: u16) -> Self {
        let id = u128::from(unix_ms) << 80 | u128::from(serial);
        Self {
            key: QueryKey {
                query_id: QueryId(id.to_be_bytes()),
                member: MemberId(member),
            },
            is_conflict: false,
            is_retry_only: false,
            requires_complete: false,
            is_background: false,
        }
    }

    /// Returns the request that `entry` answers.
    pub(crate) fn from_entry(entry: &Entry) -> Option<Self> {
        let mut requests = [false, true].into_iter().map(|is_conflict| Self {
            key: entry.key,
            is_conflict,
            is_retry_only: false,
            requires_complete: false,
            is_background: false,
        });
        requests.find(|request| request.compute_fingerprint() == entry.fingerprint)
    }

    /// Returns a request with the same ID and other identifiers.
    pub fn create_conflict(self) -> Self {
        Self {
            is_conflict: !self.is_conflict,
            ..self
        }
    }

    /// Lists 1 to 3 identifiers, each as its index among the reported ones. In seven requests of eight,
    /// the first is `None`: one that is unique to the query ID, and so in no cache.
    fn list_indices(&self) -> impl Iterator<Item = Option<usize>> + use<> {
        let number = usize::from(self.key.query_id.0[15]) + usize::from(self.is_conflict);
        (0..=number % 3).map(move |offset| {
            (offset > 0 || number.is_multiple_of(8)).then_some((number + offset) % REPORTED_COUNT)
        })
    }

    /// Lists the level of each identifier at a member with `levels`.
    pub(crate) fn list_levels(&self, levels: Levels) -> impl Iterator<Item = u8> + use<> {
        self.list_indices()
            .map(move |index| index.map_or(0, |index| levels[index]))
    }

    pub(crate) fn count_identifiers(&self) -> usize {
        self.list_indices().count()
    }

    pub(crate) fn create_query(&self) -> Query {
        let query_id = self.key.query_id;
        let create_identifier = |index| match index {
            Some(index) => Identifier::from(&[index as u8][..]),
            None => Identifier::from(&query_id.0[..]),
        };
        Query {
            query_id,
            identifiers: self.list_indices().map(create_identifier).collect(),
            timeout: None,
            is_retry_only: self.is_retry_only,
            needs_former_format: false,
            lookup: None,
            requires_complete: self.requires_complete,
            is_background: self.is_background,
        }
    }

    /// Derives the key of each identifier's sum in a value of `manifest_version` and `format`.
    pub fn derive_sum_keys(
        &self,
        fixture: &Fixture,
        manifest_version: u32,
        format: SumFormat,
    ) -> Vec<SumKey> {
        let identifier_count = self.count_identifiers();
        if format != SumFormat::WithFlags
            && !fixture.get_manifest(manifest_version).authenticates_sums
        {
            return vec![SumKey::IDENTITY; identifier_count];
        }
        let tokens = Vec::from_iter(self.list_indices().map(|index| match index {
            Some(index) => fixture.reported_tokens[index],
            None => fixture.oprf_key.tokenize(&[&self.key.query_id.0[..]])[0],
        }));
        let labels = (self.key).derive_labels(
            &self.compute_fingerprint(),
            manifest_version,
            identifier_count,
        );
        (fixture.member_secrets[0].sealing_key).derive_sum_keys(&labels, &tokens)
    }

    /// Computes the fingerprint that a gateway gives the request.
    pub fn compute_fingerprint(&self) -> Fingerprint {
        let query = self.create_query();
        let identifiers =
            Vec::from_iter(query.identifiers.iter().map(|identifier| &identifier.0[..]));
        Fingerprint::compute(&create_fingerprint_key(), query.query_id, &identifiers)
    }
}

/// Creates the value that a coordinator would make for `request` from new responses of the first
/// `responder_count` members, and records them in `checker`. A count of 0 gives a refusal.
/// `fixture` must have cohorts of one.
pub fn create_value(
    fixture: &Fixture,
    request: Request,
    responder_count: usize,
    checker: &mut Checker,
    rng: &mut SimulationRng,
) -> (Arc<Basis>, Entry) {
    let (key, fingerprint) = (request.key, request.compute_fingerprint());
    let (manifest_version, digest) = (1, rng.random());
    let labels = key.derive_labels(&fingerprint, manifest_version, request.count_identifiers());
    let mut sums = vec![FieldElement::ZERO; labels.len()];
    let mut nonces = Vec::new();
    for (member_index, secrets) in fixture.member_secrets[..responder_count].iter().enumerate() {
        let nonce = Nonce(rng.random());
        let levels = draw_levels(rng);
        for (sum, level) in sums.iter_mut().zip(request.list_levels(levels)) {
            *sum += encode_level(level);
        }
        secrets.seeds.add_masks(&digest, nonce, &labels, &mut sums);
        checker.record_response(member_index, nonce, levels);
        nonces.push(nonce);
    }
    let scoring = (responder_count > 0).then(|| Scoring {
        digest,
        answered: (0..responder_count).collect(),
        nonces,
        covers: Vec::new(),
        format: SumFormat::TalliesOnly,
        is_time_lagging: false,
    });
    let entry = Entry {
        key,
        fingerprint,
        masked_sums: sums.into_iter().filter(|_| scoring.is_some()).collect(),
    };
    let basis = Basis {
        manifest_version,
        scoring,
    };
    (Arc::new(basis), entry)
}
