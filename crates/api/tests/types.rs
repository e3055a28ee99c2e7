//! Encodings that other programs and stored data depend on, and the validation of reports.

use nilhaven_api::{
    Category, Problem, ProblemCode, RefusalCause, ReportOutcome, ReportRecord, ReportRequest,
    ReportState, ValidReport,
};
use serde_json::{Value, json};

fn create_report(changes: Value) -> ReportRequest {
    let mut report = json!({
        "report_id": "case-1",
        "identifiers": [{"type": "device", "value": "d-17"}],
        "category": "mule_account",
        "confirmed_at": "2027-01-05T09:30:00Z",
    });
    report
        .as_object_mut()
        .unwrap()
        .extend(changes.as_object().unwrap().clone());
    serde_json::from_value(report).unwrap()
}

#[test]
fn category_indexes_are_stable() {
    let names = [
        "mule_account",
        "authorized_push_payment",
        "account_takeover",
        "identity_fraud",
        "card_fraud",
        "first_party",
        "other",
    ];
    for (index, name) in (0..).zip(names) {
        let category: Category = name.parse().unwrap();
        assert_eq!(category.to_index(), index);
        assert_eq!(Category::from_index(index), Some(category));
        assert_eq!(json!(category), name);
        assert_eq!(postcard::to_vec(&category).unwrap(), [index]);
    }
    assert_eq!(Category::from_index(7), None);
}

#[test]
fn names_and_order_of_enums_match_serde() {
    for (index, cause) in RefusalCause::ALL.into_iter().enumerate() {
        assert_eq!(
            (cause as usize, json!(cause)),
            (index, json!(cause.as_str()))
        );
    }
    for (index, outcome) in ReportOutcome::ALL.into_iter().enumerate() {
        assert_eq!(
            (outcome as usize, json!(outcome)),
            (index, json!(outcome.as_str()))
        );
    }
}

#[test]
fn spellings_of_one_report_validate_to_equal_values() {
    let first = create_report(json!({
        "identifiers": [
            {"type": "iban", "value": "GB82 WEST 1234 5698 7654 32"},
            {"type": "device", "value": "d-17"},
        ],
        "amount_minor": 5, "currency": "GBP",
    }));
    let second = create_report(json!({
        "identifiers": [
            {"type": "device", "value": "d-17"},
            {"type": "uk_account", "value": "12-34-56 98765432"},
            {"type": "device", "value": "d-17"},
        ],
        "confirmed_at": "2027-01-05T10:30:00+01:00",
        "amount_minor": 5, "currency": "gbp",
    }));
    assert_eq!(first.validate().unwrap(), second.validate().unwrap());
}

#[test]
fn valid_report_survives_postcard_and_export() {
    let changes = json!({"amount_minor": u64::MAX, "currency": "EUR", "expires_at": "9999-12-30T22:00:00.999Z"});
    let report = create_report(changes).validate().unwrap();
    let bytes = postcard::to_vec(&report).unwrap();
    assert_eq!(postcard::from_bytes::<ValidReport>(&bytes).unwrap(), report);

    let record = ReportRecord {
        report: report.clone().into(),
        state: ReportState::Live,
        tokens: vec!["ab".repeat(16)],
        service_levels: Vec::new(),
        suspended_identifiers: Vec::new(),
    };
    let parsed: ReportRecord = serde_json::from_str(&json!(record).to_string()).unwrap();
    assert_eq!(parsed.report.validate().unwrap(), report);
}

#[test]
fn zero_and_maximum_dates_mean_no_expiry() {
    for text in [
        "0001-01-01T00:00:00Z",
        "0001-01-01T00:00:00+01:00",
        "0000-00-00 00:00:00",
        "1970-01-01T00:00:00Z",
        "9999-12-31T23:59:59.9999999Z",
    ] {
        let report = create_report(json!({"expires_at": text})).validate();
        assert_eq!(report.expect(text).expires_at_ms, None);
    }
}

#[test]
fn invalid_report_names_the_field() {
    for (changes, field) in [
        (json!({"report_id": ""}), "report_id"),
        (json!({"report_id": ".."}), "report_id"),
        (json!({"report_id": "a\nb"}), "report_id"),
        (json!({"report_id": "x".repeat(201)}), "report_id"),
        (json!({"identifiers": []}), "identifiers"),
        (
            json!({"identifiers": [{"type": "card", "value": "1"}]}),
            "identifiers[0].value",
        ),
        (
            json!({"identifiers": [{"type": "phone", "value": "020 7946 0958"}]}),
            "identifiers[0].country",
        ),
        (
            json!({"confirmed_at": "1969-12-31T23:59:59Z"}),
            "confirmed_at",
        ),
        (json!({"expires_at": "2027-01-05T09:30:00Z"}), "expires_at"),
        (json!({"amount_minor": 1}), "currency"),
        (json!({"currency": "GBP"}), "amount_minor"),
        (json!({"amount_minor": 1, "currency": "£"}), "currency"),
    ] {
        assert_eq!(create_report(changes).validate().unwrap_err().field, field);
    }
}

#[test]
fn debug_output_omits_identifiers() {
    let report = create_report(json!({}));
    assert!(!format!("{report:?} {:?}", report.validate()).contains("d-17"));
}

#[test]
fn problem_of_a_newer_server_parses() {
    let mut document = json!(Problem::new(ProblemCode::NotSaved, "cause"));
    document["code"] = json!("added_later");
    document["added_field"] = json!(1);
    assert_eq!(
        serde_json::from_value::<Problem>(document).unwrap().code,
        ProblemCode::Unknown
    );
}
