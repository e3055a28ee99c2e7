//! Replacements for the standard printing macros, which panic if a write fails.
//!
//! A command that prints between its steps must finish them also when its output goes to `head -1`.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};
use std::sync::OnceLock;

static OUTPUT_ERROR: OnceLock<io::Error> = OnceLock::new();

macro_rules! print {
    ($($argument:tt)+) => { $crate::printing::write_output(format_args!($($argument)+)) };
}

macro_rules! println {
    () => { print!("\n") };
    ($($argument:tt)+) => { print!("{}\n", format_args!($($argument)+)) };
}

macro_rules! eprintln {
    ($($argument:tt)+) => { $crate::printing::write_diagnostic(format_args!($($argument)+)) };
}

pub fn write_output(text: Arguments<'_>) {
    if let Err(error) = io::stdout().write_fmt(text)
        && error.kind() != ErrorKind::BrokenPipe
    {
        OUTPUT_ERROR.get_or_init(|| error);
    }
}

pub fn write_diagnostic(line: Arguments<'_>) {
    // No stream is left on which to report this error.
    let _ = writeln!(io::stderr(), "{line}");
}

/// Fails if output was lost for any other reason than a closed pipe, such as a full disk.
pub fn check_output() -> anyhow::Result<()> {
    match OUTPUT_ERROR.get() {
        Some(error) => {
            anyhow::bail!("the command has run, but cannot write standard output: {error}")
        }
        None => Ok(()),
    }
}
