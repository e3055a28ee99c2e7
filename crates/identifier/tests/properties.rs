//! Properties that hold for arbitrary input.

mod checks;

use nilhaven_identifier::{IdentifierType, InvalidIdentifier, NormalizedIdentifier, normalize};
use proptest::{prelude::*, sample::select};

/// Arbitrary text, and text close enough to each type's syntax to be accepted often.
fn generate_value() -> impl Strategy<Value = String> {
    prop_oneof![
        any::<String>(),
        "['\"= {}0-9a-fA-F:.+xE-]{0,24}",
        "[0-9]{2}[- ]?[0-9]{2}[- ]?[0-9]{2} [0-9]{5,9}",
        "110000000[ /-]?[0-9a-zX -]{1,18}",
        "[1-9][0-9]{11,18}",
        "ABCD0[0-9]{6}[ /]?[0-9aX -]{4,38}",
        "[0-9]{8} [0-9]{1,4}(-[0-9X])? [0-9.]{1,22}-?[0-9X]",
        "[0-9a-zX._-]{1,8}@[a-z]{1,5}",
        "(\\+|00|0)?(1|7|33|39|44|49|54|55|[0-9]{3})[ (]?[0-9 ]{5,13}",
        "(mailto:)?(\\PC|[a-z.+%'\"]|%[0-9A-F]{2}){1,6}@(gmail|\\PC{1,4}|[a-zü]{1,5})\\.com",
        "([0-9a-fA-F]{2}[:.-]?){6,16}",
        "([0-9]{1,3}\\.){3}[0-9]{1,3}",
        "(2001|64:ff9b|2[0-9a-f]{3})::?([0-9a-f]{1,4}:){0,5}[0-9a-f]{1,4}",
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    /// Export and restore depend on this. Any panic also fails the test.
    #[test]
    fn normalization_is_idempotent(
        value in generate_value(),
        country in proptest::option::of(select(checks::COUNTRIES)),
    ) {
        checks::check_idempotence(&value, country);
    }

    #[test]
    fn padding_and_invisible_characters_change_nothing(
        value in generate_value(),
        position in any::<prop::sample::Index>(),
        invisible in select(vec!['\u{200b}', '\u{200e}', '\u{2060}', '\u{feff}', '\u{ad}']),
    ) {
        prop_assume!(normalize(IdentifierType::Device, &value, None) != Err(InvalidIdentifier::MisdecodedText));
        let mut characters: Vec<char> = value.chars().collect();
        characters.insert(position.index(characters.len() + 1), invisible);
        let padded = format!("\u{a0}{}\r\n", String::from_iter(characters));
        for identifier_type in IdentifierType::ALL {
            prop_assert_eq!(
                normalize(identifier_type, &padded, Some("GB")),
                normalize(identifier_type, &value, Some("GB"))
            );
        }
    }

    #[test]
    fn decoding_never_yields_an_identifier_that_panics(text in "(?s)[\\x00-\\x0a]?.{0,4}") {
        let bytes = postcard::to_vec(&text).unwrap();
        if let Ok(identifier) = postcard::from_bytes::<NormalizedIdentifier>(&bytes) {
            prop_assert_eq!(identifier.identifier_type() as u8, text.as_bytes()[0]);
            prop_assert_eq!(identifier.value(), &text[1..]);
        }
    }
}
