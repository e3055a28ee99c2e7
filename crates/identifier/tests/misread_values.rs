//! Values that release 0.4.0 read as another identifier, and real ones that resemble them.

use nilhaven_identifier::{
    IdentifierType::{self, *},
    InvalidIdentifier::{self, *},
    Rules, normalize,
};

/// `value` is rejected as new input. What release 0.4.0 saved for it must still be valid in a
/// backup and in a search, and have the form from which report IDs are derived.
#[track_caller]
fn assert_rejected(
    identifier_type: IdentifierType,
    value: &str,
    country: Option<&str>,
    expected: InvalidIdentifier,
) {
    assert_eq!(
        normalize(identifier_type, value, country),
        Err(expected),
        "{value}"
    );
    let saved = (Rules::Release0_4.normalize(identifier_type, value, country)).expect(value);
    for spelling in [value, saved.value()] {
        let stored = Rules::Stored.normalize(identifier_type, spelling, country);
        assert_eq!(stored.as_ref(), Ok(&saved), "{value}");
    }
    assert!(
        Rules::Version1
            .normalize(identifier_type, value, country)
            .is_ok(),
        "{value}"
    );
}

#[track_caller]
fn assert_unchanged(identifier_type: IdentifierType, country: Option<&str>, values: &[&str]) {
    for value in values {
        let expected = (Rules::Release0_4.normalize(identifier_type, value, country)).expect(value);
        assert_eq!(
            normalize(identifier_type, value, country),
            Ok(expected),
            "{value}"
        );
    }
}

#[test]
fn a_number_with_00_for_its_plus_is_never_read_as_another() {
    assert_rejected(Phone, "0057 321 555 0101", Some("CO"), PhoneLeadingZeros);
    assert_rejected(Phone, "+0057 321 555 0101", Some("CO"), PhoneLeadingZeros);
    let numbers = [
        "+573215550101",
        "+5519987650102",
        "+919876500103",
        "+971505550104",
        "+918255550105",
        "+4915123450001",
        "+393455550106",
        "+819012345678",
        "+12025550107",
        "+442079460123",
    ];
    let letters = || b'A'..=b'Z';
    let countries = letters().flat_map(|first| letters().map(move |second| [first, second]));
    let mut accepted_count = 0;
    for country in countries {
        let country = str::from_utf8(&country).unwrap();
        for number in numbers {
            if let Ok(found) = normalize(Phone, &number.replace('+', "00"), Some(country)) {
                assert_eq!(found.value(), number, "{country}");
                accepted_count += 1;
            }
        }
    }
    assert!(accepted_count > 1500, "{accepted_count}");
    assert_unchanged(Phone, Some("SG"), &["001 44 20 7946 0123"]);
    assert_unchanged(Phone, Some("AU"), &["0011 1 202 555 0107"]);
    assert_unchanged(Phone, Some("BR"), &["0021 44 20 7946 0123"]);
}

#[test]
fn an_italian_mobile_number_with_a_trunk_zero_is_not_a_landline() {
    assert_rejected(Phone, "+39 [0]345 5550106", None, PhoneLeadingZeros);
    assert_rejected(Phone, "+39 (0)345 5550106", None, PhoneLeadingZeros);
    assert_rejected(Phone, "0039 (0) 345 5550106", Some("GB"), PhoneLeadingZeros);
    assert_unchanged(
        Phone,
        None,
        &[
            "+39 (0)2 1234 5678",
            "+39 (0)382 123456",
            "+39 0345 5550106",
            "+39 0331 123456-0",
            "+44 (0)20 7946 0123",
        ],
    );
}

#[test]
fn two_us_accounts_or_a_mask_are_not_one_account() {
    for account in [
        "55500001 / 55500002",
        "55500001,55500002",
        "55500001 55500002",
        "5551/5552",
    ] {
        assert_rejected(
            UsAccount,
            &format!("021000021 {account}"),
            None,
            SeveralValues,
        );
    }
    for value in [
        "021000021 x6789",
        "021000021X789",
        "021000021 x56789",
        "021000021 -6789",
        "021000021----6789",
    ] {
        assert_rejected(UsAccount, value, None, Masked);
    }
    let values = [
        "021000021 / 55500001",
        "021000021,55500001",
        "021000021 5550 0001 2345",
        "0210-0002-1 55500001/01",
        "021000021 555000-123456",
        "021000021 X55500001",
        "021000021-6789",
        "021000021 - 6789",
    ];
    assert_unchanged(UsAccount, None, &values);
}

#[test]
fn an_address_absorbs_no_adjacent_symbol_or_text_marker() {
    for value in [
        "«payee@example.com»",
        "„payee@example.com",
        "payee@example.com¹",
        "payee@example.com©",
        "payee@example.com†",
        "payee@example.com™",
        "payee@example.comª",
        "payee@example.com様",
        "payee@example.com1",
        "payee@example.comé",
        "payee@example.deß",
    ] {
        assert_rejected(Email, value, None, EmailAdjacentText);
    }
    assert_rejected(
        Email,
        "'+12025550103@sms.example.com",
        None,
        EmailTextMarker,
    );
    let values = [
        "+12025550103@sms.example.com",
        "'payee@example.com",
        "o'brien@example.com",
        "payee@пример.рф",
        "payee@example.xn--p1ai",
        "payee@i❤.example",
        "payee@例え。テスト",
        "«Payee» <payee@example.com>",
        "mailto:payee@example.com?subject=€1",
        "émile@example.com",
        "payee@example｡com",
        "payee@example.vermögensberater",
    ];
    assert_unchanged(Email, None, &values);
}

#[test]
fn a_zone_absorbs_no_second_address_and_the_benchmarking_range_is_not_global() {
    for value in [
        "2001:db8::1%eth0, 2001:db8:1::2",
        "2001:db8::1%eth0 192.0.2.1",
        "2001:db8::1%eth0-192.0.2.1",
        "2001:db8::1%eth0(192.0.2.1)",
    ] {
        assert_rejected(Ip, value, None, SeveralValues);
    }
    assert_rejected(Ip, "198.19.0.7", None, IpNotGlobal);
    let values = [
        "2001:db8::1%eth0",
        "2001:db8::1%eth0.100.200",
        "[2001:db8::1%3]:443",
        "/2001:db8:0:0:0:0:0:1%3:443",
        "2001:db8::1%eth0/64",
        "198.180.0.7",
    ];
    assert_unchanged(Ip, None, &values);
}

#[test]
fn two_short_serial_numbers_are_not_one() {
    for value in [
        "R58M123ABCD ZY22F4",
        "r58m123abcd, zy22f4",
        "ZY22F4 / R58M123ABCD",
    ] {
        assert_rejected(Device, value, None, SeveralValues);
    }
    let values = [
        "A2482 F2LXK1ABCD",
        "Pixel7a R58M123ABCD",
        "SM-G991B R58M123ABCD",
    ];
    assert_unchanged(Device, None, &values);
}

#[test]
fn a_number_that_is_assigned_only_with_another_digit_is_truncated() {
    assert_rejected(Phone, "0151 2345000", Some("DE"), PhoneTruncated);
    let values = [
        "+44 7700 900123",
        "+49 171 5550108",
        "+55 11 8765-4321",
        "+1 202 555 0107",
    ];
    assert_unchanged(Phone, None, &values);
}

#[test]
fn an_error_that_is_part_of_earlier_answers_keeps_its_text() {
    let error = normalize(Phone, "4915123450001", Some("DE")).unwrap_err();
    let expected = "the digits may be a national number, or another number that lost its + or 0; write + and the calling code";
    assert_eq!(error.to_string(), expected);
}

#[test]
fn a_six_digit_account_before_its_sort_code_is_rejected() {
    for value in ["654321 12-34-56", "654321/12 34 56"] {
        assert_rejected(UkAccount, value, None, UkAccountLayout);
    }
    let values = [
        "123456 654321",
        "123456 654 321",
        "12-34-56 65-43-21",
        "123456 87 65 43 21",
    ];
    assert_unchanged(UkAccount, None, &values);
}

#[test]
fn decimal_places_are_not_digits_of_an_account_number() {
    for (identifier_type, value) in [
        (UkAccount, "123456-7654321.0"),
        (UkAccount, "\"12.34.56.7654321.0\""),
        (UkAccount, "12-34-56 654,321.00"),
        (UkAccount, "12-34-56 654.321,00"),
        (UsAccount, "021000021-7654321,0"),
    ] {
        assert_rejected(identifier_type, value, None, SpreadsheetNumber);
    }
    let values = [
        "12.34.56.87.65.43.00",
        "123456 876.543.00",
        "123456,8765.0000",
        "123456 654,000",
        "123456 7654321-0",
    ];
    assert_unchanged(UkAccount, None, &values);
    assert_unchanged(UsAccount, None, &["021000021,7654321-00"]);
}

#[test]
fn a_labeled_wrapped_or_truncated_device_id_is_rejected() {
    for value in [
        "MAC:00:1b:63:04:45:e6",
        "mac_address=001b630445e6",
        "UUID:6b1d40e2-1111-4222-8333-444455556666",
        "UDID: 00008030-001A2B3C4D5E802E",
        "android_id=ab12cd34ef56ab78",
        "b'ab12cd34ef56ab78'",
        "bytearray(b'd-17')",
        "Optional[ab12cd34ef56ab78]",
        "Optional(\"d-17\")",
        "Some(d-17)",
        "['d-17']",
        "('d-17',)",
    ] {
        assert_rejected(Device, value, None, SeveralValues);
    }
    for value in [
        "6b1d40e2-1111-422...",
        "fp_8Kq2…",
        "...55556666",
        "6b1d40e2...6666",
    ] {
        assert_rejected(Device, value, None, Masked);
    }
    let values = [
        "IMEI:356938035643809",
        "urn:uuid:6b1d40e2-1111-4222-8333-444455556666",
        "tenant:6b1d40e2-1111-4222-8333-444455556666",
        "mac:6b1d40e2-1111-4222-8333-444455556666",
        "mac:C02XK1ABJG5H",
        "eyJhbGciOiJkaXIifQ..48V1_ALb6US04U3b",
        "Something(17)",
        "[\"en-GB\",\"Win32\"]",
    ];
    assert_unchanged(Device, None, &values);
}

#[test]
fn an_ipv6_address_is_rejected_if_a_possible_port_changes_its_network() {
    for value in ["2a00:1450::1:2:3:4:443", "/2a00:1450::1:2:3:4:8080"] {
        assert_rejected(Ip, value, None, IpAmbiguousPort);
    }
    let values = [
        "[2a00:1450::1:2:3:4]:443",
        "[2a00:1450::1:2:3:4:443]",
        "2a00:1450:0:1:2:3:4:443",
        "2a00:1450::1:2:3:4:44a",
        "2a00:1450::1:2:3:4:443/64",
        "2a00:1450::1:0:0:0:1",
        "2a00:1450::1:443",
        "2001:4860:4860::8888",
        "64:ff9b::c000:201",
        "64:ff9b::808:808",
        "::ffff:c000:201",
        "192.0.2.1:443",
    ];
    assert_unchanged(Ip, None, &values);
}

#[test]
fn a_marker_of_a_pending_value_is_no_device() {
    for value in ["pending", "(Pending)", "tbc", "T.B.A.", "To be confirmed"] {
        assert_rejected(Device, value, None, StandIn);
    }
    assert_unchanged(Device, None, &["pending-17", "TBC4711"]);
}
