//! The mapping file that a command writes when it stops at an undecided column.
//!
//! A suggestion is only ever a comment, so a wrong one cannot make a file be misread.

use std::{
    fmt::{self, Write as _},
    fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use nilhaven_identifier::{IdentifierType, normalize};
use regex::Regex;

use super::{
    Field, ReadOptions,
    columns::parse_field,
    convert::ENCODING_ADVICE,
    device_format::{DATE, compile_pattern},
    mapping::UNDECIDED,
    survey::{Column, HeaderPosition, MAX_VALUES, Purpose, Survey, is_local_time},
};

const MAX_NAMED_COLUMNS: usize = 40;
const MAX_EXAMPLE_CHARACTERS: usize = 40;
/// The number of names beside the input that are tried.
const MAX_DRAFT_FILES: u32 = 20;

const INSTRUCTIONS: &str = r#"# Replace each "?", and repeat the command with --mapping and this file's name.
# The comments have values from the input, so delete them before you share this file.
#
# A column gets one of these:
#   "ignore"                  it changes nothing about its row
#   { keep = ["confirmed"] }  only the rows with one of these values are read
#   an identifier type        iban, uk_account, us_account, card, phone, email, device, ip, cpf, cnpj,
#                             lei, upi, pix, in_account, br_account, au_account; or type and value
#   a part of an identifier   account_number with sort_code, routing_number, ifsc or bsb;
#                             roll_number, calling_code, country, pix_key_type
#   a field of a report       report_id, category, confirmed_at, expires_at, time_zone, currency,
#                             amount (12.50), amount_minor (1250), report_level, identifier_role
#   { field = "identifier_role", values = { Y = "victim", N = "suspect" } }  replaces values
#   { field = "confirmed_at", join = ["Date", "Time"] }                      joins columns with spaces
"#;
const IMPORT_ADVICE: &str = "#
# Every identifier that is read gets flagged, so ignore a victim's, a payer's and the account holder's.
# category and confirmed_at need a column, or --category and --confirmed-at.
";
const DERIVED_ID_ADVICE: &str = "# Without a report_id, other columns give new reports. If this file was imported before, ignore what was
# ignored then, or first retract the reports whose reading changes.
";

/// A word of a column's name, and the entry that it suggests. The first match counts.
static NAME_HINTS: LazyLock<Vec<(Regex, &str)>> = LazyLock::new(|| {
    let hints = [
        (r"time.?zone|\btz\b", "time_zone"),
        (r"dial|calling|(phone|isd).?(prefix|code)", "calling_code"),
        (r"country.?(code|iso)", "country"),
        (r"\bvpa\b|\bupi$", "upi"),
        (r"\broll.?(n|$)", "roll_number"),
        (r"sort.?code", "sort_code"),
        (r"routing|\baba\b", "routing_number"),
        (r"(account|acct).?(n[ou]|#)", "account_number"),
        (r"currency|\bccy\b|währung", "currency"),
        (r"cents|pence|minor", "amount_minor"),
        (r"amount|total|gross|loss|betrag", "amount"),
        (r"expir|until", "expires_at"),
        (r"(phone|mobile|msisdn)( (number|no))?$", "phone"),
        (r"fingerprint|imei|device.?id", "device"),
        (
            r"^((case|ticket|alert).?)?(id|uuid|ref|reference|number|no)$|^case$",
            "report_id",
        ),
    ];
    Vec::from_iter(hints.map(|(pattern, entry)| (compile_pattern(pattern), entry)))
});

/// The undecided columns of an input, and the text of a mapping file for it.
#[derive(Debug)]
pub struct MappingDraft {
    description: String,
    text: String,
    columns: Vec<String>,
}

impl fmt::Display for MappingDraft {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.description)
    }
}

/// Returns `text` as a TOML string on one line.
fn quote_text(text: &str) -> String {
    // JSON's escapes are valid in TOML, which also forbids DEL.
    serde_json::Value::from(text)
        .to_string()
        .replace('\u{7f}', "\\u007f")
}

fn suggest_type(column: &Column) -> Option<IdentifierType> {
    use IdentifierType::*;
    let types = [Iban, Email, Ip, Phone, Cpf, Cnpj, Card, Lei, UkAccount];
    types.into_iter().find(|own_type| {
        // Any number of 14 digits is valid as a UK account.
        let is_valid = |text: &&String| {
            normalize(*own_type, text, None).is_ok()
                && (*own_type != UkAccount || text.contains([' ', '-']))
        };
        2 * column.values.iter().filter(is_valid).count() > column.values.len()
            || column.unexpected_value.iter().any(|text| is_valid(&text))
    })
}

fn suggest_entry(column: &Column, purpose: Option<Purpose>) -> Option<String> {
    static STATUS_NAME: LazyLock<Regex> = LazyLock::new(|| {
        compile_pattern(
            r"status|state|outcome|result|disposition|resolution|decision|verdict|flag|false|active|deleted|^(is|to) ",
        )
    });
    let name = column.title.to_lowercase().replace(['_', '.'], " ");
    let has_dates =
        !column.values.is_empty() && column.values.iter().all(|text| DATE.is_match(text));
    let field = (parse_field(&column.title).ok().flatten())
        .filter(|field| !matches!(field, Field::Type | Field::Value))
        // Pix keys have the values of several types.
        .or((name.split(' ').any(|word| word == "pix"))
            .then_some(Field::Identifier(IdentifierType::Pix)))
        .or_else(|| suggest_type(column).map(Field::Identifier))
        .or_else(|| {
            let (_, entry) = NAME_HINTS
                .iter()
                .find(|(pattern, _)| pattern.is_match(&name))?;
            parse_field(entry).ok()?
        })
        .or(has_dates.then_some(Field::ConfirmedAt));
    match field {
        Some(field) if purpose == Some(Purpose::Screening) && !field.spells_identifier() => {
            Some(quote_text("ignore"))
        }
        Some(Field::Country)
            if column
                .values
                .iter()
                .any(|text| text.ends_with(char::is_numeric)) =>
        {
            Some(quote_text("calling_code"))
        }
        Some(Field::Amount) if has_whole_numbers(column) => {
            Some(r#""amount", or "amount_minor" if these are cents"#.to_owned())
        }
        Some(Field::ConfirmedAt)
            if column
                .values
                .iter()
                .all(|text| text.find(':').is_some_and(|index| index <= 2)) =>
        {
            Some("a part of a join".to_owned())
        }
        Some(field) if field.has_identifier_part() && purpose == Some(Purpose::Import) => {
            Some(format!("\"{field}\" if it is the suspect's"))
        }
        Some(field) => Some(quote_text(&field.to_string())),
        None if name.ends_with("role") && purpose == Some(Purpose::Import) => {
            Some(r#"{ field = "identifier_role", values = {...} }"#.to_owned())
        }
        None => STATUS_NAME
            .is_match(&name)
            .then(|| "{ keep = [...] }".to_owned()),
    }
}

fn has_whole_numbers(column: &Column) -> bool {
    !column.values.iter().any(|text| text.contains(['.', ',']))
}

fn list_examples(column: &Column) -> String {
    const EXAMPLE_COUNT: usize = 3;
    let is_label = |text: &str| !text.contains('@') && text.matches(char::is_numeric).count() < 4;
    let count = if column.has_only(is_label) {
        MAX_VALUES
    } else {
        EXAMPLE_COUNT
    };
    let values = match &column.unexpected_value {
        Some(value) => std::slice::from_ref(value),
        None => &column.values[..],
    };
    let shorten = |text: &String| {
        quote_text(&String::from_iter(
            text.chars().take(MAX_EXAMPLE_CHARACTERS),
        ))
    };
    match Vec::from_iter(values.iter().take(count).map(shorten)).join(", ") {
        examples if examples.is_empty() => "no values".to_owned(),
        examples if values.len() > count => format!("values: {examples}, ..."),
        examples => format!("values: {examples}"),
    }
}

impl MappingDraft {
    /// `causes` has, for each column of `survey`, why it is undecided. The cause of an unknown name is empty.
    pub(super) fn new(survey: &Survey, causes: &[Option<&str>], options: &ReadOptions) -> Self {
        let is_import = survey.purpose == Some(Purpose::Import);
        let columns = || survey.columns.iter().zip(causes.iter().copied());
        let has_long_number =
            |text: &String| text.matches(char::is_numeric).count() >= 6 && !DATE.is_match(text);
        let has_undecided_party = columns().any(|(column, cause)| {
            cause.is_some()
                && (suggest_type(column).is_some() || column.values.iter().any(has_long_number))
        });
        // In another system's layout, a documented name may have another meaning.
        let find_new_doubt = |column: &Column| match column.field? {
            _ if !is_import
                || column.is_mapped
                || column.is_in_element()
                || options.has_mapping_file =>
            {
                None
            }
            Field::Amount if has_whole_numbers(column) => Some("it has only whole numbers"),
            field
                if field.has_identifier_part() && field != Field::Value && has_undecided_party =>
            {
                Some("another column may have identifiers too")
            }
            _ => None,
        };
        let (mut entries, mut names) = (String::new(), Vec::new());
        for (column, cause) in columns() {
            let mut notes = Vec::new();
            if column.name != column.title && !column.title.is_empty() {
                notes.push(format!("named {}", quote_text(&column.title)));
            }
            let value = match cause.or_else(|| find_new_doubt(column)) {
                Some(doubt) => {
                    notes.extend((!doubt.is_empty()).then(|| doubt.to_owned()));
                    notes.extend(
                        suggest_entry(column, survey.purpose)
                            .map(|entry| format!("perhaps {entry}")),
                    );
                    notes.push(list_examples(column));
                    UNDECIDED.to_owned()
                }
                // With an entry, the values of a later file would not be checked.
                None if column.field.is_none()
                    && !column.is_mapped
                    && Field::from_name(&column.title).is_none() =>
                {
                    let _ = writeln!(
                        entries,
                        "# {} is ignored while its values are harmless.",
                        quote_text(&column.name)
                    );
                    continue;
                }
                None => column
                    .field
                    .map_or("ignore".to_owned(), |field| field.to_string()),
            };
            let comment = if notes.is_empty() {
                String::new()
            } else {
                format!("  # {}", notes.join("; "))
            };
            let entry = format!(
                "{} = {}{comment}\n",
                quote_text(&column.name),
                quote_text(&value)
            );
            entries += &entry;
            if let Some(cause) = cause {
                names.push(match cause {
                    "" => format!("{:?}", column.name),
                    cause => format!("{:?} ({cause})", column.name),
                });
            }
        }
        let zoned_column = survey.columns.iter().find(|column| column.lacks_offset);
        // Another system's times are often local, and a name such as `Hora (Brasília)` may say so.
        let has_local_times = columns().any(|(column, cause)| {
            cause.is_some()
                && column
                    .values
                    .iter()
                    .any(|text| text.contains(':') && is_local_time(text))
        });
        let needs_zone = zoned_column.is_some() || has_local_times && options.time_zone.is_none();
        Self {
            description: describe_stop(survey, names, zoned_column),
            text: format_settings(survey, needs_zone) + "\n[columns]\n" + &entries,
            columns: columns()
                .filter_map(|(column, cause)| cause.map(|_| column.name.clone()))
                .collect(),
        }
    }

    /// Returns the names of the columns at which the command has stopped.
    pub fn list_undecided_columns(&self) -> &[String] {
        &self.columns
    }

    /// Returns the content of the mapping file.
    pub fn get_text(&self) -> &str {
        &self.text
    }

    /// Saves the draft for the input `input_name`, unless the command had the file `mapping_path`.
    /// Returns what the user must do.
    pub fn save_and_advise(&self, input_name: &Path, mapping_path: Option<&Path>) -> String {
        if let Some(path) = mapping_path {
            // The message may be logged, so it has no values.
            let format_entry = |name: &String| format!("{} = \"{UNDECIDED}\"\n", quote_text(name));
            return match &*String::from_iter(self.columns.iter().map(format_entry)) {
                "" => format!("edit {}", path.display()),
                entries => format!(
                    "add these lines under [columns] in {}, and replace each \"{UNDECIDED}\" with a field, \"ignore\" or {{ keep = [...] }}:\n{}",
                    path.display(),
                    entries.trim_end()
                ),
            };
        }
        let first_path = input_name.with_added_extension("mapping.toml");
        match self
            .save_beside(input_name)
            .or_else(|_| self.save_in_temporary_directory())
        {
            Ok(path) => {
                let note = match path != first_path && first_path.exists() {
                    true => format!(
                        "; {} is unchanged, and is read only with --mapping",
                        first_path.display()
                    ),
                    false => String::new(),
                };
                format!(
                    "replace each \"{UNDECIDED}\" in {0}, and repeat the command with --mapping {0} (--column FIELD=NAME and --column ignore=NAME also decide a column){note}",
                    path.display()
                )
            }
            Err(error) => format!(
                "no mapping file can be written ({error}), so save the following text as one:\n{}",
                self.text
            ),
        }
    }

    /// Replaces no file. An unedited draft with the same text is reused.
    fn save_beside(&self, input_name: &Path) -> io::Result<PathBuf> {
        for number in 1..=MAX_DRAFT_FILES {
            let path = input_name.with_added_extension(match number {
                1 => "mapping.toml".to_owned(),
                _ => format!("mapping-{number}.toml"),
            });
            match fs::File::options()
                .write(true)
                .create_new(true)
                .mode(0o600)
                .open(&path)
            {
                Ok(mut file) => {
                    let result = file.write_all(self.text.as_bytes());
                    return result
                        .inspect_err(|_| drop(fs::remove_file(&path)))
                        .map(|()| path);
                }
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
                Err(_)
                    if path.is_file()
                        && fs::read(&path).is_ok_and(|bytes| bytes == self.text.as_bytes()) =>
                {
                    return Ok(path);
                }
                Err(_) => {}
            }
        }
        Err(io::ErrorKind::AlreadyExists.into())
    }

    fn save_in_temporary_directory(&self) -> io::Result<PathBuf> {
        let mut file = tempfile::Builder::new()
            .prefix("nilhaven-")
            .suffix(".mapping.toml")
            .tempfile()?;
        file.write_all(self.text.as_bytes())?;
        Ok(file.keep()?.1)
    }
}

fn describe_stop(survey: &Survey, mut names: Vec<String>, zoned_column: Option<&Column>) -> String {
    let mut parts = Vec::new();
    if names.len() > MAX_NAMED_COLUMNS {
        let rest = format!("and {} more", names.len() - MAX_NAMED_COLUMNS);
        names.splice(MAX_NAMED_COLUMNS.., [rest]);
    }
    if !names.is_empty() {
        let subject = match survey.header.map(|header| header.line) {
            None => "these keys".to_owned(),
            Some(0) => "the first row has data and is no header, so these columns".to_owned(),
            Some(line) => format!("these columns of the header on line {line}"),
        };
        parts.push(format!("{subject} need a decision: {}", names.join(", ")));
    }
    let is_undecoded = |column: &Column| {
        (column.values.iter().chain([&column.title]))
            .any(|text| text.contains(char::REPLACEMENT_CHARACTER))
    };
    if survey.columns.iter().any(is_undecoded) {
        parts.push(ENCODING_ADVICE.to_owned());
    }
    if let (
        Some(HeaderPosition {
            line: line @ 1.., ..
        }),
        [Column { field: None, .. }],
    ) = (survey.header, &survey.columns[..])
    {
        parts.push(format!("if line {line} is data and no header, set has_header = false in the mapping, and rename the column to \"#1\""));
    }
    parts.extend(zoned_column.map(|column| format!(
        "the file names a time zone, and the column {:?} has times without an offset: pass --time-zone, or set time_zone in the mapping; earlier releases assumed UTC",
        column.name
    )));
    parts.join("; ")
}

fn format_settings(survey: &Survey, needs_zone: bool) -> String {
    let mut text = INSTRUCTIONS.to_owned();
    let is_import = survey.purpose == Some(Purpose::Import);
    if is_import {
        text += IMPORT_ADVICE;
        if !survey.has_row_field(Field::ReportId) {
            text += DERIVED_ID_ADVICE;
        }
    }
    text.push('\n');
    if let Some(header) = survey.header {
        let delimiter = quote_text(&char::from(header.delimiter).to_string());
        let has_positions = survey
            .columns
            .iter()
            .any(|column| column.name != column.title);
        let _ = match header.line {
            0 => writeln!(
                text,
                "has_header = false  # If the file has one, pass --header-line N without --mapping."
            ),
            line => writeln!(
                text,
                "{}header_line = {line}  # If this is wrong, pass --header-line N without --mapping, or set has_header = false.",
                if has_positions { "" } else { "# " }
            ),
        };
        let _ = writeln!(text, "# delimiter = {delimiter}");
    }
    text += match (is_import, needs_zone) {
        (true, true) => {
            "time_zone = \"?\"  # Of times without an offset, such as \"UTC\", \"Asia/Tokyo\" or \"+09:00\".\n"
        }
        (true, false) => {
            "# time_zone = \"UTC\"  # Of times without an offset, such as \"Asia/Tokyo\" or \"+09:00\".\n"
        }
        (false, _) => {
            "# row_key = [\"customer\"]  # The columns by which --changes-since tells rows apart.\n"
        }
    };
    text
}
