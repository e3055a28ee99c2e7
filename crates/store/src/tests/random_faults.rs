//! Random kills, partitions and bad disks under load, with every answer checked.
//!
//! `NILHAVEN_FAULT_ROUNDS` lengthens the run, and `NILHAVEN_FAULT_SEED` picks other faults.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use nilhaven_store::{LEASE_DURATION, ReportState, RetractOutcome, SaveOutcome, Store};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::harness::{Group, create_reports, look_up};

const CLIENT_COUNT: usize = 4;

/// What clients know about one report, which is the only one on its token.
#[derive(Clone, Copy, Default)]
struct ReportHistory {
    saved_at: Option<Instant>,
    is_retraction_sent: bool,
    retracted_at: Option<Instant>,
}

impl ReportHistory {
    /// Checks a lookup that started at `started_at`.
    fn permits_count(&self, report_count: u8, started_at: Instant) -> bool {
        let is_due =
            |time: Option<Instant>| time.is_some_and(|time| time + LEASE_DURATION < started_at);
        match report_count {
            0 => self.is_retraction_sent || !is_due(self.saved_at),
            1 => !is_due(self.retracted_at),
            _ => false,
        }
    }
}

type History = RefCell<Vec<ReportHistory>>;

/// Saves a new report, or retries or retracts an earlier one, and checks the outcome.
async fn send_write(store: &Store, history: &History) {
    let report_count = history.borrow().len();
    let is_new = report_count == 0 || rand::random_bool(0.7);
    let number = if is_new {
        report_count
    } else {
        rand::random_range(0..report_count)
    };
    history
        .borrow_mut()
        .resize(report_count.max(number + 1), ReportHistory::default());
    let before = history.borrow()[number];
    if !is_new && rand::random_bool(0.3) {
        history.borrow_mut()[number].is_retraction_sent = true;
        if let Ok(outcome) = store.retract_report(&format!("report-{number}")).await {
            assert!(
                before.saved_at.is_none() || outcome != RetractOutcome::Unknown,
                "report {number} was lost"
            );
            history.borrow_mut()[number]
                .retracted_at
                .get_or_insert_with(Instant::now);
        }
    } else if let Ok(outcomes) = store
        .save_reports(create_reports(number as u64..number as u64 + 1))
        .await
    {
        let report = &mut history.borrow_mut()[number];
        match outcomes[..] {
            [SaveOutcome::Retracted] if report.is_retraction_sent => {}
            [SaveOutcome::Created]
                if before.saved_at.is_none() && before.retracted_at.is_none() =>
            {
                report.saved_at = Some(Instant::now())
            }
            [SaveOutcome::Duplicate] if before.retracted_at.is_none() => {
                report.saved_at.get_or_insert_with(Instant::now);
            }
            _ => panic!("report {number} got {outcomes:?}"),
        }
    }
}

/// Runs clients and lookups on the running nodes, and then abandons the writes in flight.
async fn run_load(group: &Group, history: &History, duration: Duration) {
    let stores: Vec<_> = group.list_running().collect();
    let write = || async {
        loop {
            if let Some((_, store)) = stores.choose(&mut rand::rng()) {
                send_write(store, history).await;
            }
            sleep(Duration::from_millis(1)).await;
        }
    };
    let check_lookups = async {
        loop {
            for (node, store) in &stores {
                let started_at = Instant::now();
                let history = history.borrow();
                // The newest reports are the ones at risk, so the sample is denser towards the end.
                for number in (0..)
                    .map(|step: usize| step * step / 64)
                    .map_while(|offset| history.len().checked_sub(offset + 1))
                {
                    let Some(features) = look_up(store, number as u64) else {
                        break;
                    };
                    let report_count = features.map_or(0, |features| features.report_count());
                    assert!(
                        history[number].permits_count(report_count, started_at),
                        "node {node} counts report {number} {report_count} times"
                    );
                }
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    let _ = tokio::time::timeout(duration, async {
        tokio::join!(join_all((0..CLIENT_COUNT).map(|_| write())), check_lookups)
    })
    .await;
}

async fn check_final_state(group: &Group, history: &[ReportHistory]) {
    let mut exports = Vec::new();
    for (_, store) in group.list_running() {
        let mut states = BTreeMap::<String, ReportState>::new();
        while let page = store
            .export_reports(states.keys().next_back().cloned(), usize::MAX)
            .await
            .unwrap()
            && !page.is_empty()
        {
            states.extend(
                page.into_iter()
                    .map(|record| (record.report_id, record.state)),
            );
        }
        for (number, report) in history.iter().enumerate() {
            let state = states.get(&format!("report-{number}")).copied();
            assert!(
                state.is_some() || report.saved_at.or(report.retracted_at).is_none(),
                "report {number} was lost"
            );
            let report_count = look_up(store, number as u64)
                .unwrap()
                .map_or(0, |features| features.report_count());
            assert_eq!(
                report_count,
                u8::from(state == Some(ReportState::Live)),
                "report {number}"
            );
            assert!(
                report.permits_count(report_count, Instant::now()),
                "report {number} is {state:?}"
            );
        }
        exports.push(states);
    }
    assert!(
        exports.windows(2).all(|pair| pair[0] == pair[1]),
        "the replicas differ"
    );
}

fn read_setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

async fn run_random_faults(size: usize) {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(read_setting("NILHAVEN_FAULT_SEED", 1));
    let mut group = Group::new(size);
    group.options.retained_log_bytes = 20_000;
    group.options.checkpoint_interval_changes = 2_000;
    group.start_all().await;
    let history = History::default();
    let (mut has_old_disk, mut has_bad_disk) = (vec![false; size], vec![false; size]);
    for _ in 0..read_setting("NILHAVEN_FAULT_ROUNDS", 6) {
        run_load(
            &group,
            &history,
            Duration::from_millis(*[30, 300, 1_200].choose(&mut rng).unwrap()),
        )
        .await;
        if rng.random_bool(0.5) {
            group.wait_until_ready().await;
            run_load(&group, &history, Duration::from_millis(300)).await;
        }
        for (node, store) in group.list_running() {
            has_bad_disk[node] &= !store.is_ready();
        }

        let mut nodes: Vec<_> = (0..size).collect();
        nodes.shuffle(&mut rng);
        let (killed, others) = nodes.split_at(*[0, 1, 1, 2, 2, 3, size].choose(&mut rng).unwrap());
        let partitioned = &others[..rng.random_range(0..=others.len().min(2))];
        for &node in partitioned {
            let (inbound, outbound) = *[(true, true), (true, false), (false, true)]
                .choose(&mut rng)
                .unwrap();
            group.set_partition(node, inbound, outbound);
        }
        for &node in killed {
            group.kill_node(node);
            let may_lose_disk =
                has_bad_disk[node] || has_bad_disk.iter().filter(|&&is_bad| is_bad).count() < 2;
            match rng.random_range(0..4) {
                0 if may_lose_disk => group.erase_disk(node),
                1 | 2 if may_lose_disk && has_old_disk[node] => group.restore_disk(node),
                _ => {
                    group.save_disk(node);
                    has_old_disk[node] = true;
                    continue;
                }
            }
            has_bad_disk[node] = true;
        }
        run_load(
            &group,
            &history,
            Duration::from_millis(*[0, 300, 2_000].choose(&mut rng).unwrap()),
        )
        .await;
        group.start_stopped_nodes();
        run_load(
            &group,
            &history,
            Duration::from_millis(rng.random_range(0..500)),
        )
        .await;
        partitioned
            .iter()
            .for_each(|&node| group.set_partition(node, false, false));
    }
    // Abandoned writes end within the request timeout, which equals the lease duration.
    sleep(LEASE_DURATION).await;
    group.wait_until_ready().await;
    super::harness::save_with_retries(group.get_store(0), create_reports(u64::MAX - 1..u64::MAX))
        .await;
    let history = history.into_inner();
    check_final_state(&group, &history).await;
    let saved_count = history
        .iter()
        .filter(|report| report.saved_at.is_some())
        .count();
    println!(
        "{saved_count} of {} reports acknowledged; generation {}",
        history.len(),
        group.get_store(0).get_status().generation
    );
    assert!(saved_count > 0);
}

#[tokio::test]
async fn three_nodes_keep_every_acknowledged_write() {
    run_random_faults(3).await;
}

#[tokio::test]
async fn five_nodes_keep_every_acknowledged_write() {
    run_random_faults(5).await;
}

#[test]
fn checker_rejects_lost_revived_and_doubled_reports() {
    let (earlier, later) = (Instant::now(), Instant::now() + 2 * LEASE_DURATION);
    let saved = ReportHistory {
        saved_at: Some(earlier),
        ..ReportHistory::default()
    };
    let retracted = ReportHistory {
        is_retraction_sent: true,
        retracted_at: Some(earlier),
        ..saved
    };
    assert_eq!(
        [0, 1, 2].map(|count| saved.permits_count(count, later)),
        [false, true, false]
    );
    assert_eq!(
        [0, 1, 2].map(|count| retracted.permits_count(count, later)),
        [true, false, false]
    );
    assert!(saved.permits_count(0, earlier));
}
