//! Maps a parsed identifier to the preferred one among those that name the same thing.
//!
//! These rules read only the parsed form, so they also apply to an identifier that normalization
//! version 1 stored, whose original spelling is unknown.

use std::net::{Ipv4Addr, Ipv6Addr};

use crate::{
    IdentifierType, NormalizedIdentifier,
    account::has_luhn_checksum,
    parse_value,
    phone::is_assigned_number,
    text::{is_digits, strip_prefix_ignoring_case},
};

/// The first two digits of an IMEI. 10, 30 and 50 are left out: they are obsolete, and sequential
/// IDs often start with them.
const IMEI_REPORTING_BODIES: [&str; 14] = [
    "01", "33", "35", "44", "45", "49", "51", "52", "53", "54", "86", "91", "98", "99",
];
/// The domains of one provider's mailboxes. The first of each is canonical.
const YANDEX_DOMAINS: [&str; 8] = [
    "yandex.ru",
    "ya.ru",
    "yandex.com",
    "yandex.by",
    "yandex.kz",
    "yandex.ua",
    "yandex.com.tr",
    "narod.ru",
];
const PROTON_DOMAINS: [&str; 4] = ["proton.me", "protonmail.com", "protonmail.ch", "pm.me"];
const ICLOUD_DOMAINS: [&str; 3] = ["icloud.com", "me.com", "mac.com"];
/// The type allocation code and the serial number.
const IMEI_BODY_DIGITS: usize = 14;

impl NormalizedIdentifier {
    /// Returns the current canonical form of an identifier of an earlier normalization version, or `None`
    /// if that is `self`.
    pub fn resolve_alias(&self) -> Option<Self> {
        let (identifier_type, value) = (self.identifier_type(), self.value());
        let preferred = match (identifier_type, value.strip_prefix('\'')) {
            // A spreadsheet's text marker, which parsing keeps in an email address or a device ID.
            (_, Some(unmarked)) => unmarked.to_owned(),
            (IdentifierType::Phone, _) => resolve_phone(value)?,
            (IdentifierType::Email, _) => resolve_mailbox(value)?,
            (IdentifierType::Device, _) => resolve_mac(value).or_else(|| resolve_imei(value))?,
            (IdentifierType::Ip, _) => resolve_6to4(value)?,
            (IdentifierType::Lei, _) => resolve_lei(value)?,
            (IdentifierType::BrAccount, _) => resolve_caixa_account(value)?,
            _ => return None,
        };
        if preferred == value {
            return None;
        }
        let parsed = parse_value(identifier_type, &preferred, None).ok();
        let parsed = parsed.filter(|parsed| parsed != self)?;
        Some(parsed.resolve_alias().unwrap_or(parsed))
    }

    /// Returns the other forms of version 1 that this form's identifier commonly has. Those with
    /// arbitrary text, such as other punctuation in a Proton address, cannot be listed.
    pub fn list_aliases(&self) -> Vec<Self> {
        let (identifier_type, current) = (self.identifier_type(), self.to_current_form());
        let value = current.value();
        let mut spellings = match identifier_type {
            IdentifierType::Email => [self.value(), value].map(list_mailbox_spellings).concat(),
            IdentifierType::Phone if value.starts_with("+54") => {
                vec![["+549", &value[3..]].concat()]
            }
            IdentifierType::Phone if value.starts_with("+55") && value.len() > 6 => {
                vec![[&value[..5], &value[6..]].concat()]
            }
            IdentifierType::Device => list_device_spellings(value),
            _ => return Vec::new(),
        };
        spellings.push(value.to_owned());
        spellings.retain(|spelling| spelling != self.value());
        spellings.sort_unstable();
        spellings.dedup();
        let forms = (spellings.iter()).flat_map(|text| parse_value(identifier_type, text, None));
        (forms.filter(|form| form != self && form.to_current_form() == current)).collect()
    }
}

/// The check digits 00, 01 and 99 are congruent to 97, 98 and 02, so each pair passes for the same entity.
fn resolve_lei(lei: &str) -> Option<String> {
    let (entity, check_digits) = lei.split_at_checked(lei.len().checked_sub(2)?)?;
    let preferred = match check_digits {
        "00" => "97",
        "01" => "98",
        "99" => "02",
        _ => return None,
    };
    Some([entity, preferred].concat())
}

/// Caixa prints an operation code before 9 digits, or a product code before 13. Pix pads those digits to 16.
fn resolve_caixa_account(account: &str) -> Option<String> {
    const CAIXA_ISPB: &str = "00360305";
    /// Without their leading zeros, each with the number of digits after it.
    const CODES: [(&[&str], usize); 2] = [
        (&["1", "3", "13", "22", "23"], 9),
        (&["1288", "1292", "3701", "3702", "3703"], 13),
    ];
    let (bank_code, digits) = account
        .rsplit_once(' ')
        .filter(|_| account.starts_with(CAIXA_ISPB))?;
    CODES.iter().find_map(|(codes, length)| {
        let (code, number) = digits.split_at_checked(digits.len().checked_sub(*length)?)?;
        (codes.contains(&code)).then(|| format!("{bank_code} {code}{number:0>16}"))
    })
}

fn list_mailbox_spellings(address: &str) -> Vec<String> {
    let (local_part, domain) = address.split_once('@').unwrap_or_default();
    let providers = [&YANDEX_DOMAINS[..], &PROTON_DOMAINS, &ICLOUD_DOMAINS].into_iter();
    let domains = providers
        .filter(|domains| domains.contains(&domain))
        .flatten();
    Vec::from_iter(domains.map(|domain| [local_part, "@", domain].concat()))
}

/// Spells an IMEI without its check digit, a UDID with its hyphen, and hexadecimal groups in upper case.
fn list_device_spellings(value: &str) -> Vec<String> {
    const UDID_DIGITS: usize = 24;
    let is_hexadecimal = |byte: u8| byte.is_ascii_hexdigit() || b":-. ".contains(&byte);
    if !value.bytes().all(is_hexadecimal) {
        Vec::new()
    } else if value.len() == IMEI_BODY_DIGITS + 1 && is_digits(value) {
        let body = &value[..IMEI_BODY_DIGITS];
        vec![body.to_owned(), [body, "0"].concat()]
    } else if value.len() == UDID_DIGITS && value.starts_with("0000") {
        let hyphenated = [&value[..8], "-", &value[8..]].concat();
        vec![hyphenated.to_ascii_uppercase(), hyphenated]
    } else {
        vec![value.to_ascii_uppercase()]
    }
}

fn resolve_phone(e164: &str) -> Option<String> {
    match &e164.as_bytes()[1..] {
        // Brazil put a 9 before its 8-digit mobile numbers. Messaging services still omit it.
        [b'5', b'5', _, b'1'..=b'9', b'6'..=b'9', rest @ ..] if rest.len() == 7 => {
            Some([&e164[..5], "9", &e164[5..]].concat())
        }
        // Argentina's 9 selects mobile billing. The 10 digits after it identify the subscriber.
        [b'5', b'4', b'9', rest @ ..] if rest.len() == 10 => Some(["+54", &e164[4..]].concat()),
        [b'3', b'9', b'0', ..] | [b'3', b'9', b'3', b'1'..=b'9', ..] => None,
        // In Italy and Gabon a leading 0 is part of the number, but it gets dropped like a trunk prefix.
        [b'3', b'9', ..] => Some(["+390", &e164[3..]].concat())
            .filter(|with_zero| !is_assigned_number(e164) && is_assigned_number(with_zero)),
        [b'2', b'4', b'1', rest @ ..] if rest.len() == 7 => Some(["+2410", &e164[4..]].concat()),
        _ => None,
    }
}

/// Applies the rules of providers that deliver several addresses to one mailbox.
fn resolve_mailbox(address: &str) -> Option<String> {
    let (local_part, domain) = address.split_once('@')?;
    Some(match domain {
        _ if YANDEX_DOMAINS.contains(&domain) => local_part.replace('-', ".") + "@yandex.ru",
        _ if PROTON_DOMAINS.contains(&domain) => {
            local_part.replace(['.', '-', '_'], "") + "@proton.me"
        }
        _ if ICLOUD_DOMAINS.contains(&domain) => [local_part, "@icloud.com"].concat(),
        // `anything@user.fastmail.com` is delivered to `user@fastmail.com`.
        _ => match domain.split_once('.')? {
            (user, parent @ ("fastmail.com" | "fastmail.fm")) => [user, "@", parent].concat(),
            _ => return None,
        },
    })
}

/// Reads `0:0:5e:0:53:a`, `0000-5e00-530a` and `00005e-00530a`.
fn resolve_mac(value: &str) -> Option<String> {
    let is_mac_byte = |byte: u8| byte.is_ascii_hexdigit() || matches!(byte, b':' | b'-');
    if value.len() > "00:00:00:00:00:00".len() || !value.bytes().all(is_mac_byte) {
        return None;
    }
    let groups = value.split([':', '-']);
    let lengths = match groups.clone().count() {
        6 => 1..=2,
        3 => 4..=4,
        2 => 6..=6,
        _ => return None,
    };
    groups
        .map(|group| {
            lengths
                .contains(&group.len())
                .then(|| format!("{group:0>2}"))
        })
        .collect()
}

/// Returns the 15-digit IMEI of one that has no check digit, or in its position the 0 that networks
/// transmit or the two digits of a software version (3GPP TS 23.003, section 6.2).
pub(crate) fn resolve_imei(value: &str) -> Option<String> {
    let value = (["imeisv", "imei"].into_iter())
        .find_map(|label| strip_prefix_ignoring_case(value, label))
        .unwrap_or(value);
    if value.starts_with(char::is_alphabetic) {
        return None;
    }
    let groups = (value.split([' ', '-', '/', '.', ':'])).filter(|group| !group.is_empty());
    if !groups.clone().all(is_digits) {
        return None;
    }
    let digits: String = groups.collect();
    let (body, suffix) = digits.split_at_checked(IMEI_BODY_DIGITS)?;
    if !IMEI_REPORTING_BODIES.contains(&&body[..2]) {
        return None;
    }
    match suffix.as_bytes() {
        [] | [b'0'] | [_, _] => ('0'..='9')
            .map(|check_digit| format!("{body}{check_digit}"))
            .find(|imei| has_luhn_checksum(imei)),
        [_] => Some(digits),
        _ => None,
    }
}

/// A 6to4 network (RFC 3056) belongs to the IPv4 address in its bits 16 to 47.
fn resolve_6to4(network: &str) -> Option<String> {
    if !network.starts_with("2002:") {
        return None;
    }
    let address: Ipv6Addr = network.split_once('/')?.0.parse().ok()?;
    Some(Ipv4Addr::from_bits((address.to_bits() >> 80) as u32).to_string())
}
