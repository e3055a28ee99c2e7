//! Every line of a file is read under its own columns, rejected, or listed as skipped.

mod ignored_columns;
mod mapping_files;
mod mappings;
mod report_structure;
mod roles;

use std::fs;

use nilhaven_api::Category;
use nilhaven_import::{ColumnMapping, ImportError, ReadOptions, ReportReader};

/// Part of the message with which a command stops at a column.
const UNDECIDED: &str = "need a decision";

fn create_options(columns: &[&str]) -> ReadOptions {
    ReadOptions {
        columns: columns.iter().map(|text| text.parse().unwrap()).collect(),
        category: Some(Category::Other),
        confirmed_at: Some("2024-01-05T00:00:00Z".parse().unwrap()),
        ..ReadOptions::default()
    }
}

fn open_reader(
    content: impl AsRef<[u8]>,
    options: ReadOptions,
) -> Result<ReportReader, ImportError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, content).unwrap();
    ReportReader::open(file.path(), options)
}

/// Opens `content` with each undocumented column ignored at which the import would stop.
fn open_ignoring_columns(
    content: impl AsRef<[u8]>,
    mut options: ReadOptions,
) -> Result<ReportReader, ImportError> {
    match open_reader(&content, options.clone()) {
        Err(ImportError::UndecidedColumns(draft)) => {
            let names = draft.list_undecided_columns().iter();
            for name in names.clone() {
                let is_field = format!("{name}=").parse::<ColumnMapping>().is_ok();
                assert!(!is_field, "the documented column {name:?} is undecided");
            }
            (options.columns).extend(names.map(|name| format!("ignore={name}").parse().unwrap()));
            open_reader(content, options)
        }
        result => result,
    }
}

/// Checks the identifiers that are read, and the lines that are rejected and skipped, once the undecided columns are ignored.
#[track_caller]
fn assert_lines(content: &str, values: &[&str], rejected_lines: &[u64], skipped_lines: &[u64]) {
    let reader = open_ignoring_columns(content, create_options(&[])).unwrap();
    assert_eq!(
        reader.skipped_rows().first_skipped_lines,
        skipped_lines,
        "{content}"
    );
    let (mut identifiers, mut rejections) = (Vec::new(), Vec::new());
    for result in reader {
        match result.unwrap() {
            Ok(parsed) => identifiers.extend(parsed.report.identifiers),
            Err(rows) => rejections.extend(rows),
        }
    }
    let actual_values = Vec::from_iter(identifiers.iter().map(|identifier| identifier.value()));
    let actual_lines = Vec::from_iter(rejections.iter().map(|rejection| rejection.line));
    assert_eq!(
        (&*actual_values, &*actual_lines),
        (values, rejected_lines),
        "{content}\n{rejections:#?}"
    );
}

#[track_caller]
fn assert_refusal(content: &str, columns: &[&str], expected: &str) {
    let error = open_reader(content, create_options(columns))
        .err()
        .expect(content);
    assert!(error.to_string().contains(expected), "{content}\n{error}");
}

#[test]
fn a_header_with_other_columns_stops_the_import_before_any_row() {
    for content in [
        "report_id,device\n1,d-1\nreport_id,device,expires_at\n2,d-2,2030-01-01\n",
        "report_id,device,expires_at\n1,d-1,\nreport_id,device\n2,d-2\n",
        "report_id,device,analyst\n1,d-1,ann\nreport_id,analyst,device\n2,bo,d-2\n",
        "report_id,device\n1,d-1\nreport_id,analyst2,handset\n2,bo,d-2\n",
        "device,analyst\nd-1,ann\nanalyst,device\nbo,d-2\n",
        "device\nd-1\nanalyst;device\nbo;d-2\n",
        "email\na@example.com\nreport_id;device\n2;d-2\n",
    ] {
        assert_refusal(
            content,
            &[],
            "line 3 is a header with other columns than line 1",
        );
    }
    let rows = "d-1,ann\n".repeat(50_000);
    assert_refusal(
        &format!("device,analyst\n{rows}analyst,device\n"),
        &[],
        "line 50002",
    );
}

#[test]
fn a_second_header_with_a_digit_in_a_name_stops_the_import() {
    for (first_header, row, second_header) in [
        ("email,note", "a@example.com,x", "contact2,email"),
        ("email,note", "a@example.com,x", "Address line 1,Email"),
        ("email,note", "a@example.com,x", "3DS result;email"),
        ("email,note", "a@example.com,x", "email,category,2024"),
        ("case,email", "1,a@example.com", "email,ipv4_owner,Q1"),
        ("device,analyst", "d-1,ann", "analyst_2,device"),
        ("device,analyst", "d-1,ann", "analyst2,device"),
        ("type,value", "device,d-1", "line1,email"),
    ] {
        for row_count in [1, 100] {
            let rows = format!("{row}\n").repeat(row_count);
            let content = format!("{first_header}\n{rows}{second_header}\n{row}\n");
            let cause = format!("line {} is a header with other columns", row_count + 2);
            assert_refusal(&content, &[], &cause);
        }
    }
}

#[test]
fn a_row_with_a_digit_and_the_name_of_a_field_is_no_header() {
    let assert_after_rows = |header, row: &str, last_row, last_value: Option<&str>| {
        let content = format!("{header}\n{}{last_row}\n", format!("{row}\n").repeat(60));
        let reader = open_ignoring_columns(&content, create_options(&[])).expect(last_row);
        let last_report = reader.last().unwrap().unwrap().ok();
        let value = last_report.map(|parsed| parsed.report.identifiers[0].value().to_owned());
        assert_eq!(value.as_deref(), last_value, "{last_row}");
    };
    let (header, row) = ("case,email,channel", "case-1,a@example.com,Phone");
    assert_after_rows(header, row, "case-2,refused,Email", None);
    let (header, row) = ("email,note,amount_due", "a@example.com,,1");
    assert_after_rows(header, row, "refused,Email,12.50", None);
    let (header, row) = ("email,note,category", "a@example.com,,other");
    assert_after_rows(header, row, "refused2,Email,other", None);
    let header = "device,kind";
    assert_after_rows(header, "d-1,", "kiosk_7,Phone", Some("kiosk_7"));
    assert_after_rows(header, "d-1,", "d-2,Device", Some("d-2"));
    assert_after_rows(header, "kiosk_1,", "kiosk_2,Device", Some("kiosk_2"));
    assert_after_rows(header, "d-1,Device", "kiosk_7,Device", Some("kiosk_7"));
}

#[test]
fn a_serial_number_beside_the_name_of_a_field_is_no_header() {
    let rows = "device,found_by\nKLM0412AB,Analyst\nRUT9921FC,Analyst\n";
    for label in ["Device", "ato;device;vpn"] {
        let content = format!("{rows}ASK1234DE,{label}\n");
        let reader = open_ignoring_columns(&content, create_options(&[])).expect(label);
        assert_eq!(reader.filter(|row| matches!(row, Ok(Ok(_)))).count(), 3);
    }
    let cause = "line 4 is a header with other columns";
    assert_refusal(&format!("{rows}owner2024,device\n"), &[], cause);
    let content = "device,analyst\ndesktop1,ann\nprinter2,ann\nanalyst2,device\n";
    assert_refusal(content, &[], cause);
}

#[test]
fn a_quoted_header_with_other_columns_after_an_export_stops_the_import() {
    let export_header =
        "report_id,type,value,category,confirmed_at,amount_minor,currency,expires_at";
    let quote_cells = |line: &str| format!("\"{}\"\n", line.replace(',', "\",\""));
    let row = quote_cells("c-1,device,d-1,other,2024-01-05T00:00:00Z,,,");
    for header in [
        "report_id,type,value,category,confirmed_at,amount_minor,currency,closed_at",
        "value,type,report_id,category,confirmed_at,amount_minor,currency,expires_at",
        "report_id,device,analyst,category,confirmed_at,amount_minor,currency,expires_at",
    ] {
        for row_count in [1, 100] {
            let (rows, header) = (row.repeat(row_count), quote_cells(header));
            let cause = format!("line {} is a header with other columns", row_count + 2);
            assert_refusal(
                &format!("{export_header}\n{rows}{header}{row}"),
                &[],
                &cause,
            );
        }
    }
}

#[test]
fn an_invalid_value_that_names_a_field_is_no_header() {
    for content in [
        "report_id,type,value\nc-1,device,device_id=\nc-2,device,d-2\n",
        "report_id,device,confirmed_at\nc-1,device_id=,2024-01-05\nc-2,d-2,2024-01-05\n",
    ] {
        assert_lines(content, &["d-2"], &[2], &[]);
    }
}

#[test]
fn a_row_above_the_header_stops_the_import() {
    for content in [
        "case-1,d-1\nreport_id,device\nsale-2,d-2\n",
        "a@example.com\nemail\nz@example.com\n",
        "case-1,invalid,other\nreport_id,email,category\n",
    ] {
        assert_refusal(content, &[], "line 1 looks like a report");
    }
}

#[test]
fn titles_repeated_headers_and_footers_are_listed() {
    assert_lines(
        "Fraud devices of 2024\nDevice:,All\nAs of,2024-01-05\n\nanalyst,device_id\n-----\nann,d-1\n\u{c}Owner,Device\nbo,d-2\n(2 rows)\n",
        &["d-1", "d-2"],
        &[],
        &[1, 2, 3, 6, 8, 10],
    );
    // The name of a field is also an ordinary value.
    assert_lines(
        "type,value,channel\ndevice,Kqzplm,web\ndevice,d-2,email\n",
        &["Kqzplm", "d-2"],
        &[],
        &[],
    );
    assert_lines("device,channel\n,email\nd-2,phone\n", &["d-2"], &[2], &[]);
}

#[test]
fn a_header_with_one_known_name_gives_its_delimiter() {
    for content in [
        "device_id;;\r\nd-1;;\r\n",
        "\tdevice_id\n0\td-1\n",
        "#|device\n1|d-1\n",
        "device;id\nd-1;7\n",
        "| device_id |\n| d-1       |\n",
        "device\t,notes\nd-1\t,x\n",
    ] {
        assert_lines(content, &["d-1"], &[], &[]);
    }
    assert_refusal("email,notes;device\n", &[], "--delimiter");
    assert_refusal("│ device_id │\n│ d-1 │\n", &[], UNDECIDED);
}

#[test]
fn a_file_without_line_endings_is_refused() {
    assert_refusal(
        "report_id,device,notes c1,d-1,x c2,d-2,y",
        &[],
        "line break",
    );
    assert_lines("report_id,device,address1\n", &[], &[], &[]);
}

#[test]
fn a_blank_surplus_cell_is_accepted_only_at_the_end_of_every_row() {
    let header = "report_id,name,device,notes\n";
    for (rows, values, rejected_lines) in [
        ("a,Ann,d-1,\nb,Lind,Bo,d-2,\n", &["d-1"][..], &[3][..]),
        ("b,Lind,Bo,d-2,\n", &[], &[2]),
        ("a,Reed, Ann,d-1,\nb,Lind\\,Bo,d-2,\n", &[], &[2, 3]),
        (
            "a,Ann,d-1,x,\nb,Bo,d-2,,\nc,Lind,Bo,d-3,,\n",
            &["d-1", "d-2"],
            &[4],
        ),
    ] {
        assert_lines(&format!("{header}{rows}"), values, rejected_lines, &[]);
    }
    let amounts = "device,currency,amount,notes\nd-1,GBP,18,250.50,\nd-2,GBP,1,000,\n";
    assert_lines(amounts, &[], &[2, 3], &[]);
}

#[test]
fn a_misplaced_cell_is_rejected_even_if_the_number_of_cells_fits() {
    let short_rows = "report_id,name,device,notes\na,Ann,d-1\nb,Lind, Bo,d-2\nc, Cy, d-3\n";
    assert_lines(short_rows, &["d-1", "d-3"], &[3], &[]);
    assert_lines("device\nd-1;;\n7\td-2\nd-3\n", &["d-3"], &[2, 3], &[]);
    assert_refusal("device,d-1\ndevice,d-2\n", &[], "line 2 is a header");
    assert_refusal("\"device_id;;\"\n\"d-1;;\"\n", &[], UNDECIDED);
}

#[test]
fn both_parts_of_a_row_with_an_unquoted_line_break_are_rejected() {
    let header = "report_id,device,notes,expires_at\n";
    assert_lines(
        &format!("{header}a,d-1,one\ntwo,2030-06-01\nb,d-2,,\n"),
        &["d-2"],
        &[2, 3],
        &[],
    );
    assert_lines(
        &format!("{header}a,d-1,one\ntwo\n\nthree,2030-06-01\n"),
        &[],
        &[2, 3, 5],
        &[],
    );
    assert_lines(
        "report_id,notes,device\na,one\ntwo,d-1\n",
        &[],
        &[2, 3],
        &[],
    );
    assert_lines(
        &format!("{header}a,d-1\nb,d-2,x\nc,d-3\n"),
        &["d-1", "d-2", "d-3"],
        &[],
        &[],
    );
}

#[test]
fn a_report_beside_a_row_with_an_unreadable_id_is_rejected_whole() {
    let header = "device,category,report_id\n";
    for (rows, values, rejected_lines) in [
        (
            "d-1,other,a\nd-2,,\nd-3,card_fraud,b\nd-4,other,c\n",
            &["d-4"][..],
            &[2, 3, 4][..],
        ),
        (
            "d-1,other,a\nd-2,other,\nd-3,card_fraud,b\n",
            &["d-3"],
            &[2, 3],
        ),
        ("d-1,other,a\nd-2,oth", &[], &[2, 3]),
        ("d-1,other,a\nd-2,x,other,a\n", &[], &[2, 3]),
    ] {
        assert_lines(&format!("{header}{rows}"), values, rejected_lines, &[]);
    }
    assert_lines("report_id,device\ncase-1,d-1\ncase", &[], &[2, 3], &[]);

    assert_lines(
        "device,report_id\nd-1,a\nNo filters applied,\n",
        &["d-1"],
        &[3],
        &[],
    );

    let first = r#"{"report_id":"a","device":"d-1"}"#;
    for (damaged, values, rejected_lines) in [
        (r#"{"report_id":"a","devi"#, &[][..], &[1, 2][..]),
        (r#"{"device":"d-2","report_id":"#, &[], &[1, 2]),
        (r#"{"report_id":"b","devi"#, &["d-1"], &[2]),
    ] {
        assert_lines(&format!("{first}\n{damaged}"), values, rejected_lines, &[]);
    }
    assert_lines(&format!("{{\"devi\n{first}"), &[], &[1, 2], &[]);
}

#[test]
fn comments_totals_and_stray_quotes_are_found_in_any_layout() {
    assert_lines(
        "report_id,device,notes,owner\na,d-1\n#b,d-2,cleared\n",
        &["d-1"],
        &[3],
        &[],
    );
    assert_lines("count,device\n3,d-1\n3,Total\n", &["d-1"], &[3], &[]);
    assert_lines(
        "report_id,device\na,d-1\n\"1 row added\nb,d-2\n",
        &["d-1"],
        &[3],
        &[],
    );
    assert_lines(
        "device,notes\nd-1,\"called\nthen, later, wrote\"\n",
        &["d-1"],
        &[],
        &[],
    );
}

#[test]
fn ids_that_a_spreadsheet_changed_are_rejected() {
    let rows = "7412345678901230000,d-1\na,8812345678901230000\n=\"00123\",d-2\n'00124,d-3\n\"7412345678901240000\",\"8812345678901240000\"\n";
    assert_lines(
        &format!("report_id,device\n{rows}"),
        &["8812345678901240000"],
        &[2, 3, 4, 5],
        &[],
    );
    let misdecoded =
        b"{\"report_id\":\"M\xfcller\",\"identifiers\":[{\"type\":\"device\",\"value\":\"d-1\"}]}";
    let mut reader = open_reader(misdecoded, create_options(&[])).unwrap();
    assert!(reader.next().unwrap().unwrap().is_err());
}

#[test]
fn json_keys_are_listed_and_checked_like_columns() {
    let content = r#"{"email":"a@example.com","email2":"b@example.com"}
{"expiry":"2030-01-01","identifiers":[{"type":"device","value":"d-1","region":"DE"}]}"#;
    let reader = open_ignoring_columns(content, create_options(&["email=email2"])).unwrap();
    assert_eq!(
        reader.column_summary(),
        r#""email" ignored, "email2" as email, "expiry" ignored, "identifiers[].region" ignored, "identifiers[].type" as type, "identifiers[].value" as value, report_id derived from each row's content"#
    );
    assert_refusal(
        content,
        &[
            "report_id=caseID",
            "email=email",
            "ignore=email2",
            "ignore=expiry",
            "ignore=region",
        ],
        "which no row has",
    );
}

#[test]
fn a_country_outside_the_identifiers_is_not_replaced_by_the_default() {
    let content = r#"{"country":"DE","identifiers":[{"type":"phone","value":"0171 5550108"}]}"#;
    let read_row = |country: &str| {
        let options = ReadOptions {
            country: Some(country.to_owned()),
            ..create_options(&[])
        };
        open_reader(content, options)
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
    };
    assert!(
        read_row("GB").err().unwrap()[0]
            .cause
            .starts_with("country:")
    );
    assert_eq!(
        read_row("DE").unwrap().report.identifiers[0].value(),
        "+491715550108"
    );
}

#[test]
fn names_that_differ_in_punctuation_are_told_apart() {
    let content = "ID,ID#\ncase-1,d-1\n";
    let reader = open_reader(content, create_options(&["report_id=ID", "device=ID#"])).unwrap();
    assert_eq!(
        reader.column_summary(),
        r#""ID" as report_id, "ID#" as device"#
    );
    assert_refusal(content, &["device=ID#"], "also matches");
    assert_refusal(
        "device,Day\nd-1,2024-01-05\n",
        &["confirmed_at=Day", "expires_at=Day"],
        "two different fields",
    );

    let labels = [
        "card_fraud=1.11",
        "mule_account=11.1",
        "card_fraud=A+",
        "first_party=A-",
        "other=B+",
    ];
    let options = ReadOptions {
        category_labels: labels.map(|text| text.parse().unwrap()).to_vec(),
        ..create_options(&[])
    };
    let reader = open_reader(
        "device,category\nd-1,11.1\nd-2,a-\nd-3,111\nd-4,B-\n",
        options,
    )
    .unwrap();
    let categories = reader.map(|result| Some(result.unwrap().ok()?.report.category));
    let expected = [
        Some(Category::MuleAccount),
        Some(Category::FirstParty),
        None,
        None,
    ];
    assert_eq!(Vec::from_iter(categories), expected);
}

#[test]
fn a_row_that_was_misread_has_the_id_of_its_content_and_lists_its_former_id() {
    let parse_row = |cells: &str| {
        let options = ReadOptions {
            category_labels: ["card_fraud=1.1", "first_party=11"]
                .map(|text| text.parse().unwrap())
                .to_vec(),
            ..create_options(&[])
        };
        let content = format!("device,category,confirmed_at,expires_at\nd-1,{cells}\n");
        open_reader(content, options)
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
            .unwrap()
    };
    let read_report = |cells: &str| parse_row(cells).report;
    assert_eq!(
        read_report("11,2024-01-25,"),
        read_report("first_party,2024-01-25,")
    );
    for (cells, former_reading) in [
        ("11,2024-01-25,", "card_fraud,2024-01-25,"),
        (
            "other,2024-01-25 10:30 PST -08:00,",
            "other,2024-01-25T02:30:00Z,",
        ),
        (
            "other,2024-01-25,2036-01-25 12:30 AEDT +11:00",
            "other,2024-01-25,2036-01-25T23:30:00Z",
        ),
        (
            "other,2024-01-25 10:30 (UTC+09:00),",
            "other,2024-01-25T10:30:00Z,",
        ),
    ] {
        let (parsed, former_id) = (parse_row(cells), read_report(former_reading).report_id);
        assert_ne!(parsed.report.report_id, former_id, "{cells}");
        assert_eq!(parsed.misread_report_ids, [former_id], "{cells}");
    }
    let expected = read_report("other,2024-01-25T09:30:00Z,");
    for zone in ["+01:00", "GMT +01:00", "+0100 CET", "GMT+0100 (CET)"] {
        assert_eq!(
            read_report(&format!("other,2024-01-25 10:30 {zone},")),
            expected
        );
    }
    for never in ["01-JAN-70", "31-DEC-99", "253402300799", "253402300799999"] {
        assert_eq!(
            read_report(&format!("other,2024-01-25T09:30:00Z,{never}")),
            expected
        );
    }
}

#[test]
fn a_second_header_without_a_known_name_is_not_a_report() {
    for content in [
        "device,analyst\nd-1,ann\nanalyst1,handset\nbo7,d-2\n",
        "device,case\n352099001761481,C-1\nCase Ref,HandsetID\nC-2,356938035643809\n",
    ] {
        assert_refusal(content, &[], "line 3 has only words");
    }
    assert_lines(
        "device,category\nd-1,other\nkiosk,other\n",
        &["d-1", "kiosk"],
        &[],
        &[],
    );
    let renamed = "device,analyst\nd-1,ann\nhandset,owner\nd-2,bo\n";
    assert_refusal(renamed, &[], "line 3 has only words");
    for (rows, values) in [
        ("k3x9q2mv,ann\nqwhzplmt,bo\n", ["k3x9q2mv", "qwhzplmt"]),
        ("dev1,ann\ndev2,bo\n", ["dev1", "dev2"]),
        ("d-1,ann\n\"kiosk\",bo\n", ["d-1", "kiosk"]),
        ("d-1,pending\nR58M123ABCD,d-2\n", ["d-1", "R58M123ABCD"]),
        ("dev1,pending\ndev2,C-17\n", ["dev1", "dev2"]),
        ("d-1,C-1\nR58M123ABCD,C-2\n", ["d-1", "R58M123ABCD"]),
    ] {
        assert_lines(&format!("device,analyst\n{rows}"), &values, &[], &[]);
    }
}

#[test]
fn a_name_with_an_unquoted_delimiter_is_not_a_device() {
    let header = "analyst,device,note\n";
    assert_lines(
        &format!("{header}Lind,Bo7,d-1\nBerg,Al,d-2\n"),
        &[],
        &[2, 3],
        &[],
    );
    for (rows, values, rejected_lines) in [
        (
            "ann,d-1,seen\nlind,bo,d-2\ncy,d-3\n",
            ["d-1", "d-3"],
            &[3][..],
        ),
        ("Lind,\"Bo7\",d-1\nBerg,d-2,C-2\n", ["Bo7", "d-2"], &[]),
    ] {
        assert_lines(&format!("{header}{rows}"), &values, rejected_lines, &[]);
    }
}

#[test]
fn an_index_column_before_a_space_stops_the_import() {
    for content in [
        "device\n0 d-1\n1 d-2\n",
        "   device\n7    d-1\n12   d-2\n40   d-3\n",
        "phone\n1 2025550107\n2 2025550108\n3 2025550109\n",
    ] {
        assert_refusal(content, &[], "starts with a row number");
    }
    assert_lines("device\n\"0 d-1\"\n", &["0 d-1"], &[], &[]);
    let imeis = "device\n35 209900 176148 1\n44 209900 176148 0\n86 209900 176148 0\n";
    assert!(open_reader(imeis, create_options(&[])).is_ok());
}

#[test]
fn the_rest_of_an_unquoted_line_break_is_not_a_report() {
    let content = "report_id,device,note\n1,d-1,called\ntwice,unanswered\n2,d-2,x\n3,d-3\n4,d-4\n";
    assert_lines(content, &["d-1", "d-2", "d-3", "d-4"], &[3], &[]);
    let content = "report_id,device,note,expires_at\na,d-1,see ticket\n#17,2030-06-01\nb,d-2,,\n";
    assert_lines(content, &["d-2"], &[2, 3], &[]);
}

#[test]
fn a_total_in_any_language_is_rejected() {
    let tables = [
        "report_id,device\nc1,fp_8Kq2Wd41\n@\nc2,fp_9Lr3Xe52\n@\n",
        "analyst,device\nAnn,fp_8Kq2Wd41\n@\nBo,fp_9Lr3Xe52\n@\n",
        "device,hits\nfp_8Kq2Wd41,5\n@\nfp_9Lr3Xe52,7\n@\n",
    ];
    for table in tables {
        for total in [
            "Gesamt,12",
            "Gesamtsumme,12",
            "Total général :,1250.50",
            "ИТОГО,12",
            "合计,12",
            "कुल,12",
        ] {
            let content = table.replace('@', total);
            let quote_cells = |line: &str| format!("\"{}\"\n", line.replace(',', "\",\""));
            for content in [&content, &content.lines().map(quote_cells).collect()] {
                assert_lines(content, &["fp_8Kq2Wd41", "fp_9Lr3Xe52"], &[3, 5], &[]);
            }
        }
    }
    for total in ["Anzahl: 1", "1 Zeile", "(1 ligne)"] {
        assert_lines(&format!("device\nd-1\n{total}\n"), &["d-1"], &[3], &[]);
    }
}

#[test]
fn a_row_with_an_id_a_category_or_a_quoted_device_is_not_a_total() {
    for (row, device) in [
        ("\"kiosk\",12,", "kiosk"),
        ("kiosk,12,other", "kiosk"),
        ("qwhzkrtp,12,", "qwhzkrtp"),
        ("356938035643809,many,", "356938035643809"),
    ] {
        let content = format!("device,hits,category\nq7hz3rt1,5,\n{row}\n");
        assert_lines(&content, &["q7hz3rt1", device], &[], &[]);
    }
}

#[test]
fn ordinary_titles_are_skipped() {
    for (title, skipped_lines) in [
        ("Report,Confirmed fraud,Run date,2024-02-01\n", &[1][..]),
        ("H,FRAUDEXT,20240201,000001\n", &[1]),
        ("# Exported 2024-02-01, by jo, from prod, v2\n", &[1]),
        ("Sort code,Account number\n12-34-56,12345678\n\n", &[1, 2]),
        ("Channel,Email\nContact,fraud@bank.example\n\n", &[1, 2]),
    ] {
        let table = "report_id,email,category,confirmed_at\nc1,a@example.com,other,2024-01-05\n";
        assert_lines(
            &format!("{title}{table}"),
            &["a@example.com"],
            &[],
            skipped_lines,
        );
    }
    assert_lines(
        "H,FRAUDEXT,20240201,000001\nreport_id,device,name,note\n1,d-1,Jo,x\n",
        &["d-1"],
        &[],
        &[1],
    );
    for table in [
        "device\nd-1\nd-2\n\n",
        "device\nd-1\n",
        "report_id,device\n1,d-1\n\n",
    ] {
        assert_refusal(
            &format!("{table}report_id,device,category\n"),
            &[],
            "other columns",
        );
    }
}

#[test]
fn a_row_that_names_an_identifier_type_is_only_rejected() {
    for content in [
        "name,channel,email,phone\nAl,web,a@example.com,\nJo Lind,Phone,,\n",
        "Payee,Method,Email\nAl,Transfer,a@example.com\nJo,Card,N/A\n",
        "report_id,email,phone\nc1,a@example.com,\nFilters: channel is web, Phone\n",
    ] {
        assert_lines(content, &["a@example.com"], &[3], &[]);
    }
    assert_refusal(
        "device,analyst\nd-1,ann\n,device\n0,d-2\n",
        &[],
        "other columns",
    );
}

#[test]
fn a_delimiter_after_every_row_is_accepted() {
    for content in [
        "device,currency,amount,score\nd-1,EUR,1250.50,87,\nd-2,EUR,10.50,12,\n",
        "device\tcurrency\tamount\nd-1\tEUR\t  12.50\t\nd-2\tEUR\t 112.50\t\n",
    ] {
        assert_lines(content, &["d-1", "d-2"], &[], &[]);
    }
    assert_lines(
        "report_id,device,notes\nc1,d-1,called,\n",
        &["d-1"],
        &[],
        &[],
    );
    assert_lines(
        "device,currency,amount,notes\nd-1,EUR,1.250,50,\nd-2,EUR,2.250,50,\n",
        &[],
        &[2, 3],
        &[],
    );
}

#[test]
fn a_json_line_that_export_did_not_write_is_checked_like_a_csv_row() {
    let format_line = |report_id: &str, identifier_type: &str, value: &str| {
        format!(
            r#"{{"report_id": "{report_id}", "category": "other", "confirmed_at": "2024-01-05T00:00:00Z", "identifiers": [{{"type": "device", "value": "d-1"}}, {{"type": "{identifier_type}", "value": "{value}"}}]}}"#
        )
    };
    assert_lines(&format_line("NULL", "device", "d-2"), &[], &[1], &[]);
    assert_lines(
        &format_line("a", "us_account", "121000358123456000000"),
        &[],
        &[1],
        &[],
    );
    assert_lines(&format_line("a", "phone", "unknown"), &["d-1"], &[], &[]);
}

#[test]
fn misplaced_text_is_not_read_as_a_device() {
    for content in [
        "report_id,name,device,notes\na,Al,d-1,seen\nb,Lind, Bo,d-2\nc,Jo,d-3\n",
        "currency,amount,device,notes\nGBP,12.50,d-1\nGBP,1,250.50,d-2\nGBP,9,d-3\n",
        "report_id,device,notes\na,d-1,called\ntwice,no answer\nc,d-3,seen\n",
    ] {
        assert_lines(content, &["d-1", "d-3"], &[3], &[]);
    }
    for name in ["device_sha256", "Column1"] {
        let options = ReadOptions {
            identifier_type: Some(nilhaven_api::IdentifierType::Device),
            ..create_options(&[])
        };
        let result = open_reader(format!("{name}\nd-1\n"), options);
        assert!(matches!(result, Err(ImportError::UndecidedColumns(_))));
    }
}

#[test]
fn a_number_in_a_title_is_not_a_device_unless_the_rows_have_such_ids() {
    for title in ["H,20240201", "Batch,42", "Run,20240201103000"] {
        let content = format!("{title}\nreport_id,device\n1,d-1\n");
        assert_lines(&content, &["d-1"], &[], &[1]);
    }
    for content in [
        "a,4711\nreport_id,device\nb,4712\n",
        "a,352099001761481\nreport_id,device\nb,d-1\n",
    ] {
        assert_refusal(content, &[], "line 1 looks like a report");
    }
}

#[test]
fn a_trailing_delimiter_after_two_integers_needs_a_sign_that_the_amount_is_whole() {
    for (name, rows, values, rejected_lines) in [
        (
            "score",
            "d-1,EUR,1250,87,\nd-2,EUR,10,12,\n",
            &[][..],
            &[2, 3][..],
        ),
        (
            "notes",
            "d-1,EUR,1250,87,\nd-2,EUR,10.50,12,\n",
            &["d-1", "d-2"],
            &[],
        ),
        ("notes", "d-1,EUR,1250,87,\nd-2,EUR,10,12,\n", &[], &[2, 3]),
        ("score", "d-1,EUR,1,250,\nd-2,EUR,10,120,\n", &[], &[2, 3]),
    ] {
        let content = format!("device,currency,amount,{name}\n{rows}");
        assert_lines(&content, values, rejected_lines, &[]);
    }
}

#[test]
fn a_label_ignores_the_separator_before_its_number() {
    let options = ReadOptions {
        category_labels: vec!["card_fraud=Tier 1".parse().unwrap()],
        ..create_options(&[])
    };
    let content = "device,category\nd-1,Tier-1\nd-2,tier - 1\nd-3,TIER_1\nd-4,Tier -1\n";
    let reader = open_reader(content, options).unwrap();
    let results = reader.map(|result| result.unwrap().is_ok());
    assert_eq!(Vec::from_iter(results), [true, true, true, false]);
}

#[test]
fn a_mapped_json_key_may_be_in_no_row_unless_another_key_resembles_it() {
    let content = r#"{"device":"d-1","mobile":"+442079460123","email":"a@example.com"}"#;
    let reader = open_reader(
        content,
        create_options(&["expires_at=Expiry", "phone=mobile"]),
    )
    .unwrap();
    assert!(reader.column_summary().contains(r#""Expiry" in no row"#));
    assert_refusal(content, &["phone=mobil"], r#"decision: "mobile""#);
    assert_refusal(content, &["email=contact"], r#"decision: "email""#);
    assert!(open_reader(content, create_options(&["phone=mobil", "ignore=mobile"])).is_ok());
}

#[test]
fn a_report_beside_a_damaged_row_of_another_report_is_imported() {
    let header = "device,category,notes,report_id\n";
    let rows = "d-1,other,,a\nd-2,card_fraud,x,y,,b\nd-3,other,,c\n";
    assert_lines(&format!("{header}{rows}"), &["d-1", "d-3"], &[3], &[]);
    let rows = String::from_iter((1..=5).map(|index| format!("d-{index},other,,c{index}\n")));
    let values = ["d-1", "d-2", "d-3", "d-4", "d-5"];
    for damaged in ["d-6,other,,\n", "d-6,oth"] {
        assert_lines(&format!("{header}{rows}{damaged}"), &values, &[7], &[]);
    }
    let shifted = format!("{header}{rows}d-6,other,x,y,c5\n");
    assert_lines(&shifted, &values[..4], &[6, 7], &[]);
    let lines = r#"{"report_id":"a","device":"d-1","category":"other"}
{"category":"card_fraud","device":"d-2","report_"#;
    assert_lines(lines, &["d-1"], &[2], &[]);
}

#[test]
fn rows_that_differ_only_in_an_alias_have_one_derived_id() {
    let list_ids = |rows: &str| {
        let reader = open_reader(format!("email,device\n{rows}"), create_options(&[])).unwrap();
        Vec::from_iter(reader.map(|result| result.unwrap().unwrap().report.report_id))
    };
    let alias_id = &*list_ids("payee@ya.ru,\n")[0];
    let ids = list_ids("payee@yandex.ru,\npayee@ya.ru,\npayee@yandex.com,\nother@ya.ru,\n");
    assert_eq!(ids[..3], [alias_id; 3]);
    assert_ne!(ids[3], alias_id);
    let ids = list_ids(",00008030-001A2B3C4D5E802E\n,00008030001a2b3c4d5e802e\n");
    assert_eq!(ids[0], ids[1]);
}

#[test]
fn a_report_whose_id_is_in_a_nearby_damaged_row_is_rejected() {
    let rows = "a,d-1,\"big Al,x\nb,d-2,\"called\nno answer\",x\nb,d-3,,x\nc,d-4,,x\n";
    let content = format!("report_id,device,notes,owner\n{rows}");
    assert_lines(&content, &["d-4"], &[2, 4, 5], &[]);
    let rows = "1,d-1,\n2,d-2,\n3,d-3,x,1\n4,d-4,\n";
    let content = format!("report_id,device,notes\n{rows}");
    assert_lines(&content, &["d-1", "d-2", "d-4"], &[4], &[]);
}

#[test]
fn an_id_that_keeps_its_quotes_is_rejected() {
    let rows = "\"d-1\", \"a\"\nd-2,'b'\nd-3,\"c\"\nd-4,d'\n";
    assert_lines(
        &format!("device,report_id\n{rows}"),
        &["d-3", "d-4"],
        &[2, 3],
        &[],
    );
}

#[test]
fn a_total_is_rejected_among_any_devices() {
    for label in [
        "Gesamt",
        "Summe:",
        "Total général",
        "ИТОГО",
        "合计",
        "Cyfanswm",
        "Kokku",
    ] {
        for device in ["4711", "dev1"] {
            let content = format!("case,device\nc1,{device}\n{label},12\n");
            let quote_cells = |line: &str| format!("\"{}\"\n", line.replace(',', "\",\""));
            for content in [&content, &content.lines().map(quote_cells).collect()] {
                assert_lines(content, &[device], &[3], &[]);
            }
        }
        assert_lines(
            &format!("analyst,device\nAnn,4711\n{label},12\n"),
            &["4711"],
            &[3],
            &[],
        );
        assert_lines(
            &format!("analyst,device\nAnn,kiosk\n{label},1250\n"),
            &[],
            &[2, 3],
            &[],
        );
        assert_lines(&format!("device\nd-1\n{label}\n"), &["d-1"], &[3], &[]);
        assert_lines(&format!("device\n4711\n{label} 1\n"), &["4711"], &[3], &[]);
    }
    assert_lines(
        "analyst,device\nAnn,4711\nGesamt,9423\n",
        &["4711"],
        &[3],
        &[],
    );
    for row in ["Suma,\"12\",", "Suma,12,other", "c17,12,"] {
        let content = format!("analyst,device,category\nAnn,4711,\n{row}\n");
        assert_lines(&content, &["4711", "12"], &[], &[]);
    }
    assert_lines(
        "queue,device\nCards,4711\nGeneral,4712\n",
        &["4711", "4712"],
        &[],
        &[],
    );
    assert_lines("analyst,device\nSumma,d-1\n", &["d-1"], &[], &[]);
}

#[test]
fn the_row_that_ends_the_sample_of_a_large_file_sets_no_convention() {
    let rows = String::from_iter((0..20_000).map(|index| format!("c{index:05},d-{index:05},\n")));
    // Each padding moves the end of the sample by one byte within a row.
    for padding in 1..=16 {
        let content = format!("report_id,device\n{},d-1,\n{rows}", "c".repeat(padding));
        let mut reader = open_reader(content, create_options(&[])).unwrap();
        assert_eq!(reader.next().unwrap().unwrap().err(), None, "{padding}");
    }
}

#[test]
fn a_report_whose_other_cells_are_names_of_fields_is_not_the_header() {
    let content = "email,channel,signal\na@example.com,Phone,Card\nb@example.com,Web,Velocity\n";
    let indexed = format!(",{}", content.trim().replace('\n', "\n0,"));
    for content in [content, &indexed] {
        assert_lines(content, &["a@example.com", "b@example.com"], &[], &[]);
    }
    assert_lines(
        &content.replace("a@example.com", ""),
        &["b@example.com"],
        &[2],
        &[],
    );
    // The rows have valid addresses under either header.
    let content =
        "email,source,signal\na@example.com,Email,Device\nb@example.com,c@example.com,x\n";
    assert_refusal(content, &[], "\"source\"");
    let content = "device,channel,signal\nfp_8Kq2Wd41,Phone,Card\nfp_9Lr3Xe52,Web,Velocity\n";
    assert_lines(content, &["fp_8Kq2Wd41", "fp_9Lr3Xe52"], &[], &[]);
}

#[test]
fn a_header_with_a_digit_below_a_title_is_not_a_report() {
    let content =
        "Case,Device,Network,Contact\nref,fingerprint_v2,ip,email\nc1,fp_8Kq2Wd41,,a@example.com\n";
    assert_refusal(content, &[], "the header on line 2");
    let options = create_options(&["ip=ip", "email=email"]);
    assert_eq!(mappings::read_values(content, options), ["a@example.com"]);
    // Now the title has as many known names.
    assert_refusal(
        &content.replace(",ip,", ",net,"),
        &[],
        "line 2 has only words",
    );
}

#[test]
fn a_row_with_a_phone_number_or_a_padded_number_is_not_a_total() {
    let content = "analyst,device,phone\nAnn,12345678,\nBo,1234567,+44 20 7946 0958\n";
    let reader = open_reader(content, create_options(&[])).unwrap();
    assert_eq!(
        reader
            .filter(|result| result.as_ref().unwrap().is_ok())
            .count(),
        2
    );
    assert_lines(
        "device\nPOS-1001\nATM 0042\n",
        &["POS-1001", "ATM 0042"],
        &[],
        &[],
    );
}

#[test]
fn a_marker_of_a_missing_value_or_a_spreadsheet_error_is_no_report_id() {
    for marker in ["<NA>", "(null)", "undefined", "#REF!", "#NAME?", "########"] {
        assert_lines(&format!("device,report_id\nd-1,{marker}\n"), &[], &[2], &[]);
    }
    for report_id in ["#4711", "NA-1", "null-7"] {
        assert_lines(
            &format!("device,report_id\nd-1,{report_id}\n"),
            &["d-1"],
            &[],
            &[],
        );
    }
}

#[test]
fn a_field_of_the_report_is_rejected_inside_identifiers() {
    let read_row = |entry: &str| {
        let content = format!(r#"{{"identifiers":[{{"type":"device","value":"d-1",{entry}}}]}}"#);
        let mut reader = open_ignoring_columns(content, create_options(&[])).unwrap();
        (reader.next().unwrap().unwrap().err(), reader)
    };
    let (rejections, _) = read_row(r#""expires_at":"2030-01-01""#);
    assert!(rejections.unwrap()[0].cause.starts_with("expires_at: "));
    for entry in [r#""expires_at":"""#, r#""expires_at":null"#] {
        assert_eq!(read_row(entry).0, None, "{entry}");
    }
    // An identifier's own ID is not the report's.
    let (rejections, reader) = read_row(r#""report_id":"i-1""#);
    assert_eq!(rejections, None);
    assert!((reader.column_summary()).contains("identifiers[].report_id"));
}

#[test]
fn a_value_that_is_joined_to_the_next_files_header_is_rejected() {
    let content = "email\na@example.email\nb@example.comemail\nc@example.com\n";
    assert_lines(content, &["a@example.email", "c@example.com"], &[3], &[]);
    let content = "Device\n7-Device\nd-2\u{feff}Device\nd-3Device\n";
    assert_lines(content, &["7-Device"], &[3, 4], &[]);
}

#[test]
fn a_header_without_known_names_below_a_title_stops_the_import() {
    for header in [
        "ref,fingerprint_v2",
        "REF,FINGERPRINT_V2",
        "Fall-Nr.,Gerät",
        "Column1,device_sha256",
        "\"ref\",\"fingerprint\"",
    ] {
        let content = format!("Case,Device\n{header}\nc1,fp_8Kq2Wd41\n");
        assert_refusal(&content, &[], "--header-line 2");
    }
    for rows in ["ref,terminal\nc1,4711\n", "ref,handset2\nc1,d-1\n"] {
        assert_refusal(&format!("Case,Device\n{rows}"), &[], "--header-line 2");
    }
    assert_lines("Device\nfingerprint\nd-1\n", &["d-1"], &[2], &[]);
}

#[test]
fn a_first_row_that_resembles_the_next_or_has_a_category_is_no_header() {
    for (rows, values) in [
        ("Ann,\"kiosk\",\nBo,d-1,\n", ["kiosk", "d-1"]),
        ("Ann,kiosk,other\nBo,d-1,\n", ["kiosk", "d-1"]),
        ("c-17,kiosk,\nc-18,d-1,\n", ["kiosk", "d-1"]),
        ("c1,kiosk,\nc2,d-1,\n", ["kiosk", "d-1"]),
        ("Ann,dev_9,\nBo,dev_10,\n", ["dev_9", "dev_10"]),
        ("Ann,fp_qwhz,\nBo,fp_k3x9,\n", ["fp_qwhz", "fp_k3x9"]),
        ("Ann,qwhzplmt,\nBo,k3x9q2mv,\n", ["qwhzplmt", "k3x9q2mv"]),
        ("Ann,qWHzplmt,\nBo,k-x9q2mv,\n", ["qWHzplmt", "k-x9q2mv"]),
    ] {
        assert_lines(&format!("owner,device,category\n{rows}"), &values, &[], &[]);
    }
}

#[test]
fn a_split_name_with_punctuation_is_not_a_device() {
    for name in [
        "O'Neil, Mary-Ann",
        "O’Neil,Mary-Ann",
        "van der Berg,Mary J.",
        "O'NEIL, MARY-ANN",
    ] {
        assert_lines(
            &format!("name,device,note\n{name},d-1\nAnn,d-2,\n"),
            &["d-2"],
            &[2],
            &[],
        );
    }
    assert_lines(
        "name,device\nAnn,d-1\nO'Neil, Mary-Ann\n",
        &["d-1"],
        &[3],
        &[],
    );
    for (row, device) in [
        ("\"O'Neil, Mary-Ann\",d-1,C-17", "d-1"),
        ("O'Neil,FRONT-DESK,C-17", "FRONT-DESK"),
        ("O'Neil, d-1,C-17", "d-1"),
    ] {
        assert_lines(&format!("name,device,note\n{row}\n"), &[device], &[], &[]);
    }
}

#[test]
fn a_shift_of_every_row_makes_no_other_text_the_device() {
    // Each row has two unquoted case numbers, and omits its note.
    let content = "cases,device,note\nc-1,c-2,d-1\nc-3,c-4,d-2\n";
    assert_refusal(content, &[], "decision: \"cases\"");
}

/// A shift of every row by an unquoted delimiter gives the same cells, so the header decides.
#[test]
fn a_device_may_resemble_the_id_in_the_previous_column() {
    let content = "replaces,device,note\nc-1,c-2,d-1\nc-3,c-4,d-2\n";
    assert_lines(content, &["c-2", "c-4"], &[], &[]);
    let content = "report_id,previous_device,device,customer\n1,dev-100,dev-200,C-0\n";
    assert_lines(content, &["dev-200"], &[], &[]);
    assert_lines("replaces,device,note\nd-1,d-2,lost\n", &["d-2"], &[], &[]);
    assert_lines(
        "twin,device,customer\ndev-100,dev-200,C-0\n",
        &["dev-200"],
        &[],
        &[],
    );
}

#[test]
fn a_first_host_name_or_serial_number_needs_no_digit() {
    for [first, second] in [
        ["DESKTOP-QKRTMVB", "LAPTOP-4K2J9Q1"],
        ["FVFXCDJHJCLF", "R58M123ABCD"],
    ] {
        assert_lines(
            &format!("device\n{first}\n{second}\n"),
            &[first, second],
            &[],
            &[],
        );
    }
}
