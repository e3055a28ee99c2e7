//! Stored keys must still parse, and give the stored outputs, after any change or library upgrade.

mod common;

use common::{create_rng, run_oprf};
use nilhaven_crypto::envelope::{self, EncryptionSecretKey, Envelope};
use nilhaven_crypto::oprf::{Client, KeyShare, PublicKeys, Verification};
use nilhaven_crypto::sealing::SealingKey;
use nilhaven_crypto::sharing::{
    AggregatorSeeds, FieldElement, MaskHalf, MemberSeeds, Nonce, derive_zero_share,
};
use nilhaven_crypto::{Label, Token};
use serde::{Deserialize, Serialize};

const DIGEST: [u8; 32] = [0x11; 32];
const NONCE: Nonce = Nonce([0x22; 8]);
const LABELS: [Label; 2] = [Label([0x33; 16]), Label([0x44; 16])];

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Keys {
    public_keys: PublicKeys,
    key_shares: Vec<KeyShare>,
    member_seeds: MemberSeeds,
    aggregator_seeds: AggregatorSeeds,
    sealing_key: SealingKey,
    encryption_key: EncryptionSecretKey,
    envelope: Envelope,
}

#[derive(Deserialize)]
struct Fixture {
    keys: Keys,
    token: String,
    sealed_token: String,
    masks: Vec<[u32; 2]>,
    mask_shares: Vec<[u32; 2]>,
    zero_shares: Vec<u32>,
}

fn load_fixture() -> Fixture {
    serde_json::from_str(include_str!("fixtures/v1.json")).unwrap()
}

#[test]
fn binary_encoding_is_unchanged() {
    let stored = include_bytes!("fixtures/v1.postcard");
    let keys = load_fixture().keys;
    assert_eq!(postcard::to_vec(&keys).unwrap(), stored);
    assert_eq!(postcard::from_bytes::<Keys>(stored).unwrap(), keys);
}

#[test]
fn token_and_sealed_token_are_unchanged() {
    let Fixture {
        keys,
        token,
        sealed_token,
        ..
    } = load_fixture();
    let client = Client::new(&keys.public_keys);
    let tokens = run_oprf(
        &client,
        &keys.key_shares,
        &[0, 2, 4],
        &[b"input"],
        Verification::Checked,
        &mut create_rng(1),
    );
    let actual: Token = tokens.unwrap()[0];
    assert_eq!(hex::encode(actual.0), token);
    assert_eq!(
        hex::encode(keys.sealing_key.seal(&LABELS[0], &actual).0),
        sealed_token
    );
}

#[test]
fn masks_and_mask_shares_are_unchanged() {
    let Fixture {
        keys,
        masks,
        mask_shares,
        ..
    } = load_fixture();
    let mut values = [FieldElement::default(); 2];
    keys.member_seeds
        .add_masks(&DIGEST, NONCE, &LABELS, &mut values);
    assert_eq!(
        [0, 1].map(|index| masks[index][0]),
        values.map(FieldElement::value)
    );
    assert_eq!(keys.member_seeds.select_for(3), keys.aggregator_seeds);
    for half in [MaskHalf::First, MaskHalf::Second] {
        keys.aggregator_seeds
            .derive_mask_shares(&DIGEST, NONCE, &LABELS, half, &mut values);
        assert_eq!(
            [0, 1].map(|index| mask_shares[index][half as usize]),
            values.map(FieldElement::value)
        );
    }
}

#[test]
fn zero_shares_are_unchanged() {
    let actual: Vec<u32> = (0..5)
        .map(|aggregator| derive_zero_share(&DIGEST, &LABELS[0], aggregator, 3).value())
        .collect();
    assert_eq!(actual, load_fixture().zero_shares);
}

#[test]
fn stored_envelope_opens() {
    let keys = load_fixture().keys;
    assert_eq!(
        *envelope::decrypt(&keys.encryption_key, "context", &keys.envelope).unwrap(),
        b"plaintext"
    );
}

#[test]
fn sum_key_is_unchanged() {
    let sealing_key = load_fixture().keys.sealing_key;
    let key = sealing_key.derive_sum_keys(&LABELS[..1], &[Token([0x55; 16])])[0];
    assert_eq!(key.get_factor().value(), 1_923_581_283);
    assert_eq!(
        key.encode_contribution(FieldElement::ZERO, FieldElement::ZERO)
            .tally
            .value(),
        725_239_339
    );
}
