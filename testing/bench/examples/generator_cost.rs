//! Measures the CPU time that HTTP costs on both sides, for each HTTP version.
//!
//! The load generator sends `workloads/steady.toml` to 120 instances of the real HTTP server, one thread each. Their
//! backend does no work, and answers in batches after about as long as a cluster takes.
//!
//! `cargo run --release -p nilhaven-bench --example generator_cost -- RATE...`

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use nilhaven_api::{IdentifierResult, NodeStatus, Verdict};
use nilhaven_bench::workload::{Target, Traffic, load_workload};
use nilhaven_bench::{
    Deployment, HttpVersion, LoadOptions, Measurements, NodeEndpoint, NodeRecord, RunClock,
    run_load,
};
use nilhaven_http::{
    MemberBackend, NodeBackend, QueryError, QueryOutcome, ServerOptions, ValidQuery, serve_member,
};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const API_TOKEN: &str = "generator-cost-example-token-0123456789";
const LATENCY: Duration = Duration::from_millis(105);
const BATCH_INTERVAL_MS: u64 = 4;

struct DelayBackend {
    start: Instant,
}

impl NodeBackend for DelayBackend {
    fn list_not_ready_reasons(&self) -> Vec<String> {
        Vec::new()
    }

    async fn get_status(&self) -> NodeStatus {
        NodeStatus::default()
    }
}

impl nilhaven_http::DisputeBackend for DelayBackend {}

impl nilhaven_http::StatisticsBackend for DelayBackend {}

impl MemberBackend for DelayBackend {
    fn get_unix_ms(&self) -> u64 {
        jiff::Timestamp::now().as_millisecond() as u64
    }

    fn get_member_secret(&self) -> [u8; 32] {
        [0; 32]
    }

    async fn query(&self, query: ValidQuery) -> Result<QueryOutcome, QueryError> {
        let batch_ms =
            (self.start.elapsed().as_millis() as u64).next_multiple_of(BATCH_INTERVAL_MS);
        tokio::time::sleep_until((self.start + Duration::from_millis(batch_ms) + LATENCY).into())
            .await;
        let result = IdentifierResult {
            verdict: Verdict::Clear,
            score_sum: 0,
            flagged_by: 0,
            is_tampered: false,
        };
        Ok(QueryOutcome::Verdict {
            responders: 40,
            members_counted: 40,
            may_include_expired: false,
            may_use_former_report_age: false,
            member_count: 40,
            min_responders: 20,
            identifiers: vec![result; query.identifiers.len()],
        })
    }
}

fn start_server(member: u16, node: u8) -> anyhow::Result<NodeEndpoint> {
    let (sender, receiver) = mpsc::channel();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let serve = async move {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?;
        let backend = Arc::new(DelayBackend {
            start: Instant::now(),
        });
        let _server = serve_member(listener, None, backend, ServerOptions::new(API_TOKEN))?;
        sender.send(address)?;
        std::future::pending::<anyhow::Result<()>>().await
    };
    thread::spawn(move || runtime.block_on(serve).expect("cannot start a server"));
    Ok(NodeEndpoint {
        target: Target::MemberNode { member, node },
        url: format!("http://{}", receiver.recv()?),
        api_token: API_TOKEN.to_owned(),
        ca_certificates: Arc::default(),
    })
}

fn read_process_cpu_us() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn main() -> anyhow::Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let members = (0..40).map(|member| (0..3).map(|node| start_server(member, node)).collect());
    let deployment = Deployment {
        members: members.collect::<anyhow::Result<_>>()?,
        aggregators: Vec::new(),
    };
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/steady.toml");
    for rate in std::env::args().skip(1) {
        let overrides = [
            &format!("queries.rate={rate}"),
            "reports.rate=0",
            "events=[]",
            "queries.retry_fraction=0",
            "warmup_s=1",
            "duration_s=3",
        ];
        let traffic = Arc::new(Traffic::new(
            load_workload(&path, &overrides.map(String::from))?,
            0,
        ));
        for http_version in [HttpVersion::Http2, HttpVersion::Http1] {
            let (clock, query_ids) = RunClock::start_after(Duration::from_millis(100));
            let measured = traffic.workload.get_measured_interval();
            let process_cpu = thread::spawn(move || {
                [measured.start_us, measured.end_us].map(|time_us| {
                    clock.block_until(time_us);
                    read_process_cpu_us()
                })
            });
            let load = run_load(
                &traffic,
                &deployment,
                (clock, query_ids),
                0,
                LoadOptions {
                    http_version,
                    ..Default::default()
                },
            )?;
            let [start_us, end_us] = process_cpu.join().expect("reading a clock does not panic");
            let figures = Measurements::new(&traffic, &load, &NodeRecord::default());
            let (total_us, client_us) = (
                (end_us - start_us) / figures.all.queries as f64,
                figures.generator_cpu_us_per_query,
            );
            println!(
                "{rate}/s {http_version:?}: client {client_us:.1} + server {:.1} = {total_us:.1} us per query; \
                 lag p50 {:.2} ms, p99.9 {:.1} ms; verdict_fraction {:.4}",
                total_us - client_us,
                figures.generator_lag_p50_ms,
                figures.generator_lag_p999_ms,
                figures.all.verdict_fraction,
            );
        }
    }
    Ok(())
}
