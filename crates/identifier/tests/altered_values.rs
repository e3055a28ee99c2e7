//! Values that an upstream system joined, escaped, masked or replaced, and real ones that resemble them.

use nilhaven_identifier::{
    IdentifierType::{self, *},
    InvalidIdentifier::{self, *},
    Rules, normalize,
};
use proptest::prelude::*;

const UUID: &str = "6b1d40e2-93ac-4f17-8e55-0c7a2d9b31f4";

/// Each of `values`, in which `UUID` stands for one, is rejected as new input. Release 0.3.0
/// accepted it, so its saved form must still be valid in a backup and in a search.
#[track_caller]
fn assert_rejected(identifier_type: IdentifierType, expected: InvalidIdentifier, values: &[&str]) {
    for value in values.iter().map(|value| value.replace("UUID", UUID)) {
        let normalize_under =
            |rules: Rules, value| rules.normalize(identifier_type, value, Some("DE"));
        assert_eq!(
            normalize_under(Rules::Current, &value),
            Err(expected),
            "{value}"
        );
        let saved = normalize_under(Rules::Release0_3, &value).expect(&value);
        for spelling in [&value, saved.value()] {
            assert_eq!(
                normalize_under(Rules::Stored, spelling).as_ref(),
                Ok(&saved.to_current_form()),
                "{value}"
            );
        }
    }
}

#[track_caller]
fn assert_unchanged(identifier_type: IdentifierType, values: &[&str]) {
    for value in values.iter().map(|value| value.replace("UUID", UUID)) {
        let expected = Rules::Release0_3.normalize(identifier_type, &value, Some("DE"));
        assert!(expected.is_ok(), "{value}: {expected:?}");
        assert_eq!(
            normalize(identifier_type, &value, Some("DE")),
            expected,
            "{value}"
        );
    }
}

#[test]
fn a_doubled_calling_code_is_rejected() {
    assert_rejected(
        Phone,
        PhoneDoubledCode,
        &[
            "+49 49 151 23450009",
            "+494915123450009",
            "0049 49 171 2345678",
            "+49 49 30 231250",
            "+49 49 221 4710123",
            "+43 43 664 1234567",
            "+62 62 812345678",
        ],
    );
    assert_unchanged(
        Phone,
        &[
            "+49 491 512345",
            "0491 9250123",
            "+49 49 41 12 34",
            "04921 87-1234",
            "+49 4941 1234-5678",
            "+55 55 99123 4567",
            "+39 393 1234567",
            "+91 91234 56789",
            "+358 3 584 12345",
            "+43 4352 12345",
            "+7 701 123 4567",
        ],
    );
}

#[test]
fn joined_phone_numbers_are_rejected() {
    assert_rejected(
        Phone,
        SeveralPhoneNumbers,
        &[
            "030 231250 / 231251",
            "030 231250 231251",
            "030 23125/23126",
            "030/231250/51",
            "\"+49 89 1234567 / 68\"",
            "+43 1 588012 / 588013",
            "030 23125 23126",
            "030 23125\n23126",
            "+49 89 12345 678901",
            "(0221) 47012 47013",
            "+43 1 23456 01 65432",
        ],
    );
    assert_unchanged(
        Phone,
        &[
            "030/231250",
            "030 / 23 12 50",
            "033203/12345",
            "+49/30/2312/5012",
            "0151/2345/0009",
            "+49 30 231250-1234",
            "+33 6/12/34/56/78",
            "+1 202/555/0142",
            "030 231250 / ext. 12",
            "030 231250 1234",
            "089 289 22500",
            "030 450 512345",
            "+43 1 40400 12340",
            "+49 151 234 50009",
            "+49 15123 450009",
            "+91 98765 43210",
        ],
    );
}

#[test]
fn several_device_ids_and_remarks_are_rejected() {
    assert_rejected(
        Device,
        SeveralValues,
        &[
            "356938035643809, 356938035643817",
            "356938035643809 356938035643817",
            "356938035643809/356938035643817",
            "356938035643809-356938035643817",
            "356938035643809/01",
            "IMEI1:356938035643809 IMEI2:356938035643817",
            "35 693803 564380 9; 35 693803 564381 7",
            "356938035643809 (stolen)",
            "UUID;UUID",
            "UUID|UUID",
            "UUID - old phone",
            "tablet UUID",
            "UUID,",
            "[\"UUID\"]",
            "Optional[UUID]",
            "00:00:5E:00:53:AF wifi",
            "a1b2c3d4e5f60718 seen twice",
            "a1b2c3d4e5f60718/a1b2c3d4e5f60719",
            "d-17, d-18",
            "d-17, d-180",
            "d-17 d-180",
            "d-17|d-180",
            "DEV0017 / DEV18",
            "fp_8Kq2Lm and fp_9Zt41xQ",
            "12345678;123456789",
            "R58M123ABCD R58N456EFGH",
            "Zm9vYmFyYmF6cXV4MTIz,cXV4cXV1eDQ1Njc4OTAxMg==",
            "Zm9v/mFyYmF6cXV4MTIz | cXV4cXV1eDQ1Njc4OTAxMg==",
            "d-17 (stolen)",
            "d-17\r\nd-180",
        ],
    );
    assert_unchanged(
        Device,
        &[
            "IMEI: 35-693803-564380-9",
            "35 693803 564380 9",
            "00 00 5E 00 53 AF",
            "{UUID}",
            "tenant/UUID",
            "eu-west-1:UUID",
            "web|UUID",
            "UUID_2",
            "iPhone14,2-F2LXK1ABCD",
            "1920,1080,24,a1b2c3d4e5f60718a1b2c3d4e5f60718",
            "Galaxy S21 R58M123ABCD",
            "SM-G991B R58M123ABCD",
            "tenant-17/device-18",
            "acct0123456789abcdef|Zm9vYmFyYmF6cXV4MTIzNA",
            "1920 1080",
            "VMware-56 4d 2a 1b 3c 4d 5e 6f-70 81 92 a3 b4 c5 d6 e7",
            "Dalvik/2.1.0 (Linux)",
            "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko)|1920x1080",
            "S-1-5-21-3623811015-3361044348-30300820",
            "1234567890.1706218200",
        ],
    );
}

#[test]
fn binary_literals_are_rejected() {
    assert_rejected(
        Device,
        BinaryLiteral,
        &[
            "0x6B1D40E293AC4F178E550C7A2D9B31F4",
            "0xa1b2c3d4e5f60718",
            "\\x6b1d40e293ac4f178e550c7a2d9b31f4",
            "\\\\x6b1d40e293ac4f178e550c7a2d9b31f4",
            "X'6B1D40E293AC4F178E550C7A2D9B31F4'",
            "HEXTORAW('00005E0053AF')",
            "b'k\\x1d@\\xe2'",
        ],
    );
    assert_unchanged(
        Device,
        &[
            "0x1A2B",
            "0xKq9ZpL2mN4vB7c",
            "0x52908400098527886e0f7030069857d2e4169ee7",
        ],
    );
}

#[test]
fn escape_sequences_are_rejected() {
    assert_rejected(
        Device,
        EscapeSequence,
        &[
            "UUID_x000D_",
            "UUID_x000D_\n",
            "_x0009_d-17",
            "d_x002d_17",
            "d-17_x200B_",
            "UUID\\r\\n",
            "UUID&#13;",
            "UUID&nbsp;",
            "UUID%0D",
            "%7BUUID%7D",
            "00%3A00%3A5e%3A00%3A53%3Aaf",
        ],
    );
    assert_rejected(
        Email,
        EscapeSequence,
        &[
            "_x000A_robin@example.org",
            "robin%2Bshop@example.org",
            "%20robin@example.org",
            "o%27neil@example.org",
            "jos%C3%A9@example.org",
            "robin%252Bshop@example.org",
        ],
    );
    assert_unchanged(
        Device,
        &["Zm9v_xA3F1_YmFy", "CORP\\nb-0017", "Zm9vYg%3D%3D"],
    );
    assert_unchanged(
        Email,
        &[
            "mailto:robin%2Bshop@example.org",
            "sale%50off@example.org",
            "100%@example.org",
            "robin%de.example@example.org",
            "robin+a%20b@example.org",
        ],
    );
}

#[test]
fn decomposed_device_ids_are_rejected() {
    assert_rejected(Device, DecomposedText, &["Rene\u{301}-PC"]);
    assert_unchanged(Device, &["Ren\u{e9}-PC"]);
}

#[test]
fn turkish_case_conversions_are_rejected() {
    assert_rejected(
        Email,
        EmailTurkishCase,
        &[
            "SELİM@EXAMPLE.ORG",
            "seli\u{307}m@example.org",
            "selım@example.org",
            "ROBERT@MAİL.EXAMPLE",
            "robert@maıl.example",
        ],
    );
    assert_unchanged(
        Email,
        &[
            "İpek Yıldız <ipek@example.org>",
            "ışık@example.org",
            "a@çağrı.example",
            "a@xn--mal-kua.example",
        ],
    );
}

#[test]
fn masks_and_wildcards_are_rejected() {
    assert_rejected(
        Email,
        Masked,
        &[
            "r***@example.org",
            "r*n@example.org",
            "*@spam.example",
            "%@spam.example",
            "r•••n@example.org",
            "r###@example.org",
            "rXXXXn@example.org",
            "xxx@example.org",
        ],
    );
    assert_rejected(
        Device,
        Masked,
        &[
            "3569380356*****",
            "35693803564XXXX",
            "****-17",
            "00:00:5E:XX:XX:XX",
            "6b1d40e2-xxxx-xxxx-xxxx-0c7a2d9b31f4",
        ],
    );
    assert_unchanged(
        Email,
        &[
            "alexxxx@example.org",
            "xxxavier@example.org",
            "x@example.org",
        ],
    );
    assert_unchanged(Device, &["Zm9vXXXXYmFy", "d*17"]);
}

#[test]
fn stand_ins_are_rejected() {
    assert_rejected(
        Device,
        StandIn,
        &[
            "System.Object[]",
            "System.Byte[]",
            "System.Collections.Generic.List`1[System.String]",
            "[B@1b6d3586",
            "java.lang.Object@1b6d3586",
            "com.example.Device@4554617c",
            "[object Promise]",
            "<memory at 0x7f3c2a1b4d00>",
            "#<Device:0x000055d0>",
            "HASH(0x55d0c8)",
            "Array",
            "[Record]",
            "(BLOB)",
            "[BLOB - 16 B]",
            "<Binary data>",
            "#WERT!",
            "#¡VALOR!",
            "#ЗНАЧ!",
            "#NOM?",
            "#NV",
            "Err:502",
            "${device_id}",
            "{{ device.id }}",
            "true",
            "FALSE",
            "anonymous",
            "E3B0C44298FC1C149AFBF4C8996FB92427AE41E4649B934CA495991B7852B855",
            "da39a3ee5e6b4b0d3255bfef95601890afd80709",
            "37a6259cc0c1dae299a7866489dff0bd",
            "47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=",
        ],
    );
    assert_unchanged(
        Device,
        &[
            "System.17",
            "#A1B2C3",
            "com.example.app:17",
            "true-17",
            "kiosk@4554617c",
        ],
    );
}

#[test]
fn addresses_are_read_as_java_prints_them() {
    for (value, expected) in [
        ("/198.51.100.113", "198.51.100.113"),
        ("\"/198.51.100.113:52044\"", "198.51.100.113"),
        ("host-7.example/198.51.100.113", "198.51.100.113"),
        ("198.51.100.113/198.51.100.113:443", "198.51.100.113"),
        ("/2001:db8:1:2:0:0:0:1%eth0", "2001:db8:1:2::/64"),
        ("/[2001:db8:1:2:0:0:0:1]:443", "2001:db8:1:2::/64"),
    ] {
        assert_eq!(normalize(Ip, value, None).expect(value).value(), expected);
    }
    for value in [
        "198.51.100.113/198.51.100.114",
        "198.51.100/198.51.100.114",
        "/10.0.0.1",
        "/32",
    ] {
        assert!(normalize(Ip, value, None).is_err(), "{value}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn random_device_ids_are_accepted(
        value in "[A-Za-z0-9+/]{22,88}={0,2}|[A-Za-z0-9_-]{21,64}|[a-f][0-9a-f]{15,63}|[1-9][0-9]{9,19}",
    ) {
        let expected = Rules::Release0_3.normalize(Device, &value, None);
        prop_assert_eq!(normalize(Device, &value, None), expected);
    }
}
