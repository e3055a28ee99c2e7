//! Handles an identifier that `query`, `report`, `details` or `dispute` gets where another argument is expected.

use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::{Arg, Command};
use nilhaven_client::api::IdentifierType;

use crate::commands::parse_identifier;
use crate::output::format_error;

/// No account, card or phone number is this short, so `card:2291` is a reference.
const MAX_REFERENCE_DIGITS: usize = 6;
/// The options whose values are quoted by errors after parsing.
const QUOTED_OPTIONS: [&str; 5] = [
    "--url",
    "--token-file",
    "--ca-file",
    "--dir",
    "--log-filter",
];

/// What [`scan_arguments`] found.
#[derive(Default)]
pub struct ArgumentScan {
    /// Whether the subcommand is `query`, `report`, `details` or `dispute`.
    pub accepts_identifiers: bool,
    /// The first option, such as `--country`, that would consume an identifier as its value.
    pub option_without_value: Option<String>,
    /// The values of [`QUOTED_OPTIONS`] that may be identifiers without `TYPE:`, each after its option.
    sensitive_values: Vec<(String, String)>,
}

impl ArgumentScan {
    /// Replaces each value that may be an identifier with the name of its option.
    pub fn redact_failure(&self, error: anyhow::Error) -> anyhow::Error {
        if !self.accepts_identifiers {
            return error;
        }
        let redact_value = |text: String, (option, value): &(String, String)| {
            text.replace(value, &format!("<value of {option}>"))
        };
        anyhow::Error::msg((self.sensitive_values.iter()).fold(format_error(&error), redact_value))
    }

    fn add_value(&mut self, option: &str, value: &str) {
        let may_be_identifier = |part: &&str| {
            part.len() > MAX_REFERENCE_DIGITS
                && part.contains(|c: char| c.is_numeric() || c == '@' || c == ':')
                && !part.starts_with(['/', '.'])
                && !part.contains("://")
        };
        if QUOTED_OPTIONS.contains(&option) {
            let parts = value.split(',').filter(may_be_identifier);
            (self.sensitive_values).extend(parts.map(|part| (option.to_owned(), part.to_owned())));
        }
    }
}

/// Scans the process's arguments. Clap's matches cannot distinguish `--id VALUE`, which an empty
/// shell variable produces, from a deliberate `--id=VALUE`.
pub fn scan_arguments(mut root: Command) -> ArgumentScan {
    root.build();
    let (mut command, mut scan) = (&root, ArgumentScan::default());
    let mut arguments = (std::env::args_os().skip(1))
        .map(|argument| argument.to_string_lossy().into_owned())
        .take_while(|argument| argument != "--");
    while let Some(argument) = arguments.next() {
        if let Some(subcommand) = command.find_subcommand(&argument) {
            scan.accepts_identifiers |= matches!(
                subcommand.get_name(),
                "query" | "report" | "details" | "dispute"
            );
            command = subcommand;
        } else if let Some(option) = find_option_with_value(command, &argument)
            && let Some(value) = arguments.next()
        {
            if scan.accepts_identifiers && is_identifier(option, &value) {
                scan.option_without_value = Some(argument);
                break;
            }
            scan.add_value(&argument, &value);
        } else if let Some((option, value)) = argument.split_once('=') {
            scan.add_value(option, value);
        }
    }
    scan
}

fn find_option_with_value<'a>(command: &'a Command, argument: &str) -> Option<&'a Arg> {
    let name = argument.strip_prefix("--")?;
    command.get_arguments().find(|option| {
        let names = option.get_long_and_visible_aliases().unwrap_or_default();
        names.contains(&name) && option.get_action().takes_values()
    })
}

fn is_identifier(option: &Arg, value: &str) -> bool {
    match option.get_id().as_str() {
        "add" | "remove" | "victim" => false,
        // No node validates the country unless the request has a phone number.
        "country" => value.contains([':', '=', '@']),
        "report_id" | "payment_id" => parse_identifier(value).is_ok_and(|identifier| {
            let is_reference = (1..=MAX_REFERENCE_DIGITS).contains(&identifier.value.len())
                && identifier.value.bytes().all(|byte| byte.is_ascii_digit());
            !is_reference || identifier.identifier_type == IdentifierType::Device
        }),
        _ => parse_identifier(value).is_ok(),
    }
}

/// Replaces the argument that `error` quotes, unless it has the form of an option or a keyword.
pub fn redact_error(mut error: clap::Error) -> clap::Error {
    let context_kind = match error.kind() {
        ErrorKind::UnknownArgument => ContextKind::InvalidArg,
        ErrorKind::InvalidSubcommand => ContextKind::InvalidSubcommand,
        _ => ContextKind::InvalidValue,
    };
    let is_keyword_byte = |byte: u8| byte.is_ascii_alphabetic() || b"_-".contains(&byte);
    if let Some(ContextValue::String(argument)) = error.get(context_kind)
        && !argument.bytes().all(is_keyword_byte)
    {
        error.insert(context_kind, ContextValue::String("<redacted>".to_owned()));
        error.remove(ContextKind::Suggested);
    }
    error
}
