//! Values that have a further part or a second form, which must not give another identifier unnoticed.

use nilhaven_identifier::{
    IdentifierType::{BrAccount, Lei, UkAccount, UsAccount},
    InvalidIdentifier::*,
    Rules, normalize,
};

#[test]
fn a_check_number_is_rejected_but_can_stay_saved() {
    for (identifier_type, value, expected) in [
        (UsAccount, "021000021 1309 48120937", CheckNumber),
        (UsAccount, "021000021 48120937 1309", CheckNumber),
        (UsAccount, "021000021 48120937c1309", CheckNumber),
        (UsAccount, "021000021 48120937c", CheckNumber),
        (UsAccount, "021000021 48120937/101", CheckNumber),
    ] {
        assert_eq!(
            normalize(identifier_type, value, None),
            Err(expected),
            "{value}"
        );
        assert!(
            Rules::Stored
                .normalize(identifier_type, value, None)
                .is_ok()
        );
    }
    for (identifier_type, value) in [
        (UsAccount, "021000021 0048 1209 3711"),
        (UsAccount, "021000021 48120937/01"),
        (UsAccount, "021000021 48120937-101"),
    ] {
        assert!(normalize(identifier_type, value, None).is_ok(), "{value}");
    }
}

#[test]
fn a_roll_number_is_part_of_a_uk_account() {
    let society = normalize(UkAccount, "409917 21390048", None).unwrap();
    assert_eq!(society.strip_roll_number(), None);
    for value in [
        "40-99-17 21390048 roll A48120937-7",
        "40991721390048, ROLL a481 209 377",
        "409917 21390048 roll A481209377",
    ] {
        let account = normalize(UkAccount, value, None).unwrap();
        assert_eq!(account.value(), "409917 21390048 roll A481209377");
        assert_eq!(account.strip_roll_number().as_ref(), Some(&society));
    }
    for roll_number in [
        "no 4812",
        "****4812",
        "XXXX4812",
        "unknown",
        "000",
        "1234567890123456789",
    ] {
        let value = format!("409917 21390048 roll {roll_number}");
        assert_eq!(
            normalize(UkAccount, &value, None),
            Err(RollNumberLayout),
            "{value}"
        );
    }
}

/// The last assertion is what lets a store migrate a report that version 3 saved.
#[test]
fn a_second_form_of_an_lei_or_an_account_at_caixa_is_converted() {
    for (identifier_type, value, preferred) in [
        (Lei, "9999000EXAMPLE005101", "9999000EXAMPLE005198"),
        (
            BrAccount,
            "00360305 1234 01300048211-7",
            "00360305 1234 00130000000000482117",
        ),
        (
            BrAccount,
            "00360305 1234 001.00048211-7",
            "00360305 1234 00010000000000482117",
        ),
        (
            BrAccount,
            "00360305 1234 1288000751234567-8",
            "00360305 1234 12880000007512345678",
        ),
    ] {
        let expected = normalize(identifier_type, preferred, None).unwrap();
        assert_eq!(expected.resolve_alias(), None);
        assert_eq!(
            normalize(identifier_type, value, None).as_ref(),
            Ok(&expected),
            "{value}"
        );
        let saved = Rules::Version1
            .normalize(identifier_type, value, None)
            .unwrap();
        assert_eq!(saved.resolve_alias(), Some(expected));
    }
    for value in ["00000000 1234 13000482117", "00360305 1234 7512345678"] {
        assert_eq!(normalize(BrAccount, value, None).unwrap().value(), value);
    }
}
