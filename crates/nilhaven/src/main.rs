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

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
    logging::initialize_logging(&cli.logging)?;
    // An aggregator holds a socket per member node, which can exceed the usual soft limit of 1024.
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open-file limit")?;
    commands::run_command(cli.command)
}
