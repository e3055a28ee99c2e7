//! Structured logs on standard error.

use std::io::IsTerminal;

use anyhow::Context;
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct LogOptions {
    /// Format of the logs on standard error.
    #[arg(
        long,
        global = true,
        env = "NILHAVEN_LOG_FORMAT",
        default_value = "text"
    )]
    log_format: LogFormat,
    /// Log level, or a filter such as `info,nilhaven_transport=debug`.
    #[arg(long, global = true, env = "NILHAVEN_LOG", default_value = DEFAULT_FILTER)]
    log_filter: String,
}

// The verifier logs on every retry the error that it also returns.
const DEFAULT_FILTER: &str =
    "info,openraft=error,fjall=warn,lsm_tree=error,rustls_platform_verifier=off";

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

pub fn initialize_logging(options: &LogOptions) -> anyhow::Result<()> {
    let filter = EnvFilter::try_new(&options.log_filter)
        .with_context(|| format!("invalid --log-filter {:?}", options.log_filter))?;
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        // Reporting a failed log write on the same stream would panic, for example on a full disk.
        .log_internal_errors(false)
        .with_writer(std::io::stderr);
    match options.log_format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
}
