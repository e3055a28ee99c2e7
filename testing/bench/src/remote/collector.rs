//! The process that starts the shards together, observes the nodes, and merges the records.

use std::io;
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::messages::{
    Hello, MAX_CONTROL_MESSAGE_BYTES, PING_COUNT, PROTOCOL_VERSION, ShardRecord, Start,
    read_message, write_message,
};
use super::{RemoteRun, is_applied_by_shards};
use crate::decisions::DecisionCollector;
use crate::workload::{EventPlan, Target};
use crate::{BenchError, LoadRecord, Monitor, RunClock, RunContext, RunHistory, create_runtime};

/// About 400 million query records.
const MAX_RECORD_BYTES: u64 = 8 << 30;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The time between two lists of the shards that are missing.
const MISSING_LOG_INTERVAL: Duration = Duration::from_secs(15);
/// Time for the shards to plan their traffic.
const START_DELAY: Duration = Duration::from_secs(3);
/// How long after the measured interval a shard may take to read its reports back and to send its record.
const RECORD_TIMEOUT: Duration = Duration::from_secs(300);

struct Shard {
    stream: TcpStream,
    starts_nodes: bool,
}

/// Runs `exchange` on the connections of all `shards` at once, since each takes several round trips.
fn exchange_with_shards<T: Send>(
    shards: &[Shard],
    exchange: impl Fn(&mut &TcpStream) -> io::Result<T> + Sync,
) -> Result<Vec<T>, BenchError> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(
            shards
                .iter()
                .map(|shard| scope.spawn(|| exchange(&mut &shard.stream))),
        );
        let results = threads
            .into_iter()
            .map(|thread| thread.join().expect("an exchange does not panic"));
        (results.enumerate())
            .map(|(index, result)| result.map_err(|source| BenchError::Shard { index, source }))
            .collect()
    })
}

impl RemoteRun {
    /// Waits for `shard_count` shards on `listener`, or with `None` for one on each host, and then for at most
    /// `ready_timeout` until the nodes are ready and covered. Observes the run, and returns the merged history.
    pub fn run_collector(
        &self,
        listener: &TcpListener,
        shard_count: Option<usize>,
        ready_timeout: Duration,
    ) -> Result<RunHistory, BenchError> {
        let shards = self
            .accept_shards(listener, shard_count)
            .map_err(BenchError::Collector)?;
        let starts_nodes = shards.iter().all(|shard| shard.starts_nodes);
        let plan = EventPlan::new(&self.workload);
        for event in plan.events.iter().filter(|event| event.kind.is_fault()) {
            if !(starts_nodes && is_applied_by_shards(&event.kind)) {
                tracing::warn!(?event.kind, ?event.members, ?event.interval, "no shard applies this fault");
            }
        }
        // A shard stops those members only once their holders have their tables.
        let absent_members =
            Vec::from_iter(plan.iter_initially_down_members().filter(|_| !starts_nodes));
        let is_awaited = |target| !matches!(target, Target::MemberNode { member, .. } if absent_members.contains(&member));
        let (runtime, monitor) = (create_runtime()?, Monitor::new(&self.deployment)?);
        runtime.block_on(monitor.wait_for_nodes(is_awaited, ready_timeout));
        runtime.block_on(monitor.check_variants(&self.workload))?;

        let origin = Instant::now();
        exchange_with_shards(&shards, |stream| {
            write_message(stream, &())?;
            (0..PING_COUNT).try_for_each(|_| {
                read_message::<()>(stream, 0)?;
                write_message(stream, &(origin.elapsed().as_micros() as u64))
            })
        })?;
        let (clock, query_ids) = RunClock::start_after(START_DELAY);
        let time_us = (clock.convert_to_instant(0) - origin).as_micros() as u64;
        exchange_with_shards(&shards, |stream| {
            write_message(stream, &Start { time_us, query_ids })
        })?;
        tracing::info!(
            start_unix_ms = query_ids.start_unix_ms,
            "warm-up starts in {START_DELAY:?}"
        );

        let (workload, measured) = (&self.workload, self.workload.get_measured_interval());
        let timeout = Duration::from_micros(measured.end_us) + RECORD_TIMEOUT;
        let receive_records = move || {
            let records = exchange_with_shards(&shards, |stream| {
                stream.set_read_timeout(Some(timeout))?;
                read_message::<ShardRecord>(stream, MAX_RECORD_BYTES)
            });
            records.map(|records| (shards, records))
        };
        let collector = DecisionCollector::new(&self.deployment.aggregators, query_ids)?;
        let observe = async {
            tokio::join!(
                tokio::task::spawn_blocking(receive_records),
                monitor.record_run(clock, measured),
                monitor.alternate_variants(workload, clock),
                monitor.record_trace(workload, &self.cluster_file, false, (clock, query_ids)),
            )
        };
        runtime.block_on(async {
            // An operator may replace the disks of nodes that no shard runs.
            let (records, mut nodes, (), trace) = tokio::select! {
                results = observe => results,
                never = collector.collect_during_run(clock, workload, !starts_nodes) => match never {},
            };
            let (shards, records) = records.expect("receiving records does not panic")?;
            let mut load = LoadRecord::default();
            for record in records {
                load.merge(record.load);
                nodes.downtime.extend(record.faults.downtime);
                nodes.failures.extend(record.faults.failures);
            }
            let proposals = collector.collect_remaining(&load).await;
            if let Err(error) = exchange_with_shards(&shards, |stream| write_message(stream, &())) {
                tracing::warn!(%error, "a shard has ended early");
            }
            let context = RunContext {
                run_index: query_ids.nonce,
                query_ids,
                rules: self.rules.clone(),
                workload: workload.clone(),
            };
            Ok(RunHistory { context, load, proposals, nodes, trace })
        })
    }

    fn accept_shards(
        &self,
        listener: &TcpListener,
        shard_count: Option<usize>,
    ) -> io::Result<Vec<Shard>> {
        let names: Vec<String> = match shard_count {
            Some(count) => (0..count).map(|index| index.to_string()).collect(),
            None => self.list_hosts().into_iter().map(str::to_owned).collect(),
        };
        let (shards, fingerprint) = (
            &Mutex::new(Vec::from_iter(names.iter().map(|_| None))),
            self.compute_fingerprint(),
        );
        let list_missing = || {
            Vec::from_iter(
                (names.iter().zip(&*shards.lock()))
                    .filter_map(|(name, shard)| shard.is_none().then_some(name)),
            )
        };
        let mut logged_at = Instant::now();
        listener.set_nonblocking(true)?;
        thread::scope(|scope| {
            while let missing @ [_, ..] = &list_missing()[..] {
                match listener.accept() {
                    Ok((stream, address)) => drop(scope.spawn(move || {
                        if let Err(error) =
                            admit_shard(stream, shards, shard_count.is_none(), fingerprint)
                        {
                            tracing::warn!(%address, %error, "rejected a connection");
                        }
                    })),
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                        thread::sleep(ACCEPT_POLL_INTERVAL)
                    }
                    Err(error) => return Err(error),
                }
                if logged_at.elapsed() >= MISSING_LOG_INTERVAL {
                    logged_at = Instant::now();
                    tracing::info!(?missing, "waiting for shards");
                }
            }
            Ok(())
        })?;
        Ok(shards.lock().drain(..).flatten().collect())
    }
}

/// Answers a shard's hello, and adds it to `shards` if that is valid.
fn admit_shard(
    mut stream: TcpStream,
    shards: &Mutex<Vec<Option<Shard>>>,
    is_by_host: bool,
    fingerprint: [u8; 32],
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    let hello: Hello = read_message(&mut stream, MAX_CONTROL_MESSAGE_BYTES)?;
    let mut shards = shards.lock();
    let reply = if hello.version != PROTOCOL_VERSION {
        Err(format!(
            "the shard has protocol version {}, and the collector {PROTOCOL_VERSION}",
            hello.version
        ))
    } else if hello.fingerprint != fingerprint {
        Err(
            "the shard's workload, overrides or cluster directory differ from the collector's"
                .to_owned(),
        )
    } else if hello.is_by_host != is_by_host {
        Err("either the collector and every shard have --shards, or none has".to_owned())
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
    write_message(&mut stream, &reply)?;
    reply.map_err(io::Error::other)?;
    shards[hello.shard_index] = Some(Shard {
        stream,
        starts_nodes: hello.starts_nodes,
    });
    Ok(())
}
