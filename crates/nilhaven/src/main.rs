//! The `nilhaven` executable.

// First, so that its macros replace the standard ones in the other modules.
#[macro_use]
mod printing;

mod arguments;
mod commands;
mod connection;
mod logging;
mod misplaced_identifiers;
mod output;
mod standard_streams;

use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::Context;
use clap::Parser;
use nilhaven_protocol::message::WIRE_PROTOCOL;
use tracing_appender::non_blocking::WorkerGuard;

/// A table of this size takes 256 KiB of kernel memory.
const MAX_RESERVED_DESCRIPTORS: u64 = 1 << 15;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

// Extends the code segment to the next multiple of 2 MiB. Its last part, which holds the standard library and Tokio,
// can then be mapped with a huge page too.
std::arch::global_asm!(
    ".pushsection .code_padding,\"axR\"",
    ".balign 2097152",
    ".long 0",
    ".popsection"
);

static VERSION: LazyLock<String> = LazyLock::new(|| {
    let backend = nilhaven_crypto::get_backend_name();
    let version = env!("CARGO_PKG_VERSION");
    format!("{version} (protocol: {WIRE_PROTOCOL}, curve backend: {backend})")
});

/// Private fraud verdicts across a consortium.
#[derive(Parser)]
#[command(name = "nilhaven", version = VERSION.as_str())]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::LogOptions,
}

fn main() -> ExitCode {
    abort_on_panic();
    let (mut log_guard, mut is_node) = (None, false);
    let result = run_cli(&mut log_guard, &mut is_node).and_then(|()| printing::check_output());
    let exit_code = match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(_) => ExitCode::FAILURE,
    };
    let write_last_lines = move || {
        drop(log_guard);
        if let Err(error) = result {
            eprintln!("error: {}", output::format_error(&error));
        }
    };
    match is_node {
        true => logging::write_within_timeout(write_last_lines),
        false => write_last_lines(),
    }
    exit_code
}

/// A release build aborts anyway. A test build would unwind, and Tokio would hide the crash.
fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::abort();
    }));
}

fn run_cli(log_guard: &mut Option<WorkerGuard>, is_node: &mut bool) -> anyhow::Result<()> {
    nilhaven_crypto::oprf::Backend::from_environment()?;
    let (cli, scan) = arguments::parse_arguments::<Cli>();
    *is_node = matches!(
        cli.command,
        commands::Command::Member(_) | commands::Command::Aggregator(_)
    );
    let redact_error = |error| scan.redact_failure(error);
    *log_guard = Some(logging::initialize_logging(&cli.logging).map_err(redact_error)?);
    reserve_descriptors().context("cannot raise the open-file limit")?;
    commands::run_command(cli.command).map_err(redact_error)
}

/// Raises the open-file limit, which an aggregator's sockets can exceed, and sizes the descriptor table.
///
/// Once a process has several threads, each doubling of the table blocks every thread that opens a
/// socket for an RCU grace period (`journal/design/load-generator.md`).
fn reserve_descriptors() -> std::io::Result<()> {
    let count = rlimit::increase_nofile_limit(u64::MAX)?.min(MAX_RESERVED_DESCRIPTORS);
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), count as i32 - 1)?;
    Ok(())
}
