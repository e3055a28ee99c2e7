//! Parses the command line, and rejects arguments that a subcommand would ignore.

use clap::{Arg, ArgMatches, Command, Parser, error::ErrorKind, parser::ValueSource};

use crate::misplaced_identifiers::{ArgumentScan, redact_error, scan_arguments};

/// Like [`Parser::parse`], with the checks of [`scan_arguments`] and [`find_ignored_argument`].
pub fn parse_arguments<T: Parser>() -> (T, ArgumentScan) {
    let mut command = T::command();
    let scan = scan_arguments(T::command());
    if let Some(option) = &scan.option_without_value {
        let message = format!(
            "'{option}' requires a value, but the next argument is an identifier; if that is the value, write '{option}=VALUE'"
        );
        command.error(ErrorKind::InvalidValue, message).exit();
    }
    let matches = match command.try_get_matches_from_mut(std::env::args_os()) {
        Ok(matches) => matches,
        Err(error) if scan.accepts_identifiers => redact_error(error).exit(),
        Err(error) => error.exit(),
    };
    if let Some(message) = find_ignored_argument(&command, &matches) {
        command.error(ErrorKind::ArgumentConflict, message).exit();
    }
    let parsed =
        T::from_arg_matches(&matches).unwrap_or_else(|error| error.format(&mut command).exit());
    (parsed, scan)
}

/// Returns the error for an argument that precedes a subcommand and is not global, or for two
/// conflicting ones on either side of it. Clap's `args_conflicts_with_subcommands` would also
/// reject global arguments.
fn find_ignored_argument(command: &Command, matches: &ArgMatches) -> Option<String> {
    let (name, subcommand_matches) = matches.subcommand()?;
    let is_given = |argument: &&Arg| {
        matches.value_source(argument.get_id().as_str()) == Some(ValueSource::CommandLine)
    };
    for argument in command.get_arguments().filter(is_given) {
        if !argument.is_global_set() {
            return Some(format!(
                "the argument '{argument}' cannot precede the subcommand '{name}'"
            ));
        }
        if let Some(other) = command
            .get_arg_conflicts_with(argument)
            .into_iter()
            .find(is_given)
        {
            return Some(format!(
                "the argument '{argument}' cannot be used with '{other}'"
            ));
        }
    }
    find_ignored_argument(command.find_subcommand(name)?, subcommand_matches)
}
