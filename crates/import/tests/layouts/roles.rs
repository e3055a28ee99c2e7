//! A role or a level is read, or stops the import, wherever and however the file writes it.

use super::{mappings::read_values, *};

fn format_body(row_entries: &str, device: &str, element_entries: &str) -> String {
    format!(
        r#"{{{row_entries}"identifiers":[{{{element_entries}"type":"device","value":"{device}"}}]}}"#
    ) + "\n"
}

fn read_levels(content: &str, columns: &[&str]) -> Vec<Option<u8>> {
    let reader = open_reader(content, create_options(columns)).unwrap();
    Vec::from_iter(reader.map(|result| result.unwrap().unwrap().report.level))
}

#[test]
fn a_role_in_one_row_hides_none_in_another() {
    let victim = format_body(r#""role":"victim","#, "d-2", "");
    let content = format_body("", "d-1", r#""role":"suspect","#) + &victim;
    assert_lines(&content, &["d-1"], &[], &[]);
    let content = format_body(r#""identifier_role":"suspect","#, "d-1", "") + &victim;
    assert_refusal(&content, &[], UNDECIDED);

    let format_file =
        |role| format!("device,identifier_role,is_victim\nd-1,suspect,N\nd-2,{role},Y\n");
    assert_refusal(&format_file(""), &[], UNDECIDED);
    assert_lines(&format_file("victim"), &["d-1"], &[], &[]);
}

#[test]
fn any_label_of_a_victim_stops_an_import() {
    for (name, suspect, victim) in [
        ("role", "mule account", "victim account"),
        ("role", "Fraudster", "Fraud Victim"),
        ("role", "suspect", "not a suspect"),
        ("account_role", "MULE_ACCOUNT", "VICTIM_ACCOUNT"),
        ("Role in case", "other", "romance victim"),
        ("kind", "", "VictimAccount"),
        ("side", "payee", "payer"),
        ("victim_flag", "N", "Y"),
        ("is_victim", "0.0", "1.0"),
        ("isVictim", "false", "true"),
        ("is.victim", "FALSE", "TRUE"),
        ("Acct. role", "mule", "victim"),
        ("belongs_to_victim", "N", "Y"),
        ("victim_or_suspect", "S", "V"),
        ("contact_role", "suspect", "victim"),
        ("contact_role", "beneficiary", "victim"),
        ("contact.role", "suspect", "victim"),
        ("Contact Type", "Payee", "Victim"),
        ("Contact Is Victim", "no", "yes"),
        ("resource_role", "beneficiary", "victim"),
        ("originator_role", "witness", "victim"),
        ("reported_party", "other", "victim"),
        ("kind", "mule", "romance victim"),
        ("kind", "suspect", "non_suspect"),
        ("is_suspect", "true", "false"),
    ] {
        let rows = format!("d-1,{suspect}\n").repeat(500);
        let content = format!("device,{name}\n{rows}d-2,{victim}\n");
        assert_refusal(&content, &[], UNDECIDED);
    }
    let rows = String::from_iter((0..5_000).map(|index| format!("d-1,agent {index}\n")));
    assert_refusal(&format!("device,role\n{rows}d-2,victim\n"), &[], UNDECIDED);
}

#[test]
fn a_nested_key_that_marks_a_victim_stops_an_import() {
    for entry in [
        r#""party":"victim","#,
        r#""is_victim":true,"#,
        r#""tags":["victim"],"#,
    ] {
        assert_refusal(&format_body("", "d-2", entry), &[], UNDECIDED);
    }
    let content = format_body("", "d-2", r#""party":"victim","#);
    for (mapping, expected_count) in [("identifier_role", 0), ("ignore", 1)] {
        let options = create_options(&[&format!("{mapping}=identifiers[].party")]);
        assert_eq!(read_values(&content, options).len(), expected_count);
    }
    for role in ["non_suspect", "victim_payee", "cleared_suspect"] {
        let content = format_body("", "d-2", &format!(r#""role":"{role}","#));
        assert_lines(&content, &[], &[1], &[]);
    }
    let content = r#"{"parties":[{"id":"d-1","role":"suspect"},{"id":"d-2","role":"victim"}]}"#;
    assert_refusal(content, &["device=parties.id"], UNDECIDED);
}

#[test]
fn a_column_about_a_cases_victim_marks_no_row() {
    for (name, values) in [
        ("source", ["victim", "police", "beneficiary_bank"]),
        ("victim", ["1", "1", "3"]),
        ("victim", ["Ann", "Bo", "Cy"]),
        ("reporter_role", ["victim", "payee", "police"]),
        ("description", ["mule", "victim paid twice", ""]),
        ("taxpayer", ["Y", "N", "Y"]),
        ("victim_notified", ["Y", "N", "Y"]),
        ("notes", ["victim called", "", "mule account closed"]),
    ] {
        let rows = String::from_iter(values.map(|value| format!("d-1,{value}\n")));
        assert_lines(&format!("device,{name}\n{rows}"), &["d-1"; 3], &[], &[]);
    }
    let content = r#"{"device":"d-1","parties":[{"name":"Ann","role":"victim"}]}"#;
    assert_lines(content, &["d-1"], &[], &[]);
}

#[test]
fn a_level_in_one_row_hides_none_in_another() {
    let content =
        format_body(r#""level":2,"#, "d-1", "") + &format_body(r#""report_level":3,"#, "d-2", "");
    assert_refusal(&content, &[], "decision: \"level\"");
    let columns = ["report_level=level", "report_level=report_level"];
    assert_eq!(read_levels(&content, &columns), [Some(2), Some(3)]);
}

#[test]
fn a_severity_on_another_scale_is_no_level() {
    let rows = [1, 5, 30].map(|level| format_body(&format!(r#""level":{level},"#), "d-1", ""));
    assert_refusal(&rows.concat(), &[], "decision: \"level\"");
    assert_eq!(read_levels(&rows.concat(), &["ignore=level"]), [None; 3]);
}
