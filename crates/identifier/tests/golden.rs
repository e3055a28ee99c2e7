//! Pins the bytes and tokens of normalization. `tests/version_2.rs` pins what version 2 changed.
//!
//! If a change or a library upgrade fails these tests, saved reports would stop matching. Revert
//! it, or increase `NORMALIZATION_VERSION`; do not regenerate the fixtures.

use nilhaven_crypto::oprf::{CombinedKey, KeyShare, PublicKeys};
use nilhaven_identifier::{
    IdentifierType, NormalizedIdentifier, Rules, SUPPORTED_VERSIONS, normalize,
};
use rlibphonenumber::{PHONE_NUMBER_UTIL, PhoneNumberFormat, PhoneNumberType};
use serde::Deserialize;

#[derive(Deserialize)]
struct Fixture {
    normalization_version: u16,
    public_keys: PublicKeys,
    key_shares: Vec<KeyShare>,
    vectors: Vec<Vector>,
}

#[derive(Deserialize)]
struct Vector {
    #[serde(rename = "type")]
    identifier_type: IdentifierType,
    value: String,
    country: Option<String>,
    normalized: String,
    postcard: String,
    token: String,
}

#[test]
fn bytes_and_tokens_match_the_fixture() {
    let fixture: Fixture = serde_json::from_str(include_str!("data/tokens-v1.json")).unwrap();
    assert!(SUPPORTED_VERSIONS.contains(&fixture.normalization_version));
    let key = CombinedKey::from_shares(&fixture.public_keys, &fixture.key_shares).unwrap();
    for vector in fixture.vectors {
        let country = vector.country.as_deref();
        let identifier = normalize(vector.identifier_type, &vector.value, country).unwrap();
        assert_eq!(identifier.as_bytes(), vector.normalized.as_bytes());
        assert_eq!(
            hex::encode(key.tokenize(&[identifier.as_bytes()])[0].0),
            vector.token
        );
        let stored = hex::decode(&vector.postcard).unwrap();
        assert_eq!(postcard::to_vec(&identifier).unwrap(), stored);
        assert_eq!(
            postcard::from_bytes::<NormalizedIdentifier>(&stored).unwrap(),
            identifier
        );
    }
}

fn remove_argentine_mobile_digit(e164: &str) -> String {
    e164.replace("+549", "+54")
}

/// The fixture has one fixed-line and one mobile example of libphonenumber for each region.
#[test]
fn national_phone_spellings_match_the_fixture() {
    for line in include_str!("data/phones-v1.tsv").lines() {
        let [country, national, expected] = line.split('\t').collect::<Vec<_>>()[..] else {
            panic!("expected 3 fields: {line}");
        };
        for (rules, expected) in [
            (Rules::Version1, expected),
            (Rules::Current, &remove_argentine_mobile_digit(expected)),
        ] {
            let result = rules.normalize(IdentifierType::Phone, national, Some(country));
            assert_eq!(result.expect(line).value(), expected, "{line}");
        }
    }
}

#[test]
fn every_format_of_every_example_phone_number_gives_its_e164_form() {
    use PhoneNumberFormat::*;
    use PhoneNumberType::*;
    let mut number_count = 0;
    for region in PHONE_NUMBER_UTIL.get_supported_regions() {
        for number_type in [
            FixedLine,
            Mobile,
            TollFree,
            PremiumRate,
            SharedCost,
            VoIP,
            UAN,
        ] {
            let example =
                PHONE_NUMBER_UTIL.get_example_number_for_type_and_region(region, number_type);
            let Ok(number) = example else { continue };
            let e164 = number.format_as(E164);
            let expected = remove_argentine_mobile_digit(&e164);
            for format in [E164, International, National, RFC3966] {
                let spelling = number.format_as(format);
                let result = normalize(IdentifierType::Phone, &spelling, Some(&region.to_string()));
                assert_eq!(result.expect(&spelling).value(), expected);
            }
            // A numeric column loses the + and leading zeros. That must never give another number.
            let national = (number.format_as(National)).replace(|c: char| !c.is_ascii_digit(), "");
            for spelling in [&e164[1..], national.trim_start_matches('0')] {
                let result = normalize(IdentifierType::Phone, spelling, Some(&region.to_string()));
                if let Ok(identifier) = result {
                    assert_eq!(identifier.value(), expected, "{spelling} in {region}");
                }
            }
            number_count += 1;
        }
    }
    assert!(number_count > 900, "{number_count}");
}
