//! What normalization version 2 merges, rejects and accepts, compared with version 1.

use nilhaven_identifier::{IdentifierType::*, InvalidIdentifier::*, Rules, normalize};

/// Each line has a type, a spelling, a country, and the canonical forms of versions 1 and 2.
#[test]
fn aliases_match_the_fixture() {
    for line in include_str!("data/aliases-v2.tsv").lines() {
        let [name, value, country, old, new] = line.split('\t').collect::<Vec<_>>()[..] else {
            panic!("expected 5 fields: {line}");
        };
        for (rules, expected) in [
            (Rules::Version1, old),
            (Rules::Stored, new),
            (Rules::Current, new),
        ] {
            let result = rules.normalize(name.parse().unwrap(), value, Some(country));
            assert_eq!(result.expect(line).value(), expected, "{rules:?}: {line}");
        }
    }
}

#[test]
fn newly_invalid_values_are_accepted_only_from_saved_reports() {
    for (identifier_type, value, country, expected) in [
        (Phone, "4915123450001", "DE", PhoneAmbiguous),
        (Phone, "442079460123", "DE", PhoneAmbiguous),
        (Phone, "33612345678", "DE", PhoneAmbiguous),
        (Phone, "-2025550142", "US", PhoneNegative),
        (Phone, "'\u{2212}2025550142", "US", PhoneNegative),
        (Phone, "123.456.789-09", "BR", NotPhoneNumber),
        (Phone, "119.456.789-09", "BR", NotPhoneNumber),
        (Phone, "12345678909", "BR", NotPhoneNumber),
        (Phone, "22.345.678-5", "CL", NotPhoneNumber),
        (Phone, "623-45-6789", "ES", NotPhoneNumber),
        (Phone, "2024-01-05", "DK", NotPhoneNumber),
        (Phone, "25.01.2024", "NO", NotPhoneNumber),
        (Phone, "203.0.113.195", "US", NotPhoneNumber),
        (Phone, "9999999999", "IN", Placeholder),
        (Device, "To be filled by O.E.M.", "", Placeholder),
        (Device, "Default string", "", Placeholder),
        (Device, "<NA>", "", Placeholder),
        (Device, "<null>", "", Placeholder),
        (Device, "#DIV/0!", "", Placeholder),
        (Device, "'9774d56d682e549c", "", Placeholder),
        (Device, "2:0:0:0:0:0", "", Placeholder),
        (
            Device,
            "03000200-0400-0500-0006-000700080009",
            "",
            Placeholder,
        ),
        (UkAccount, "12-34-56 00000000", "", Placeholder),
        (UkAccount, "12-34-56 99999999", "", Placeholder),
        (UkAccount, "00-00-00 98765432", "", Placeholder),
        (Iban, "DE36000000000000000000", "", Placeholder),
        (Email, "NoEmail@example.com", "", Placeholder),
        (Email, "a@example.comÂ\u{a0}", "", MisdecodedText),
        (Email, "a@example.comÂ", "", MisdecodedText),
        (Email, "josÃ©@example.com", "", MisdecodedText),
        (Email, "jos√©@example.com", "", MisdecodedText),
        (Device, "ï»¿d-17", "", MisdecodedText),
        (Device, "d-17â€‹", "", MisdecodedText),
        (Ip, "192.0.0.4", "", IpNotGlobal),
        (Ip, "2002:c0a8:101::1", "", IpNotGlobal),
    ] {
        let country = Some(country);
        assert_eq!(
            normalize(identifier_type, value, country),
            Err(expected),
            "{value}"
        );
        let stored = Rules::Stored.normalize(identifier_type, value, country);
        assert!(stored.is_ok(), "{value}: {stored:?}");
    }
}

#[test]
fn values_that_version_1_rejected_are_accepted() {
    for (identifier_type, value, country, expected) in [
        (
            Iban,
            "MA14 0115 1900 0001 2050 0053 0001",
            "",
            "MA14011519000001205000530001",
        ),
        (
            Iban,
            "AO49012345678901234567890",
            "",
            "AO49012345678901234567890",
        ),
        (Phone, "+44 20 7946 0123", "United Kingdom", "+442079460123"),
        (Ip, "::198.51.100.10", "", "198.51.100.10"),
        (Ip, "::ffff:0:198.51.100.10", "", "198.51.100.10"),
    ] {
        let result = normalize(identifier_type, value, Some(country));
        assert_eq!(result.expect(value).value(), expected);
    }
}
