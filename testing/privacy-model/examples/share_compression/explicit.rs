//! The alternative: each member sends one AES-GCM-encrypted Shamir share per aggregator.

use bytes::Bytes;
use nilhaven_crypto::sharing::FieldElement;
use nilhaven_protocol::member_set::MemberSet;
use nilhaven_protocol::query::{Fingerprint, QueryKey};
use nilhaven_protocol::value::Ballot;
use rand::RngExt as _;
use rand::rngs::StdRng;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use crate::compressed::{BALLOT, BATCH_ID};
use crate::{AGGREGATOR_COUNT, Batch, Cost, THRESHOLD, measure_time};

/// Which ciphertexts an acceptor receives and stores.
#[derive(Clone, Copy)]
pub enum Routing {
    /// All of them, so that any coordinator can propose the value again to any majority.
    WholeValue,
    /// Only its own, and it stores only its summed shares. This is a lower bound: the value is lost
    /// with the first of the t acceptors that chose it.
    OwnShare,
}

#[derive(Serialize, Deserialize)]
struct Response {
    nonce: [u8; NONCE_LEN],
    ciphertexts: Vec<Bytes>,
}

#[derive(Serialize, Deserialize)]
struct Header {
    ballot: Ballot,
    digest: [u8; 32],
    answered: MemberSet,
    queries: Vec<(QueryKey, Fingerprint)>,
}

#[derive(Serialize, Deserialize)]
struct Accept {
    header: Header,
    responses: Vec<Response>,
    gateways: Vec<u16>,
    zero_seed: [u8; 32],
}

/// One key for each member and aggregator, in that order, with its key schedule expanded.
pub struct Keys(Vec<Vec<LessSafeKey>>);

impl Keys {
    pub fn generate(member_count: u16, rng: &mut StdRng) -> Self {
        let mut generate_key =
            || LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &rng.random::<[u8; 16]>()).unwrap());
        Self(
            (0..member_count)
                .map(|_| (0..AGGREGATOR_COUNT).map(|_| generate_key()).collect())
                .collect(),
        )
    }

    /// Returns the cost, and each aggregator's shares of the sums.
    pub fn run_batch(
        &self,
        batch: &Batch<'_>,
        routing: Routing,
        rng: &mut StdRng,
    ) -> (Cost, Vec<Vec<FieldElement>>) {
        let mut cost = Cost::default();
        let responses: Vec<Vec<u8>> = measure_time(&mut cost.times[0], || {
            batch
                .answered
                .iter()
                .map(|member| self.encode_response(batch, member, rng))
                .collect()
        });
        let accepts = measure_time(&mut cost.times[1], || {
            encode_accepts(batch, &responses, routing)
        });
        let shares = measure_time(&mut cost.times[2], || {
            let compute_shares = |(aggregator, frame): (u8, &Bytes)| {
                let accept: Accept = postcard::from_bytes(frame).unwrap();
                let mut shares = self.add_shares(batch, &accept.responses, aggregator, routing);
                let record = match routing {
                    Routing::WholeValue => postcard::to_vec(&(&accept.header, &accept.responses)),
                    Routing::OwnShare => postcard::to_vec(&(&accept.header, &shares)),
                };
                cost.stored_bytes = record.unwrap().len();
                batch.add_zero_shares(aggregator, &mut shares);
                shares
            };
            (0..).zip(&accepts).map(compute_shares).collect()
        });
        cost.response_bytes = responses.iter().map(Vec::len).sum();
        cost.accept_bytes = accepts[1..].iter().map(Bytes::len).sum();
        (cost, shares)
    }

    fn encode_response(&self, batch: &Batch<'_>, member: usize, rng: &mut StdRng) -> Vec<u8> {
        let values = &batch.values[member];
        let polynomials: Vec<[FieldElement; THRESHOLD as usize - 1]> = (values.iter())
            .map(|_| std::array::from_fn(|_| FieldElement::new(rng.random::<u32>() >> 1)))
            .collect();
        let nonce = rng.random();
        let encrypt_shares = |(point, key): (u32, &LessSafeKey)| {
            let point = FieldElement::new(point);
            let mut bytes = Vec::with_capacity(4 * values.len() + AES_128_GCM.tag_len());
            for (&value, coefficients) in values.iter().zip(&polynomials) {
                let offset = coefficients
                    .iter()
                    .fold(FieldElement::ZERO, |sum, &coefficient| {
                        (sum + coefficient) * point
                    });
                bytes.extend((value + offset).to_bytes());
            }
            let nonce = Nonce::assume_unique_for_key(nonce);
            key.seal_in_place_append_tag(nonce, Aad::from(batch.digest), &mut bytes)
                .unwrap();
            Bytes::from(bytes)
        };
        let ciphertexts = (1..).zip(&self.0[member]).map(encrypt_shares).collect();
        postcard::to_vec(&(BATCH_ID, Response { nonce, ciphertexts })).unwrap()
    }

    fn add_shares(
        &self,
        batch: &Batch<'_>,
        responses: &[Response],
        aggregator: u8,
        routing: Routing,
    ) -> Vec<FieldElement> {
        let aggregator = usize::from(aggregator);
        let ciphertext_index = match routing {
            Routing::WholeValue => aggregator,
            Routing::OwnShare => 0,
        };
        let mut buffer = Vec::new();
        batch.add_members(|position, member, shares| {
            let Response { nonce, ciphertexts } = &responses[position];
            ciphertexts[ciphertext_index][..].clone_into(&mut buffer);
            let (key, nonce) = (
                &self.0[member][aggregator],
                Nonce::assume_unique_for_key(*nonce),
            );
            let plaintext = key
                .open_in_place(nonce, Aad::from(batch.digest), &mut buffer)
                .unwrap();
            for (share, &bytes) in shares.iter_mut().zip(plaintext.as_chunks().0) {
                *share = FieldElement::from_bytes(bytes).unwrap();
            }
        })
    }
}

/// Returns the accept message for each aggregator.
fn encode_accepts(batch: &Batch<'_>, frames: &[Vec<u8>], routing: Routing) -> Vec<Bytes> {
    let decode_response =
        |frame: &Vec<u8>| postcard::from_bytes::<(u64, Response)>(frame).unwrap().1;
    let responses: Vec<Response> = frames.iter().map(decode_response).collect();
    let encode_accept = |responses| {
        let header = Header {
            ballot: BALLOT,
            digest: batch.digest,
            answered: batch.answered.clone(),
            queries: batch.queries.clone(),
        };
        let accept = Accept {
            header,
            responses,
            gateways: vec![1; batch.queries.len()],
            zero_seed: batch.zero_seed,
        };
        Bytes::from(postcard::to_vec(&accept).unwrap())
    };
    let select_own = |aggregator: usize| {
        let select = |response: &Response| Response {
            nonce: response.nonce,
            ciphertexts: vec![response.ciphertexts[aggregator].clone()],
        };
        responses.iter().map(select).collect()
    };
    match routing {
        Routing::WholeValue => vec![encode_accept(responses); AGGREGATOR_COUNT.into()],
        Routing::OwnShare => (0..AGGREGATOR_COUNT.into())
            .map(select_own)
            .map(encode_accept)
            .collect(),
    }
}
