//! Files with tax IDs, payment addresses, and Indian or Australian accounts.

mod common;

use common::read_with;
use nilhaven_import::ReadOptions;

/// Returns the identifiers of each row of `rows`, as `TYPE:VALUE`.
fn read_identifiers(header: &str, rows: &[&str], mappings: &[&str]) -> Result<Vec<String>, String> {
    let mut content = format!("category,confirmed_at,{header}\n");
    content.extend(rows.iter().map(|row| format!("other,2025-01-01,{row}\n")));
    let options = ReadOptions {
        columns: mappings.iter().map(|text| text.parse().unwrap()).collect(),
        ..ReadOptions::default()
    };
    let (reports, messages) = read_with(content, options).map_err(|error| error.to_string())?;
    assert_eq!(messages, [""; 0]);
    let identifiers = reports.iter().flat_map(|report| &report.identifiers);
    let format_identifier = |id: &nilhaven_identifier::NormalizedIdentifier| {
        format!("{}:{}", id.identifier_type(), id.value())
    };
    Ok(identifiers.map(format_identifier).collect())
}

#[test]
fn columns_and_type_cells_give_the_types() {
    let expected = ["cpf:52998224725"];
    for (header, row) in [
        ("CPF", "529.982.247-25"),
        ("Pix Key", "52998224725"),
        ("type,value", "CPF,52998224725"),
    ] {
        assert_eq!(read_identifiers(header, &[row], &[]).unwrap(), expected);
    }
}

#[test]
fn an_account_may_have_two_columns() {
    let indian = read_identifiers(
        "IFSC Code,Account Number",
        &["abcd0001234,0012345678901"],
        &[],
    );
    assert_eq!(indian.unwrap(), ["in_account:ABCD0001234 12345678901"]);
    let australian = read_identifiers("BSB,Account Number", &["062-000,12345678"], &[]);
    assert_eq!(australian.unwrap(), ["au_account:062000 12345678"]);
}

#[test]
fn a_column_that_earlier_releases_ignored_needs_a_mapping() {
    let read = |mappings| read_identifiers("CPF,device", &["52998224725,d-17"], mappings);
    assert!(read(&[]).unwrap_err().contains(r#"decision: "CPF""#));
    assert_eq!(read(&["ignore=CPF"]).unwrap(), ["device:d-17"]);
    assert_eq!(read(&["cpf=CPF"]).unwrap().len(), 2);
}

#[test]
fn a_second_column_of_tax_ids_stops_the_import() {
    let result = read_identifiers("CPF,Recebedor", &["52998224725,01234567890"], &[]);
    assert!(result.unwrap_err().contains(r#"decision: "Recebedor""#));
}
