//! Files as databases, scripts and interrupted transfers leave them.

mod common;

use std::{fs, path::Path};

use common::read_with;
use nilhaven_api::{Category, IdentifierType, ValidReport};
use nilhaven_import::{ImportError, ReadOptions};

fn load_sample(name: &str) -> String {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/exports");
    fs::read_to_string(directory.join(name)).unwrap()
}

/// Returns the reports and the rejection messages.
fn read_content(
    content: &str,
    identifier_type: Option<IdentifierType>,
) -> Result<(Vec<ValidReport>, Vec<String>), ImportError> {
    let options = ReadOptions {
        identifier_type,
        category: Some(Category::Other),
        confirmed_at: Some("2024-01-05T00:00:00Z".parse().unwrap()),
        ..ReadOptions::default()
    };
    read_with(content, options)
}

fn list_values(reports: &[ValidReport]) -> Vec<&str> {
    let identifiers = reports.iter().flat_map(|report| &report.identifiers);
    identifiers.map(|identifier| identifier.value()).collect()
}

#[track_caller]
fn assert_result(
    content: &str,
    expected_values: &[&str],
    expected_causes: &[&str],
) -> Vec<ValidReport> {
    let (reports, messages) = read_content(content, None).unwrap();
    assert_eq!(list_values(&reports), expected_values, "{messages:#?}");
    assert_eq!(messages.len(), expected_causes.len(), "{messages:#?}");
    for (message, cause) in messages.iter().zip(expected_causes) {
        assert!(message.contains(cause), "{message}");
    }
    reports
}

const FIRST_EMAIL: &[&str] = &["a@example.com"];

#[test]
fn a_stray_quote_moves_no_identifier_to_another_report() {
    assert_result(&load_sample("quote.tsv"), &[], &["quote"]);
    let same_line = "note\temail\titem\tanalyst\n\"urgent\ta@example.com\tTV 55\"\tb@example.com\n";
    assert_result(same_line, &[], &["quote"]);
    let quoted_note = "report_id,note,email\nc1,\"called\nthen, wrote\",a@example.com\n";
    assert_result(quoted_note, FIRST_EMAIL, &[]);
}

#[test]
fn a_truncated_last_row_is_rejected() {
    assert_result(&load_sample("truncated.csv"), FIRST_EMAIL, &["truncated"]);
    assert_result(
        "email\n\"a@example.com\"\n\"b@example.co",
        FIRST_EMAIL,
        &["truncated"],
    );
    assert_result("email,note\na@example.com\n", FIRST_EMAIL, &[]);
    assert_result("email,note\na@example.com,\"x\"", FIRST_EMAIL, &[]);
}

#[test]
fn comments_are_not_imported() {
    assert_result(&load_sample("comment.csv"), FIRST_EMAIL, &["comment"]);
    assert_result(
        "email\n# cleared:\n#b@example.com\na@example.com\n",
        FIRST_EMAIL,
        &["line 3: the row starts with a comment"],
    );
    for rows in [
        "#1,a@example.com\n#2,b@example.com\n",
        "1,a@example.com\n\"#2\",b@example.com\n",
    ] {
        assert_result(
            &format!("report_id,email\n{rows}"),
            &["a@example.com", "b@example.com"],
            &[],
        );
    }
}

#[test]
fn footers_are_not_imported() {
    assert_result(&load_sample("footer.csv"), &["abc123XYZ"], &[]);
    for footer in [
        "(1 row affected)",
        "12 rows selected.",
        "1 record(s) selected.",
        "Page 1 of 3",
        "*** End of report ***",
    ] {
        assert_result(
            &format!("device\n------\nd-17\n\n{footer}\n"),
            &["d-17"],
            &[],
        );
    }
    assert_result("device,count\nd-17,3\nTotal,3\n", &["d-17"], &["total"]);
    assert_result(
        "device,count\nd-17,3\nConfidential\n",
        &["d-17"],
        &["footer"],
    );
}

#[test]
fn a_report_whose_rows_are_not_adjacent_is_rejected_whole() {
    let causes = [
        "line 2: report_id: other rows",
        "line 4: report_id: other rows",
    ];
    assert_result(
        &load_sample("nonadjacent.csv"),
        &["s2@example.com"],
        &causes,
    );
    assert_result(
        "report_id,device\n1,d-1\n2,d-2\n1,d-1\n",
        &["d-1", "d-2", "d-1"],
        &[],
    );

    // Enough reports for their hashes to need a temporary file.
    let rows: String = (0..20_000)
        .map(|index| format!("{index},d-{index}\n"))
        .collect();
    let (reports, messages) =
        read_content(&format!("report_id,device\n{rows}0,d-x\n"), None).unwrap();
    assert_eq!((reports.len(), messages.len()), (19_999, 2));
}

#[test]
fn misdecoded_text_is_rejected() {
    assert_result(&load_sample("mojibake.csv"), &[], &["encoding"]);
}

#[test]
fn irrelevant_cells_reject_no_row() {
    assert_result(&load_sample("empty.csv"), FIRST_EMAIL, &[]);
    assert_result(&load_sample("country.csv"), &["+442079460123"], &[]);
    for marker in [
        "<NA>", "NaT", "(null)", "[NULL]", "(blank)", "#NV", "--", "Unknown",
    ] {
        let content =
            format!("phone,device,email,expires_at\n{marker},{marker},a@example.com,{marker}\n");
        assert_result(&content, FIRST_EMAIL, &[]);
    }
    assert_result(
        "email,expires_at\na@example.com,####\n",
        &[],
        &["expires_at"],
    );
}

#[test]
fn database_dates_and_amounts_are_read() {
    let read_sample = |name| assert_result(&load_sample(name), FIRST_EMAIL, &[]).remove(0);
    assert_eq!(read_sample("expiry.csv").expires_at_ms, None);
    assert_eq!(
        read_sample("date-java.csv").confirmed_at_ms,
        1_706_178_600_000
    );
    assert_eq!(
        read_sample("date-oracle.csv").confirmed_at_ms,
        1_706_178_600_000
    );
    assert_eq!(read_sample("amount.csv").amount_minor, Some(50));
}

#[test]
fn a_list_needs_a_type_and_no_header() {
    let content = load_sample("headerless.csv");
    let (reports, _) = read_content(&content, Some(IdentifierType::Email)).unwrap();
    assert_eq!(list_values(&reports), ["a@example.com", "b@example.com"]);
    let device = Some(IdentifierType::Device);
    for (content, identifier_type) in [
        (&*content, None),
        ("Handset\nd-17\n", device),
        ("d-17;lost\n", device),
    ] {
        let result = read_content(content, identifier_type);
        assert!(
            matches!(result, Err(ImportError::HeaderNotFound { .. })),
            "{content}"
        );
    }
}

/// The expected ID is the one that release 0.2.0 derives.
#[test]
fn a_derived_report_id_survives_normalization_version_2() {
    let reports = assert_result(
        "email,device\npayee@ya.ru,<NA>\n",
        &["payee@yandex.ru"],
        &[],
    );
    assert_eq!(
        reports[0].report_id,
        "import-fdf8e41dc5524a50360cc63b3e082ebb"
    );
}
