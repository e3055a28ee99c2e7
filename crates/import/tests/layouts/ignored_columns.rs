//! No column that the result depends on is ignored, wherever in the file it shows that.

use nilhaven_import::IdentifierReader;

use super::{mappings::read_values, *};

const OWN_IBAN: &str = "DE89370400440532013000";
const MULE_IBAN: &str = "NL91ABNA0417164300";

/// Returns the error with which a screening of `content` stops, or an empty text.
fn check_screening(content: &str, columns: &[&str]) -> String {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, content).unwrap();
    let options = ReadOptions {
        country: Some("FR".to_owned()),
        ..create_options(columns)
    };
    let error = IdentifierReader::open(file.path(), options).err();
    error.map(|error| error.to_string()).unwrap_or_default()
}

fn format_iban(number: u64) -> String {
    let account = format!("37040044{number:010}");
    let remainder = format!("{account}131400").parse::<u128>().unwrap() % 97;
    format!("DE{:02}{account}", 98 - remainder)
}

/// Checks that both commands stop at the column `name` of `content`.
#[track_caller]
fn assert_undecided(content: &str, name: &str) {
    let expected = format!("{name:?}");
    assert_refusal(content, &[], &expected);
    let error = check_screening(content, &[]);
    assert!(
        error.contains(UNDECIDED) && error.contains(&expected),
        "{name}: {error}"
    );
}

#[test]
fn a_status_a_flag_or_a_code_is_never_harmless() {
    for (name, value) in [
        ("status", "open"),
        ("to_ids", "0"),
        ("Financial Status", "paid"),
        ("false_positive", ""),
        ("dial_code", "+91"),
        ("country_code", "IN"),
        ("roll_number", "A481"),
        ("timezone", "PST"),
        ("type", "victim"),
        ("status.name", "Cleared"),
        ("Customer?", "1"),
        ("customer", "yes"),
        ("closed_at", "2024-01-05"),
        ("%", "5"),
        ("key_type", "PHONE"),
        ("value", "12.50"),
        ("registration", "612 345 678"),
        ("other", "612345678"),
        ("Account", OWN_IBAN),
    ] {
        assert_undecided(&format!("email,{name}\na@example.org,{value}\n"), name);
        assert_undecided(
            &format!(r#"{{"email":"a@example.org","{name}":"{value}"}}"#),
            name,
        );
    }
    assert_undecided("email,,note\na@example.org,1,x\n", "#2");
    assert_undecided("email,country,Country\na@example.org,GB,IN\n", "Country");
    assert_undecided("email,country,country\na@example.org,GB,IN\n", "#3");
    assert_undecided(
        r#"{"email":"a@example.org","status":{"name":"Cleared"}}"#,
        "status.name",
    );
    assert_undecided(r#"{"device":{"id":"d-1","os":"ios"}}"#, "device.id");
}

#[test]
fn a_status_needs_no_option_only_if_it_affirms_every_report() {
    for (name, value) in [
        ("Status", "Confirmed"),
        ("to_ids", "1"),
        ("Financial Status", "voided"),
    ] {
        let content =
            format!("report_id,email,{name}\nc-1,a@example.org,{value}\nc-1,b@example.org,\n");
        assert!(open_reader(&content, create_options(&[])).is_ok());
        for other in ["", "NULL", "not confirmed", "confirmed?"] {
            assert_undecided(&format!("{content}c-2,c@example.org,{other}\n"), name);
        }
    }
    assert_refusal(
        "email,Case ID\na@example.org,c-1\n",
        &[],
        "it may be the report_id",
    );
}

#[test]
fn a_name_or_a_note_needs_no_option() {
    let content = ",Customer ID,First Name,payee_name,E-Mail,Notes,Reviewed by,balance,created_at,City\n\
        0,100000017,Ann,Bar @ Home,a@example.org,wrote to b@example.org,bo@bank.example,+12345678.90,2024-01-05 10:30:00,Leeds\n";
    assert_eq!(
        open_reader(content, create_options(&[])).unwrap().count(),
        1
    );
    assert_eq!(check_screening(content, &[]), "");
    let content = format!("IBAN,victim_iban\n{MULE_IBAN},{OWN_IBAN}\n");
    assert!(open_reader(&content, create_options(&[])).is_ok());
    assert!(check_screening(&content, &[]).contains("\"victim_iban\""));
}

#[test]
fn one_identifier_in_any_row_of_a_harmless_column_needs_a_decision() {
    let rows =
        Vec::from_iter((1..6_000).map(|index| [format_iban(index), format!("Shop {index}")]));
    for (name, value) in [
        ("payee", MULE_IBAN),
        ("payee", "mule@example.org"),
        ("payee", "06 12 34 56 78"),
        ("payee", "12345678"),
        ("name", "Bo Lind <b@example.org>"),
        ("customer_id", "+33612345678"),
        ("note", "mule@example.org"),
        ("note", "198.51.100.7"),
        ("comment", "closed as a False Positive"),
        ("description", &format!("paid to {MULE_IBAN}")),
    ] {
        let last_row = [OWN_IBAN.to_owned(), value.to_owned()];
        let list_rows = || rows.iter().chain([&last_row]);
        let csv = format!("iban,{name}\n")
            + &String::from_iter(list_rows().map(|row| row.join(",") + "\n"));
        let json = String::from_iter(
            list_rows()
                .map(|[own, other]| format!("{{\"iban\":\"{own}\",\"{name}\":\"{other}\"}}\n")),
        );
        for content in [csv, json] {
            assert_undecided(&content, name);
            assert_eq!(
                check_screening(
                    &content
                        .replace(&format!(",{value}\n"), ",x\n")
                        .replace(&format!(":\"{value}\""), ":\"x\""),
                    &[]
                ),
                ""
            );
        }
    }
}

#[test]
fn a_later_header_brings_no_undecided_column() {
    assert_refusal(
        "email,note\na@example.org,x\nemail,status\nb@example.org,cleared\n",
        &[],
        "line 3 is a header",
    );
}

#[test]
fn a_second_column_is_found_in_any_form_and_beside_any_layout() {
    for content in [
        "phone,mobile\n01.23.45.67.89,06.12.34.56.78\n",
        "phone,country,second\n01.23.45.67.89,FR,06.12.34.56.78\n",
        "email,others\na@example.org,b@example.org|c@example.org\n",
        "email,others\na@example.org,b@example.org c@example.org\n",
        "email,others\na@example.org,\"['b@example.org', 'c@example.org']\"\n",
        r#"{"email":"a@example.org","other":"b\u0040example.org"}"#,
        &format!("type,value,payout\niban,{OWN_IBAN},{MULE_IBAN}\n"),
        &format!(
            r#"{{"identifiers":[{{"type":"iban","value":"{OWN_IBAN}"}}],"payout":"{MULE_IBAN}"}}"#
        ),
        &format!(r#"{{"iban":"{OWN_IBAN}","a":{{"b":{{"c":{{"d":[{{"e":"{MULE_IBAN}"}}]}}}}}}}}"#),
        "email,CPF/CNPJ\na@example.org,271.630.458-08\n",
        &format!("IBAN,Payee phone\n{OWN_IBAN},+44 20 7946 0123\n"),
    ] {
        assert_refusal(content, &[], UNDECIDED);
        assert!(
            check_screening(content, &[]).contains(UNDECIDED),
            "{content}"
        );
    }
    let content = format!("IBAN,Payee phone\n{OWN_IBAN},+44 20 7946 0123\n");
    assert_refusal(&content, &["phone=Payee phone"], "the holder's account");
}

#[test]
fn a_screening_ignores_no_kind_of_identifier_unasked() {
    for (name, values, field) in [
        ("payout", &[MULE_IBAN][..], "iban"),
        ("Mobile", &["06 12 34 56 78"], "phone"),
        ("Documento", &["27163045808"], "cpf"),
        ("CPF/CNPJ", &["271.630.458-08", "58.301.742/0001-37"], "pix"),
        ("Credit card no", &["4111 1111 1111 1111"], "card"),
        ("VPA", &["payee.17@okbank"], "upi"),
        ("last_login_ip", &["198.51.100.7"], "ip"),
        ("Backup Email", &["b@example.org"], "email"),
    ] {
        let rows = String::from_iter(
            values
                .iter()
                .map(|value| format!("a@example.org,{value}\n")),
        );
        let (content, primary) = (format!("Primary,{name}\n{rows}"), "email=Primary");
        let error = check_screening(&content, &[primary]);
        assert!(
            error.contains(&format!("decision: {name:?}")),
            "{content}{error}"
        );
        for mapping in [format!("{field}={name}"), format!("ignore={name}")] {
            assert_eq!(check_screening(&content, &[primary, &mapping]), "");
        }
        if !["CPF/CNPJ", "VPA"].contains(&name) {
            assert_eq!(read_values(&content, create_options(&[primary])).len(), 1);
        }
    }
}

#[test]
fn a_mapping_hides_no_other_column_from_a_screening() {
    let content = format!(
        "iban,payee_iban,saved_iban\n{OWN_IBAN},{},{MULE_IBAN}\n",
        format_iban(1)
    );
    let columns = ["iban=payee_iban", "iban=iban", "ignore=saved_iban"];
    assert!(check_screening(&content, &columns[..2]).contains("\"saved_iban\""));
    assert_eq!(check_screening(&content, &columns), "");
    for (field, values) in [
        ("email", "a@example.org,b@example.org"),
        ("device", "d-1,d-2"),
    ] {
        let (content, mapping) = (format!("{field},home\n{values}\n"), format!("{field}=home"));
        assert!(check_screening(&content, &[&mapping]).contains(&format!("decision: {field:?}")));
        assert_eq!(read_values(&content, create_options(&[&mapping])).len(), 1);
    }
}

#[test]
fn a_screening_stops_at_an_identifier_in_any_layout() {
    for (name, value) in [
        ("other", "06 12 34 56 78"),
        ("contact_number", "0612345678"),
        ("payment_method", "4111 1111 1111 1111"),
        ("mac_address", "00:1A:2B:3C:4D:5E"),
        ("bank_details", "12-34-56 98765432"),
        ("payee_account", "12345698765432"),
        ("payee", &format!("Bo Lind {MULE_IBAN}")),
        ("to", "Bo Lind <b@example.org>"),
        ("pay_to", "bo.lind@okaxis"),
    ] {
        assert_undecided(&format!("device,{name}\nd-1,{value}\n"), name);
    }
}

#[test]
fn a_screening_checks_nested_keys() {
    let element =
        format!(r#"{{"identifiers":[{{"type":"device","value":"d-1","payout":"{MULE_IBAN}"}}]}}"#);
    assert!(check_screening(&element, &[]).contains("\"identifiers[].payout\""));
    for mapping in ["iban=identifiers[].payout", "ignore=identifiers[].payout"] {
        assert_eq!(check_screening(&element, &[mapping]), "");
    }
    assert_eq!(read_values(&element, create_options(&[])), ["d-1"]);
    let options = create_options(&["iban=identifiers[].payout"]);
    assert_eq!(read_values(&element, options), [MULE_IBAN, "d-1"]);

    let keys = format!(r#"{{"device":"d-1","payees":{{"{MULE_IBAN}":"Bo"}}}}"#);
    assert!(check_screening(&keys, &[]).contains(UNDECIDED));
    assert_eq!(check_screening(&keys, &["ignore=payees"]), "");
}

#[test]
fn an_object_at_a_mapped_path_is_invalid() {
    let content = format!(r#"{{"device":"d-1","payee":{{"iban":{{"value":"{MULE_IBAN}"}}}}}}"#);
    let mut reader = open_reader(content, create_options(&["iban=payee.iban"])).unwrap();
    let rejections = reader.next().unwrap().unwrap().err().unwrap();
    assert!(rejections[0].cause.starts_with("iban: expected a string"));
}

#[test]
fn attributes_of_a_case_can_be_ignored() {
    for (identifier, name, value) in [
        ("email,a@example.org", "owner", "ann@bank.example"),
        ("email,a@example.org", "source_email", "ann@bank.example"),
        ("phone,+33123456789", "customer_number", "0612345678"),
        ("ip,198.51.100.1", "app", "5.12.3.1"),
        (
            &format!("iban,{MULE_IBAN}"),
            "beneficiary_ref_no",
            "4812093755",
        ),
    ] {
        let content = format!("type,value,country,{name}\n{identifier},FR,{value}\n");
        assert_eq!(read_values(&content, create_options(&[])).len(), 1);
    }
    let content = format!("iban,beneficiary_bank_lei\n{MULE_IBAN},5493001KJTIIGC8Y1R12\n");
    assert_lines(&content, &[MULE_IBAN], &[], &[]);
    let content = "type,value,payee\nemail,a@example.org,b@example.org\n";
    assert_refusal(content, &[], "decision: \"payee\"");
}

#[test]
fn a_mapped_key_is_read_at_any_depth() {
    let content = format!(
        r#"{{"iban":"{OWN_IBAN}","payee":{{"iban":"{MULE_IBAN}"}},"emails":["a@example.org","b@example.org"]}}"#
    );
    for (columns, expected) in [
        (&["iban=payee.iban"][..], &[MULE_IBAN][..]),
        (&["iban=payee.iban", "iban=iban"], &[OWN_IBAN, MULE_IBAN]),
        (
            &["ignore=payee", "email=emails"],
            &[OWN_IBAN, "a@example.org", "b@example.org"],
        ),
    ] {
        assert_eq!(read_values(&content, create_options(columns)), expected);
    }
    assert_refusal(
        &content,
        &["iban=payee.ibn", "ignore=iban"],
        "\"payee.iban\"",
    );
}

#[test]
fn a_victim_is_never_read_as_a_suspect() {
    let format_body = |entry| {
        format!(
            r#"{{"identifiers":[{{"type":"device","value":"d-1"}},{{"type":"device","value":"d-2",{entry}}}]}}"#
        )
    };
    for entry in [r#""role":"VICTIM""#, r#""Role":"victim""#] {
        assert_lines(&format_body(entry), &["d-1"], &[], &[]);
    }
    for entry in [r#""role":"victm""#, r#""role":"payer""#, r#""role":1"#] {
        assert_lines(&format_body(entry), &[], &[1], &[]);
        assert_eq!(
            read_values(&format_body(entry), create_options(&["ignore=role"])).len(),
            2
        );
    }
    let mapping = r#"columns."identifiers[].role" = { field = "identifier_role", values = { payee = "suspect" } }"#;
    let options = mapping_files::create_mapped_options(mapping);
    assert_eq!(
        read_values(&format_body(r#""role":"payee""#), options),
        ["d-1", "d-2"]
    );
    for entry in [r#""role":"Suspect""#, r#""role":null"#] {
        assert_lines(&format_body(entry), &["d-1", "d-2"], &[], &[]);
    }
    assert_lines("device,Role\nd-1,suspect\nd-2,Victim\n", &["d-1"], &[], &[]);
    assert_lines(r#"{"device":"d-2","role":"victim"}"#, &[], &[], &[]);
    for content in [
        "device,role\nd-1,mule\nd-2,victim\n",
        "device,Rolle\nd-2,Opfer\n",
        "device,who\nd-1,fraudster\nd-2,victim\n",
        "device,is_victim\nd-1,false\nd-2,true\n",
    ] {
        assert_refusal(content, &[], UNDECIDED);
    }
    assert_lines(
        "device,role,reported_by\nd-1,admin,victim\n",
        &["d-1"],
        &[],
        &[],
    );
}

#[test]
fn a_pix_key_that_its_row_calls_a_phone_number_is_no_cpf() {
    let content =
        "tipo_chave;pix_key\nCelular;11987650034\nPHONE;+5511987650034\nCPF;52998224725\n";
    assert_lines(content, &["+5511987650034", "52998224725"], &[2], &[]);
    assert_lines(r#"{"keyType":"PHONE","pix":"11987650034"}"#, &[], &[1], &[]);
}

#[test]
fn a_screening_notices_an_account_in_the_columns_of_its_country() {
    for (names, values, account_name) in [
        ("ABA,DDA", "021000021,123456789", "DDA"),
        ("ISPB,Agencia,Conta", "00000000,0123,48211-7", "Conta"),
    ] {
        let error = check_screening(&format!("email,{names}\na@example.org,{values}\n"), &[]);
        assert!(error.contains(&format!("{account_name:?}")), "{error}");
    }
}
