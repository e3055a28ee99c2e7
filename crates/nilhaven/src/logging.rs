//! Structured logs on standard error.

use std::io::{self, IsTerminal, Write};
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use tracing_appender::non_blocking::{ErrorCounter, NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

/// Lines that wait for the reader of standard error. Further ones are dropped.
const MAX_QUEUED_LINES: usize = 16_384;
const EXIT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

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

/// Dropping the result writes the queued lines.
pub fn initialize_logging(options: &LogOptions) -> anyhow::Result<WorkerGuard> {
    let filter = EnvFilter::try_new(&options.log_filter)
        .with_context(|| format!("invalid --log-filter {:?}", options.log_filter))?;
    let (writer, guard) = start_log_thread(io::stderr());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        // Reporting a failed log write on the same stream would panic, for example on a full disk.
        .log_internal_errors(false)
        .with_writer(writer);
    match options.log_format {
        LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(guard)
}

/// Runs `write`, and returns after `EXIT_TIMEOUT` at most, so that a node exits although its output is not read.
pub fn write_within_timeout(write: impl FnOnce() + Send + 'static) {
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        write();
        sender.send(())
    });
    let _ = receiver.recv_timeout(EXIT_TIMEOUT);
}

/// Returns a writer that never blocks, so that a stalled reader of `output` cannot stop the node.
fn start_log_thread(output: impl Write + Send + 'static) -> (NonBlocking, WorkerGuard) {
    let counter = Arc::new(OnceLock::new());
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINES)
        .thread_name("log")
        .finish(DropReporter {
            output,
            counter: counter.clone(),
            reported_count: 0,
        });
    counter.get_or_init(|| writer.error_counter());
    (writer, guard)
}

/// Logs how many lines were dropped, once the queue has drained.
struct DropReporter<W> {
    output: W,
    counter: Arc<OnceLock<ErrorCounter>>,
    reported_count: usize,
}

impl<W: Write> Write for DropReporter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        let dropped_count = self.counter.get().map_or(0, ErrorCounter::dropped_lines);
        let line_count = dropped_count - std::mem::replace(&mut self.reported_count, dropped_count);
        if line_count > 0 {
            tracing::error!(
                line_count,
                "dropped log lines, because standard error was not read"
            );
        }
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn stalled_reader_blocks_no_writer_and_gets_the_queued_lines_later() {
        let (reader, output) = io::pipe().unwrap();
        let (mut writer, _guard) = start_log_thread(output);
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            for number in 0..4 * MAX_QUEUED_LINES {
                writer
                    .write_all(format!("{number:099}\n").as_bytes())
                    .unwrap();
            }
            sender.send(writer.error_counter().dropped_lines())
        });
        let dropped_count = receiver.recv_timeout(std::time::Duration::from_secs(60));
        assert!(dropped_count.expect("the writer is blocked") > 0);
        let lines = BufReader::new(reader).lines().map(Result::unwrap);
        let numbers = lines.map(|line| line.parse::<usize>().unwrap());
        assert!(numbers.take(MAX_QUEUED_LINES).eq(0..MAX_QUEUED_LINES));
    }
}
