//! Sealing, signatures, envelopes, and the redaction of secrets.

mod common;

use common::{create_rng, decode_hex};
use nilhaven_crypto::envelope::{
    self, EncryptionPublicKey, EncryptionSecretKey, Envelope, EnvelopeError,
};
use nilhaven_crypto::oprf::KeyShare;
use nilhaven_crypto::sealing::{SealedToken, SealingKey};
use nilhaven_crypto::sharing::{FieldElement, MemberSeeds};
use nilhaven_crypto::signing::{InvalidSignature, SigningKey};
use nilhaven_crypto::{FingerprintKey, Label, Token};
use rand::RngExt;
use serde::de::DeserializeOwned;

fn parse_key<T: DeserializeOwned>(text: &str) -> T {
    serde_json::from_value(text.into()).unwrap()
}

/// NIST SP 800-38A, appendix F.5.1, block 1.
#[test]
fn sealing_matches_the_aes_ctr_vector() {
    let key: SealingKey = parse_key("2b7e151628aed2a6abf7158809cf4f3c");
    let label = Label(decode_hex("f0f1f2f3f4f5f6f7f8f9fafbfcfdfeff"));
    let token = Token(decode_hex("6bc1bee22e409f96e93d7e117393172a"));
    assert_eq!(
        key.seal(&label, &token),
        SealedToken(decode_hex("874d6191b620e3261bef6864990db6ce"))
    );
}

#[test]
fn one_token_seals_differently_under_each_label_and_unseals() {
    let rng = &mut create_rng(1);
    let key = SealingKey::generate(rng);
    let token = Token(rng.random());
    let labels: Vec<Label> = (0..100).map(|_| Label(rng.random())).collect();
    let sealed: Vec<SealedToken> = labels.iter().map(|label| key.seal(label, &token)).collect();
    assert_eq!(
        sealed
            .iter()
            .collect::<std::collections::HashSet<_>>()
            .len(),
        100
    );
    assert_eq!(key.unseal_all(&labels, &sealed), [token; 100]);
    assert!(!key.unseal_all(&labels[1..], &sealed[..99]).contains(&token));
    assert!(
        !SealingKey::generate(rng)
            .unseal_all(&labels, &sealed)
            .contains(&token)
    );
}

/// RFC 8032, section 7.1, test 1.
#[test]
fn signing_matches_the_ed25519_vector() {
    let key: SigningKey =
        parse_key("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60");
    assert_eq!(
        key.verifying_key(),
        parse_key("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a")
    );
    let expected = "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155\
                    5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b";
    assert_eq!(key.sign(b""), parse_key(expected));
}

#[test]
fn signature_verifies_only_with_its_message_and_key() {
    let rng = &mut create_rng(2);
    let key = SigningKey::generate(rng);
    let signature = key.sign(b"message");
    assert_eq!(key.verifying_key().verify(b"message", &signature), Ok(()));
    assert_eq!(
        key.verifying_key().verify(b"other", &signature),
        Err(InvalidSignature)
    );
    assert_eq!(
        SigningKey::generate(rng)
            .verifying_key()
            .verify(b"message", &signature),
        Err(InvalidSignature)
    );
}

#[test]
fn envelope_opens_only_intact_with_its_key_and_context() {
    let rng = &mut create_rng(3);
    let key = EncryptionSecretKey::generate(rng);
    let sealed = envelope::encrypt_to(&key.public_key(), "context", b"secret", rng).unwrap();
    assert_eq!(
        *envelope::decrypt(&key, "context", &sealed).unwrap(),
        b"secret"
    );
    let failure = Err(EnvelopeError::DecryptionFailed);
    assert_eq!(envelope::decrypt(&key, "other", &sealed), failure);
    assert_eq!(
        envelope::decrypt(&EncryptionSecretKey::generate(rng), "context", &sealed),
        failure
    );
    for index in 0..sealed.0.len() {
        let mut corrupt = sealed.clone();
        corrupt.0[index] ^= 1;
        assert_eq!(envelope::decrypt(&key, "context", &corrupt), failure);
        assert_eq!(
            envelope::decrypt(&key, "context", &Envelope(sealed.0[..index].to_vec())),
            failure
        );
    }
}

#[test]
fn small_order_recipient_is_refused() {
    let key: EncryptionPublicKey = parse_key(&"00".repeat(32));
    assert_eq!(
        envelope::encrypt_to(&key, "", b"", &mut create_rng(4)),
        Err(EnvelopeError::InvalidPublicKey)
    );
}

#[test]
fn debug_output_does_not_depend_on_secret_values() {
    let format_secrets = |seed| {
        let rng = &mut create_rng(seed);
        let seeds = MemberSeeds::generate(3, rng);
        let keys = (
            SigningKey::generate(rng),
            EncryptionSecretKey::generate(rng),
            SealingKey::generate(rng),
            FingerprintKey::generate(rng),
        );
        let values = (
            Token(rng.random()),
            FieldElement::new(rng.random()),
            KeyShare::from_bytes(0, 3, [seed as u8; 32]).unwrap(),
        );
        format!("{:?}", (seeds.select_for(0), seeds, keys, values))
    };
    assert_eq!(format_secrets(1), format_secrets(2));
}

#[test]
fn parse_error_omits_the_key_text() {
    let error = serde_json::from_value::<SigningKey>("0123456789abcdef".into()).unwrap_err();
    assert_eq!(error.to_string(), "expected 64 hexadecimal digits");
}
