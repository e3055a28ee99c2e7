//! Measures the store. All nodes run in this process, over mutual TLS on loopback, with real syncs.
//!
//! `cargo run --release -p nilhaven-store --example measure_store -- SCENARIO [SIZE]`
//!
//! | scenario | size | measures |
//! |---|---|---|
//! | `idle` | groups of 5 | CPU, threads and memory with no traffic |
//! | `steady` | reports/s | CPU and wake-ups of 40 groups of 3 at a low rate |
//! | `memory` | seconds | resident memory of 3 nodes over time, at 100 reports/s |
//! | `writes` | reports/s | acknowledgement latency and CPU, on distinct tokens and on one token |
//! | `burst` | commit interval, ms | CPU for 20,000 reports/s spread over 40 groups of 3 |
//! | `import` | reports | import rate, and the latency of live reports and lookups meanwhile |
//! | `failover` | repetitions | election time, the oldest lease on the other nodes, and a group restart |
//! | `one-way` | repetitions | the same, when the leader can still send |
//! | `recovery` | identifiers | build time, and time to serve from an intact and an empty disk |
//! | `levels` | tokens | level lookups with cold caches, for misses and matches, and a shard scan |
//! | `tokens` | API tokens | CPU time of one token check |
//! | `build` | identifiers | `build_initial_state` for 40 members of 3 replicas, in parallel |

#[allow(dead_code)]
#[path = "../tests/harness/mod.rs"]
mod harness;

use std::ops::Range;
use std::time::{Duration, Instant};

use futures::future::join_all;
use harness::{
    Group, create_report, create_reports, create_storage_keys, create_token, look_up,
    save_with_retries, wait_until,
};
use nilhaven_api::{Caller, Credential, Scope, ScopeSet, TokenFreshness, TokenSecret};
use nilhaven_store::{BUCKET_COUNT, Filler, SaveOutcome, Store, StoredReport, build_initial_state};
use rand::seq::SliceRandom;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

/// The allocator of the `nilhaven` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let get_size = |default| {
        arguments
            .get(1)
            .map_or(default, |size| size.parse().expect("SIZE must be a number"))
    };
    match arguments.first().map(String::as_str) {
        Some("idle") => measure_idle(get_size(40)).await,
        Some("steady") => measure_steady(get_size(120)).await,
        Some("memory") => measure_memory(get_size(300)).await,
        Some("writes") => measure_writes(get_size(20_000)).await,
        Some("burst") => measure_burst(get_size(40)).await,
        Some("import") => measure_import(get_size(2_000_000)).await,
        Some("failover") => measure_failover(get_size(10), true).await,
        Some("one-way") => measure_failover(get_size(10), false).await,
        Some("recovery") => measure_recovery(get_size(50_000_000)).await,
        Some("tokens") => measure_tokens(get_size(100)).await,
        Some("levels") => measure_levels(get_size(3_300_000)).await,
        Some("build") => measure_build(get_size(20_000_000)),
        _ => eprintln!(
            "usage: measure_store idle|steady|memory|writes|burst|import|failover|one-way|recovery|levels|tokens|build [SIZE]"
        ),
    }
}

fn get_cpu_time_s() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn describe_process() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let lines = status
        .lines()
        .filter(|line| line.starts_with("VmRSS") || line.starts_with("Threads"));
    lines
        .flat_map(str::split_whitespace)
        .collect::<Vec<_>>()
        .join(" ")
}

fn describe_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    let get_quantile =
        |quantile: f64| latencies[((latencies.len() - 1) as f64 * quantile) as usize];
    format!(
        "p50 {:.1?}, p99 {:.1?}, max {:.1?} over {}",
        get_quantile(0.5),
        get_quantile(0.99),
        get_quantile(1.0),
        latencies.len()
    )
}

/// IDs in random order, as real case numbers from many systems are.
fn create_scattered_report(number: u64, token_numbers: &[u64]) -> StoredReport {
    create_report(
        format!("{:016x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15)),
        token_numbers,
    )
}

async fn measure_idle(group_count: u64) {
    let started_at = Instant::now();
    let groups = join_all((0..group_count).map(|_| Group::start(5))).await;
    println!(
        "{} nodes ready in {:.1?}",
        groups.len() * 5,
        started_at.elapsed()
    );
    sleep(Duration::from_secs(12)).await;
    let cpu_time_s = get_cpu_time_s();
    sleep(Duration::from_secs(10)).await;
    println!(
        "{:.3} cores; {}",
        (get_cpu_time_s() - cpu_time_s) / 10.0,
        describe_process()
    );
}

/// Saves one report per call at `rate`, open loop, and returns the latencies.
async fn send_reports(
    stores: Vec<Store>,
    numbers: Range<u64>,
    rate: u64,
    hot_token: Option<u64>,
) -> Vec<Duration> {
    let started_at = Instant::now();
    let mut calls = Vec::new();
    for (position, number) in numbers.enumerate() {
        let scheduled_at = started_at + Duration::from_secs_f64(position as f64 / rate as f64);
        if scheduled_at > Instant::now() {
            tokio::time::sleep_until(scheduled_at.into()).await;
        }
        let store = stores[position % stores.len()].clone();
        calls.push(tokio::spawn(async move {
            let report = create_scattered_report(number, &[hot_token.unwrap_or(number)]);
            assert_eq!(
                store.save_reports(vec![report]).await.unwrap(),
                [SaveOutcome::Created]
            );
            scheduled_at.elapsed()
        }));
    }
    join_all(calls)
        .await
        .into_iter()
        .map(Result::unwrap)
        .collect()
}

fn clone_stores(group: &Group) -> Vec<Store> {
    group
        .list_running()
        .map(|(_, store)| store.clone())
        .collect()
}

/// Returns how often the process's current threads have gone to sleep.
fn count_wake_ups() -> u64 {
    let threads = std::fs::read_dir("/proc/self/task").unwrap();
    let read_count = |thread: std::io::Result<std::fs::DirEntry>| {
        let status = std::fs::read_to_string(thread.ok()?.path().join("status")).ok()?;
        let mut lines = status.lines();
        let count = lines.find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))?;
        count.trim().parse::<u64>().ok()
    };
    threads.filter_map(read_count).sum()
}

async fn measure_steady(rate: u64) {
    const DURATION_S: u64 = 8;
    let groups = join_all((0..40).map(|_| Group::start(3))).await;
    let mut stores: Vec<_> = groups.iter().flat_map(clone_stores).collect();
    stores.shuffle(&mut rand::rng());
    send_reports(stores.clone(), 0..1_200, 600, None).await;
    let (wake_up_count, cpu_time_s) = (count_wake_ups(), get_cpu_time_s());
    let latencies = send_reports(stores, 1_200..1_200 + DURATION_S * rate, rate, None).await;
    println!(
        "{:.3} cores; {} wake-ups/s; {}",
        (get_cpu_time_s() - cpu_time_s) / DURATION_S as f64,
        count_wake_ups().saturating_sub(wake_up_count) / DURATION_S,
        describe_latencies(latencies)
    );
}

async fn measure_memory(duration_s: u64) {
    const RATE: u64 = 100;
    const REPORTS_PER_SAMPLE: u64 = 30 * RATE;
    let mut group = Group::new(3);
    // As at a low rate, each report is a commit of its own.
    group.options.commit_interval_ms = 0;
    group.start_all().await;
    for start in (0..duration_s * RATE).step_by(REPORTS_PER_SAMPLE as usize) {
        let end = start + REPORTS_PER_SAMPLE;
        send_reports(clone_stores(&group), start..end, RATE, None).await;
        println!("{end} reports: {}", describe_process());
    }
}

async fn measure_writes(rate: u64) {
    let group = Group::start(5).await;
    let count = rate * 10;
    for (round, hot_token) in [(0, None), (1, Some(u64::MAX))] {
        let cpu_time_s = get_cpu_time_s();
        let latencies = send_reports(
            clone_stores(&group),
            round * count..(round + 1) * count,
            rate,
            hot_token,
        )
        .await;
        let cpu_us = (get_cpu_time_s() - cpu_time_s) * 1e6 / count as f64;
        println!(
            "one token: {}; {}; {cpu_us:.0} us of CPU per report",
            hot_token.is_some(),
            describe_latencies(latencies)
        );
    }
    let mut latencies = Vec::new();
    for number in count..count + count.min(200) {
        let started_at = Instant::now();
        group
            .get_store(0)
            .retract_report(&create_scattered_report(number, &[0]).content.report_id)
            .await
            .unwrap();
        latencies.push(started_at.elapsed());
    }
    println!(
        "retractions on a token with {count} reports: {}",
        describe_latencies(latencies)
    );
}

async fn measure_burst(commit_interval_ms: u64) {
    const RATE: u64 = 20_000;
    let mut groups: Vec<_> = (0..40).map(|_| Group::new(3)).collect();
    groups
        .iter_mut()
        .for_each(|group| group.options.commit_interval_ms = commit_interval_ms);
    join_all(groups.iter_mut().map(Group::start_all)).await;
    let mut stores: Vec<_> = groups.iter().flat_map(clone_stores).collect();
    stores.shuffle(&mut rand::rng());
    let cpu_time_s = get_cpu_time_s();
    let latencies = send_reports(stores, 0..5 * RATE, RATE, None).await;
    let cpu_us = (get_cpu_time_s() - cpu_time_s) * 1e6 / latencies.len() as f64;
    println!(
        "{}; {cpu_us:.0} us of CPU per report",
        describe_latencies(latencies)
    );
}

async fn measure_import(report_count: u64) {
    const REPORTS_PER_CALL: u64 = 20_000;
    let group = Group::start(5).await;
    let store = group.get_store((group.find_leader().await + 1) % 5).clone();
    let importer = std::thread::spawn(move || {
        let started_at = Instant::now();
        for start in (0..report_count).step_by(REPORTS_PER_CALL as usize) {
            let reports = (start..start + REPORTS_PER_CALL)
                .map(|number| create_scattered_report(number, &[number]))
                .collect();
            futures::executor::block_on(store.import_reports(reports)).unwrap();
        }
        report_count as f64 / started_at.elapsed().as_secs_f64()
    });
    let (mut write_latencies, mut lookup_latencies, mut stale_count) = (Vec::new(), Vec::new(), 0);
    let mut number = 2 * report_count + REPORTS_PER_CALL;
    while !importer.is_finished() {
        write_latencies
            .extend(send_reports(clone_stores(&group), number..number + 20, 200, None).await);
        number += 20;
        for (_, store) in group.list_running() {
            let started_at = Instant::now();
            stale_count += u32::from(look_up(store, number).is_none());
            lookup_latencies.push(started_at.elapsed());
        }
    }
    println!(
        "{:.0} identifiers/s; {}",
        importer.join().unwrap(),
        describe_process()
    );
    println!("live reports: {}", describe_latencies(write_latencies));
    println!(
        "lookups: {}; {stale_count} stale",
        describe_latencies(lookup_latencies)
    );
}

async fn measure_failover(repetition_count: u64, blocks_outbound: bool) {
    let mut group = Group::start(5).await;
    let (mut outages, mut lease_ages, mut rejoins, mut restarts) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for number in 0..repetition_count {
        sleep(Duration::from_millis(rand::random_range(1_000..1_500))).await;
        let leader = group.find_leader().await;
        // Silence is the slow case: no connection closes.
        group.set_partition(leader, true, blocks_outbound);
        let started_at = Instant::now();
        let write = async {
            save_with_retries(
                group.get_store((leader + 1) % 5),
                create_reports(number..number + 1),
            )
            .await;
            started_at.elapsed()
        };
        let mut oldest_lease_ms = 0;
        let watch_leases = wait_until("the leases have been watched", || {
            let other_nodes = group.list_running().filter(|&(node, _)| node != leader);
            oldest_lease_ms = other_nodes
                .filter_map(|(_, store)| store.get_status().lease_age_ms)
                .fold(oldest_lease_ms, u64::max);
            started_at.elapsed() > Duration::from_secs(3)
        });
        outages.push(tokio::join!(write, watch_leases).0);
        lease_ages.push(Duration::from_millis(oldest_lease_ms));
        group.kill_node(leader);
        rejoins.push(time_start(&mut group).await);
        group.kill_all();
        restarts.push(time_start(&mut group).await);
    }
    for (name, durations) in [
        ("write outage", outages),
        ("oldest lease", lease_ages),
        ("node restart", rejoins),
        ("group restart", restarts),
    ] {
        println!("{name}: {}", describe_latencies(durations));
    }
}

/// Starts the stopped nodes and returns the time until all are ready.
async fn time_start(group: &mut Group) -> Duration {
    let started_at = Instant::now();
    group.start_stopped_nodes();
    while !group.list_running().all(|(_, store)| store.is_ready()) {
        sleep(Duration::from_millis(5)).await;
    }
    started_at.elapsed()
}

/// Reports of two identifiers each.
fn create_history(identifier_count: u64) -> Vec<StoredReport> {
    (0..identifier_count / 2)
        .map(|number| create_scattered_report(number, &[2 * number, 2 * number + 1]))
        .collect()
}

async fn measure_recovery(identifier_count: u64) {
    let mut group = Group::new(3);
    let reports = create_history(identifier_count);
    let started_at = Instant::now();
    build_initial_state(
        &[0, 1, 2].map(|node| group.get_data_directory(node)),
        &create_storage_keys(),
        reports,
        None,
    )
    .unwrap();
    println!(
        "built in {:.1?}; before the start: {}",
        started_at.elapsed(),
        describe_process()
    );
    let duration = time_start(&mut group).await;
    let index_bytes = group.get_store(0).get_status().index_memory_bytes;
    println!(
        "group started in {duration:.1?}; index of {} MB per node; {}",
        index_bytes / 1_000_000,
        describe_process()
    );
    let started_at = Instant::now();
    let reports = (identifier_count..identifier_count + 200_000)
        .map(|number| create_scattered_report(number, &[number]));
    group
        .get_store(0)
        .import_reports(reports.collect())
        .await
        .unwrap();
    println!(
        "then imported {:.0} identifiers/s",
        200_000.0 / started_at.elapsed().as_secs_f64()
    );
    for is_empty in [false, true] {
        let follower = (group.find_leader().await + 1) % 3;
        group.kill_node(follower);
        if is_empty {
            group.erase_disk(follower);
        }
        let stores = clone_stores(&group);
        let mut stale_count = 0;
        let count_stale_lookups = async {
            loop {
                stale_count += stores
                    .iter()
                    .filter(|store| look_up(store, 0).is_none())
                    .count();
                sleep(Duration::from_millis(10)).await;
            }
        };
        let mut latencies = Vec::new();
        let save_reports = async {
            loop {
                let (started_at, number) = (Instant::now(), rand::random());
                save_with_retries(&stores[0], vec![create_scattered_report(number, &[number])])
                    .await;
                latencies.push(started_at.elapsed());
            }
        };
        let observe = async { tokio::join!(count_stale_lookups, save_reports) };
        let duration = tokio::select! { duration = time_start(&mut group) => duration, _ = observe => unreachable!() };
        if !latencies.is_empty() {
            println!("saves meanwhile: {}", describe_latencies(latencies));
        }
        assert!(
            look_up(group.get_store(follower), identifier_count - 1)
                .unwrap()
                .is_some()
        );
        println!(
            "empty disk: {is_empty}; serving after {duration:.1?}; {stale_count} stale lookups on the others"
        );
    }
}

async fn measure_levels(token_count: u64) {
    const REPORT_COUNT: u64 = 100_000;
    let mut group = Group::new(1);
    let filler = Filler {
        seed: 1,
        count: token_count,
    };
    build_initial_state(
        &[group.get_data_directory(0)],
        &create_storage_keys(),
        create_reports(0..REPORT_COUNT),
        Some(filler),
    )
    .unwrap();
    group.start_all().await;
    let store = group.get_store(0);
    let eviction_buffer = vec![1u8; 32 << 20];
    for batch_size in [20, 250, 1000] {
        let mut durations = [Vec::new(), Vec::new()];
        for is_match in (0..600).map(|round| round % 2) {
            let offset = (1 - is_match) * REPORT_COUNT;
            std::hint::black_box(eviction_buffer.iter().step_by(64).max());
            let tokens: Vec<_> = (0..batch_size)
                .map(|_| create_token(offset + rand::random_range(0..REPORT_COUNT)))
                .collect();
            let mut levels = vec![u8::MAX; tokens.len()];
            let started_at = Instant::now();
            store.look_up_levels(0, &tokens, &mut levels).unwrap();
            durations[is_match as usize].push(started_at.elapsed() / batch_size);
            assert!(levels.iter().all(|&level| u64::from(level) == is_match));
        }
        let [misses, matches] = durations.map(describe_latencies);
        println!("batches of {batch_size}, per miss: {misses}; per match: {matches}");
    }
    let scan = store.begin_shard(0..BUCKET_COUNT / 4).await.unwrap();
    let started_at = Instant::now();
    let level_count = scan.read_levels().unwrap().len();
    println!(
        "scanned {level_count} levels in {:.1?}",
        started_at.elapsed()
    );
}

async fn measure_tokens(token_count: u64) {
    const CHECK_COUNT: u32 = 2_000_000;
    let group = Group::start(1).await;
    let store = group.get_store(0);
    let secrets: Vec<_> = (0..token_count).map(|_| TokenSecret::generate()).collect();
    for (index, secret) in secrets.iter().enumerate() {
        let holder = Caller {
            name: index.to_string().parse().unwrap(),
            scopes: ScopeSet::new(&[Scope::Query]),
        };
        store
            .create_api_token(holder, secret, Some(4_000_000_000_000))
            .await
            .unwrap()
            .unwrap();
    }
    let cpu_time_s = get_cpu_time_s();
    for secret in secrets.iter().cycle().take(CHECK_COUNT as usize) {
        let credential = Credential::Secret(secret.as_str().as_bytes());
        let caller = store
            .find_caller(credential, TokenFreshness::Confirmed)
            .await;
        assert!(matches!(caller, Ok(Some(_))));
    }
    let check_ns = (get_cpu_time_s() - cpu_time_s) * 1e9 / f64::from(CHECK_COUNT);
    println!("{check_ns:.0} ns of CPU per check");
}

fn measure_build(identifier_count: u64) {
    const MEMBER_COUNT: u64 = 40;
    let started_at = Instant::now();
    std::thread::scope(|scope| {
        for _ in 0..MEMBER_COUNT {
            scope.spawn(|| {
                let group = Group::new(3);
                let directories = [0, 1, 2].map(|node| group.get_data_directory(node));
                build_initial_state(
                    &directories,
                    &create_storage_keys(),
                    create_history(identifier_count / MEMBER_COUNT),
                    None,
                )
                .unwrap();
            });
        }
    });
    println!(
        "generated and built in {:.1?}, with {:.0} s of CPU",
        started_at.elapsed(),
        get_cpu_time_s()
    );
}
