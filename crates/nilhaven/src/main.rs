//! The `nilhaven` executable.

mod commands;
mod connection;
mod logging;
mod output;

use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::Context;
use clap::Parser;
use nilhaven_protocol::message::WIRE_PROTOCOL;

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
    match run_cli() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {}", output::format_error(&error));
            ExitCode::FAILURE
        }
    }
}

fn run_cli() -> anyhow::Result<()> {
    nilhaven_crypto::oprf::Backend::from_environment()?;
    let cli = Cli::parse();
    let _log_guard = logging::initialize_logging(&cli.logging)?;
    reserve_descriptors().context("cannot raise the open-file limit")?;
    commands::run_command(cli.command)
}

/// Raises the open-file limit, which an aggregator's sockets can exceed, and sizes the descriptor table.
///
/// Once a process has several threads, each doubling of the table blocks every thread that opens a
/// socket for an RCU grace period (`journal/load-generator.md`).
fn reserve_descriptors() -> std::io::Result<()> {
    let count = rlimit::increase_nofile_limit(u64::MAX)?.min(MAX_RESERVED_DESCRIPTORS);
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), count as i32 - 1)?;
    Ok(())
}
