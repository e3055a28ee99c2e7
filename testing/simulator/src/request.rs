//! Simulated requests and scores. Both are pure functions, so the checker can recompute any sum.

use std::sync::Arc;

use nilhaven_crypto::Token;
use nilhaven_crypto::sharing::{Lanes, Nonce};
use nilhaven_manifest::MemberId;
use nilhaven_protocol::cohort_rule::HISTORY_LANE;
use nilhaven_protocol::member::FreshWindow;
use nilhaven_protocol::query::{Fingerprint, PerIdentifier, QueryId, QueryKey};
use nilhaven_protocol::tally::{MAX_LEVEL, encode_level};
use nilhaven_protocol::value::{Basis, Entry, Scoring};
use rand::{RngExt as _, SeedableRng as _};

use crate::{Checker, Fixture, SimulationRng};

/// A client's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    /// The register.
    pub key: QueryKey,
    /// Stands for the identifiers: two fingerprints under one key are a conflict.
    pub fingerprint: Fingerprint,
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
            fingerprint: Fingerprint([serial as u8; 16]),
        }
    }

    /// Returns a request with the same ID and other identifiers.
    pub fn create_conflict(self) -> Self {
        Self {
            fingerprint: Fingerprint([self.fingerprint.0[0].wrapping_add(1); 16]),
            ..self
        }
    }

    /// Returns 1 to 3 tokens. They come from a pool of 8, so that batches repeat tokens.
    pub(crate) fn list_tokens(&self) -> PerIdentifier<Token> {
        let first = self.fingerprint.0[0];
        let create_token = |offset| Token([first.wrapping_add(offset) % 8; 16]);
        (0..=first % 3).map(create_token).collect()
    }
}

/// The state of a member when it answered a batch.
#[derive(Clone, Copy, Debug)]
pub struct Response {
    /// Determines the member's reports. A new seed changes all of its scores.
    pub report_seed: u64,
    /// The member's fresh window, if it had one.
    pub fresh_window: Option<FreshWindow>,
}

impl Response {
    /// Returns the level of `token`, and the age in seconds of its latest report.
    pub(crate) fn get_score(&self, token: Token) -> (u8, u32) {
        let mut rng = SimulationRng::seed_from_u64(self.report_seed ^ u64::from(token.0[0]));
        (rng.random_range(0..=MAX_LEVEL), rng.random_range(0..16))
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
    let Request { key, fingerprint } = request;
    let (manifest_version, tokens, digest) = (1, request.list_tokens(), rng.random());
    let labels = key.derive_labels(&fingerprint, manifest_version, tokens.len());
    let mut sums = vec![Lanes::default(); tokens.len()];
    let mut nonces = Vec::new();
    for (member_index, secrets) in fixture.member_secrets[..responder_count].iter().enumerate() {
        let nonce = Nonce(rng.random());
        let response = Response {
            report_seed: rng.random(),
            fresh_window: None,
        };
        for (lanes, &token) in sums.iter_mut().zip(&tokens) {
            lanes[HISTORY_LANE] += encode_level(response.get_score(token).0);
        }
        secrets.seeds.add_masks(&digest, nonce, &labels, &mut sums);
        checker.record_response(member_index, nonce, response);
        nonces.push(nonce);
    }
    let scoring = (responder_count > 0).then(|| Scoring {
        digest,
        answered: (0..responder_count).collect(),
        nonces,
    });
    let masked_sums = sums.iter().map(|lanes| lanes[HISTORY_LANE]);
    let entry = Entry {
        key,
        fingerprint,
        masked_sums: masked_sums.filter(|_| scoring.is_some()).collect(),
    };
    let basis = Basis {
        manifest_version,
        scoring,
    };
    (Arc::new(basis), entry)
}
