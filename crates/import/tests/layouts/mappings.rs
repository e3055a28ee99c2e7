//! A file has one mapping, or the import names the candidates and the option that chooses.

use super::*;

const PAYER: &str = "DE89370400440532013000";
const PAYEE: &str = "NL91ABNA0417164300";
const FINGERPRINT: &str = "5d1c7e90a3b24f68b0c1d2e3f4a5";

/// Returns the identifiers once the undecided columns are ignored.
#[track_caller]
pub fn read_values(content: &str, options: ReadOptions) -> Vec<String> {
    let reports = open_ignoring_columns(content, options)
        .unwrap()
        .flat_map(Result::unwrap);
    let identifiers = reports.flat_map(|parsed| parsed.report.identifiers);
    identifiers
        .map(|identifier| identifier.value().to_owned())
        .collect()
}

#[test]
fn a_second_column_of_accounts_in_any_language_needs_a_choice() {
    for name in [
        "Counterparty IBAN",
        "IBAN Zahlungsbeteiligter",
        "Tegenrekening",
        "To",
        "收款人",
    ] {
        let content = format!("Statement\n\nIBAN;{name};Balance\n{PAYER};{PAYEE};910.00\n");
        assert_refusal(&content, &[], &format!("decision: {name:?}"));
        for (mapping, expected) in [
            (&*format!("iban={name}"), PAYEE),
            ("iban=IBAN", PAYER),
            (&format!("ignore={name}"), PAYER),
        ] {
            assert_eq!(
                read_values(&content, create_options(&[mapping])),
                [expected]
            );
        }
    }
    let content = format!("IBAN,Via,To\n{PAYER},{PAYEE},{PAYEE}\n");
    assert_refusal(&content, &["ignore=Via"], "decision: \"To\"");
}

#[test]
fn a_second_column_of_any_type_needs_a_choice() {
    for content in [
        "email,fraudster\nvictim@example.org,mule@example.org\n",
        "Phone,Caller\n+44 20 7946 0123,+44 20 7946 0958\n",
        "phone,country,Anrufer\n030 123456,DE,0171 5550108\n",
        "ip,src\n198.51.100.1,198.51.100.2\n",
        "Card Number,Destination\n4111111111111111,5555555555554444\n",
        "Sort Code,Account Number,Payee Sort Code,Payee Account\n12-34-56,98765432,65-43-21,12345678\n",
        &format!("Sort Code,Account Number,To\n12-34-56,98765432,{PAYEE}\n"),
        &format!("IBAN,Gegenkonto\n{PAYER},0417164300\n"),
        &format!("device,imei\n{FINGERPRINT},356938035643809\n"),
        &format!(
            "IBAN,To\n{}{PAYER},{PAYEE}\n",
            format!("{PAYER},\n").repeat(20_000)
        ),
        &format!(r#"{{"iban":"{PAYER}","counterparty_iban":"{PAYEE}"}}"#),
        &format!(r#"{{"iban":"{PAYER}","creditor":{{"account":{{"iban":"{PAYEE}"}}}}}}"#),
    ] {
        assert_refusal(content, &[], UNDECIDED);
    }
    let content = "Sort Code,Payee Sort Code,Payee\n12-34-56,65-43-21,12345678\n";
    assert_refusal(content, &["account_number=Payee"], "\"Payee Sort Code\"");
}

#[test]
fn a_column_that_describes_an_identifier_can_be_ignored() {
    for content in [
        &*format!(
            "iban,iban_country,account_id,account_opened,payee_name\n{PAYEE},NL,12345678,2020-01-05,Bo Lind\n"
        ),
        "email,email_verified,notes\na@example.org,true,wrote to b@example.org\n",
        "phone,phone_type,customer,closed,loss\n+44 20 7946 0123,mobile,2079460958,05-01-2024,+182.40\n",
        "card,card_last4,imei\n4111111111111111,1111,356938035643809\n",
        "ip,app_version\n198.51.100.1,5.12.0.1\n",
        "device_id,device_type,device_model,transaction\nd-17,Mobile,SM-G991B,6b1d40e2-11aa-4c3e-9f10-0123456789ab\n",
    ] {
        assert_eq!(
            read_values(content, create_options(&[])).len(),
            1,
            "{content}"
        );
    }
}

#[test]
fn a_column_of_device_kinds_is_not_imported() {
    for [first, second] in [
        ["Firefox", "Android App"],
        ["Handy", "Rechner"],
        ["SM-G991B", "iPhone 13"],
        ["手机", "电脑"],
        ["MOBILE_APP", "MOBILE_WEB"],
    ] {
        for name in ["device_fingerprint", "Tunniste"] {
            let content = format!(
                "report_id,device,{name}\nc1,{first},{FINGERPRINT}\nc2,{second},{FINGERPRINT}\n"
            );
            assert_refusal(&content, &[], &format!("{name:?}"));
        }
        let content = format!("device,device_id\n{first},{FINGERPRINT}\n{second},{FINGERPRINT}\n");
        assert_refusal(&content, &[], "decision: \"device\"");
    }
    assert_refusal(
        &format!("device,fingerprint\nXQ-CT54,{FINGERPRINT}\n"),
        &[],
        UNDECIDED,
    );
}

#[test]
fn a_wrapped_or_shared_device_is_rejected() {
    for device in [
        "{fp_81aa20c4}",
        "[fp_81aa20c4]",
        "(fp_81aa20c4,)",
        "<fp_81aa20c4>",
        "{{fp_81aa20c4}}",
        "{\"fp_81aa20c4\"}",
        "{'fp_81aa20c4'}",
        "ObjectId(65a1b2c3d4e5f60718293a4b)",
        "new ObjectId(\"65a1b2c3d4e5f60718293a4b\")",
        "{\"$oid\": \"65a1b2c3d4e5f60718293a4b\"}",
        "[{\"id\":\"fp_81aa20c4\"}]",
        "ARRAY['fp_81aa20c4']",
        "List(fp_81aa20c4)",
        "DeviceId{value=fp_81aa20c4}",
        "<id>fp_81aa20c4</id>",
        "'fp_81aa20c4'::text",
        "`fp_81aa20c4`",
        "UP1A.231005.007",
        "iPhone14,2",
    ] {
        let cell = device.replace('"', "\"\"");
        assert_lines(&format!("type,value\ndevice,\"{cell}\"\n"), &[], &[2], &[]);
    }
    let uuid = "6b1d40e2-11aa-4c3e-9f10-0123456789ab";
    assert_lines(&format!("device\n{{{uuid}}}\n"), &[uuid], &[], &[]);
}

#[test]
fn a_marker_of_a_missing_reference_is_no_report_id() {
    let markers = "NONREF|NOREF|/NONREF|No reference|EREF+NOTPROVIDED|NOT ASSIGNED|TBD|keine Referenz|k.A.|Sans référence|SIN REFERENCIA|n.v.t.|б/н|???|XXXX\
        |NR|ditto|same as above|KREF+NONREF|NONREF//NONREF|/ROC/NOTPROVIDED|non communiqué|brak danych|不明|-1|00000000-0000-0000-0000-000000000000";
    for marker in markers.split('|') {
        assert_lines(
            &format!("report_id,email\n{marker},a@example.org\n"),
            &[],
            &[2],
            &[],
        );
    }
    let format_rows = |id| format!("report_id,email\n{id},a@example.org\n{id},b@example.org\n");
    for marker in [
        "EI VIITETTÄ",
        "YOK",
        "DIM CYFEIRNOD",
        "0",
        "000000",
        "99999",
    ] {
        assert_lines(&format_rows(marker), &[], &[2, 3], &[]);
    }
    for report_id in ["case-a", "NONREF-17", "1", "999", "kXqPzRtw"] {
        assert_lines(
            &format_rows(report_id),
            &["a@example.org", "b@example.org"],
            &[],
            &[],
        );
    }
}

#[test]
fn a_device_pattern_replaces_the_inferred_format() {
    for (content, pattern, expected) in [
        (
            "owner,device,case\nAnn,Front-Desk,C-17\nBo,Pixel7,C-18\n",
            ".+",
            &["Front-Desk", "Pixel7"][..],
        ),
        ("analyst,device\nAnn,471\nCyfanswm,12\n", r"\d{3}", &["471"]),
        (
            "cases,device,note\nc-1,c-2,d-1\nc-3,d-2,\n",
            r"d-\d+",
            &["d-2"],
        ),
    ] {
        let options = ReadOptions {
            device_pattern: Some(pattern.parse().unwrap()),
            ..create_options(&[])
        };
        assert_eq!(read_values(content, options), expected);
    }
}

#[test]
fn a_header_line_chooses_among_tables() {
    let content = "email\nanalyst@example.org\nmanager@example.org\n\ndevice;note\nd-1;x\n";
    assert_refusal(content, &[], "--header-line 5");
    let options = ReadOptions {
        header_line: Some(5),
        ..create_options(&[])
    };
    assert_eq!(read_values(content, options), ["d-1"]);
}

#[test]
fn a_holders_or_a_victims_column_is_not_reported() {
    const OTHER: &str = "BE68539007547034";
    let format_file = |name, second| format!("{name},IBAN\n{PAYER},{PAYEE}\n{second},{OTHER}\n");
    for content in [
        format_file("Account", PAYER),
        format_file("victim_iban", PAYEE),
    ] {
        assert_lines(&content, &[PAYEE, OTHER], &[], &[]);
    }
    for content in [format_file("Account", PAYEE), format_file("Paid to", PAYER)] {
        assert_refusal(&content, &[], UNDECIDED);
    }
}

#[test]
fn a_title_gets_no_row_from_below_the_header() {
    assert_lines(
        "Device,All\nreport_id,device\ncase-1,device-alpha\n",
        &["device-alpha"],
        &[],
        &[1],
    );
}

#[test]
fn a_statement_needs_a_choice_whatever_form_its_counterparties_have() {
    for (name, value) in [
        ("Motpart", "5839-8257466"),
        ("Vastatili", "123456-785"),
        ("Til", "1234.56.78903"),
        ("To", "12345678"),
        ("Omschrijving", &format!("/TRTP/SEPA/IBAN/{PAYEE}/BIC/X")),
    ] {
        let row = format!("{PAYER};{value}\n");
        assert_refusal(&format!("IBAN;{name}\n{row}{row}"), &[], UNDECIDED);
    }
    for content in [
        format!("IBAN,Counterparty IBAN\n{PAYER},NL91****4300\n"),
        format!("IBAN,Counterparty IBAN\n{PAYER},\n"),
        format!("IBAN,Empfänger\n{PAYER},Bo Lind {PAYEE}\n"),
        format!("IBAN,Victim paid to\n{PAYER},{PAYEE}\n"),
        format!("IBAN,Account paid\n{PAYER},0417164300\n"),
        format!("IBAN,To\n{PAYER},{PAYEE}\n{PAYER},Grocer\n{PAYER},Baker\n"),
        "ip,forwarded\n198.51.100.1,\"203.0.113.5, 198.51.100.1\"\n".to_owned(),
    ] {
        assert_refusal(&content, &[], UNDECIDED);
    }
}

#[test]
fn a_mapped_payee_leaves_no_holder_of_another_account_type() {
    let content = format!("Sort Code,Account Number,Payee IBAN\n12-34-56,98765432,{PAYEE}\n");
    let columns = [
        "iban=Payee IBAN",
        "ignore=Account Number",
        "ignore=Sort Code",
    ];
    assert_refusal(&content, &columns[..1], "the holder's account");
    assert_eq!(read_values(&content, create_options(&columns)), [PAYEE]);
}

#[test]
fn a_respelling_a_staff_address_or_an_attribute_can_be_ignored() {
    for content in [
        &*format!("iban,formatted\n{PAYEE},NL91 ABNA 0417 1643 00\n"),
        &format!("iban,BLZ,Kontonummer\n{PAYER},37040044,0532013000\n"),
        &format!("iban,payee_reference,case\n{PAYEE},20240105,202401-000123\n"),
        "email,normalized\nA@Example.org,a@example.org\n",
        "email,confirmed_by,Case Owner\na@example.org,ann@bank.example,bo@bank.example\n",
        "device_id,device_ip,device_screen,handset\nd-17,198.51.100.7,1080x2400,SM-G991B\n",
        "ip,browser\n198.51.100.7,120.0.0.0\n",
    ] {
        let values = read_values(content, create_options(&[]));
        assert_eq!(values.len(), 1, "{content}");
    }
}

#[test]
fn ordinary_device_ids_need_no_pattern() {
    for devices in [
        ["Device 1", "Device 2"],
        ["ATM 4711", "POS 123456"],
        ["TXKAB12", "Laptop01"],
        ["999", "1000"],
        ["1234567", "234567"],
        ["xvuqoeirutyalskd", "pqowieurytlaksjd"],
    ] {
        let content = format!("device\n{}\n", devices.join("\n"));
        assert_lines(&content, &devices, &[], &[]);
    }
}

#[test]
fn unlisted_text_beside_fingerprints_is_no_device() {
    for device in [
        "Ordinateur",
        r#"{"id":"fp_81aa20c4","os":"ios"}"#,
        "{fp_81aa20c4,NULL}",
        "<![CDATA[fp_81aa20c4]]>",
        "«fp_81aa20c4»",
        "fp_81aa20c4}",
        "device_id=fp_81aa20c4",
    ] {
        let content =
            format!("report_id;device\nc1;{FINGERPRINT}\nc2;{device}\nc3;356938035643809\n");
        assert_lines(&content, &[FINGERPRINT, "356938035643809"], &[3], &[]);
    }
    let content = format!("device,device_id\nTA-1234,{FINGERPRINT}\n");
    assert_refusal(&content, &[], "decision: \"device\"");
}

#[test]
fn a_java_form_address_does_not_change_the_id_of_a_row_with_an_alias() {
    let content = "email,ip\nh@me.com,198.51.100.11\nh@me.com,/198.51.100.11\n";
    let reader = open_reader(content, create_options(&[])).unwrap();
    let report_ids = Vec::from_iter(reader.map(|result| result.unwrap().unwrap().report.report_id));
    assert_eq!(report_ids[0], report_ids[1]);
}

#[test]
fn a_choice_that_changes_derived_ids_says_so() {
    let draft = mapping_files::create_draft("device,ip\nFirefox,198.51.100.1\n", &[]);
    assert!(draft.get_text().contains("other columns give new reports"));
}

#[test]
fn a_holders_column_with_the_same_name_is_not_reported() {
    const OTHER: &str = "BE68539007547034";
    let rows = format!("{PAYER},{PAYEE}\n{PAYER},{OTHER}\n");
    assert_refusal(&format!("IBAN,IBAN\n{rows}"), &[], "column 1 has one IBAN");
    let options = create_options(&["ignore=#1"]);
    assert_eq!(
        read_values(&format!("IBAN,IBAN\n{rows}"), options),
        [PAYEE, OTHER]
    );
    assert_lines(
        &format!("Own account,IBAN\n{rows}"),
        &[PAYEE, OTHER],
        &[],
        &[],
    );
}

#[test]
fn a_random_id_may_look_like_a_word() {
    let rows = String::from_iter(('a'..='z').map(|letter| format!("Ann,K7{letter}x9Qe2\n")));
    let content = format!("analyst,device\n{rows}Ann,Kxaebode\nAnn,K7ax9Qe3\n");
    assert_eq!(read_values(&content, create_options(&[])).len(), 28);
}

#[test]
fn a_direction_mark_may_precede_an_amounts_sign() {
    assert_lines(
        "device,amount,currency\nd-1,\u{200e}+182.40,ILS\n",
        &["d-1"],
        &[],
        &[],
    );
}

#[test]
fn an_unlisted_word_is_a_device_unless_it_recurs() {
    assert_lines("report_id,device\ncase-1,first\n", &["first"], &[], &[]);
    let content = "report_id,device\n1,Puhelin\n2,Tietokone\n3,Puhelin\n4,Puhelin\n";
    assert_refusal(content, &[], "words or model names");
}

#[test]
#[should_panic(expected = "the row has only words")]
fn known_issue_a_list_of_devices_that_are_all_words_needs_a_pattern() {
    let devices = ["deviceA", "deviceB"];
    assert_lines("device\ndeviceA\ndeviceB\n", &devices, &[], &[]);
}
