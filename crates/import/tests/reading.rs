//! Files as banks save them give the clean file's reports, or a message that names the cause.

mod common;

use common::read_with;
use nilhaven_api::{Category, IdentifierType, ReportRequest, ValidReport};
use nilhaven_import::ReadOptions;
use proptest::prelude::*;

const CLEAN: &str = include_str!("data/reports.csv");
const HEADER: &str = "report_id,type,value,category,confirmed_at";

#[track_caller]
fn read_reports(content: impl AsRef<[u8]>) -> Vec<ValidReport> {
    let (reports, messages) = read_with(content, ReadOptions::default()).unwrap();
    assert_eq!(messages, [""; 0]);
    reports
}

#[track_caller]
fn assert_rejections(content: &str, expected_report_count: usize, expected_prefixes: &[&str]) {
    let (reports, messages) = read_with(content, ReadOptions::default()).unwrap();
    assert_eq!(
        (reports.len(), messages.len()),
        (expected_report_count, expected_prefixes.len()),
        "{messages:#?}"
    );
    for (message, prefix) in messages.iter().zip(expected_prefixes) {
        assert!(message.starts_with(prefix), "{message}");
    }
}

#[test]
fn the_clean_file_gives_the_expected_reports() {
    let json_lines = include_str!("data/reports.jsonl");
    let parse_report = |line| {
        serde_json::from_str::<ReportRequest>(line)
            .unwrap()
            .validate()
            .unwrap()
    };
    let expected: Vec<_> = json_lines.lines().map(parse_report).collect();
    assert_eq!(expected.len(), 5);
    assert_eq!(read_reports(CLEAN), expected);
    assert_eq!(read_reports(json_lines), expected);
}

#[test]
fn other_layouts_of_the_file_give_the_same_reports() {
    let (header, body) = CLEAN.split_once('\n').unwrap();
    let utf16: Vec<u8> = format!("\u{feff}{CLEAN}")
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    assert_eq!(read_reports(utf16), read_reports(CLEAN));
    for variant in [
        format!("\u{feff}{}", CLEAN.replace('\n', "\r\n")),
        CLEAN.replace('\n', "\r"),
        CLEAN.replace(',', ";").replace("1250.50", "1.250,50"),
        format!("sep=|\n{}", CLEAN.replace(',', "|")),
        CLEAN.replace(',', "\t"),
        format!("Confirmed fraud, 2024\nCategory,all\n\n{CLEAN}"),
        CLEAN.replace('\n', ",\n\n,,,\n  \n"),
        format!("{}\n{body}", header.to_uppercase().replace('_', " ")),
        CLEAN
            .replace("mule_account", "Mule Account")
            .replace(",iban,", ", IBAN ,")
            .replace("GBP", "gbp"),
        CLEAN
            .replace("2024-01-05T09:30:00Z", "05.01.2024 09:30")
            .replace(",,,", ",NULL,N/A,"),
        CLEAN.replace("case-1003", &format!("{header}\ncase-1003")),
        CLEAN.replace("Card testing", "\"Card testing,\nthen a purchase\""),
    ] {
        assert_eq!(read_reports(&variant), read_reports(CLEAN), "{variant}");
    }
}

#[test]
fn a_row_may_have_a_column_for_each_identifier() {
    let reports = read_reports(include_str!("data/wide.csv"));
    let values: Vec<Vec<&str>> = (reports.iter())
        .map(|report| {
            report
                .identifiers
                .iter()
                .map(|identifier| identifier.value())
                .collect()
        })
        .collect();
    let first = ["001234 00005678", "mule@example.com", "d-17"];
    assert_eq!(
        values,
        [
            &first[..],
            &["123456 98765432", "d-18"],
            &["payee@example.org"]
        ]
    );
}

#[test]
fn options_map_columns_and_supply_missing_values() {
    let options = ReadOptions {
        columns: [
            "report_id=Fall",
            "value=Empfänger",
            "amount=Betrag",
            "ignore=Email",
        ]
        .map(|mapping| mapping.parse().unwrap())
        .to_vec(),
        encoding: encoding_rs::WINDOWS_1252,
        identifier_type: Some(IdentifierType::Phone),
        country: Some("DE".to_owned()),
        category: Some(Category::Other),
        confirmed_at: Some(jiff::Timestamp::UNIX_EPOCH),
        currency: Some("EUR".to_owned()),
        ..ReadOptions::default()
    };
    let content = b"Fall;Empf\xe4nger;Betrag;Email\n7;030 123456;12,50;analyst@example.com\n";
    let (reports, _) = read_with(content, options).unwrap();
    let expected = "report_id,phone,amount_minor,currency,category,confirmed_at\n7,+4930123456,1250,EUR,other,1970-01-01";
    assert_eq!(reports, read_reports(expected));
}

/// If the ID changes, rows that an earlier release imported count a second time.
#[test]
fn a_derived_report_id_depends_only_on_the_canonical_content() {
    let reports = read_reports(
        "iban,category,confirmed_at\n\
         GB82WEST12345698765432,other,2024-01-25\n\
         gb82 west 1234 5698 7654 32,OTHER,25 Jan 2024\n\
         GB82WEST12345698765432,other,2024-01-26\n",
    );
    assert_eq!(
        reports[0].report_id,
        "import-21914fe78aea798108b8394fd1cec316"
    );
    assert_eq!(reports[0], reports[1]);
    assert_ne!(reports[0].report_id, reports[2].report_id);
}

#[test]
fn numbers_damaged_by_a_spreadsheet_are_rejected_with_their_line() {
    let rows = [
        "1,card,5.55556E+15",
        "2,card,5555555555554440",
        "3,uk_account,123400005678",
        "4,us_account,110000000123456000000",
        "1.23457E+11,device,d-17",
        ",device,d-17",
    ];
    let body = rows
        .map(|row| format!("\r\n{row},other,2024-01-05\r\n"))
        .concat();
    assert_rejections(
        &format!("Title\r\n{HEADER}\r\n{body}"),
        0,
        &[
            "line 4: card: the value is formatted as a floating-point number",
            "line 6: card: the card number fails the Luhn checksum",
            "line 8: uk_account: expected a 6-digit sort code",
            "line 10: us_account: all digits after the 15th are 0",
            "line 12: report_id: the value is formatted as a floating-point number",
            "line 14: report_id: the value is missing",
        ],
    );
    let lost_zeros = include_str!("data/wide.csv").replace("001234,00005678", "1234,5678");
    assert_rejections(&lost_zeros, 2, &["line 2: sort_code: expected 6 digits"]);
}

#[test]
fn a_report_is_accepted_or_rejected_as_a_whole() {
    assert_rejections(
        &CLEAN.replace("020 7946 0123", "020"),
        4,
        &[
            "line 2: line 3 of the same report is rejected",
            "line 3: phone:",
        ],
    );
    let differing = "report_id: rows with this ID differ";
    assert_rejections(
        &CLEAN.replacen("mule_account", "other", 1),
        4,
        &[
            &format!("line 2: {differing}"),
            &format!("line 3: {differing}"),
        ],
    );
    for (row_count, report_count) in [(64, 2), (65, 1), (130, 1)] {
        let rows: String = (0..row_count)
            .map(|index| format!("1,device,d-{index},other,2024-01-05\n"))
            .collect();
        let content = format!("{HEADER}\n{rows}2,device,d,other,2024-01-05");
        let rejection_count = if report_count == 2 { 0 } else { row_count };
        assert_rejections(&content, report_count, &vec!["line"; rejection_count]);
    }
}

#[test]
fn quoting_mistakes_lose_no_row_silently() {
    assert_rejections(
        &CLEAN.replace("Card testing", "\"Card testing"),
        2,
        &["line 5: a quoted cell contains 2 lines that look like rows"],
    );
    assert_rejections(
        &CLEAN.replace("23400.00", "23,400.00"),
        4,
        &["line 5: the row has 10 cells"],
    );
}

#[test]
fn invalid_json_lines_are_rejected_individually() {
    let fields = r#""category": "other", "Confirmed At": 1706218200"#;
    let lines = [
        format!(r#"{{"report_id": 1, "card": "4111111111111111", {fields}}}"#),
        format!(r#"{{"identifiers": [{{"type": "card", "value": 4111111111111111}}], {fields}}}"#),
        format!(r#"{{"device": "d-17", "state": "retracted", {fields}}}"#),
        r#"{"device": "#.to_owned(),
        "[".repeat(10_000),
    ];
    assert_rejections(
        &lines.join("\n"),
        1,
        &[
            "line 2: value: expected a string",
            "line 3: state: the report was retracted",
            "line 4: invalid JSON",
            "line 5: invalid JSON",
        ],
    );
}

#[test]
fn an_unusable_file_is_an_error_that_names_the_cause() {
    for (content, expected) in [
        (" \n".to_owned(), "is empty"),
        ("PK\x03\x04\x14\0".to_owned(), "is not text"),
        ("[\n {\"report_id\": 1}]".to_owned(), "JSON array"),
        (
            include_str!("data/backup-v1.jsonl").to_owned(),
            "nilhaven restore",
        ),
        ("a,b\n1,2".to_owned(), r#"decision: "a", "b""#),
        (HEADER.replace("category", "note"), "no category column"),
        (format!("{HEADER},Report ID"), "its field occurs twice"),
        (
            format!("{HEADER}\n\"{}", "x".repeat(300_000)),
            "line 2 exceeds",
        ),
    ] {
        let error = read_with(content, ReadOptions::default())
            .unwrap_err()
            .to_string();
        assert!(error.contains(expected), "{error}");
    }
}

proptest! {
    #[test]
    fn an_edited_cell_never_panics_or_changes_another_row(
        column in 0..8_usize,
        cell in "[0-9A-Za-zé€:./ +-]{0,24}|[0-9]{1,4}[./-][0-9]{1,2}[./-][0-9]{1,4}( [0-9:.]{1,9}\\PC{0,3})?",
    ) {
        let last_row = CLEAN.lines().last().unwrap();
        let mut cells: Vec<&str> = last_row.split(',').collect();
        cells[column] = &cell;
        let (reports, messages) = read_with(CLEAN.replace(last_row, &cells.join(",")), ReadOptions::default()).unwrap();
        prop_assert_eq!(&reports[..4], &read_reports(CLEAN)[..4]);
        prop_assert_eq!(reports.len() + messages.len(), 5);
    }
}

#[test]
fn category_labels_map_to_categories() {
    let labels = ["APP fraud", "Authorised push payment", "other", "Romance"];
    let rows = labels.map(|label| format!("{label},device,d-1,{label},2024-01-05\n"));
    let mappings = ["authorized_push_payment=app-fraud", "card_fraud=Other"];
    let options = ReadOptions {
        category_labels: mappings.map(|text| text.parse().unwrap()).to_vec(),
        ..ReadOptions::default()
    };
    let (reports, messages) = read_with(format!("{HEADER}\n{}", rows.concat()), options).unwrap();
    let categories: Vec<_> = reports
        .iter()
        .map(|report| report.category.as_str())
        .collect();
    assert_eq!(
        categories,
        [
            "authorized_push_payment",
            "authorized_push_payment",
            "card_fraud"
        ]
    );
    assert!(
        matches!(&messages[..], [message] if message.contains("--category-label")),
        "{messages:?}"
    );
}

#[test]
fn a_row_confirmed_far_in_the_future_is_rejected() {
    let content =
        format!("{HEADER}\na,device,d-1,other,2024-01-05\nb,device,d-2,other,2099-01-05\n");
    assert_rejections(
        &content,
        1,
        &["line 3: confirmed_at: must not be more than 24 hours"],
    );
}

#[test]
fn only_a_zone_may_stand_beside_an_offset() {
    let parse_time = |suffix| {
        let text = format!("25/01/2024 9:30:00 {suffix}");
        nilhaven_import::parse_timestamp(&text, None, &jiff::tz::TimeZone::UTC).ok()
    };
    for suffix in [
        "CH +07:00",
        "μμ +07:00",
        "+07:00 PM",
        "nachm. +07:00",
        "+07 30",
        "+07 +03",
    ] {
        assert_eq!(parse_time(suffix), None, "{suffix}");
    }
    let expected = "2024-01-25T02:30:00Z".parse().unwrap();
    for suffix in [
        "+0700 +07",
        "+0700 WIB",
        "+0700 GMT+7",
        "+07:00 [Asia/Bangkok]",
        "Uhr +07:00",
        "ICT +07:00",
        "+07:00 Asia/Bangkok",
    ] {
        assert_eq!(parse_time(suffix), Some(expected), "{suffix}");
    }
    let expected = "2024-01-25T14:30:00Z".parse().unwrap();
    for suffix in ["-05:00 Eastern", "Eastern -05:00"] {
        assert_eq!(parse_time(suffix), Some(expected), "{suffix}");
    }
}
