//! Open bugs: values that are accepted as another identifier than the reported one, and so are `clear`.

use nilhaven_identifier::{
    IdentifierType::{self, Device, Phone},
    normalize,
};

/// Asserts that `queried` is rejected, or is the same identifier as `reported`.
#[track_caller]
fn assert_matches_or_rejected(identifier_type: IdentifierType, reported: &str, queried: &str) {
    let expected = normalize(identifier_type, reported, None).unwrap();
    assert!(
        !normalize(identifier_type, queried, None).is_ok_and(|found| found != expected),
        "{queried} is accepted as another identifier"
    );
}

#[test]
#[should_panic(expected = "is accepted as another identifier")]
fn known_issue_a_udid_keeps_its_letter_case() {
    assert_matches_or_rejected(
        Device,
        "00008030-001A2B3C4D5E802E",
        "00008030-001a2b3c4d5e802e",
    );
}

#[test]
#[should_panic(expected = "is accepted as another identifier")]
fn known_issue_a_udid_keeps_its_hyphen() {
    assert_matches_or_rejected(
        Device,
        "00008110-000C4D5E6F70801E",
        "00008110000C4D5E6F70801E",
    );
}

#[test]
#[should_panic(expected = "is accepted as another identifier")]
fn known_issue_an_imei_keeps_thousands_separators() {
    assert_matches_or_rejected(Device, "352099001761481", "352,099,001,761,481");
}

#[test]
#[should_panic(expected = "is accepted as another identifier")]
fn known_issue_a_mac_address_keeps_dots_between_bytes() {
    assert_matches_or_rejected(Device, "00:00:5E:00:53:01", "00.00.5E.00.53.01");
}

#[test]
#[should_panic(expected = "is accepted as another identifier")]
fn known_issue_a_uuid_keeps_spaces() {
    assert_matches_or_rejected(
        Device,
        "6B1D40E2-93AC-4F17-8E55-0C7A2D9B31F4",
        "6B1D40E2 93AC 4F17 8E55 0C7A2D9B31F4",
    );
}

#[test]
#[should_panic(expected = "is accepted as another identifier")]
fn known_issue_two_short_device_ids_are_read_as_one() {
    assert_matches_or_rejected(Device, "R58M123ABCD", "R58M123ABCD ZY22F4");
}

#[test]
#[should_panic(expected = "is accepted as another identifier")]
fn known_issue_two_phone_numbers_are_read_as_one() {
    assert_matches_or_rejected(Phone, "+49 30 123456", "+49 30 123456 6543");
}

#[test]
#[should_panic(expected = "is accepted as another identifier")]
fn known_issue_a_truncated_phone_number_is_accepted() {
    assert_matches_or_rejected(Phone, "+49 30 123456", "+49 30 12345");
}
