//! A run from several machines, against a cluster that the benchmark did not start.
//!
//! Each shard sends the requests of some members. The collector gives the shards a common clock and start time,
//! gathers decisions and node status during the run, and receives the shards' records after it. Only records and
//! times cross the connection: a shard takes its workload and its cluster from its own files.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use nilhaven_cluster::{ClusterFile, PreparedCluster};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::decisions::{DecisionCollector, get_collection_lag_us};
use crate::workload::{Traffic, Workload};
use crate::{
    BenchError, Deployment, HistoryParameters, LoadOptions, LoadRecord, Monitor, QueryIds, Rules,
    RunClock, RunContext, RunHistory, create_runtime, read_back_reports, run_load,
};

const PROTOCOL_VERSION: u32 = 2;
const MAX_CONTROL_MESSAGE_BYTES: u64 = 4096;
/// About 400 million query records.
const MAX_RECORD_BYTES: u64 = 8 << 30;
const PING_COUNT: usize = 16;
/// Bound on the relative rate of two machines' monotonic clocks.
const CLOCK_DRIFT: f64 = 200e-6;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long a shard tries to reach the collector.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(300);
/// Time for the shards to plan their traffic.
const START_DELAY: Duration = Duration::from_secs(3);
/// How long after the measured interval a shard may take to read its reports back and to send its record.
const RECORD_TIMEOUT: Duration = Duration::from_secs(300);
/// How long the collector waits for all nodes to be ready and covered. It then starts anyway, since some may be down on purpose.
const READY_TIMEOUT: Duration = Duration::from_secs(30);

/// The first message of a shard. The collector replies with `Result<(), String>`.
#[derive(Serialize, Deserialize)]
struct Hello {
    version: u32,
    shard_index: usize,
    shard_count: usize,
    /// Equal on both sides if they have the same workload and the same cluster's tokens.
    fingerprint: [u8; 32],
}

/// Sent to every shard once all are connected and the cluster is ready.
#[derive(Serialize, Deserialize)]
struct Start {
    /// The start of warm-up on the collector's clock.
    time_us: u64,
    query_ids: QueryIds,
}

/// The inputs that the collector and every shard must have in common.
pub struct RemoteRun {
    workload: Workload,
    deployment: Deployment,
    rules: Rules,
    cluster_file: ClusterFile,
}

impl RemoteRun {
    /// Fails unless `cluster` has the consortium and the history of `workload`. The workload's faults and delays are
    /// not applied: the operator injects them.
    pub fn new(workload: Workload, cluster: &PreparedCluster) -> Result<Self, BenchError> {
        let (spec, consortium) = (&cluster.spec, &workload.consortium);
        if (spec.members, spec.nodes_per_member, spec.retention_s)
            != (
                consortium.members,
                consortium.nodes_per_member,
                consortium.retention_s,
            )
        {
            let cause = format!(
                "it has members = {}, nodes_per_member = {} and retention_s = {}, which differ from the workload's",
                spec.members, spec.nodes_per_member, spec.retention_s
            );
            return Err(BenchError::InvalidFile {
                path: spec.directory.clone(),
                cause,
            });
        }
        let parameters =
            HistoryParameters::load_or_create(&spec.directory, workload.seed, &workload.history)?;
        Ok(Self {
            deployment: Deployment::from_cluster_file(&cluster.file)?,
            rules: Rules::from_cluster(cluster, parameters.reference_unix_day),
            cluster_file: cluster.file.clone(),
            workload,
        })
    }

    fn compute_fingerprint(&self) -> [u8; 32] {
        let tokens: Vec<&str> = self
            .deployment
            .iter_nodes()
            .map(|node| node.api_token.as_str())
            .collect();
        let inputs = serde_json::to_vec(&(&self.workload, &self.rules, tokens))
            .expect("the inputs serialize to JSON");
        blake3::derive_key("nilhaven bench shard fingerprint", &inputs)
    }

    /// Waits for `shard_count` shards on `listener`, observes the run, and returns the merged history.
    pub fn run_collector(
        &self,
        listener: &TcpListener,
        shard_count: usize,
    ) -> Result<RunHistory, BenchError> {
        let origin = Instant::now();
        let mut shards = self.accept_shards(listener, shard_count, origin)?;
        let (runtime, monitor) = (create_runtime()?, Monitor::new(&self.deployment)?);
        runtime.block_on(monitor.wait_until_covered(READY_TIMEOUT));
        runtime.block_on(monitor.check_variants(&self.workload))?;

        let (clock, query_ids) = RunClock::start_after(START_DELAY);
        let start = Start {
            time_us: (clock.convert_to_instant(0) - origin).as_micros() as u64,
            query_ids,
        };
        for (index, shard) in shards.iter_mut().enumerate() {
            write_message(shard, &start).map_err(|source| BenchError::Shard { index, source })?;
        }
        tracing::info!(
            start_unix_ms = query_ids.start_unix_ms,
            "all shards are connected; warm-up starts in {START_DELAY:?}"
        );

        let measured = self.workload.get_measured_interval();
        let timeout = Duration::from_micros(measured.end_us) + RECORD_TIMEOUT;
        let receive_records = move || {
            let mut load = LoadRecord::default();
            for (index, mut shard) in shards.into_iter().enumerate() {
                load.merge(
                    receive_record(&mut shard, timeout)
                        .map_err(|source| BenchError::Shard { index, source })?,
                );
            }
            Ok::<_, BenchError>(load)
        };
        let collector = DecisionCollector::new(&self.deployment.aggregators, query_ids)?;
        runtime.block_on(async {
            let (load, nodes, (), trace) = tokio::select! {
                results = async { tokio::join!(tokio::task::spawn_blocking(receive_records), monitor.record_run(clock, measured), monitor.alternate_variants(&self.workload, clock), monitor.record_trace(&self.workload, &self.cluster_file, false, (clock, query_ids))) } => results,
                never = collector.collect_continuously(clock, get_collection_lag_us(&self.workload)) => match never {},
            };
            let load = load.expect("receiving records does not panic")?;
            let proposals = collector.collect_remaining(&load).await;
            let context = RunContext { run_index: query_ids.nonce, query_ids, rules: self.rules.clone(), workload: self.workload.clone() };
            Ok(RunHistory { context, load, proposals, nodes, trace })
        })
    }

    fn accept_shards(
        &self,
        listener: &TcpListener,
        shard_count: usize,
        origin: Instant,
    ) -> Result<Vec<TcpStream>, BenchError> {
        let mut shards: Vec<Option<TcpStream>> = (0..shard_count).map(|_| None).collect();
        while shards.iter().any(Option::is_none) {
            let (mut stream, address) = listener.accept().map_err(BenchError::Collector)?;
            match self.run_shard_handshake(&mut stream, &shards, origin) {
                Ok(index) => shards[index] = Some(stream),
                Err(error) => tracing::warn!(%address, %error, "rejected a connection"),
            }
        }
        Ok(shards.into_iter().flatten().collect())
    }

    /// Validates a shard's hello and answers its pings. Returns its index.
    fn run_shard_handshake(
        &self,
        stream: &mut TcpStream,
        shards: &[Option<TcpStream>],
        origin: Instant,
    ) -> io::Result<usize> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
        let hello: Hello = read_message(stream, MAX_CONTROL_MESSAGE_BYTES)?;
        let reply = if hello.version != PROTOCOL_VERSION {
            Err(format!(
                "the shard has protocol version {}, and the collector {PROTOCOL_VERSION}",
                hello.version
            ))
        } else if hello.fingerprint != self.compute_fingerprint() {
            Err(
                "the shard's workload, overrides or cluster directory differ from the collector's"
                    .to_owned(),
            )
        } else if hello.shard_count != shards.len()
            || !matches!(shards.get(hello.shard_index), Some(None))
        {
            Err(format!(
                "shard {} of {} is not a missing one of {} shards",
                hello.shard_index,
                hello.shard_count,
                shards.len()
            ))
        } else {
            Ok(())
        };
        write_message(stream, &reply)?;
        reply.map_err(io::Error::other)?;
        for _ in 0..PING_COUNT {
            read_message::<()>(stream, 0)?;
            write_message(stream, &(origin.elapsed().as_micros() as u64))?;
        }
        Ok(hello.shard_index)
    }

    /// Joins the collector at `address`, sends this shard's requests, and hands over their record.
    pub fn run_shard(&self, address: &str, options: LoadOptions) -> Result<(), BenchError> {
        let (mut stream, start, clock, round_trip) = self
            .join_collector(address, options)
            .map_err(BenchError::Collector)?;
        let traffic = Arc::new(Traffic::new(self.workload.clone(), start.query_ids.nonce));
        let reference_unix_day = self.rules.reference_unix_day;
        let mut load = run_load(
            &traffic,
            &self.deployment,
            (clock, start.query_ids),
            reference_unix_day,
            options,
        )?;
        // Two shards can each be off by half of a round trip, in opposite directions.
        load.clock_error_us =
            round_trip.as_micros() as u64 + (clock.get_time_us() as f64 * CLOCK_DRIFT) as u64;
        let read_back = read_back_reports(
            &traffic,
            &self.deployment,
            start.query_ids,
            reference_unix_day,
            &mut load.reports,
        );
        create_runtime()?.block_on(read_back)?;
        write_message(&mut stream, &load)
            .and_then(|()| read_message::<()>(&mut stream, 0))
            .map_err(BenchError::Collector)
    }

    /// Returns the connection, the start message, the run's clock, and the round-trip time that limits its accuracy.
    fn join_collector(
        &self,
        address: &str,
        options: LoadOptions,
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
        let LoadOptions {
            shard_index,
            shard_count,
            ..
        } = options;
        let fingerprint = self.compute_fingerprint();
        write_message(
            &mut stream,
            &Hello {
                version: PROTOCOL_VERSION,
                shard_index,
                shard_count,
                fingerprint,
            },
        )?;
        read_message::<Result<(), String>>(&mut stream, MAX_CONTROL_MESSAGE_BYTES)?
            .map_err(io::Error::other)?;

        // Cristian's algorithm: the fastest ping pairs a local instant with the collector's time most closely.
        let mut pings = Vec::new();
        for _ in 0..PING_COUNT {
            let sent = Instant::now();
            write_message(&mut stream, &())?;
            let collector_us: u64 = read_message(&mut stream, MAX_CONTROL_MESSAGE_BYTES)?;
            pings.push((sent.elapsed(), sent, collector_us));
        }
        let (round_trip, sent, collector_us) =
            pings.into_iter().min().expect("PING_COUNT is positive");
        let start: Start = read_message(&mut stream, MAX_CONTROL_MESSAGE_BYTES)?;
        let clock = RunClock::start_at(
            sent + round_trip / 2
                + Duration::from_micros(start.time_us.saturating_sub(collector_us)),
        );
        Ok((stream, start, clock, round_trip))
    }
}

fn receive_record(shard: &mut TcpStream, timeout: Duration) -> io::Result<LoadRecord> {
    shard.set_read_timeout(Some(timeout))?;
    let record = read_message(shard, MAX_RECORD_BYTES)?;
    write_message(shard, &())?;
    Ok(record)
}

/// Writes the length in 8 little-endian bytes, then the message in postcard.
fn write_message(stream: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut frame = vec![0; 8];
    postcard::to_extend(message, &mut frame)
        .map_err(|error| io::Error::other(error.to_string()))?;
    let length = frame.len() as u64 - 8;
    frame[..8].copy_from_slice(&length.to_le_bytes());
    stream.write_all(&frame)
}

fn read_message<T: DeserializeOwned>(stream: &mut impl Read, max_bytes: u64) -> io::Result<T> {
    let mut header = [0; 8];
    stream.read_exact(&mut header)?;
    let length = u64::from_le_bytes(header);
    if length > max_bytes {
        return Err(io::Error::other(format!(
            "a message of {length} bytes exceeds the limit of {max_bytes}"
        )));
    }
    let mut payload = Vec::new();
    stream.take(length).read_to_end(&mut payload)?;
    postcard::from_bytes_exact(&payload)
        .map_err(|error| io::Error::other(format!("malformed message: {error}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hello_of_version_2_has_a_fixed_encoding() {
        let expected = [&[35, 0, 0, 0, 0, 0, 0, 0, 2, 2, 4][..], &[7; 32]].concat();
        let mut frame = Vec::new();
        write_message(
            &mut frame,
            &Hello {
                version: PROTOCOL_VERSION,
                shard_index: 2,
                shard_count: 4,
                fingerprint: [7; 32],
            },
        )
        .unwrap();
        assert_eq!(frame, expected);
        assert_eq!(
            read_message::<Hello>(&mut &frame[..], 35)
                .unwrap()
                .shard_count,
            4
        );
    }

    #[test]
    fn oversized_and_truncated_messages_are_rejected() {
        let error = read_message::<u64>(&mut &b"GET / HTTP/1.1\r\n"[..], MAX_CONTROL_MESSAGE_BYTES)
            .unwrap_err();
        assert!(
            error.to_string().contains("exceeds the limit of 4096"),
            "{error}"
        );
        let error = read_message::<[u8; 4]>(&mut &[4, 0, 0, 0, 0, 0, 0, 0, 1][..], 4).unwrap_err();
        assert!(error.to_string().contains("malformed message"), "{error}");
    }
}
