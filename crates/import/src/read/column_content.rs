//! Recognizes the identifiers in a column that is not read, by their form and the column's name.

use std::{net::IpAddr, sync::LazyLock};

use nilhaven_identifier::{IdentifierType, is_device_description, normalize};
use regex::Regex;

use super::{
    Field,
    device_format::{DATE, compile_pattern, is_text},
};

pub(super) static ACCOUNT_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)acco?u?n?t|a/c|(\b|_)dda(\b|_)|[ib]ban|kont[oa]|compte|cuenta|cont[oa]\b|rekening|rachun|účet|számla|hesa[pb]|сч[её]т|账号|口座",
    )
});
pub(super) static COUNTERPARTY_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)payee|b[eé]n[eé]fi|co(unter|ntr[aeo]).?part|recipient|creditor|destina|empf(ä|ae)nger|[gt]egen|mot(part|ta)|odbiorc|получател",
    )
});
/// The party that a report is about.
pub(super) static SUSPECT_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r"(?i)suspect|mule|fraudster|scammer|perpetrator|offender|t(ä|ae)ter|golpista")
});
pub(super) static BANK_CODE_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r"(?i)sort.?code|routing|ifsc|bsb|ispb|(\b|_)(aba|rtn)(\b|_)")
});
static PHONE_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)phone|mobil|msisdn|caller|(\b|_)(t[eé]l|cell?($|[ _]n[ou]|ular)|gsm)|whatsapp|handy|portable|m[oó]vil",
    )
});
pub(super) static DEVICE_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)device|finger|imei|udid|idf[av]|android|handset|hardware|visitor|ger(ä|ae)t|appareil|empreinte|dispositivo|huella|apparaat",
    )
});
/// The end of a name such as `device_model`, whose column describes an identifier and is not one.
pub(super) static ATTRIBUTE_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?ix)(modell?|type?|name|version|build|agent|(\b|_|device)os|browser|screen|resolution|locale|score
            |date|datum|dob|time(stamp|zone)?|period|opened|closed|seen|_at|(\b|_)ts
            |balance|saldo|amount|currency|country|status|bic|(\b|_)(app|sdk|release|firmware)
            |((\b|_)(case|ref)|referen[cz]e?)(.?(no\.?|nr|num(ber)?))?)$",
    )
});

static CARD_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r"(?i)card|(\b|_)(pan|cc)(\b|_)|karte|cart[aeã]|tarjeta|kaart")
});
static TAX_ID_NAME: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?i)cpf|cnpj|document|(\b|_)doc(\b|_)|tax"));
static PIX_NAME: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"(?i)pix([^e]|$)"));
static UPI_NAME: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"(?i)upi|vpa"));

pub(super) fn is_account(field: Field) -> bool {
    use IdentifierType::{AuAccount, BrAccount, Iban, InAccount, UkAccount, UsAccount};
    matches!(
        field,
        Field::Identifier(Iban | UkAccount | UsAccount | InAccount | BrAccount | AuAccount)
            | Field::AccountNumber
    )
}

/// Returns whether releases before 0.6.0 ignored a column with the name of `field`.
pub(super) fn is_formerly_ignored(field: Field) -> bool {
    matches!(field, Field::Identifier(identifier_type) if identifier_type > IdentifierType::Ip)
}

pub(super) fn is_iban(text: &str) -> bool {
    normalize(IdentifierType::Iban, text, None).is_ok()
}

pub(super) fn contains_iban(text: &str) -> bool {
    text.split(|c: char| !c.is_alphanumeric()).any(is_iban)
}

/// Recognizes national formats, such as `19-2000145399/0800` and `1234.56.78903`.
pub(super) fn may_be_account_number(text: &str) -> bool {
    static NUMBER: LazyLock<Regex> =
        LazyLock::new(|| compile_pattern(r"^'?([0-9][-/. ]?){5,}[0-9]{3}$"));
    NUMBER.is_match(text) && !is_date(text)
}

/// A sort code and an account number, `12-34-56 98765432`, also match [`DATE`].
pub(super) fn is_date(text: &str) -> bool {
    let is_account_number = |tail: &str| tail.len() > 6 && tail.parse::<u64>().is_ok();
    DATE.is_match(text) && !(text.split_once(' ')).is_some_and(|(_, tail)| is_account_number(tail))
}

pub(super) fn is_key_name(name: &str) -> bool {
    let name = name.to_lowercase();
    name.ends_with("id") && !name.ends_with("paid")
}

/// Returns whether all of `name` is that of a tax or company number, whose groups of digits resemble a phone number's.
pub(super) fn is_tax_number_name(name: &str) -> bool {
    static NAME: LazyLock<Regex> = LazyLock::new(|| {
        compile_pattern(
            r"(?ix)^(\pL+[\W_])?
                (tax(payer)?|vat|steuer|ust|tva|btw|ssn|siren|siret|ni[fp]|utr|acn|cvr|kvk|org(anisations?)?[\W_]?n(r|ummer))
                ([\W_]*(id|no|nr|num(ber|mer)?|code))*\W*$",
        )
    });
    NAME.is_match(name) && !PHONE_NAME.is_match(name)
}

/// Returns whether `text`, in the column `name`, is the kind of value that `field` has. Content
/// decides wherever the type has a checksum or a syntax, so the name may be in any language.
pub(super) fn may_be_value_of(field: Field, name: &str, text: &str, country: Option<&str>) -> bool {
    is_value_or_list(text, |value| {
        may_be_single_value_of(field, name, value, country)
    })
}

/// Returns whether `text` satisfies `is_value`, or is a list whose elements all do.
pub(super) fn is_value_or_list(text: &str, is_value: impl Fn(&str) -> bool) -> bool {
    let is_list = |separators: &[char]| {
        let is_padding = |c: char| c.is_whitespace() || "[]{}\"'".contains(c);
        let mut elements = (text
            .split(separators)
            .map(|part| part.trim_matches(is_padding)))
        .filter(|element| !element.is_empty())
        .peekable();
        elements.peek().is_some_and(|first| *first != text) && elements.all(&is_value)
    };
    is_value(text)
        || is_list(&[',', ';', '|', '\n', '\t'])
        || is_list(&[',', ';', '|', '\n', '\t', '/', ' '])
}

/// Returns the field as which `text`, in the column `name`, is evidently meant, in a file that reads no
/// such field. So this needs more evidence than [`may_be_value_of`].
pub(super) fn detect_field(name: &str, text: &str, country: Option<&str>) -> Option<Field> {
    use IdentifierType::*;
    let has_name = |pattern: &Regex| pattern.is_match(name) && !ATTRIBUTE_NAME.is_match(name);
    let is_evident = |identifier_type: &IdentifierType| {
        let is_valid = |value: &str| normalize(*identifier_type, value, country).is_ok();
        let may_be_value =
            || may_be_value_of(Field::Identifier(*identifier_type), name, text, country);
        match identifier_type {
            Iban | Email | Lei => is_value_or_list(text, is_valid),
            // An account on a host has the same form.
            Upi => {
                (has_name(&UPI_NAME)
                    || has_name(&COUNTERPARTY_NAME)
                    || text.starts_with(char::is_numeric))
                    && may_be_value()
            }
            Cpf | Cnpj => (has_name(&TAX_ID_NAME) || text.contains('.')) && is_valid(text),
            Card => has_name(&CARD_NAME) && may_be_value(),
            Phone => {
                (has_name(&PHONE_NAME) && !is_key_name(name) || text.starts_with('+'))
                    && may_be_value()
            }
            Pix | Ip | Device => may_be_value(),
            UkAccount | UsAccount | InAccount | BrAccount | AuAccount => {
                (has_name(&ACCOUNT_NAME) || has_name(&COUNTERPARTY_NAME))
                    && text.contains(' ')
                    && is_valid(text)
            }
        }
    };
    // A Pix key may also be valid as one of the other types.
    let mut types = std::iter::once(Pix).chain(IdentifierType::ALL);
    types.find(is_evident).map(Field::Identifier)
}

/// Returns whether `text` has the check digits of a CPF or CNPJ, as 1% of numbers of that length do.
pub(super) fn is_tax_id(text: &str) -> bool {
    [IdentifierType::Cpf, IdentifierType::Cnpj]
        .into_iter()
        .any(|tax_type| normalize(tax_type, text, None).is_ok())
}

fn may_be_single_value_of(field: Field, name: &str, text: &str, country: Option<&str>) -> bool {
    use IdentifierType::{Card, Device, Phone, Pix, UkAccount, UsAccount};
    let is_valid = |identifier_type| normalize(identifier_type, text, country).is_ok();
    let has_name = |pattern: &Regex| pattern.is_match(name) && !ATTRIBUTE_NAME.is_match(name);
    let digit_count = text.bytes().filter(u8::is_ascii_digit).count();
    let is_number = digit_count >= 6
        && (text.bytes()).all(|byte| byte.is_ascii_digit() || b" -/+()'".contains(&byte))
        && !is_date(text);
    let has_separator = digit_count < text.len();
    match field {
        _ if is_account(field) => {
            is_iban(text)
                || matches!(field, Field::Identifier(own_type) if is_formerly_ignored(field) && is_valid(own_type))
                || is_number
                    && has_separator
                    && !ATTRIBUTE_NAME.is_match(name)
                    && (is_valid(UkAccount) || is_valid(UsAccount))
                || (is_number || may_be_account_number(text))
                    && (has_name(&ACCOUNT_NAME) || has_name(&COUNTERPARTY_NAME))
                    && !has_name(&PHONE_NAME)
                    && !is_key_name(name)
        }
        _ if field.is_bank_code() => digit_count > 0 && has_name(&BANK_CODE_NAME),
        // An IMEI has 15 digits and a Luhn checksum too.
        Field::Identifier(Card) => {
            is_valid(Card)
                && (digit_count != 15 || text.starts_with("34") || text.starts_with("37"))
        }
        // Many customer numbers are valid as national phone numbers.
        Field::Identifier(Phone) => {
            let has_phone_layout = is_number && has_separator || text.starts_with(['0', '+']);
            let is_dotted_number = || {
                digit_count >= 8
                    && text
                        .bytes()
                        .all(|byte| byte.is_ascii_digit() || b". +".contains(&byte))
                    && !is_date(text)
            };
            has_name(&PHONE_NAME) && (is_number || is_dotted_number() || is_valid(Phone))
                || has_phone_layout
                    && (is_number || text.matches('.').count() > 2 || text.contains('x'))
                    && !ATTRIBUTE_NAME.is_match(name)
                    && (text.starts_with('+') || !is_tax_number_name(name))
                    && is_valid(Phone)
        }
        // Any email address, tax ID or UUID is valid as a key.
        Field::Identifier(Pix) => PIX_NAME.is_match(name) && is_valid(Pix),
        Field::Identifier(Device) => has_name(&DEVICE_NAME) && is_long_device_id(text),
        Field::Identifier(identifier_type) => {
            let is_version = identifier_type == IdentifierType::Ip && ATTRIBUTE_NAME.is_match(name);
            !is_version && is_valid(identifier_type)
        }
        _ => false,
    }
}

pub(super) fn is_long_device_id(text: &str) -> bool {
    const MIN_BYTES: usize = 8;
    text.len() >= MIN_BYTES
        && !text.contains([' ', '@'])
        && !is_text(text)
        && !is_device_description(text)
        && text.parse::<IpAddr>().is_err()
        && normalize(IdentifierType::Device, text, None).is_ok()
}
