//! The process that sends some members' requests, and may apply the faults of its host's nodes.

use std::io;
use std::net::TcpStream;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use nilhaven_cluster::LocalCluster;

use super::messages::{
    Hello, MAX_CONTROL_MESSAGE_BYTES, PING_COUNT, PROTOCOL_VERSION, ShardRecord, Start,
    read_message, write_message,
};
use super::{RemoteRun, is_applied_by_shards};
use crate::load::run_load_of_members;
use crate::local::FaultDriver;
use crate::workload::Traffic;
use crate::{BenchError, LoadOptions, RunClock, create_runtime, read_back_reports};

/// Bound on the relative rate of two machines' monotonic clocks.
const CLOCK_DRIFT: f64 = 200e-6;
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long a shard tries to reach the collector.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(300);

impl RemoteRun {
    /// Joins the collector at `address`, sends this shard's requests, and hands over their record.
    ///
    /// If `is_by_host`, `options.shard_index` is a position in [`Self::list_hosts`], and the shard has the members
    /// whose first node is there. It applies the workload's faults to any `nodes`.
    pub fn run_shard(
        &self,
        address: &str,
        options: LoadOptions,
        is_by_host: bool,
        nodes: Option<&LocalCluster>,
    ) -> Result<(), BenchError> {
        let hello = Hello {
            version: PROTOCOL_VERSION,
            shard_index: options.shard_index,
            shard_count: options.shard_count,
            is_by_host,
            starts_nodes: nodes.is_some(),
            fingerprint: self.compute_fingerprint(),
        };
        let (mut stream, Start { query_ids, .. }, clock, round_trip) =
            join_collector(address, &hello).map_err(BenchError::Collector)?;
        let traffic = Arc::new(Traffic::new(self.workload.clone(), query_ids.nonce));
        let is_included: Vec<bool> = if is_by_host {
            let host = self.list_hosts()[options.shard_index];
            (self.cluster_file.members.iter())
                .map(|member| member.nodes[0].host == host)
                .collect()
        } else {
            options.select_members(&traffic)
        };
        let events = Vec::from_iter(
            traffic
                .plan
                .events
                .iter()
                .filter(|event| is_applied_by_shards(&event.kind)),
        );
        let create_driver = |nodes| FaultDriver::new(nodes, &self.deployment, &events, None);
        let (driver, day) = (
            nodes.map(create_driver).transpose()?,
            self.rules.reference_unix_day,
        );
        let (load, mut faults) = thread::scope(|scope| {
            let faults = scope.spawn(|| driver.as_ref().map(|driver| driver.apply_plan(clock)));
            let load = run_load_of_members(
                &traffic,
                &self.deployment,
                (clock, query_ids),
                day,
                options,
                &is_included,
            );
            (
                load,
                faults
                    .join()
                    .expect("the fault driver panicked")
                    .unwrap_or_default(),
            )
        });
        let mut load = load?;
        // Two shards can each be off by half of a round trip, in opposite directions.
        load.clock_error_us =
            round_trip.as_micros() as u64 + (clock.get_time_us() as f64 * CLOCK_DRIFT) as u64;
        nodes.map_or(Ok(()), |nodes| faults.restart_exited_nodes(nodes))?;
        let read_back = read_back_reports(
            &traffic,
            &self.deployment,
            query_ids,
            day,
            &mut load.reports,
        );
        create_runtime()?.block_on(read_back)?;
        write_message(&mut stream, &ShardRecord { load, faults })
            .and_then(|()| read_message::<()>(&mut stream, 0))
            .map_err(BenchError::Collector)
    }
}

/// Returns the connection, the start message, the run's clock, and the round-trip time that limits its accuracy.
fn join_collector(
    address: &str,
    hello: &Hello,
) -> io::Result<(TcpStream, Start, RunClock, Duration)> {
    let deadline = Instant::now() + STARTUP_TIMEOUT;
    let mut stream = loop {
        match TcpStream::connect(address) {
            Err(error)
                if error.kind() == io::ErrorKind::ConnectionRefused
                    && Instant::now() < deadline =>
            {
                thread::sleep(CONNECT_RETRY_DELAY);
            }
            result => break result?,
        }
    };
    stream.set_nodelay(true)?;
    write_message(&mut stream, hello)?;
    read_message::<Result<(), String>>(&mut stream, MAX_CONTROL_MESSAGE_BYTES)?
        .map_err(io::Error::other)?;
    read_message::<()>(&mut stream, 0)?;

    // Cristian's algorithm: the fastest ping pairs a local instant with the collector's time most closely.
    let mut pings = Vec::new();
    for _ in 0..PING_COUNT {
        let sent = Instant::now();
        write_message(&mut stream, &())?;
        let collector_us: u64 = read_message(&mut stream, MAX_CONTROL_MESSAGE_BYTES)?;
        pings.push((sent.elapsed(), sent, collector_us));
    }
    let (round_trip, sent, collector_us) = pings.into_iter().min().expect("PING_COUNT is positive");
    let start: Start = read_message(&mut stream, MAX_CONTROL_MESSAGE_BYTES)?;
    let delay = Duration::from_micros(start.time_us.saturating_sub(collector_us));
    Ok((
        stream,
        start,
        RunClock::start_at(sent + round_trip / 2 + delay),
        round_trip,
    ))
}
