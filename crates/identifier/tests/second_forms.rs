//! A value that would be a second form of an identifier, or stand for many, is invalid as new input.
//! A report that an earlier release saved with it stays restorable.

use nilhaven_identifier::{
    IdentifierType::{self, *},
    InvalidIdentifier::{self, *},
    Rules, is_device_list, normalize,
};

#[track_caller]
fn assert_rejected(identifier_type: IdentifierType, expected: InvalidIdentifier, values: &[&str]) {
    for value in values {
        assert_eq!(
            normalize(identifier_type, value, None),
            Err(expected),
            "{value}"
        );
        (Rules::Stored.normalize(identifier_type, value, None)).expect(value);
    }
}

#[track_caller]
fn assert_accepted(identifier_type: IdentifierType, values: &[&str]) {
    for value in values {
        normalize(identifier_type, value, None).expect(value);
    }
}

#[test]
fn a_real_identifier_that_release_0_6_0_saved_can_be_queried() {
    for (identifier_type, values) in [
        (
            BrAccount,
            "00360305 1234 01300048211-7|00360305 1234 48211-7|00360305 1234 1288000751234567-8",
        ),
        // One registry has issued LEIs with the check digits 00 and 01.
        (Lei, "9999000EXAMPLE005101"),
        (
            Email,
            "xx1990@163.com|88xx@qq.com|xxxxkillerxxxx@gmail.com|XXXXkillerXXXX@gmail.com|XXXX1990@163.COM|alexXX99@example.org",
        ),
        (Upi, "xx786@ybl|xx19901234@ybl|maxxxxpower@okbank"),
        (
            Device,
            "TA-1234|Pixel7|CPH2451|21A329|12.4.17|kiosk/17.2|term.240105.001|acme-01 dev-4711|R58M123ABCD ZY-2F4",
        ),
    ] {
        for value in values.split('|') {
            let saved = (Rules::Release0_6.normalize(identifier_type, value, None)).expect(value);
            for queried in [value, saved.value()] {
                let found = normalize(identifier_type, queried, None);
                assert_eq!(found.as_ref(), Ok(&saved), "{queried}");
            }
        }
    }
}

#[test]
fn a_mask_of_letters_is_no_address() {
    for name in ["asXXXXao", "asXXao", "XXXX.rao", "ashaXXXX"] {
        for (identifier_type, domain) in [(Upi, "okbank"), (Email, "example.org")] {
            let address = format!("{name}@{domain}");
            assert_rejected(identifier_type, UpperCaseMask, &[&address]);
            assert_accepted(identifier_type, &[&address.to_lowercase()]);
        }
    }
    assert_rejected(Upi, Masked, &["XXXXXX3210-2@okbank", "98xx543210@okbank"]);
    assert_rejected(Email, Masked, &["as####ao@example.org"]);
    assert_rejected(InAccount, Masked, &["ABCD0XXXXXX 12345678901"]);
    for name in ["alexxx99", "MAXX", "FOXX.JAMIE", "xxLenaxx"] {
        assert_accepted(Upi, &[&format!("{name}@okbank")]);
        assert_accepted(Email, &[&format!("{name}@example.org")]);
    }
}

#[test]
fn padding_neither_makes_nor_hides_a_mask() {
    for (identifier_type, domain) in [(Upi, "okbank"), (Email, "example.org")] {
        for (before, after) in [("", ""), (" ", "\r\n"), ("\"", "\"")] {
            let pad = |name: &str| format!("{before}{name}@{domain}{after}");
            assert_accepted(identifier_type, &[&pad("XXXXlenaX")]);
            assert_rejected(identifier_type, UpperCaseMask, &[&pad("AsXXXXao")]);
        }
    }
}

#[test]
fn a_folded_character_hides_no_wrong_decoding() {
    assert_rejected(Device, MisdecodedText, &["Â®Â¡\u{116c0}", "Â®Â¡\u{200b}0"]);
}

#[test]
fn padding_hides_no_symbol_after_a_domain() {
    let values = [
        "asha@example.org™.",
        "asha@example.org™. ",
        "\"asha@example.org™.\"",
        "Asha <asha@example.org™.>",
    ];
    assert_rejected(Email, EmailAdjacentText, &values);
}

#[test]
fn letter_case_hides_no_list_of_devices() {
    let values = ["abcd0000000a 0aaa00", "ABCD0000000a 0aaa00"];
    assert_rejected(Device, SeveralValues, &values);
}

#[test]
fn a_build_model_or_browser_is_no_device() {
    let values = ["UP1A.231005.007", "'SM-G991B", "Firefox", "mobile"];
    assert_rejected(Device, DeviceDescription, &values);
}

#[test]
fn an_id_with_remains_of_syntax_is_no_device() {
    let values = ["device_id=fp_81aa20c4", "fp_81aa20c4}", "«fp_81aa20c4»"];
    assert_rejected(Device, SeveralValues, &values);
}

#[test]
fn two_short_device_ids_have_the_form_of_a_list() {
    for value in [
        "R58M123ABCD ZY-2F4",
        "d-17, fp_8Kq2",
        "R58M123ABCD 40012345",
    ] {
        assert!(is_device_list(value), "{value}");
    }
    assert!(!is_device_list("R58M123ABCD SM-G991B"));
}

#[test]
fn a_foreign_number_without_its_plus_is_no_unassigned_national_number() {
    for (country, digits) in [
        ("GB", "6591234567"),
        ("GB", "4740612345"),
        ("US", "4520123456"),
        ("IT", "33612345678"),
        ("IT", "34612345678"),
        ("IT", "351912345678"),
    ] {
        assert_eq!(
            normalize(Phone, digits, Some(country)),
            Err(PhoneAmbiguous),
            "{digits}"
        );
    }
    for (country, digits) in [
        ("GB", "7400123456"),
        ("GB", "06591234567"),
        ("US", "6502530000"),
        ("IT", "3123456789"),
    ] {
        normalize(Phone, digits, Some(country)).expect(digits);
    }
}

#[test]
fn the_common_aliases_of_a_form_are_listed() {
    for (identifier_type, value, expected) in [
        (Email, "a@icloud.com", &["a@mac.com", "a@me.com"][..]),
        (Email, "a@me.com", &["a@icloud.com", "a@mac.com"]),
        (Phone, "+5511987654321", &["+551187654321"]),
        (
            Device,
            "356938035643809",
            &["35693803564380", "356938035643800"],
        ),
        (Email, "a@example.org", &[]),
        (Device, "6b1d40e2-11aa-4c3e-9f10-0123456789ab", &[]),
        (Device, "d-17", &[]),
    ] {
        let form = Rules::Version1.normalize(identifier_type, value, None);
        let aliases = form.unwrap().list_aliases();
        assert_eq!(
            Vec::from_iter(aliases.iter().map(|alias| alias.value())),
            expected
        );
    }
}
