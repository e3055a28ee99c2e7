//! Tells device IDs from the text of headers, totals, footers and names, which is a valid device too.

use std::{
    collections::{HashMap, HashSet},
    str::FromStr,
    sync::LazyLock,
};

use nilhaven_identifier::{IdentifierType, normalize};
use regex::Regex;

/// Shorter words have the length of an ID by chance.
const MIN_RANDOM_ID_BYTES: usize = 6;
/// Shorter numbers are usually counts.
const MIN_NUMBER_DIGITS: usize = 4;
/// The number of IDs of one length that shows their alphabet.
const MIN_ALPHABET_IDS: usize = 16;
/// The name of a column, such as `analyst2`, rarely has this many digits.
const MIN_SERIAL_DIGITS: usize = 3;
/// The length of an IMEI.
const MIN_GENERATED_ID_BYTES: usize = 15;

/// Letters, with joining punctuation and a version: `Gerät`, `O'Neil`, `fingerprint_v2`.
static WORD: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"^\pL([\pL\pM]|[-_./'’]\pL)*([0-9]{1,2}|256|512)?$"));
/// An ID that consists of a word and a number: `ATM 4711`, `Laptop01`.
static NUMBERED_DEVICE: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)^((device|terminal|atm|pos|kiosk|till|gerät|appareil|dispositivo) #?[0-9]+|[a-z]+[0-9]{2})$",
    )
});
/// The punctuation of serialized data, its escapes, and a key before a value.
static SERIALIZATION: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r#"[\[\]{}<>"«»„「」【】]|^\w'.+'$|&quot;|^%(22|[57]B)|^\w+ ?\([\w-]{8,}\)$|^(?i:(device.?)?id)(=|: )|^(Some|Just) "#,
    )
});
/// A count or a sum.
static QUANTITY: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r"^(0|[1-9][0-9]{0,6}|[0-9]{1,3}([.,'’][0-9]{3}){1,2})([.,][0-9]{1,2})?$")
});
/// A date, a time or both, with separators.
pub(super) static DATE: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"^(([0-9]{4}|[0-9]{1,2})[-/.][0-9]{1,2}[-/.][0-9]{1,4}|[0-9]{1,2}:[0-9]{2})([T :][0-9:.Z +-]*)?$",
    )
});

pub(super) fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

/// A regular expression that every device ID of a file matches in full.
#[derive(Clone, Debug)]
pub struct DevicePattern(pub(super) Regex);

impl FromStr for DevicePattern {
    type Err = regex::Error;

    fn from_str(pattern: &str) -> Result<Self, Self::Err> {
        Regex::new(&format!("^(?:{pattern})$")).map(Self)
    }
}

/// The formats of a file's devices. They identify the IDs that also have the form of text.
#[derive(Default)]
pub(super) struct DeviceFormat {
    /// The results of [`find_series`] that two different devices share, or that the only one has.
    series: HashSet<String>,
    /// The results of [`get_layout`] for the IDs. A random ID can lack digits.
    id_layouts: HashSet<String>,
    /// The results of [`find_serial_format`] that two different devices share.
    serial_formats: HashSet<String>,
    /// For each length, the number of IDs that have it, and their characters.
    id_alphabets: HashMap<usize, (usize, HashSet<char>)>,
    /// The number of digits of the first device, if it is a number.
    first_digit_count: Option<usize>,
    /// Whether most devices have the length of a generated ID, so that a word is not a device's name.
    pub has_generated_ids: bool,
}

impl DeviceFormat {
    pub fn infer<'a>(devices: impl Iterator<Item = &'a str>) -> Self {
        let mut devices = devices.peekable();
        // A total is never the first row.
        let first_number = devices
            .peek()
            .filter(|device| device.parse::<u64>().is_ok());
        let first_series = first_number.and_then(|device| find_series(device));
        let first_digit_count = first_number.map(|device| device.len());
        let devices = HashSet::<&str>::from_iter(devices);
        let mut counts = HashMap::<String, usize>::new();
        for series in devices.iter().filter_map(|device| find_series(device)) {
            *counts.entry(series).or_default() += 1;
        }
        counts.retain(|_, count| *count >= devices.len().min(2));
        let mut seen_formats = HashSet::new();
        let serial_formats = (devices
            .iter()
            .filter_map(|device| find_serial_format(device)))
        .filter(|format| !seen_formats.insert(format.clone()))
        .collect();
        // Different words rarely have one length, unless they are short or few.
        let length = devices.iter().next().map_or(0, |device| device.len());
        let has_fixed_length = (devices.len() >= 3 && length >= 8
            || devices.len() == 2 && length >= 12)
            && (devices.iter()).all(|device| {
                device.len() == length && device.bytes().all(|byte| byte.is_ascii_alphanumeric())
            });
        let ids = devices
            .iter()
            .filter(|device| has_fixed_length || !is_text(device));
        let generated_ids = ids.clone().filter(|id| id.len() >= MIN_GENERATED_ID_BYTES);
        let mut id_alphabets = HashMap::<_, (usize, HashSet<char>)>::new();
        for id in ids
            .clone()
            .filter(|id| id.len() >= MIN_RANDOM_ID_BYTES && !id.contains(' '))
        {
            let (id_count, alphabet) = id_alphabets.entry(id.len()).or_default();
            *id_count += 1;
            alphabet.extend(id.chars());
        }
        Self {
            serial_formats,
            id_alphabets,
            first_digit_count,
            has_generated_ids: 2 * generated_ids.count() > devices.len(),
            series: counts.into_keys().chain(first_series).collect(),
            id_layouts: ids.map(|id| get_layout(id)).collect(),
        }
    }

    /// Returns whether `device` and the first device are numbers, and `device` is too long for a row count.
    pub fn is_similar_number(&self, device: &str) -> bool {
        device.parse::<u64>().is_ok()
            && (self.first_digit_count)
                .is_some_and(|count| device.len() >= (count - 1).min(MIN_NUMBER_DIGITS))
    }

    /// Returns whether `device` is numbered like other devices of the file.
    pub fn is_in_series(&self, device: &str) -> bool {
        find_series(device).is_some_and(|series| self.series.contains(&series))
    }

    /// Returns whether `device` has its letters and digits at the same indexes as other serial numbers of the file.
    pub fn has_serial_format(&self, device: &str) -> bool {
        find_serial_format(device).is_some_and(|format| self.serial_formats.contains(&format))
    }

    pub fn is_id(&self, device: &str) -> bool {
        !is_text(device)
            || self
                .id_alphabets
                .get(&device.len())
                .is_some_and(|(id_count, alphabet)| {
                    *id_count >= MIN_ALPHABET_IDS && device.chars().all(|c| alphabet.contains(&c))
                })
            || self.is_in_series(device)
            || device.len() >= MIN_RANDOM_ID_BYTES
                && self.id_layouts.contains(&get_layout(device))
                && WORD.is_match(device)
                && !is_capitalized(device)
    }
}

/// Keeps only the length and the punctuation of `device`.
fn get_layout(device: &str) -> String {
    device.replace(|c: char| c.is_ascii_alphanumeric(), "0")
}

/// Returns the class of each character, as `AAA0000AA` for `XYZ1234DE`, unless `device` has too few digits.
fn find_serial_format(device: &str) -> Option<String> {
    let get_class = |character| match character {
        'A'..='Z' => 'A',
        'a'..='z' => 'a',
        '0'..='9' => '0',
        other => other,
    };
    (device.bytes().filter(u8::is_ascii_digit).count() >= MIN_SERIAL_DIGITS)
        .then(|| device.chars().map(get_class).collect())
}

/// Returns what the IDs of one series share: the `dev` of `dev1`, the `fp_` of `fp_qa`, or a number's length.
fn find_series(device: &str) -> Option<String> {
    if device.len() >= MIN_NUMBER_DIGITS && device.bytes().all(|byte| byte.is_ascii_digit()) {
        return Some(device.len().to_string());
    }
    let end = device.find(|c: char| c == '_' || c == '-' || c.is_ascii_digit())?;
    let is_double_name = device.split(['-', '_']).all(is_capitalized);
    (end > 0 && !is_double_name && !device.contains(char::is_whitespace))
        .then(|| device[..end].to_owned())
}

/// Returns whether `cell` has only words, quantities and dates.
pub(super) fn is_text(cell: &str) -> bool {
    split_terms(cell).all(|term| is_word(term) || QUANTITY.is_match(term) || DATE.is_match(term))
        && !NUMBERED_DEVICE.is_match(cell)
        // An IMEI or a MAC address loses its spaces.
        && !(cell.trim().contains(' ')
            && normalize(IdentifierType::Device, cell, None).is_ok_and(|id| !id.value().contains(' ')))
}

/// Returns whether `text` is a valid device that has an ID inside other syntax, as `{"id":"d-17","os":"ios"}` does.
pub(super) fn is_serialized_value(text: &str) -> bool {
    SERIALIZATION.is_match(text)
        && !text.starts_with("Mozilla/")
        && normalize(IdentifierType::Device, text, None)
            .is_ok_and(|id| SERIALIZATION.is_match(id.value()))
}

/// Returns whether `cell` has only words, like the name of a column.
pub(super) fn is_name(cell: &str) -> bool {
    split_terms(cell).all(is_word)
}

fn is_word(term: &str) -> bool {
    let is_host_name = || {
        term.contains('-')
            && !(term.contains(char::is_lowercase) && term.contains(char::is_uppercase))
    };
    WORD.is_match(term) && !(term.is_ascii() && (is_host_name() || has_random_letters(term)))
}

/// Recognizes `FVFXCDJHJCLF`, `aKoeRuiTaZ` and `deadbeef`.
pub(super) fn has_random_letters(term: &str) -> bool {
    let bytes = term.as_bytes();
    let is_consonant = |byte: &u8| byte.is_ascii_alphabetic() && !b"aeiouyAEIOUY".contains(byte);
    let is_case_change =
        |pair: &&[u8]| pair[0].is_ascii_lowercase() && pair[1].is_ascii_uppercase();
    // German compounds have long runs of consonants.
    let is_compound = || term.to_ascii_lowercase().contains("sch");
    bytes.windows(6).any(|run| run.iter().all(is_consonant)) && !is_compound()
        || bytes.windows(2).filter(is_case_change).count() >= 3
        || bytes.len() >= 8 && bytes.iter().all(u8::is_ascii_hexdigit)
}

fn is_capitalized(word: &str) -> bool {
    let mut letters = word.chars();
    letters.next().is_some_and(char::is_uppercase) && letters.all(char::is_lowercase)
}

/// Returns the words and numbers of `cell`, without the punctuation and symbols around them.
fn split_terms(cell: &str) -> impl Iterator<Item = &str> {
    (cell.split_whitespace())
        .map(|term| term.trim_matches(|c: char| !c.is_alphanumeric()))
        .filter(|term| !term.is_empty())
}
