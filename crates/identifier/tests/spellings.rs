//! Each kind of spelling, and each cause of rejection.

use nilhaven_identifier::{
    IdentifierType::{self, *},
    InvalidIdentifier::{self, *},
    normalize,
};

#[track_caller]
fn assert_canonical(identifier_type: IdentifierType, expected: &str, spellings: &[&str]) {
    for spelling in spellings {
        let result = normalize(identifier_type, spelling, None);
        assert_eq!(
            result.as_ref().map(|id| id.value()),
            Ok(expected),
            "{spelling:?}"
        );
    }
}

#[track_caller]
fn assert_invalid(identifier_type: IdentifierType, expected: InvalidIdentifier, values: &[&str]) {
    for value in values {
        assert_eq!(
            normalize(identifier_type, value, None),
            Err(expected),
            "{value:?}"
        );
    }
}

#[track_caller]
fn assert_unexpected_character(identifier_type: IdentifierType, values: &[&str]) {
    for value in values {
        let result = normalize(identifier_type, value, None);
        assert!(
            matches!(result, Err(UnexpectedCharacter { .. })),
            "{value:?}: {result:?}"
        );
    }
}

#[test]
fn iban_spellings() {
    assert_canonical(
        Iban,
        "DE89370400440532013000",
        &[
            "IBAN DE89 3704 0044 0532 0130 00",
            "iban: de89-3704-0044-0532-0130-00",
            "IBANDE89370400440532013000",
            "DE89.3704.0044.0532.0130.00",
            "DE89\u{a0}3704\u{202f}0044\u{2009}0532\u{3000}0130\t00",
            "\u{feff}\u{202a}DE89\u{200b}3704\u{ad}00440532013000\u{202c}",
            "ＤＥ８９３７０４００４４０５３２０１３０００",
            "\"DE89370400440532013000\"",
        ],
    );
    assert_invalid(Iban, IbanChecksum, &["DE89370400440532013001"]);
    assert_invalid(
        Iban,
        IbanCountry,
        &["US64SVBKUS6S3300958879", "89370400440532013000", "IBAN"],
    );
    assert_invalid(
        Iban,
        IbanLayout,
        &["DE893704004405320130000", "DE8937040044053201300O", "DE"],
    );
    assert_invalid(Iban, IbanCheckDigitRange, &["GB01WEST12345600000035"]);
    assert_unexpected_character(
        Iban,
        &["DE89 **** **** **** **30 00", "DE89370400440532013000¹"],
    );
}

#[test]
fn uk_account_spellings() {
    assert_canonical(
        UkAccount,
        "012345 00765432",
        &[
            "01–23–45 00765432",
            "01\u{2011}23\u{2212}45/00765432",
            "01.23.45, 0076 5432",
            "012345-765432",
            "01-23-4500765432",
            "012 345 0765432",
            "'01234500765432",
            "=\"01234500765432\"",
            "٠١٢٣٤٥ ٠٠٧٦٥٤٣٢",
        ],
    );
    // A lost leading zero, the account number first, and too few or too many digits.
    assert_invalid(
        UkAccount,
        UkAccountLayout,
        &[
            "1234500765432",
            "12345 00765432",
            "00765432 01-23-45",
            "0076 5432 012345",
            "01-23-45",
            "01-23-45 65432",
            "01-23-45 100765432",
        ],
    );
    assert_invalid(
        UkAccount,
        SpreadsheetNumber,
        &["123456 765432.0", "12345698765432,00"],
    );
    assert_invalid(UkAccount, Placeholder, &["00-00-00 00000000"]);
}

#[test]
fn us_account_spellings() {
    assert_canonical(
        UsAccount,
        "110000000 123456789",
        &[
            "110000000 000123456789",
            "110000000/123-456-789",
            "1100-0000-0 : 123456789",
            "110000000123456789",
        ],
    );
    assert_canonical(UsAccount, "110000000 12AB34", &["110000000 12ab34"]);
    assert_invalid(
        UsAccount,
        UsAccountLayout,
        &[
            "110000000",
            "12345672 123456789",
            "000123456789 110000000",
            "110000000 123456789012345678",
        ],
    );
    assert_invalid(
        UsAccount,
        Placeholder,
        &["000000000 12345", "110000000 0000"],
    );
    assert_invalid(UsAccount, SpreadsheetNumber, &["110000000 1.23457E+11"]);
    assert_unexpected_character(UsAccount, &["110000000 XXXX6789", "110000000 acct 6789"]);
}

#[test]
fn card_spellings() {
    assert_canonical(
        Card,
        "378282246310005",
        &[
            "3782 822463 10005",
            "３７８２－８２２４６３－１０００５",
            "'378282246310005",
        ],
    );
    assert_invalid(
        Card,
        CardLayout,
        &["0378282246310005", "0000000000000000", "4242"],
    );
    assert_invalid(Card, CardChecksum, &["4111111111111112"]);
    assert_invalid(
        Card,
        SpreadsheetNumber,
        &["4,11111E+15", "4E+15", "4.111111111111111e15"],
    );
    assert_unexpected_character(Card, &["411111******1111", "4,111,111,111,111,111"]);
}

#[test]
fn phone_spellings() {
    assert_canonical(
        Phone,
        "+442079460123",
        &[
            "tel:+44-20-7946-0123",
            "TEL:+44-20-7946-0123;ext=12",
            "Tel. (+44) 20 7946 0123",
            "+44 [0] 20/7946.0123",
            "+44 020 7946 0123",
            "+44 20 7946 0123 ext. 5",
            "+44 20 7946 0123x5",
            "\u{202a}＋４４ 20\u{2011}7946\u{a0}0123\u{202c}",
            "'+442079460123",
        ],
    );
    // The range is reserved for drama, so the metadata lists it as unassigned.
    assert_canonical(Phone, "+447700900123", &["+44 7700 900123"]);
    assert_invalid(
        Phone,
        PhoneCountryMissing,
        &["442079460123", "0044 20 7946 0123"],
    );
    assert_invalid(Phone, PhoneCallingCode, &["+999 1234 5678"]);
    assert_invalid(
        Phone,
        PhoneLayout,
        &[
            "+44 20 7946 012",
            "+44 20 7946 01234",
            "+1 555 0123",
            "+1 000 000 0000",
            "+1 1 202 555 012",
            "+44 20 7946 0123 / 020 7946 0124",
        ],
    );
    assert_invalid(
        Phone,
        SpreadsheetNumber,
        &["+4.42079E+11", "442079460123.0"],
    );
    assert_unexpected_character(Phone, &["+44 20 7946 O123", "+49 30 123456 home", "44+20"]);
}

#[test]
fn abolished_mexican_prefixes_are_removed() {
    for value in [
        "+52 1 222 123 4567",
        "00521 222 123 4567",
        "01 222 123 4567",
        "044 222 123 4567",
        "045 222 123 4567",
    ] {
        assert_eq!(
            normalize(Phone, value, Some("MX")).expect(value).value(),
            "+522221234567"
        );
    }
    assert!(normalize(Phone, "+52 2 222 123 4567", None).is_err());
}

#[test]
fn phone_country_selects_the_numbering_plan() {
    for (value, country) in [
        ("(020) 7946 0123", "gb"),
        ("20 7946 0123", " UK "),
        ("442079460123", "GB"),
        ("00 44 20 7946 0123", "DE"),
        ("0011 44 20 7946 0123", "AU"),
        ("+442079460123", ""),
    ] {
        assert_eq!(
            normalize(Phone, value, Some(country)).unwrap().value(),
            "+442079460123"
        );
    }
    for country in ["ZZ", "GBR", "001", "44", "é"] {
        assert_eq!(
            normalize(Phone, "020 7946 0123", Some(country)),
            Err(UnknownCountry)
        );
    }
    assert_eq!(normalize(Phone, "555-0123", Some("US")), Err(PhoneLayout));
}

#[test]
fn email_spellings() {
    assert_canonical(
        Email,
        "pay.ee@example.com",
        &[
            "mailto:Pay.ee%40example.com?subject=Invoice",
            "<pay.ee@example.com>",
            "\"Payee, A.\" <Pay.ee@Example.com>",
            "pay.ee@example.com <mailto:pay.ee@example.com>",
            "\"pay.ee\"@example.com.",
            "pay.ee+invoice+2@example.com",
            "pay.ee\u{200b}＠example。com\r\n",
        ],
    );
    assert_canonical(Email, "payee@gmail.com", &["P.a.y.ee+1@GoogleMail.com"]);
    assert_canonical(Email, "o'néil@example.com", &["O’Ne\u{301}il@example.com"]);
    assert_invalid(
        Email,
        EmailFormat,
        &[
            "payee",
            "a@example.com, b@example.com",
            "a@example.com <b@example.com>",
        ],
    );
    assert_invalid(
        Email,
        EmailLocalPart,
        &["pay ee@example.com", "a..b@example.com"],
    );
    assert_invalid(
        Email,
        EmailDomain,
        &["a@", "a@localhost", "a@192.0.2.1", "a@example..com"],
    );
}

#[test]
fn device_spellings() {
    assert_canonical(
        Device,
        "123e4567-e89b-12d3-a456-426614174000",
        &[
            "{123E4567-E89B-12D3-A456-426614174000}",
            "URN:UUID:123e4567-e89b-12d3-a456-426614174000",
            "123E4567E89B12D3A456426614174000",
            "123e4567–e89b–12d3–a456–426614174000",
        ],
    );
    assert_canonical(
        Device,
        "00005e0053af",
        &["00:00:5E:00:53:AF", "0000.5e00.53af"],
    );
    assert_canonical(Device, "490154203237518", &["49-015420-323751-8"]);
    assert_canonical(Device, "12e4", &["12E4"]);
    assert_canonical(Device, "Zm9vYmFy-D17", &[" Zm9vYmFy-D17\n"]);
    assert_canonical(Device, "d-17", &["d-17"]);
    assert_invalid(
        Device,
        Placeholder,
        &[
            "{00000000-0000-0000-0000-000000000000}",
            "FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF",
            "02:00:00:00:00:00",
            "9774D56D682E549C",
            "NULL",
            "#N/A",
            "0",
            "-",
        ],
    );
    assert_invalid(Device, SpreadsheetNumber, &["4.90154E+14"]);
}

#[test]
fn ip_spellings() {
    assert_canonical(
        Ip,
        "192.0.2.1",
        &[
            "192.0.2.1:443",
            "192.0.2.1/32",
            "[::FFFF:c000:201]:443",
            "64:ff9b::192.0.2.1",
            "2001:0:4136:e378:8000:63bf:3fff:fdfe",
            "１９２．０．２．１",
        ],
    );
    assert_canonical(
        Ip,
        "2001:db8:1:2::/64",
        &[
            "[2001:DB8:1:2::1]",
            "2001:db8:1:2:a:b:c:d",
            "2001:db8:1:2::1%eth0",
            "2001:db8:1:2::1/128",
        ],
    );
    assert_invalid(
        Ip,
        IpFormat,
        &["192.0.2", "3221225985", "0xc0.0.2.1", "::ffff:192.0.2.01"],
    );
    assert_invalid(
        Ip,
        IpPrefixLength,
        &["192.0.2.0/24", "2001:db8::/48", "::ffff:192.0.2.1/64"],
    );
    assert_invalid(
        Ip,
        IpNotGlobal,
        &[
            "0.0.0.0",
            "127.0.0.1",
            "10.0.0.1",
            "100.64.0.1",
            "255.255.255.255",
            "::1",
            "fe80::1",
            "::ffff:192.168.0.1",
        ],
    );
}

#[test]
fn every_type_rejects_empty_oversized_and_corrupt_values() {
    for identifier_type in IdentifierType::ALL {
        assert_invalid(identifier_type, Empty, &["", " \u{200b}\r\n", "\"\""]);
        assert_invalid(
            identifier_type,
            TooLong { max_bytes: 1024 },
            &[&"1".repeat(1025)],
        );
        assert_invalid(identifier_type, CorruptText, &["1\u{0}2", "b\u{fffd}cher"]);
    }
}

#[test]
fn debug_output_omits_the_value() {
    let identifier = normalize(Email, "payee@example.com", None).unwrap();
    assert_eq!(format!("{identifier:?}"), "email:<redacted>");
}
