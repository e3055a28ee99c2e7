//! Starting and stopping a node's process.

use std::io::Write as _;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::Context as _;
use nilhaven_config::{HttpSection, NodeConfig};
use nilhaven_http::{ClientVerifier, OidcVerifier, ServerOptions, TlsIdentity};
use nilhaven_protocol::tuning::Tuning;
use nilhaven_scoring::ServiceClient;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

pub use crate::scheduling::request_low_latency;

/// Gives a query thread nine times the share of a contended core that other threads get. Half of that
/// difference still lost queries while other processes started (journal/design/member-restarts.md).
const QUERY_NICENESS_OFFSET: i32 = -10;
/// Every query waits for an aggregator's step thread, which the threads that it wakes would otherwise preempt
/// while no core is idle.
const AGGREGATOR_STEP_NICENESS_OFFSET: i32 = -19;

/// The niceness with which the process was started.
pub(crate) static INITIAL_NICENESS: LazyLock<i32> =
    LazyLock::new(|| rustix::process::getpriority_process(None).unwrap_or_default());

/// Prepares the process, and builds a runtime of `worker_threads` threads that each wake at most
/// once per wake interval while busy. The calling thread needs [`request_low_latency`] once it has started.
pub fn build_runtime(worker_threads: usize) -> anyhow::Result<Runtime> {
    LazyLock::force(&INITIAL_NICENESS);
    nilhaven_transport::set_rollback_handler(exit_after_rollback);
    crate::huge_pages::request_huge_code_pages();
    nilhaven_http::install_metrics_recorder();
    let mut builder = match worker_threads {
        1 => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    crate::wake_pacing::pace_wakes(&mut builder);
    builder.on_thread_start(request_query_priority);
    let runtime = builder.worker_threads(worker_threads).enable_all().build();
    runtime.context("cannot start the runtime")
}

/// Ends a process that has forgotten votes or reports. Its next start recovers as from any old disk.
fn exit_after_rollback(peer: nilhaven_manifest::NodeId) {
    let advice = match nilhaven_attestation::delete_open_markers() {
        Ok(()) => "start it again".to_owned(),
        Err(error) => format!("empty its runtime directory, and start it again ({error})"),
    };
    // The log's thread would not write in time, and an unread standard error must not keep the process running.
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        sender.send(writeln!(std::io::stderr(), "error: this node was resumed from a memory snapshot, and has forgotten what it sent to {peer}; {advice}"))
    });
    let _ = receiver.recv_timeout(Duration::from_secs(1));
    std::process::exit(1);
}

/// Lets the calling thread, and those that it starts later, run ahead of the store, publishing and other processes.
/// It can preempt only threads that were started before this call, since later ones inherit its time slice.
pub(crate) fn request_query_priority() {
    request_low_latency();
    request_query_niceness();
}

/// Gives the calling thread a query thread's share of a core. That needs `CAP_SYS_NICE` or a sufficient `RLIMIT_NICE`.
pub(crate) fn request_query_niceness() {
    request_niceness(QUERY_NICENESS_OFFSET);
}

/// Lets the calling thread run ahead of other query threads too, as far as the process's limits allow.
pub(crate) fn request_aggregator_step_priority() {
    request_query_priority();
    request_niceness(AGGREGATOR_STEP_NICENESS_OFFSET);
}

fn request_niceness(offset: i32) {
    // On Linux this applies to the calling thread alone.
    let niceness = *INITIAL_NICENESS + offset;
    if let Err(error) = rustix::process::setpriority_process(None, niceness) {
        tracing::debug!(%error, niceness, "cannot raise the priority of a query thread");
    }
}

/// Parses and checks a configuration's `[tuning]` table.
pub fn parse_tuning(table: &toml::Table) -> anyhow::Result<Tuning> {
    let tuning: Tuning = table.clone().try_into().context("invalid [tuning] table")?;
    tuning.validate()?;
    Ok(tuning)
}

/// Creates what a start creates from `[tuning]`, `[http.oidc]` and `[scorer]`, without a connection.
pub fn check_services(config: &NodeConfig) -> anyhow::Result<()> {
    parse_tuning(config.get_tuning())?;
    (config.get_http().oidc.iter()).try_for_each(OidcVerifier::check_settings)?;
    if let NodeConfig::Member(member) = config {
        (member.scorer.get_service().map(ServiceClient::new)).transpose()?;
    }
    Ok(())
}

/// Binds the HTTP address, and returns the other arguments of the HTTP server.
pub async fn bind_http(
    http: &HttpSection,
) -> anyhow::Result<(TcpListener, Option<TlsIdentity>, ServerOptions)> {
    let listener = TcpListener::bind(http.listen)
        .await
        .with_context(|| format!("cannot listen on http.listen = {}", http.listen))?;
    let tls = http.load_tls()?;
    let mut options = ServerOptions::new(http.api_token.as_str());
    options.recovery_token = http.recovery_token.clone().map(|token| token.0);
    options.client_verifier =
        (http.load_client_trust()?).map(|trust| ClientVerifier::new(trust).into());
    options.requires_approval = http.require_approval.unwrap_or_default();
    options.oidc = http.oidc.clone().map(OidcVerifier::start).transpose()?;
    if let Some(timeout_s) = http.idle_timeout_s {
        options.idle_timeout = Duration::from_secs(timeout_s.into());
    }
    Ok((listener, tls, options))
}

/// Installs the signal handlers, and returns a future that ends on SIGTERM or SIGINT.
pub fn listen_for_shutdown() -> anyhow::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("shutting down");
    })
}
