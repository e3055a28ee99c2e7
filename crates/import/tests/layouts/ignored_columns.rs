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

#[test]
fn a_second_column_is_compared_in_every_row() {
    type RowFormat = fn(u64, Option<&str>) -> [String; 2];
    let row_formats: [RowFormat; 5] = [
        |index, other| {
            [
                format_iban(index),
                other.map_or(format_iban(index), |_| MULE_IBAN.into()),
            ]
        },
        |index, other| {
            [
                format_iban(index),
                other.map_or("cash", |_| MULE_IBAN).into(),
            ]
        },
        |index, other| {
            [
                format_iban(index),
                other.map_or(format!("Shop {index}"), |_| MULE_IBAN.into()),
            ]
        },
        |index, other| {
            [
                format!("u{index}@example.org"),
                other.map_or(format!("U{index}@Example.org"), str::to_owned),
            ]
        },
        |index, other| {
            [
                format!("u{index}@example.org"),
                other.unwrap_or("same").into(),
            ]
        },
    ];
    for format_row in row_formats {
        for differing_index in [None, Some(5_000)] {
            let rows = (1..6_000).map(|index| {
                format_row(
                    index,
                    (Some(index) == differing_index).then_some("mule@example.org"),
                )
            });
            let name = if format_row(1, None)[0].contains('@') {
                "email"
            } else {
                "iban"
            };
            let csv = format!("{name},payout\n")
                + &String::from_iter(rows.clone().map(|row| row.join(",") + "\n"));
            let json =
                String::from_iter(rows.map(|[own, other]| {
                    format!("{{\"{name}\":\"{own}\",\"payout\":\"{other}\"}}\n")
                }));
            for content in [csv, json] {
                let is_refused = open_reader(&content, create_options(&[])).is_err();
                let error = check_screening(&content, &[]);
                let expected = differing_index.is_some();
                assert_eq!(
                    [is_refused, error.contains("several columns")],
                    [expected; 2],
                    "{}",
                    &content[..99]
                );
            }
        }
    }
}

#[test]
fn a_holders_column_is_constant_in_every_row() {
    let rows =
        String::from_iter((1..300).map(|index| format!("{OWN_IBAN},{}\n", format_iban(index))));
    assert_eq!(check_screening(&format!("Account,IBAN\n{rows}"), &[]), "");
    let content = format!("Account,IBAN\n{rows}{MULE_IBAN},{}\n", format_iban(1));
    assert_refusal(&content, &[], "several columns");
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
        assert_refusal(content, &[], "--column ignore=");
        assert!(
            check_screening(content, &[]).contains("--column ignore="),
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
            error.contains(&format!("--column {field}={name:?}")),
            "{content}{error}"
        );
        for mapping in [format!("{field}={name}"), format!("ignore={name}")] {
            assert_eq!(check_screening(&content, &[primary, &mapping]), "");
        }
        if !["CPF/CNPJ", "VPA"].contains(&name) {
            assert_eq!(read_values(&content, create_options(&[primary])).len(), 1);
        }
    }
    let content = "customer,account,name,email,balance,opened,version,reviewed_by,order\n\
         100000017,12345678,Ann,a@example.org,+1234567.89,2020-01-05,5.12.0.1,bo@bank.example,4111111111111111\n";
    assert_eq!(check_screening(content, &[]), "");
    for content in [
        "email,phone_id,cell_id,login\na@example.org,48120937,234150012345,ann@corp\n",
        &format!("type,value,account\niban,{OWN_IBAN},12345678\n"),
    ] {
        assert_eq!(check_screening(content, &[]), "");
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
        assert!(check_screening(&content, &[&mapping]).contains(&format!("ignore={field:?}")));
        assert_eq!(read_values(&content, create_options(&[&mapping])).len(), 1);
    }
}

#[test]
fn a_screening_recognizes_an_identifier_by_its_layout() {
    for (name, values, field) in [
        ("other", "06 12 34 56 78", "phone"),
        ("contact_number", "0612345678", "phone"),
        ("payment_method", "4111 1111 1111 1111", "card"),
        (
            "instrument",
            "4111111111111111|5555555555554444|378282246310005",
            "card",
        ),
        ("mac_address", "00:1A:2B:3C:4D:5E", "device"),
        ("bank_details", "12-34-56 98765432", "uk_account"),
        ("bank_details", "021000021 48120937", "us_account"),
        ("payee_account", "12345698765432", "uk_account"),
        (
            "payee_account,payee_aba",
            "48120937,021000021",
            "account_number",
        ),
        ("payee", &format!("Bo Lind {MULE_IBAN}"), "iban"),
        ("to", "Bo Lind <b@example.org>", "email"),
        ("pay_to", "bo.lind@okaxis", "upi"),
    ] {
        let rows = values.split('|').map(|value| format!("d-1,{value}\n"));
        let content = format!("device,{name}\n{}", String::from_iter(rows));
        let error = check_screening(&content, &[]);
        assert!(
            error.contains(&format!("--column {field}=")),
            "{content}{error}"
        );
    }
    let content = "email,balance,opened,zip,case,app,notes\n\
        a@example.org,612 345 678,05.01.2024,75008,2024-000123,5.12.3.1,wrote to b@example.org\n";
    assert_eq!(check_screening(content, &[]), "");
}

#[test]
fn a_screening_checks_nested_keys() {
    let element =
        format!(r#"{{"identifiers":[{{"type":"device","value":"d-1","payout":"{MULE_IBAN}"}}]}}"#);
    assert!(check_screening(&element, &[]).contains("--column iban=\"identifiers[].payout\""));
    for mapping in ["iban=identifiers[].payout", "ignore=identifiers[].payout"] {
        assert_eq!(check_screening(&element, &[mapping]), "");
    }
    assert_eq!(read_values(&element, create_options(&[])), ["d-1"]);
    let options = create_options(&["iban=identifiers[].payout"]);
    assert_eq!(read_values(&element, options), [MULE_IBAN, "d-1"]);

    let keys = format!(r#"{{"device":"d-1","payees":{{"{MULE_IBAN}":"Bo"}}}}"#);
    assert!(check_screening(&keys, &[]).contains("identifiers as its keys"));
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
fn an_import_needs_no_option_for_attributes_of_a_case() {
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
    assert_refusal(content, &[], "--column ignore=\"payee\"");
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
    for entry in [r#""role":"payee""#, r#""role":"Suspect""#, r#""role":null"#] {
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
        assert_refusal(content, &[], "may mark victims");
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
fn a_screening_notices_one_address_among_many_names() {
    let rows =
        String::from_iter((0..5_000).map(|index| format!("u{index}@example.org,Shop {index}\n")));
    let content = format!("email,payee\n{rows}a@example.org,mule@example.org\n");
    assert!(check_screening(&content, &[]).contains("--column email=\"payee\""));
    let other_content = content.replacen("payee", "other", 1);
    assert!(check_screening(&other_content, &[]).contains("--column email=\"other\""));
    for harmless_content in [
        content.replacen("payee", "note", 1),
        content.replacen("payee", "reviewed_by", 1),
        content.replace("mule@example.org", "a@example.org"),
        content.replace("mule@example.org", "Bar @ Home"),
    ] {
        assert_eq!(check_screening(&harmless_content, &[]), "");
    }
}

#[test]
fn a_screening_notices_an_account_in_the_columns_of_its_country() {
    for (names, values, account_name) in [
        ("ABA,DDA", "021000021,123456789", "DDA"),
        ("ISPB,Agencia,Conta", "00000000,0123,48211-7", "Conta"),
    ] {
        let error = check_screening(&format!("email,{names}\na@example.org,{values}\n"), &[]);
        assert!(
            error.contains(&format!("the column {account_name:?} has identifiers")),
            "{error}"
        );
    }
}

#[test]
fn a_column_that_is_named_for_tax_numbers_has_no_phone_numbers() {
    let check_column = |first_column: &str, name: &str| {
        let (first_name, first_value) = first_column.split_once('=').unwrap();
        check_screening(
            &format!("{first_name},{name}\n{first_value},612 345 678\n"),
            &[],
        )
    };
    for first_column in ["email=a@example.org", "phone=+33123456789"] {
        for name in ["Tax number", "vat_no", "Steuernummer", "SIREN", "taxNumber"] {
            assert_eq!(check_column(first_column, name), "", "{name}");
        }
        for name in [
            "taxi",
            "Tax office phone",
            "VAT contact",
            "private",
            "Tfn",
            "Tfn nr",
            "Abn nr",
        ] {
            assert_ne!(check_column(first_column, name), "", "{name}");
        }
    }
}

#[test]
#[should_panic(expected = "the screening stops")]
fn known_issue_a_grouped_tax_number_under_an_unlisted_name_is_taken_for_a_phone_number() {
    let content = "email,registration\na@example.org,612 345 678\n";
    assert_eq!(check_screening(content, &[]), "", "the screening stops");
}

#[test]
#[should_panic(expected = "the phone number is ignored")]
fn known_issue_one_phone_number_among_many_names_is_not_screened() {
    let rows =
        String::from_iter((0..9).map(|index| format!("u{index}@example.org,Shop {index}\n")));
    let content = format!("email,other\n{rows}a@example.org,06 12 34 56 78\n");
    assert_ne!(
        check_screening(&content, &[]),
        "",
        "the phone number is ignored"
    );
}

#[test]
#[should_panic(expected = "the phone number is ignored")]
fn known_issue_an_ungrouped_number_under_an_unlisted_name_is_not_screened() {
    let content = "email,other\na@example.org,612345678\n";
    assert_ne!(
        check_screening(content, &[]),
        "",
        "the phone number is ignored"
    );
}

#[test]
#[should_panic(expected = "a device like the ID before it")]
fn known_issue_a_device_after_a_similar_id_under_an_unlisted_name_needs_an_option() {
    assert_lines(
        "twin,device,customer\ndev-100,dev-200,C-0\n",
        &["dev-200"],
        &[],
        &[],
    );
}
