//! A mapping file gives the right values, and a draft of one gives none until it is edited.

use std::path::Path;

use nilhaven_api::ValidReport;
use nilhaven_import::MappingDraft;

use super::*;

#[track_caller]
pub fn create_mapped_options(mapping: &str) -> ReadOptions {
    let mut options = create_options(&[]);
    options.apply_mapping(mapping).unwrap();
    options
}

#[track_caller]
pub fn create_draft(content: &str, columns: &[&str]) -> Box<MappingDraft> {
    match open_reader(content, create_options(columns)).err() {
        Some(ImportError::UndecidedColumns(draft)) => draft,
        other => panic!("{content}\n{other:?}"),
    }
}

/// Returns each report, or the cause of its first row. `entries` are those under `[columns]`.
#[track_caller]
fn read_mapped(content: &str, entries: &str) -> Vec<Result<ValidReport, String>> {
    let options = ReadOptions {
        country: Some("GB".to_owned()),
        ..create_mapped_options(&format!("[columns]\n{entries}"))
    };
    let results = open_reader(content, options).unwrap().map(Result::unwrap);
    Vec::from_iter(
        results.map(|result| {
            (result.map(|parsed| parsed.report)).map_err(|rows| rows[0].cause.clone())
        }),
    )
}

/// `expected` has each report's first identifier, or the start of its cause.
#[track_caller]
pub fn assert_mapped(content: &str, entries: &str, expected: &[&str]) {
    let results = read_mapped(content, entries);
    assert_eq!(results.len(), expected.len(), "{content}");
    for (result, expected) in results.iter().zip(expected) {
        match result {
            Ok(report) => assert_eq!(report.identifiers[0].value(), *expected),
            Err(cause) => assert!(cause.starts_with(expected), "{cause}"),
        }
    }
}

#[test]
fn a_filter_keeps_only_the_listed_values() {
    let csv =
        "email,status\na@example.org,Confirmed\nb@example.org,false positive\nc@example.org,\n";
    assert_mapped(csv, "status = { keep = ['confirmed'] }", &["a@example.org"]);
    assert_mapped(csv, "status = { keep = [''] }", &["c@example.org"]);
    let json = r#"{"email":"a@example.org","flags":{"to_ids":[true]}}
{"email":"b@example.org","flags":{"to_ids":false}}
{"email":"c@example.org"}
{"email":"d@example.org","flags":{"to_ids":[true,false]}}"#;
    assert_mapped(
        json,
        "'flags.to_ids' = { keep = [true] }",
        &["a@example.org", "keep: "],
    );

    let options = create_mapped_options("columns.status = { keep = ['confirmed'] }");
    let reader = open_reader(csv, options).unwrap();
    assert_eq!(reader.skipped_rows().filtered_rows, 2);
    assert!(
        reader
            .column_summary()
            .contains(r#"skips ["false positive"]"#)
    );
    let options = create_mapped_options("columns.status = { keep = ['confirmd'] }");
    let error = open_reader(csv, options).err().unwrap();
    assert!(error.to_string().contains("keeps no row"));
}

#[test]
fn a_damaged_row_is_rejected_whatever_its_filter_says() {
    let csv = "email,note,status\na@example.org,x,1\nb@example.org,Lind,Bo,1\n";
    assert_mapped(
        csv,
        "status = { keep = [1] }",
        &["a@example.org", "the row has 4 cells"],
    );
}

#[test]
fn columns_combine_into_one_identifier() {
    let csv = "code,phone\n+44,07400 120601\n91,7400120602\n001,2025550177\n91,+447400120603\n91,917400120604\nIN,7400120605\n";
    let expected = [
        "+447400120601",
        "+917400120602",
        "+12025550177",
        "+447400120603",
        "+917400120604",
        "calling_code: ",
    ];
    assert_mapped(csv, "code = 'calling_code'", &expected);
    assert_mapped(
        r#"{"code":91,"phone":"7400120602"}"#,
        "code = 'calling_code'",
        &["+917400120602"],
    );
    let csv = "code,phone\nGB,7400120611\nIndia,7400120612\n";
    let entry = "code = { field = 'country', values = { india = 'IN' } }";
    assert_mapped(csv, entry, &["+447400120611", "+917400120612"]);
    let csv = "sort_code,account_number,roll\n40-99-17,21390048,A48120937-7\n20-45-77,48120937,\n";
    assert_mapped(
        csv,
        "roll = 'roll_number'",
        &["409917 21390048 roll A481209377", "204577 48120937"],
    );
    let entry = "Conta = { field = 'br_account', join = ['ISPB', 'Agencia', 'Conta'] }";
    let csv = "Conta,Agencia,ISPB\n48211-7,0123,00000000\n48211-7,,00000000\n";
    assert_mapped(
        csv,
        entry,
        &["00000000 0123 482117", "join: \"Agencia\" is empty"],
    );
    let json = r#"{"Conta":"48211-7","Agencia":123,"ISPB":"00000000"}"#;
    assert_mapped(json, entry, &["00000000 0123 482117"]);
}

#[test]
fn a_qualifier_in_an_array_applies_to_its_own_object() {
    let json = r#"{"country":"IN","email":"a@example.org","parties":[
        {"role":"victim","phones":[{"number":"7400120601"}]},
        {"phones":[{"code":"44","number":"7400120602"},{"number":"7400120603"}]}],
        "indicators":[{"kind":"ip","text":"198.51.100.7"},{"kind":"device","text":"d-17"}]}"#;
    let entries = "'parties.role' = 'identifier_role'\n'parties.phones.code' = 'calling_code'\n'parties.phones.number' = 'phone'\n'indicators.kind' = 'type'\n'indicators.text' = 'value'";
    let report = read_mapped(&json.replace('\n', ""), entries)
        .remove(0)
        .unwrap();
    let values = Vec::from_iter(
        report
            .iter_all_identifiers()
            .map(|identifier| identifier.value()),
    );
    let suspects = [
        "+447400120602",
        "+917400120603",
        "a@example.org",
        "d-17",
        "198.51.100.7",
    ];
    assert_eq!(
        (&values[..5], &values[5..], report.victims.len()),
        (&suspects[..], &["+917400120601"][..], 1)
    );
}

fn parse_time_ms(text: &str) -> i64 {
    text.parse::<jiff::Timestamp>().unwrap().as_millisecond()
}

#[test]
fn a_column_gives_the_time_zone_of_its_row() {
    let rows = ["PST", "Asia/Tokyo", "CST", ""]
        .map(|zone| format!("a@example.org,2024-01-05,20:30:00,{zone}\n"));
    let entries = "Date = { field = 'confirmed_at', join = ['Date', 'Time'] }\nZone = { field = 'time_zone', values = { PST = '-08:00' } }";
    let results = read_mapped(&format!("email,Date,Time,Zone\n{}", rows.concat()), entries);
    for (result, expected) in results
        .iter()
        .zip(["2024-01-06T04:30:00Z", "2024-01-05T11:30:00Z"])
    {
        assert_eq!(
            result.as_ref().unwrap().confirmed_at_ms,
            parse_time_ms(expected)
        );
    }
    assert!(
        results[2]
            .as_ref()
            .is_err_and(|cause| cause.contains("several meanings"))
    );
    assert!(
        results[3]
            .as_ref()
            .is_err_and(|cause| cause.contains("--time-zone"))
    );
}

#[test]
fn a_time_zone_in_a_name_or_a_title_must_be_confirmed() {
    for (title, name) in [
        ("", "Date (UTC+09:00)"),
        ("", "closed_jst"),
        ("", "Local time"),
        ("Time zone: Asia/Tokyo\n", "Date"),
    ] {
        let content = format!("{title}email,{name}\na@example.org,2024-01-05 20:30:00\n");
        let column = format!("confirmed_at={name}");
        let text = create_draft(&content, &[&column]).get_text().to_owned();
        assert!(
            create_options(&[])
                .apply_mapping(&text)
                .unwrap_err()
                .contains("undecided: time_zone")
        );
        let options =
            create_mapped_options(&text.replace("time_zone = \"?\"", "time_zone = \"+09:00\""));
        let parsed = open_reader(&content, options)
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
            .unwrap();
        assert_eq!(
            parsed.report.confirmed_at_ms,
            parse_time_ms("2024-01-05T11:30:00Z")
        );
        assert!(
            open_reader(
                content.replace(":00\n", ":00+09:00\n"),
                create_options(&[&column])
            )
            .is_ok()
        );
    }
    let content = "email,Created (UTC)\na@example.org,2024-01-05 20:30:00\n";
    assert!(open_reader(content, create_options(&["confirmed_at=Created (UTC)"])).is_ok());
}

#[test]
fn a_draft_decides_nothing_that_may_be_wrong() {
    let dispute = r#"{"object":"dispute","amount":12550,"currency":"usd","email":"a@example.org"}"#;
    let statement = "IBAN;Gegenkonto\nDE89370400440532013000;NL91ABNA0417164300\n";
    for (content, expected) in [
        (dispute, r#""amount", "object""#),
        (statement, r#""Gegenkonto", "IBAN""#),
    ] {
        let error = create_options(&[]).apply_mapping(create_draft(content, &[]).get_text());
        assert!(
            error
                .unwrap_err()
                .starts_with(&format!("undecided: {expected};"))
        );
    }
    let report = read_mapped(dispute, "object = 'ignore'\namount = 'amount_minor'").remove(0);
    assert_eq!(report.unwrap().amount_minor, Some(12_550));
}

#[test]
fn a_draft_has_the_columns_of_a_table_without_a_known_name() {
    let mapped = |content: &str, name: &str| {
        let text = create_draft(content, &[]).get_text().to_owned();
        let text = text.replace(
            &format!("{name:?} = \"?\""),
            &format!("{name:?} = \"email\""),
        );
        mappings::read_values(
            content,
            create_mapped_options(&text.replace("= \"?\"", "= \"ignore\"")),
        )
    };
    for (content, name) in [
        ("\"a@example.org\",\"12\"\n\"b@example.org\",\"1\"\n", "#1"),
        ("email,a@example.org\nemail,b@example.org\n", "#2"),
        (
            "Export;;\nType;All;\n\nArt;Adresse \"neu\";Betrag\nCard;a@example.org;12,50\nPhone;b@example.org;7,00\n",
            "Adresse \"neu\"",
        ),
        ("Kontakt\na@example.org\nb@example.org\n", "Kontakt"),
        (
            "Von\tVon\tArt\nx@example.org\ta@example.org\t1\ny@example.org\tb@example.org\t2\n",
            "#2",
        ),
    ] {
        assert_eq!(mapped(content, name), ["a@example.org", "b@example.org"]);
    }
    assert_refusal(
        "a@example.org,12\nb@example.org,1\n",
        &["email=a@example.org"],
        "no header",
    );
    assert_refusal(
        "kiosk,lost\nd-17,found\n",
        &["device=#1", "ignore=#2"],
        "it may be data",
    );
}

#[test]
fn a_draft_leaves_a_harmless_column_to_be_checked_in_a_later_file() {
    let format_file =
        |payee, status| format!("email,payee,status,channel\na@example.org,{payee},{status},web\n");
    let mapping = create_draft(&format_file("Bo", "confirmed"), &[])
        .get_text()
        .replace("= \"?\"", "= \"ignore\"");
    let is_read = |payee, status| {
        open_reader(format_file(payee, status), create_mapped_options(&mapping)).is_ok()
    };
    assert!(is_read("Bo", "confirmed"));
    assert!(!is_read("Bo", "cleared") && !is_read("b@example.org", "confirmed"));
}

#[test]
fn a_header_of_two_rows_needs_a_decision() {
    for (header, expected) in [
        ("Payer,,Payee,\nName,Email,Name,Email", &["#2", "#4"]),
        (
            "Victim,Victim,Suspect,Suspect\nName,Email,Note,Email address",
            &["Email", "Email address"],
        ),
    ] {
        let draft = create_draft(
            &format!("{header}\nAl,a@example.org,Bo,b@example.org\n"),
            &[],
        );
        assert_eq!(draft.list_undecided_columns(), expected);
    }
}

#[test]
fn a_mapping_file_hides_no_column_that_it_does_not_list() {
    let options = create_mapped_options("columns.Backup = 'email'");
    let error = open_reader("email,Backup\na@example.org,b@example.org\n", options).err();
    assert!(error.unwrap().to_string().contains("decision: \"email\""));
}

#[test]
fn a_mistake_in_a_mapping_is_named() {
    for (mapping, expected) in [
        ("columns.a = 'emial'", "unknown field \"emial\""),
        ("timezone = 'UTC'", "unknown field `timezone`"),
        ("[columns]\ntime_zone = 'UTC'", "above [columns]"),
        ("time_zone = 'PST'", "several meanings"),
        ("columns.payee.iban = 'iban'", "in quotes"),
        ("columns.a = { skip = ['x'] }", "`keep`"),
        (
            "columns.a = { field = 'iban', join = ['b'] }",
            "including \"a\"",
        ),
        ("[columns]\nrow_key = ['a']", "above [columns]"),
    ] {
        let error = create_options(&[]).apply_mapping(mapping).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_draft_replaces_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let [input, first, second] = ["a.csv", "a.csv.mapping.toml", "a.csv.mapping-2.toml"]
        .map(|name| directory.path().join(name));
    let draft = create_draft("email,status\na@example.org,open\n", &[]);
    let save = |input: &Path| {
        let advice = draft.save_and_advise(input, None);
        let path = advice
            .split("--mapping ")
            .nth(1)
            .unwrap()
            .split(' ')
            .next()
            .unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), draft.get_text());
        Path::new(path).to_owned()
    };
    assert_eq!([save(&input), save(&input)], [first.clone(), first.clone()]);
    fs::write(&first, "edited").unwrap();
    assert_eq!(save(&input), second);
    assert_eq!(fs::read_to_string(&first).unwrap(), "edited");
    // No user can create a file there, as in a read-only directory.
    fs::remove_file(save(&first.join("b.csv"))).unwrap();
}

#[test]
fn an_order_may_have_its_total_in_one_row() {
    let content = "Name,Email,Currency,Total,Lineitem name\n#1001,a@example.org,USD,120.00,Gift card\n#1001,a@example.org,,,Cable\n#1002,b@example.org,USD,1,Cable\n#1002,b@example.org,,,Cable\n#1002,b@example.org,USD,2,Cable\n";
    let results = read_mapped(content, "Name = 'report_id'\nTotal = 'amount'");
    assert_eq!(results[0].as_ref().unwrap().amount_minor, Some(12_000));
    assert!(
        results[1]
            .as_ref()
            .is_err_and(|cause| cause.contains("differ"))
    );
}

#[test]
fn a_comment_may_be_empty() {
    let content = "# Addresses\n# IP\tcount\n#\n198.51.100.71\t9\n####\n";
    assert_lines(content, &["198.51.100.71"], &[], &[1, 3, 5]);
}

/// Release 0.7.0 derived this ID with `--column` and `--time-zone`.
#[test]
fn a_mapping_gives_the_derived_id_of_the_same_options() {
    let content = "Payee,When,channel\nP.1+x@gmail.com,2024-01-05 10:30:00,web\n";
    let mapping = "time_zone = 'Asia/Tokyo'\ncolumns = { Payee = 'email', When = 'confirmed_at', channel = 'ignore' }";
    let mut reader = open_reader(content, create_mapped_options(mapping)).unwrap();
    let report = reader.next().unwrap().unwrap().unwrap().report;
    assert_eq!(report.report_id, "import-924e2cb6b4dc65577dce4c94ead337fb");
}
