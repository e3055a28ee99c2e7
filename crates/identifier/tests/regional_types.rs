//! Tax IDs, LEIs, UPI addresses, Pix keys, and accounts in India, Brazil and Australia.
//!
//! The expected bytes are OPRF inputs. If one changes, saved reports stop matching.

use nilhaven_identifier::{IdentifierType, IdentifierType::*, InvalidIdentifier, normalize};

#[track_caller]
fn assert_spellings(identifier_type: IdentifierType, expected: &str, spellings: &[&str]) {
    for spelling in spellings {
        let identifier = normalize(identifier_type, spelling, None).expect(spelling);
        assert_eq!(identifier.as_bytes(), expected.as_bytes(), "{spelling}");
        let again = normalize(identifier.identifier_type(), identifier.value(), None);
        assert_eq!(again, Ok(identifier), "{spelling}");
    }
}

#[track_caller]
fn assert_errors(identifier_type: IdentifierType, expected: InvalidIdentifier, values: &[&str]) {
    for value in values {
        let result = normalize(identifier_type, value, None);
        assert_eq!(result, Err(expected), "{value}");
    }
}

#[test]
fn tax_ids_ignore_separators_and_regain_leading_zeros() {
    let spellings = ["529.982.247-25", "'52998224725", "CPF: 529 982 247 25"];
    assert_spellings(Cpf, "\x0952998224725", &spellings);
    assert_spellings(Cpf, "\x0901234567890", &["012.345.678-90", "1234567890"]);
    assert_spellings(Cnpj, "\x0a11222333000181", &["11.222.333/0001-81"]);
    assert_spellings(Cnpj, "\x0a00360305000104", &["360305000104"]);
    assert_spellings(Cnpj, "\x0a12ABC34501DE35", &["12.abc.345/01de-35"]);
}

#[test]
fn invalid_tax_ids_name_their_cause() {
    use InvalidIdentifier::*;
    assert_errors(Cpf, TaxIdChecksum, &["52998224715", "52998224726"]);
    assert_errors(Cpf, CpfLayout, &["191", "12.345.678-90", "11222333000181"]);
    assert_errors(Cpf, Placeholder, &["111.111.111-11", "00000000000"]);
    assert_errors(Cpf, Masked, &["***.982.247-**"]);
    assert_errors(Cpf, SpreadsheetNumber, &["5.29982E+10", "52998224725.0"]);
    assert_errors(Cnpj, TaxIdChecksum, &["11222333000182", "12ABD34501DE35"]);
    assert_errors(Cnpj, CnpjLayout, &["52998224725", "12ABC34501DE3A"]);
}

#[test]
fn an_lei_needs_its_checksum() {
    let spellings = ["506700ge1g29325qx363", "LEI: 5067 00GE 1G29 325Q X363"];
    assert_spellings(Lei, "\x0b506700GE1G29325QX363", &spellings);
    assert_errors(
        Lei,
        InvalidIdentifier::LeiChecksum,
        &["5067O0GE1G29325QX363"],
    );
    assert_errors(Lei, InvalidIdentifier::LeiLayout, &["506700GE1G29325QX36"]);
}

#[test]
fn a_upi_address_ignores_case_and_may_be_an_account() {
    assert_spellings(Upi, "\x0cpayee.17@okbank", &[" Payee.17@OKBank "]);
    let account = "0012345678901@ABCD0001234.ifsc.npci";
    assert_spellings(Upi, "\x0eABCD0001234 12345678901", &[account]);
    let malformed = ["payee@bank.example", "payee", "@bank", "upi://pay?pa=a@b"];
    assert_errors(Upi, InvalidIdentifier::UpiFormat, &malformed);
    let masked = ["98XXXXXX10@bank", "pa***@bank"];
    assert_errors(Upi, InvalidIdentifier::Masked, &masked);
}

#[test]
fn a_pix_key_equals_the_identifier_that_it_is() {
    assert_spellings(Pix, "\x0952998224725", &["529.982.247-25", "52998224725"]);
    assert_spellings(Pix, "\x0a11222333000181", &["11.222.333/0001-81"]);
    assert_spellings(Pix, "\x05+5511987654321", &["+55 (11) 98765-4321"]);
    assert_spellings(Pix, "\x06payee@bank.example", &["Payee+1@Bank.example"]);
    let expected = "\x0d6b1d40e2-11aa-4c3e-9f01-0123456789ab";
    assert_spellings(Pix, expected, &["6B1D40E211AA4C3E9F010123456789AB"]);
    // The first has the digits of a valid CPF, and the third may be a CPF or a phone number.
    let phones = ["52 99822-4725", "(11) 98765-4321", "1234567890"];
    assert_errors(Pix, InvalidIdentifier::PixFormat, &phones);
}

#[test]
fn accounts_ignore_separators_and_padding() {
    let spellings = [
        "abcd0001234/0012345678901",
        "ABCD000123412345678901",
        "ABCD0001234 1234 5678 901",
    ];
    assert_spellings(InAccount, "\x0eABCD0001234 12345678901", &spellings);
    let spellings = [
        "00000000 123-4 12.345-X",
        "00000000/0123/0000123450",
        "00000000, 123, 12345-0",
    ];
    assert_spellings(BrAccount, "\x0f00000000 0123 123450", &spellings);
    let spellings = ["062-000 1234 5678", "062 000 012345678", "062000/12345678"];
    assert_spellings(AuAccount, "\x10062000 12345678", &spellings);
    assert_spellings(AuAccount, "\x10062000 0017", &["062000 000000017"]);
}

#[test]
fn an_account_with_two_readings_is_invalid() {
    use InvalidIdentifier::*;
    let values = [
        "12345678901 ABCD0001234",
        "ABCD0001234 12345678901 12345678902",
        "ABCDO001234 12345678901",
    ];
    assert_errors(InAccount, IndianAccountLayout, &values);
    assert_errors(
        InAccount,
        Masked,
        &["ABCD0001234 XXXXXXX8901", "ABCD0001234 x8901"],
    );
    assert_errors(InAccount, Placeholder, &["ABCD0001234 000000000"]);
    let values = ["001 1234 12345-6", "00000000 12345-6"];
    assert_errors(BrAccount, BrazilianAccountLayout, &values);
    let values = ["62000 12345678", "06200012345678", "12345678 062-000"];
    assert_errors(AuAccount, AustralianAccountLayout, &values);
}

#[test]
fn an_account_number_in_floating_point_format_names_that_cause() {
    let expected = InvalidIdentifier::SpreadsheetNumber;
    let values = ["ABCD0001234 12345678901.0", "ABCD0001234 5.01005E+13"];
    assert_errors(InAccount, expected, &values);
    assert_errors(BrAccount, expected, &["00000000 1 12345.0"]);
    assert_errors(AuAccount, expected, &["062000 1,23457E+08"]);
}

#[test]
fn padding_and_irregular_groups_make_no_difference() {
    assert_spellings(Cpf, "\x0931840296704", &["00031840296704"]);
    assert_spellings(Cnpj, "\x0a11222333000181", &["011222333000181"]);
    // The CNPJ of Banco do Brasil ends with the digits of a valid CPF.
    assert_errors(Cpf, InvalidIdentifier::CpfLayout, &["00000000000191"]);
    let expected = "\x0f92702067 0100 3504821107";
    assert_spellings(BrAccount, expected, &["92702067 0100 35.048211.0-7"]);
    let spellings = ["062-000 1234-56789", "062-000 12345 6789"];
    assert_spellings(AuAccount, "\x10062000 123456789", &spellings);
}
