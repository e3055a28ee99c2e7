//! Results on standard output, and progress on standard error.

use std::io::{self, ErrorKind, Write};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

/// Prints `value` as one line of JSON, or else `text`. A closed pipe is an error, not a panic.
pub fn print_result(is_json: bool, value: &impl Serialize, text: &str) -> anyhow::Result<()> {
    let mut stdout = io::stdout().lock();
    if is_json {
        writeln!(stdout, "{}", serde_json::to_string(value)?)?;
    } else {
        writeln!(stdout, "{text}")?;
    }
    Ok(())
}

/// Turns a closed pipe in [`print_result`] into success, for a listing whose reader needs no more rows.
pub fn ignore_closed_pipe(result: anyhow::Result<()>) -> anyhow::Result<()> {
    result.or_else(|error| match error.downcast_ref().map(io::Error::kind) {
        Some(ErrorKind::BrokenPipe) => Ok(()),
        _ => Err(error),
    })
}

/// Joins `lines` of text from the network, which must not reach the terminal as an escape sequence.
pub fn join_untrusted_lines(lines: &[String]) -> String {
    let lines = lines.iter().map(|line| line.replace(char::is_control, " "));
    lines.collect::<Vec<_>>().join("\n")
}

/// Joins the messages of `error` and its causes. A cause that the preceding message already ends
/// with is omitted.
pub fn format_error(error: &anyhow::Error) -> String {
    let mut text = error.to_string();
    for cause in error.chain().skip(1).map(ToString::to_string) {
        if !text.ends_with(&cause) {
            text = format!("{text}: {cause}");
        }
    }
    text.trim_end().to_owned()
}

/// Creates a progress display with an `indicatif` template. It is hidden unless standard error is
/// a terminal, and is erased when dropped.
pub fn create_progress_bar(template: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is a valid constant");
    ProgressBar::no_length()
        .with_style(style)
        .with_finish(ProgressFinish::AndClear)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cause_is_printed_once() {
        let error = anyhow::anyhow!("address in use")
            .context("cannot listen: address in use")
            .context("cannot start");
        assert_eq!(
            format_error(&error),
            "cannot start: cannot listen: address in use"
        );
    }
}
