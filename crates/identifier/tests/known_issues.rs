//! Open bugs: values that are accepted as another identifier than the reported one, and so are `clear`,
//! and valid values that are rejected.

use nilhaven_identifier::{
    IdentifierType::{self, Phone},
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
