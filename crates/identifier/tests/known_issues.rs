//! Open bugs: values that are accepted as another identifier than the reported one, and so are `clear`,
//! and valid values that are rejected.

use nilhaven_identifier::{
    IdentifierType::{self, BrAccount, Device, Email, Phone},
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
fn known_issue_two_phone_numbers_are_read_as_one() {
    assert_matches_or_rejected(Phone, "+49 30 123456", "+49 30 123456 6543");
}

#[test]
#[should_panic(expected = "is accepted as another identifier")]
fn known_issue_a_truncated_phone_number_is_accepted() {
    assert_matches_or_rejected(Phone, "+49 30 123456", "+49 30 12345");
}

#[test]
#[should_panic(expected = "is accepted as another identifier")]
fn known_issue_an_account_at_caixa_may_lack_its_operation_code() {
    assert_matches_or_rejected(
        BrAccount,
        "00360305 1234 00130000000000482117",
        "00360305 1234 48211-7",
    );
}

#[test]
#[should_panic(expected = "is accepted as another identifier")]
fn known_issue_a_mask_in_lower_case_is_an_address() {
    assert_matches_or_rejected(Email, "asha.rao@example.org", "asxxxxao@example.org");
}

#[test]
#[should_panic(expected = "is accepted as another identifier")]
fn known_issue_two_short_device_ids_are_read_as_one() {
    assert_matches_or_rejected(Device, "R58M123ABCD", "R58M123ABCD ZY-2F4");
}

#[test]
#[should_panic(expected = "is accepted as a device")]
fn known_issue_a_model_code_with_the_form_of_an_id_is_a_device() {
    let result = normalize(Device, "TA-1234", None);
    assert!(result.is_err(), "a model is accepted as a device");
}
