//! Rows that change what other rows mean, and stops that must name their remedy.

use super::{
    mapping_files::{assert_mapped, create_draft, create_mapped_options},
    *,
};

#[test]
fn a_second_header_row_above_or_below_needs_a_decision() {
    let rows = "a@example.org,b@example.org\nc@example.org,d@example.org\n";
    let draft = create_draft(&format!("email,email\nPayer,Payee\n{rows}"), &[]);
    assert_eq!(draft.list_undecided_columns(), ["#1", "#2"]);
    let content = "Victim,Suspect\nemail,phone\na@example.org,+447400120601\n";
    let draft = create_draft(content, &[]);
    assert_eq!(draft.list_undecided_columns(), ["email", "phone"]);
    for title in [
        "Victim,,Suspect,\n,,,",
        "Victim 1,,Mule (1),",
        "Victim:,,Suspect:,",
    ] {
        let content = format!("{title}\nname,email,city,phone\nA,a@example.org,B,+447400120601\n");
        assert_eq!(
            create_draft(&content, &[]).list_undecided_columns(),
            ["email", "phone"]
        );
    }
    assert_refusal(
        "email,Amount (¢)\na@example.org,1250\n",
        &[],
        "another unit",
    );
    let content = "email,amount,currency\n,(pence),\na@example.org,1250,GBP\n";
    let draft = create_draft(content, &[]);
    assert_eq!(draft.list_undecided_columns(), ["email", "amount"]);
    let entries = "email = 'email'\namount = 'amount_minor'";
    assert_mapped(content, entries, &["the row has no", "a@example.org"]);
}

#[test]
fn a_second_section_stops_the_import() {
    let create_content = |middle: &str| {
        format!("Mules, page 1\nname,email\nA,a@example.org\n{middle}B,b@example.org\n")
    };
    for (middle, line) in [
        ("\nCleared after review\nname,email\n", 5),
        ("Victims (1),\nname,email\n", 4),
        (",\nFalse positives,\n", 5),
    ] {
        let expected = format!("line {line} may be the title of another section");
        assert_refusal(&create_content(middle), &[], &expected);
    }
    for middle in ["\nMules\nname,email\n", "\nPage 2\nname,email\n"] {
        assert!(open_reader(create_content(middle), create_options(&[])).is_ok());
    }
}

#[test]
fn a_filter_does_not_drop_the_rows_of_a_report_that_omit_its_status() {
    let entries = "status = { keep = ['confirmed'] }";
    let csv = "report_id,email,status
1,a@example.org,confirmed
1,b@example.org,
2,c@example.org,cleared
2,d@example.org,
3,e@example.org,
3,f@example.org,confirmed
4,g@example.org,confirmed
4,h@example.org,cleared
5,i@example.org,
";
    let expected = [
        "line 3 of the same report",
        "keep: the filter's cell",
        "g@example.org",
    ];
    assert_mapped(csv, entries, &expected);
    let json = r#"{"report_id":"1","email":"a@example.org"}
{"report_id":"1","email":"b@example.org","status":"confirmed"}"#;
    assert_mapped(json, entries, &["keep: the filter's cell"]);
    let merged_cells = "report_id,email,status\n1,a@example.org,confirmed\n,b@example.org,\n";
    let expected = ["the report may include an adjacent row", "report_id: "];
    assert_mapped(merged_cells, entries, &expected);
}

#[test]
fn a_filter_sees_the_elements_that_lack_its_key() {
    let json =
        r#"{"identifiers":[{"email":"a@example.org","status":"x"},{"email":"b@example.org"}]}"#;
    for value in ["x", ""] {
        let entries = format!("'identifiers[].status' = {{ keep = ['{value}'] }}");
        let cause = r#"keep: "identifiers[].status" has several values in this row, and only some are listed; to choose"#;
        assert_mapped(json, &entries, &[cause]);
    }
}

#[test]
fn a_file_in_another_encoding_is_told_to_name_it() {
    for (content, mapping) in [
        (&b"email,R\xe9f\na@example.org,1\n"[..], ""),
        (b"email,statut\na@example.org,av\xe9r\xe9\n", ""),
        (
            b"email,statut\na@example.org,av\xe9r\xe9\nb@example.org,oui\n",
            "columns.statut = { keep = ['avéré', 'oui'] }",
        ),
        (
            b"email;amount;currency\na@example.org;1\xa0250,50;EUR\n",
            "",
        ),
    ] {
        let message = match open_reader(content, create_mapped_options(mapping)) {
            Ok(mut reader) => reader.next().unwrap().unwrap().err().unwrap()[0].to_string(),
            Err(error) => error.to_string(),
        };
        assert!(message.contains("--encoding"), "{message}");
    }
}

#[test]
fn a_mapping_from_a_windows_editor_is_read_or_told_its_encoding() {
    let text = "\u{feff}[columns]\r\n'Währung' = 'Ignore'\r\n";
    let load_mapping = |bytes: &[u8]| {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, bytes).unwrap();
        let mut options = ReadOptions::default();
        options.load_mapping(file.path()).map(|()| options.columns)
    };
    let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [text.as_bytes(), &utf16] {
        let expected = ["ignore=Währung".parse().unwrap()];
        assert_eq!(load_mapping(bytes).unwrap(), expected);
    }
    let error = load_mapping(b"columns.'W\xe4hrung' = 'ignore'").unwrap_err();
    assert!(error.to_string().contains("save it in that encoding"));
}

#[test]
fn a_stop_or_a_rejection_names_its_remedy() {
    assert_refusal("kqzvhwmrtplx\nd-A81kq0\n", &[], "set has_header = false");
    assert_refusal("{\r\n  \"data\": []\r\n}\r\n", &[], "jq -c");
    for (content, advice) in [
        ("type,value\nip-dst,8.8.4.4\n", "a mapping's values"),
        ("email,amount,currency\na@example.org,1.50,840\n", "840 = "),
        ("email,name,\na@example.org,A,x\n", "name the header's last"),
    ] {
        let mut reader = open_reader(content, create_options(&[])).unwrap();
        let rejections = reader.next().unwrap().unwrap().err().unwrap();
        assert!(rejections[0].cause.contains(advice), "{rejections:?}");
    }
}

#[test]
fn a_draft_asks_for_the_zone_of_local_times_and_suggests_no_other_identifier() {
    let content = "Chave Pix,Payee VPA,Account No,Country Code,Party role,Hora
a@example.org,a@okbank,34961282747199,91,Payer,25/11/2024 22:30
";
    let draft = create_draft(content, &[]);
    for expected in [
        "\ntime_zone = \"?\"",
        r#""Chave Pix" = "?"  # perhaps "pix""#,
        r#""Payee VPA" = "?"  # perhaps "upi""#,
        r#""Account No" = "?"  # perhaps "account_number""#,
        r#""Country Code" = "?"  # perhaps "calling_code""#,
        r#""Party role" = "?"  # perhaps { field = "identifier_role""#,
    ] {
        assert!(draft.get_text().contains(expected), "{expected}");
    }
}
