use super::*;
use crate::log_history::{
    LogHistory, LogPosition, MAX_RESTARTS, Restart, RestartAge, RestartId, RestartSource,
};
use crate::query::QueryKey;

const NOW_S: u64 = 1_800_000_000;
const DAY_S: u64 = 86_400;

fn get_address(aggregator: u8) -> AggregatorAddress {
    AggregatorAddress {
        committee: 0,
        aggregator,
    }
}

fn create_position(recovery_epoch: u32, vote_count: u64) -> LogPosition {
    LogPosition {
        recovery_epoch,
        watermark_ms: 1,
        vote_count,
    }
}

/// A gateway, and the history of a committee of three.
#[derive(Default)]
struct Scenario {
    check: LogCheck,
    history: LogHistory,
    last_run_id: u32,
    now: Micros,
}

impl Scenario {
    /// The gateway has seen 10 votes of each founding run.
    fn start() -> Self {
        let mut scenario = Self::default();
        scenario.add_restart(1, [None; 3], true);
        (0..3).for_each(|aggregator| drop(scenario.start_run(aggregator, 1)));
        assert!(!scenario.run_clock(NOW_S, 1));
        scenario
    }

    fn add_restart(&mut self, epoch: u32, disks: [Option<(u32, u64)>; 3], is_complete: bool) {
        self.last_run_id += 1;
        let run_id = self.last_run_id;
        let sources = (0..).zip(disks).map(|(aggregator, disk)| RestartSource {
            aggregator,
            run_id,
            position: disk.map(|(epoch, vote_count)| create_position(epoch, vote_count)),
        });
        self.history.insert_restart(&Restart {
            id: RestartId { epoch, run_id },
            sources: sources.collect(),
            is_complete,
        });
    }

    /// Sends the status of a new run with 10 votes, and returns it.
    fn start_run(&mut self, aggregator: u8, epoch: u32) -> LogStatus {
        self.last_run_id += 1;
        let status = LogStatus {
            synced: RunPosition {
                run_id: self.last_run_id,
                position: create_position(epoch, 10),
            },
            run_age: 0,
            has_all_reports: true,
            has_min_reports: true,
            restart_ages: Vec::new(),
            history: Some(self.history.clone().into()),
        };
        self.check
            .check_status(get_address(aggregator), &status, 3, 0);
        status
    }

    /// Sends a status without votes for the admitted run of each of `aggregators`, which raises no saved position.
    fn repeat_statuses(&mut self, aggregators: Range<u8>, epoch: u32) {
        for acceptor in aggregators.map(get_address) {
            let run_id = self.check.get_run_id(acceptor).unwrap();
            let mut status = create_status(run_id, epoch, &self.history);
            status.synced.position.vote_count = 0;
            self.check.check_status(acceptor, &status, 3, 0);
        }
    }

    /// Reads the clock once a second from `start_s` on, and returns whether that dates a loss.
    fn run_clock(&mut self, start_s: u64, duration_s: u64) -> bool {
        let mut has_loss = false;
        for unix_s in start_s..start_s + duration_s {
            self.now += SECOND;
            has_loss |= !self
                .check
                .observe_clock(unix_s * 1000, DAY_S * 1000, self.now)
                .is_empty();
        }
        has_loss
    }

    fn empty_all_disks(&mut self) {
        self.history = LogHistory::default();
        self.add_restart(1, [None; 3], true);
        (0..3).for_each(|aggregator| drop(self.start_run(aggregator, 1)));
    }

    fn restart_gateway(&mut self) {
        self.check.is_stopped = true;
        self.crash_gateway();
    }

    fn crash_gateway(&mut self) {
        self.check = LogCheck::from_record(self.check.create_record(self.now), 0, 1);
        self.now = 0;
    }

    fn find_lookup(&self, unix_s: u64) -> Result<Option<Lookup>, Rejection> {
        (self.check).check_query_id(0, QueryKey::create_first_in_bucket(unix_s).query_id)
    }

    /// Returns the rejection of an ID without a value.
    fn check_id(&self, unix_s: u64) -> Result<(), Rejection> {
        (self.find_lookup(unix_s)?).map_or(Ok(()), |_| Err(self.check.get_rejection(0)))
    }
}

#[test]
fn restart_is_a_loss_exactly_if_most_disks_are_behind() {
    let [current, newer, old] = [Some((1, 10)), Some((2, 0)), Some((1, 9))];
    for (disks, has_loss) in [
        ([current; 3], false),
        ([current, newer, None], false),
        ([old, newer, newer], false),
        ([old, old, current], true),
        ([None, old, newer], true),
        ([None; 3], true),
    ] {
        let mut scenario = Scenario::start();
        // Runs that the new process hears show that its record is not from a snapshot.
        scenario.restart_gateway();
        scenario.run_clock(NOW_S, 1);
        scenario.repeat_statuses(0..2, 1);
        scenario.add_restart(3, disks, true);
        // A later power failure on the resulting disks conceals nothing.
        scenario.add_restart(4, [Some((3, 0)); 3], true);
        scenario.start_run(0, 4);
        assert_eq!(scenario.run_clock(NOW_S + 1, 1), has_loss, "{disks:?}");
        assert_eq!(scenario.check_id(NOW_S).is_err(), has_loss, "{disks:?}");
    }
}

#[test]
fn abandoned_restart_that_appears_late_is_no_loss() {
    let mut scenario = Scenario::start();
    (0..3).for_each(|aggregator| drop(scenario.start_run(aggregator, 3)));
    scenario.add_restart(2, [Some((1, 10)); 3], false);
    scenario.start_run(0, 4);
    assert!(!scenario.run_clock(NOW_S + 1, 1));
}

#[test]
fn concurrent_restarts_of_one_disaster_are_one_loss() {
    let mut scenario = Scenario::start();
    scenario.add_restart(2, [None; 3], false);
    scenario.add_restart(3, [None; 3], true);
    scenario.start_run(0, 3);
    assert!(scenario.run_clock(NOW_S + 1, 100));
    let mut restart = scenario.history.list_restarts()[1].clone();
    restart.is_complete = true;
    scenario.history.insert_restart(&restart);
    scenario.add_restart(4, [None; 3], true);
    scenario.start_run(1, 4);
    assert!(!scenario.run_clock(NOW_S + 101, 1));
}

#[test]
fn return_of_the_original_disks_after_empty_ones_is_another_loss() {
    let mut scenario = Scenario::start();
    let original = scenario.history.clone();
    scenario.empty_all_disks();
    assert!(scenario.run_clock(NOW_S + 1, 100));
    scenario.history = original;
    scenario.add_restart(6, [Some((5, 10)); 3], true);
    scenario.start_run(0, 6);
    assert!(scenario.run_clock(NOW_S + 101, 1));
}

#[test]
fn new_gateway_accepts_a_run_that_is_older_than_a_full_history() {
    let mut scenario = Scenario::start();
    let old_run = scenario.start_run(1, 2);
    for epoch in 3..3 + MAX_RESTARTS as u32 {
        scenario.add_restart(epoch, [Some((epoch - 1, 10)); 3], true);
    }
    scenario.check = LogCheck::default();
    scenario.start_run(0, 100);
    assert!(scenario.check.check_status(get_address(1), &old_run, 3, 0));
    // Without a record, it cannot verify restarts without markers.
    scenario.run_clock(NOW_S, 1);
    assert_eq!(scenario.find_lookup(NOW_S), Ok(Some(Lookup::AnyValue)));
    assert_eq!(scenario.find_lookup(NOW_S + 1), Ok(None));
}

#[test]
fn new_gateway_suspects_no_id_if_every_restart_in_a_full_history_had_markers() {
    let mut scenario = Scenario::start();
    let old_run = scenario.start_run(1, 2);
    for epoch in 3..3 + MAX_RESTARTS as u32 {
        scenario.add_restart(epoch, [Some((epoch - 1, 10)); 3], true);
    }
    let mut status = create_status(999, 100, &scenario.history);
    let create_age = |restart: &Restart| RestartAge {
        id: restart.id,
        age: 0,
        has_markers: true,
    };
    status.restart_ages = Vec::from_iter(scenario.history.list_restarts().iter().map(create_age));
    scenario.check = LogCheck::default();
    assert!(scenario.check.check_status(get_address(0), &status, 3, 0));
    assert!(scenario.check.check_status(get_address(1), &old_run, 3, 0));
    assert!(!scenario.run_clock(NOW_S, 1));
    assert_eq!(scenario.find_lookup(NOW_S), Ok(None));
}

#[test]
fn shares_of_a_replaced_process_never_count_again() {
    let mut scenario = Scenario::start();
    let replaced = scenario.start_run(0, 5);
    let mut unseen = replaced.clone();
    unseen.synced = RunPosition {
        run_id: 99,
        position: create_position(4, 20),
    };
    assert!(!scenario.check.check_status(get_address(0), &unseen, 3, 0));
    // The replacement's epoch is lower.
    scenario.empty_all_disks();
    scenario.restart_gateway();
    assert!(!scenario.check.check_status(get_address(0), &replaced, 3, 0));
    assert!(
        !scenario
            .check
            .observe_position(get_address(0), replaced.synced)
    );
}

#[test]
fn retired_run_with_a_higher_position_does_not_displace_its_successor() {
    let mut scenario = Scenario::start();
    let retired = scenario.start_run(0, 5);
    scenario.empty_all_disks();
    assert!(scenario.run_clock(NOW_S + 1, 1));
    let successor = scenario.start_run(0, 2).synced;
    let (check, acceptor) = (&mut scenario.check, get_address(0));
    assert!(!check.check_status(acceptor, &retired, 3, 0));
    assert_eq!(check.get_run_id(acceptor), Some(successor.run_id));
    assert!(check.observe_position(acceptor, successor));
}

#[test]
fn loss_refuses_provisionally_until_new_ids_are_served() {
    let mut scenario = Scenario::start();
    let last_id = QueryKey::create_first_in_bucket(NOW_S + 62).query_id;
    scenario.check.reserve_query_id(last_id, NOW_S * 1000);
    scenario.empty_all_disks();
    assert_eq!(scenario.check_id(NOW_S + 70), Err(Rejection::Unavailable));
    scenario.run_clock(NOW_S + 1, 60);
    assert_eq!(scenario.check_id(NOW_S), Err(Rejection::Unavailable));
    scenario.run_clock(NOW_S + 61, 2);
    for unix_s in [NOW_S - DAY_S, NOW_S, NOW_S + 61] {
        assert_eq!(scenario.check_id(unix_s), Err(Rejection::Expired));
    }
    assert_eq!(scenario.check_id(NOW_S + 62), Ok(()));
    assert_eq!(scenario.check.find_longest_refusal(), None);
}

#[test]
fn gateway_that_was_down_during_a_loss_expires_the_ids_of_its_downtime_until_then() {
    let mut scenario = Scenario::start();
    let record = scenario.check.create_record(scenario.now);
    scenario.empty_all_disks();
    let mut status = scenario.start_run(0, 2);
    (scenario.check, scenario.now, status.run_age) =
        (LogCheck::from_record(record, 0, 1), 0, 1000 * SECOND);
    scenario.check.check_status(get_address(0), &status, 3, 0);
    assert!(scenario.run_clock(NOW_S + 3000, 1));
    assert_eq!(scenario.check_id(NOW_S + 2060), Err(Rejection::Expired));
    assert_eq!(scenario.check_id(NOW_S + 2062), Ok(()));
}

#[test]
fn clock_that_was_ahead_expires_the_ids_of_that_time_and_none_before_it() {
    let mut scenario = Scenario::start();
    scenario.run_clock(NOW_S + DAY_S, 10);
    scenario.run_clock(NOW_S + 11, 10);
    scenario.restart_gateway();
    scenario.empty_all_disks();
    scenario.run_clock(NOW_S + 21, 70);
    assert_eq!(
        scenario.check_id(NOW_S + DAY_S + 69),
        Err(Rejection::Expired)
    );
    for unix_s in [NOW_S + 90, NOW_S + DAY_S - 70, NOW_S + DAY_S + 80] {
        assert_eq!(scenario.check_id(unix_s), Ok(()));
    }
}

#[test]
fn added_committee_inherits_the_lost_ids_of_older_ones() {
    let mut scenario = Scenario::start();
    scenario.empty_all_disks();
    scenario.run_clock(NOW_S + 1, 70);
    let status = scenario.start_run(0, 2);
    let added = AggregatorAddress {
        committee: 1,
        aggregator: 0,
    };
    // Only statuses that follow the handover show every restart before it.
    for aggregator in 0..2 {
        assert!(
            !scenario
                .check
                .try_inherit_suspects(added, status.synced.run_id, 1, 3)
        );
        scenario.run_clock(NOW_S + 71, 1);
        scenario.start_run(aggregator, 3);
    }
    assert!(
        scenario
            .check
            .try_inherit_suspects(added, status.synced.run_id, 1, 3)
    );
    assert!(scenario.check.check_status(added, &status, 3, 0));
    let query_id = QueryKey::create_first_in_bucket(NOW_S).query_id;
    assert_eq!(
        scenario.check.check_query_id(1, query_id),
        Ok(Some(Lookup::VotedBefore(0)))
    );
}

#[test]
fn false_position_ends_with_the_replacement_of_its_aggregator() {
    let mut scenario = Scenario::start();
    scenario.start_run(0, u32::MAX);
    let replacement = scenario.start_run(0, 2);
    assert!(
        scenario
            .check
            .check_status(get_address(0), &replacement, 3, 1)
    );
    scenario.add_restart(3, [Some((2, 10)), Some((1, 10)), None], true);
    scenario.start_run(0, 3);
    assert!(!scenario.run_clock(NOW_S + 1, 1));
}

#[test]
fn recovery_that_keeps_failing_displaces_no_complete_restart() {
    let mut scenario = Scenario::start();
    let founding = scenario.history.list_restarts()[0].clone();
    for epoch in 2..2 + 2 * MAX_RESTARTS as u32 {
        scenario.add_restart(epoch, [Some((1, 10)); 3], false);
    }
    scenario.add_restart(200, [Some((1, 10)); 3], true);
    assert_eq!(scenario.history.list_restarts()[0], founding);
    scenario.start_run(0, 200);
    assert!(!scenario.run_clock(NOW_S + 1, 1));
}

#[test]
fn original_disks_with_a_full_history_are_a_loss_after_empty_ones() {
    let mut scenario = Scenario::start();
    for epoch in 2..2 + MAX_RESTARTS as u32 {
        scenario.add_restart(epoch, [Some((epoch - 1, 10)); 3], true);
    }
    scenario.start_run(0, 100);
    scenario.run_clock(NOW_S + 1, 1);
    let original = scenario.history.clone();
    scenario.empty_all_disks();
    scenario.run_clock(NOW_S + 2, 100);
    let query_id = QueryKey::create_first_in_bucket(NOW_S + 100).query_id;
    assert!(
        scenario
            .check
            .reserve_query_id(query_id, (NOW_S + 101) * 1000)
    );
    scenario.history = original;
    scenario.add_restart(101, [Some((100, 10)); 3], true);
    scenario.start_run(0, 101);
    scenario.run_clock(NOW_S + 102, 1);
    assert_eq!(
        scenario.find_lookup(NOW_S + 100),
        Ok(Some(Lookup::VotedBefore(0)))
    );
}

#[test]
fn id_beyond_the_lead_waits_for_a_save_and_is_suspect_after_a_crash() {
    let mut scenario = Scenario::start();
    let query_id = QueryKey::create_first_in_bucket(NOW_S + 20).query_id;
    assert!(!scenario.check.reserve_query_id(query_id, NOW_S * 1000));
    let record = scenario.check.create_record(scenario.now);
    scenario.check.handle_saved(&record);
    assert!(scenario.check.reserve_query_id(query_id, NOW_S * 1000));
    scenario.crash_gateway();
    scenario.add_restart(2, [Some((1, 10)); 3], true);
    scenario.start_run(0, 2);
    scenario.run_clock(NOW_S + 1, 1);
    assert_eq!(scenario.find_lookup(NOW_S + 20), Ok(Some(Lookup::AnyValue)));
    assert_eq!(scenario.find_lookup(NOW_S + 42), Ok(None));
}

/// Returns the state of node 0 of two, and that of its sibling, which both know the founding runs.
fn start_siblings() -> (LogCheck, Scenario) {
    let mut scenario = Scenario::start();
    scenario.check.is_stopped = true;
    let record = scenario.check.create_record(scenario.now);
    scenario.check = LogCheck::from_record(record.clone(), 1, 2);
    (LogCheck::from_record(record, 0, 2), scenario)
}

fn create_status(run_id: u32, epoch: u32, history: &LogHistory) -> LogStatus {
    LogStatus {
        synced: RunPosition {
            run_id,
            position: create_position(epoch, 10),
        },
        run_age: 0,
        has_all_reports: true,
        has_min_reports: true,
        history: Some(history.clone().into()),
        restart_ages: Vec::new(),
    }
}

#[test]
fn replaced_majority_forms_no_quorum_once_a_sibling_knows_the_replacements() {
    let (mut isolated, mut sibling) = start_siblings();
    let history = sibling.history.clone();
    let replaced = create_status(3, 1, &history);
    assert!(isolated.check_status(get_address(1), &replaced, 3, 0));
    sibling.empty_all_disks();
    isolated.handle_sibling_logs(1, sibling.check.list_sibling_logs(false), 0);
    // The sibling has never heard of the run that a replaced machine starts later.
    let restarted = create_status(99, 2, &history);
    assert!(!isolated.check_status(get_address(2), &restarted, 3, 0));
    isolated.remove_sibling(1);
    let mut isolated = LogCheck::from_record(isolated.create_record(0), 0, 2);
    assert!(!isolated.check_status(get_address(1), &replaced, 3, 0));
    let replacement = create_status(100, 1, &sibling.history);
    assert!(isolated.check_status(get_address(1), &replacement, 3, 0));
}

#[test]
#[should_panic(expected = "a replaced process counts")]
fn known_issue_a_replaced_majority_that_still_runs_forms_a_quorum_for_a_node_without_siblings() {
    let (mut isolated, mut sibling) = start_siblings();
    let replaced = create_status(3, 1, &sibling.history);
    sibling.empty_all_disks();
    let is_counted = isolated.check_status(get_address(1), &replaced, 3, 0);
    assert!(!is_counted, "a replaced process counts");
}

#[test]
fn record_of_an_earlier_founding_suspects_no_id_that_a_sibling_has_served_since() {
    let (stale, mut scenario) = start_siblings();
    scenario.check = LogCheck::from_record(LogRecord::default(), 1, 2);
    scenario.empty_all_disks();
    assert!(!scenario.run_clock(NOW_S + 2, 3));
    let sibling_logs = std::mem::replace(&mut scenario.check, stale).list_sibling_logs(true);
    scenario.start_run(0, 1);
    assert!(
        !scenario.run_clock(NOW_S + 5, 1),
        "the node has not waited for its sibling"
    );
    scenario
        .check
        .handle_sibling_logs(1, sibling_logs, scenario.now);
    assert!(scenario.run_clock(NOW_S + 6, 1));
    assert_eq!(scenario.find_lookup(NOW_S), Ok(Some(Lookup::AnyValue)));
    assert_eq!(scenario.find_lookup(NOW_S + 2), Ok(None));
}

#[test]
fn checked_majority_serves_without_the_only_aggregator_that_has_the_newest_restart() {
    let mut scenario = Scenario::start();
    scenario.restart_gateway();
    scenario.run_clock(NOW_S, 1);
    scenario.repeat_statuses(0..2, 1);
    scenario.add_restart(2, [Some((1, 10)); 3], true);
    let mut statuses = vec![create_status(50, 2, &scenario.history); 2];
    statuses[1].synced.run_id = 51;
    scenario.add_restart(3, [Some((2, 10)); 3], true);
    statuses.push(create_status(52, 3, &scenario.history));
    for (aggregator, status) in (0..).zip(&mut statuses) {
        status.has_min_reports = false;
        (scenario.check).check_status(get_address(aggregator), status, 3, 0);
    }
    let query_id = QueryKey::create_first_in_bucket(NOW_S).query_id;
    for (aggregator, status) in (0..2).zip(&mut statuses) {
        let admission = scenario.check.admit_opening(0, query_id, None);
        assert_eq!(admission, Err(Rejection::TooFewResponders));
        status.has_min_reports = true;
        assert!((scenario.check).check_status(get_address(aggregator), status, 3, 0));
    }
    assert_eq!(scenario.check.admit_opening(0, query_id, None), Ok(()));
    assert!(!(scenario.check).check_shares(get_address(2), statuses[2].synced));
}

#[test]
fn returning_node_recognizes_the_loss_of_a_sibling_by_a_concurrent_restart() {
    let (mut returning, mut sibling) = start_siblings();
    sibling.history = LogHistory::default();
    sibling.add_restart(1, [None; 3], false);
    let mut concurrent = sibling.history.list_restarts()[0].clone();
    sibling.add_restart(2, [None; 3], true);
    sibling.start_run(0, 2);
    returning.handle_sibling_logs(1, sibling.check.list_sibling_logs(false), 0);
    concurrent.is_complete = true;
    let mut history = LogHistory::default();
    history.insert_restart(&concurrent);
    assert!(returning.check_status(get_address(1), &create_status(99, 1, &history), 3, 0));
}

/// Returns node 1 of two, which hears the founding runs and its sibling.
fn start_connected_sibling() -> Scenario {
    let (sibling, mut scenario) = start_siblings();
    (scenario.check).handle_sibling_logs(0, sibling.list_sibling_logs(true), 0);
    scenario.run_clock(NOW_S + 1, 100);
    (0..3).for_each(|aggregator| drop(scenario.start_run(aggregator, 2)));
    scenario
}

fn restart_without_markers(scenario: &mut Scenario, unix_s: u64) {
    scenario.add_restart(3, [Some((2, 10)); 3], true);
    scenario.start_run(0, 3);
    scenario.run_clock(unix_s, 1);
}

#[test]
fn restart_without_markers_makes_the_ids_of_a_disconnected_sibling_suspect() {
    for is_disconnected in [false, true] {
        let mut scenario = start_connected_sibling();
        if is_disconnected {
            scenario.check.remove_sibling(0);
        }
        restart_without_markers(&mut scenario, NOW_S + 110);
        if !is_disconnected {
            let logs = scenario.check.list_sibling_logs(false);
            scenario.check.handle_sibling_logs(0, logs, scenario.now);
            scenario.run_clock(NOW_S + 111, 1);
        }
        let expected = is_disconnected.then_some(Lookup::AnyValue);
        assert_eq!(scenario.find_lookup(NOW_S + 100), Ok(expected));
        assert_eq!(scenario.find_lookup(NOW_S + 112), Ok(None));
    }
}

#[test]
fn lead_of_a_sibling_outlives_a_crash_and_expires_while_it_is_connected() {
    for (connected_s, expected) in [(1, Some(Lookup::AnyValue)), (61, None)] {
        let mut scenario = start_connected_sibling();
        scenario.check.handle_sibling_lead(0, 50_000, scenario.now);
        scenario.run_clock(NOW_S + 101, connected_s);
        scenario.check = LogCheck::from_record(scenario.check.create_record(scenario.now), 1, 2);
        let restarted_s = NOW_S + 101 + connected_s;
        restart_without_markers(&mut scenario, restarted_s);
        // A starting node waits for its siblings.
        scenario.run_clock(restarted_s + 1, 2);
        assert_eq!(scenario.find_lookup(restarted_s + 45), Ok(expected));
    }
}

#[test]
fn clocks_that_are_far_ahead_at_a_restart_extend_no_range_of_a_sibling() {
    let mut scenario = start_connected_sibling();
    scenario.check.remove_sibling(0);
    scenario.run_clock(NOW_S + DAY_S, 1);
    restart_without_markers(&mut scenario, NOW_S + DAY_S + 1);
    assert_eq!(
        scenario.find_lookup(NOW_S + 100),
        Ok(Some(Lookup::AnyValue))
    );
    assert_eq!(scenario.find_lookup(NOW_S + 132), Ok(None));
}

#[test]
fn node_that_was_down_suspects_the_ids_of_an_absent_sibling_until_the_restart() {
    let mut scenario = start_connected_sibling();
    scenario.check.is_stopped = true;
    scenario.check = LogCheck::from_record(scenario.check.create_record(scenario.now), 1, 2);
    // The sibling answers an ID at NOW_S + 200 and crashes, and the disks return to NOW_S + 150.
    restart_without_markers(&mut scenario, NOW_S + 210);
    assert_eq!(scenario.check_id(NOW_S + 200), Err(Rejection::Unavailable));
    assert_eq!(scenario.check_id(NOW_S + 211), Ok(()));
    scenario.run_clock(NOW_S + 211, 2);
    assert_eq!(scenario.check_id(NOW_S + 200), Err(Rejection::Expired));
    // The clocks may have been ahead.
    scenario.run_clock(NOW_S + 180, 1);
    assert_eq!(scenario.check_id(NOW_S + 179), Err(Rejection::Expired));
    assert_eq!(scenario.check_id(NOW_S + 181), Ok(()));
}

#[test]
fn record_from_a_snapshot_makes_the_ids_until_the_restart_suspect() {
    let stops = [(false, false), (true, false), (true, true)];
    let cases = [1, 2].map(|node_count| stops.map(|stop| (node_count, stop)));
    for (node_count, (is_final, has_rebooted)) in cases.into_iter().flatten() {
        let mut scenario = Scenario::start();
        scenario.check.is_stopped = is_final;
        let mut record = scenario.check.create_record(scenario.now);
        if has_rebooted {
            record.mark_time_gap();
        }
        // The node answers an ID at NOW_S + 200, and then every machine returns to NOW_S.
        let mut sibling = LogCheck::from_record(record.clone(), 1, 2);
        scenario.check = LogCheck::from_record(record, 0, node_count);
        if node_count == 2 {
            (scenario.check).handle_sibling_logs(1, sibling.list_sibling_logs(false), 0);
        }
        scenario.add_restart(2, [Some((1, 10)); 3], true);
        let status = scenario.start_run(0, 2);
        if node_count == 2 {
            sibling.check_status(get_address(0), &status, 3, 0);
            sibling.observe_clock((NOW_S + 210) * 1000, DAY_S * 1000, 0);
            (scenario.check).handle_sibling_logs(1, sibling.list_sibling_logs(false), 0);
        }
        scenario.run_clock(NOW_S + 210, 2);
        let results = [200, 211].map(|offset_s| scenario.check_id(NOW_S + offset_s));
        let expected = [Err(Rejection::Expired), Ok(())];
        assert_eq!(
            results, expected,
            "{node_count} nodes, is_final = {is_final}, has_rebooted = {has_rebooted}"
        );
    }
}

/// The inputs are those of the final record from a snapshot, where the ID has had an answer.
#[test]
#[should_panic(expected = "an unused ID has expired")]
fn known_issue_a_clean_shutdown_and_reboot_of_every_machine_expires_unused_ids() {
    let mut scenario = Scenario::start();
    scenario.check.is_stopped = true;
    let mut record = scenario.check.create_record(scenario.now);
    record.mark_time_gap();
    scenario.check = LogCheck::from_record(record, 0, 1);
    scenario.add_restart(2, [Some((1, 10)); 3], true);
    scenario.start_run(0, 2);
    scenario.run_clock(NOW_S + 210, 2);
    assert!(
        scenario.check_id(NOW_S + 200) != Err(Rejection::Expired),
        "an unused ID has expired"
    );
}

/// Returns a node that has crashed at `NOW_S`, and has then read `NOW_S + 1`, a day later during a restart without
/// markers, and `NOW_S + 4`. Its sibling is absent.
fn step_clocks_forward_and_back_during_restart() -> Scenario {
    let mut scenario = Scenario::start();
    scenario.check = LogCheck::from_record(scenario.check.create_record(scenario.now), 0, 2);
    scenario.run_clock(NOW_S + 1, 1);
    scenario.add_restart(2, [Some((1, 10)); 3], true);
    scenario.start_run(0, 2);
    scenario.run_clock(NOW_S + DAY_S, 2);
    scenario.run_clock(NOW_S + 4, 1);
    scenario
}

/// Only the second reading is right. The sibling has answered the ID at `NOW_S + 25`, and the disks are from `NOW_S`.
#[test]
fn clocks_that_are_behind_twice_reopen_no_id_within_30_s_of_the_last_save() {
    let scenario = step_clocks_forward_and_back_during_restart();
    assert_eq!(scenario.find_lookup(NOW_S + 25), Ok(Some(Lookup::AnyValue)));
    assert_eq!(scenario.find_lookup(NOW_S + 31), Ok(None));
}

/// The inputs are the same, but only the second reading is wrong.
#[test]
#[should_panic(expected = "a new ID is refused")]
fn known_issue_clocks_that_are_ahead_during_a_restart_refuse_new_ids_after_their_correction() {
    let mut scenario = step_clocks_forward_and_back_during_restart();
    scenario.run_clock(NOW_S + 5, 21);
    assert!(scenario.check_id(NOW_S + 25).is_ok(), "a new ID is refused");
}

/// The inputs are the same if the saved time was right, and the clocks are now behind.
#[test]
#[should_panic(expected = "a new ID is refused")]
fn known_issue_a_record_that_was_saved_under_clocks_that_were_ahead_refuses_new_ids_until_that_time()
 {
    let mut scenario = Scenario::start();
    scenario.run_clock(NOW_S + 600, 4);
    scenario.crash_gateway();
    restart_without_markers(&mut scenario, NOW_S + 10);
    scenario.run_clock(NOW_S + 11, 90);
    assert!(
        scenario.check_id(NOW_S + 100).is_ok(),
        "a new ID is refused"
    );
}

/// Returns a node that has stopped cleanly at `NOW_S`, and has then read `NOW_S - 600` after a restart without markers.
fn restart_from_final_record_under_earlier_clocks() -> Scenario {
    let mut scenario = Scenario::start();
    scenario.restart_gateway();
    restart_without_markers(&mut scenario, NOW_S - 600);
    scenario.run_clock(NOW_S - 599, 10);
    scenario
}

/// The record and the disks are from a snapshot, after which the node has answered the ID at `NOW_S`.
#[test]
fn final_record_from_a_snapshot_reopens_no_id_of_its_time_after_clocks_that_were_behind() {
    let mut scenario = restart_from_final_record_under_earlier_clocks();
    scenario.run_clock(NOW_S + 30, 1);
    assert_eq!(scenario.find_lookup(NOW_S), Ok(Some(Lookup::AnyValue)));
}

/// The inputs are the same, but the saved time was 600 s ahead.
#[test]
#[should_panic(expected = "a new ID is refused")]
fn known_issue_a_clean_stop_under_clocks_that_were_ahead_refuses_new_ids_until_that_time() {
    let scenario = restart_from_final_record_under_earlier_clocks();
    assert!(
        scenario.check_id(NOW_S - 590).is_ok(),
        "a new ID is refused"
    );
}

#[test]
fn node_that_was_cut_off_for_long_suspects_the_ids_of_an_absent_sibling_until_the_restart() {
    let mut scenario = start_connected_sibling();
    scenario.check.remove_sibling(0);
    scenario.now += 100 * SECOND;
    restart_without_markers(&mut scenario, NOW_S + 201);
    assert_eq!(
        scenario.find_lookup(NOW_S + 200),
        Ok(Some(Lookup::AnyValue))
    );
    assert_eq!(scenario.find_lookup(NOW_S + 203), Ok(None));
}

#[test]
fn ids_of_a_connected_sibling_wait_for_its_check_and_become_suspect_without_one() {
    for has_crashed in [false, true] {
        let mut scenario = start_connected_sibling();
        // The sibling answers an ID at NOW_S + 100, and then reaches no aggregator. Their disks return to just before.
        restart_without_markers(&mut scenario, NOW_S + 110);
        if has_crashed {
            let record = scenario.check.create_record(scenario.now);
            scenario.check = LogCheck::from_record(record, 1, 2);
        }
        assert_eq!(scenario.check_id(NOW_S + 100), Err(Rejection::Unavailable));
        assert_eq!(scenario.check_id(NOW_S + 111), Ok(()));
        assert!(scenario.run_clock(NOW_S + 111, 5));
        assert_eq!(scenario.check_id(NOW_S + 100), Err(Rejection::Expired));
    }
}

#[test]
fn restart_that_a_node_sights_late_makes_no_later_id_suspect() {
    let mut scenario = start_connected_sibling();
    scenario.check.remove_sibling(0);
    scenario.add_restart(3, [Some((2, 10)); 3], true);
    let mut status = create_status(99, 3, &scenario.history);
    status.run_age = 10 * SECOND;
    scenario.check.check_status(get_address(0), &status, 3, 0);
    scenario.run_clock(NOW_S + 101, 1);
    assert_eq!(scenario.find_lookup(NOW_S + 91), Ok(Some(Lookup::AnyValue)));
    assert_eq!(scenario.find_lookup(NOW_S + 92), Ok(None));
}

#[test]
fn restart_that_a_node_sights_late_under_clocks_that_are_ahead_makes_no_future_id_suspect() {
    let mut scenario = start_connected_sibling();
    scenario.check.remove_sibling(0);
    scenario.run_clock(NOW_S + 600, 1);
    scenario.repeat_statuses(0..3, 2);
    scenario.add_restart(3, [Some((2, 10)); 3], true);
    let mut status = create_status(99, 3, &scenario.history);
    status.run_age = 10 * SECOND;
    scenario.check.check_status(get_address(0), &status, 3, 0);
    scenario.run_clock(NOW_S + 601, 1);
    scenario.run_clock(NOW_S + 103, 1);
    assert_eq!(scenario.find_lookup(NOW_S + 91), Ok(Some(Lookup::AnyValue)));
    assert_eq!(scenario.find_lookup(NOW_S + 104), Ok(None));
}

#[test]
fn check_of_a_sibling_brings_its_suspect_ids() {
    let mut scenario = start_connected_sibling();
    restart_without_markers(&mut scenario, NOW_S + 110);
    let mut logs = scenario.check.list_sibling_logs(false);
    let timestamps = TimestampSet::from(0..(NOW_S + 50) * 1000);
    (logs[0].suspects).insert_timestamps(Lookup::AnyValue, &timestamps);
    scenario.check.handle_sibling_logs(0, logs, scenario.now);
    scenario.run_clock(NOW_S + 111, 1);
    assert_eq!(scenario.check_id(NOW_S + 49), Err(Rejection::Expired));
    assert_eq!(scenario.check_id(NOW_S + 100), Ok(()));
}

#[test]
fn check_of_a_sibling_counts_only_once_it_has_followed_a_step_back_of_the_clocks() {
    let mut scenario = start_connected_sibling();
    restart_without_markers(&mut scenario, NOW_S + 110);
    let mut logs = scenario.check.list_sibling_logs(false);
    logs[0].clock_dated_end_ms = (NOW_S + DAY_S) * 1000;
    (scenario.check).handle_sibling_logs(0, logs.clone(), scenario.now);
    scenario.run_clock(NOW_S + 111, 1);
    assert_eq!(scenario.check_id(NOW_S + 100), Err(Rejection::Unavailable));
    logs[0].clock_dated_end_ms = (NOW_S + 113) * 1000;
    scenario.check.handle_sibling_logs(0, logs, scenario.now);
    scenario.run_clock(NOW_S + 112, 2);
    assert_eq!(scenario.check_id(NOW_S + 112), Err(Rejection::Expired));
    assert_eq!(scenario.check_id(NOW_S + 113), Ok(()));
}

#[test]
fn idle_aggregator_counts_again_only_once_a_record_without_that_mark_is_saved() {
    let mut scenario = Scenario::start();
    scenario.restart_gateway();
    let status = scenario.start_run(0, 2);
    let (check, acceptor) = (&mut scenario.check, get_address(0));
    let mut earlier_records = vec![check.create_record(0)];
    check.mark_idle_aggregators(0);
    assert!(check.check_status(acceptor, &status, 3, 0));
    check.mark_idle_aggregators(0);
    check.mark_idle_aggregators(3 * SECOND);
    earlier_records.push(check.create_record(SECOND));
    assert!(!check.check_shares(acceptor, status.synced));
    assert!(!check.check_status(acceptor, &status, 3, 0));
    for record in earlier_records {
        assert!(!check.handle_saved(&record));
        assert!(!check.check_shares(acceptor, status.synced));
    }
    assert!(check.handle_saved(&check.create_record(SECOND)));
    assert!(check.check_shares(acceptor, status.synced));
}

#[test]
fn crash_outdates_the_position_of_an_idle_aggregator_only_after_a_failed_save() {
    for is_unbounded in [false, true] {
        let mut scenario = Scenario::start();
        scenario.check.mark_idle_aggregators(0);
        scenario.check.mark_idle_aggregators(3 * SECOND);
        let mut record = scenario.check.create_record(scenario.now);
        if is_unbounded {
            record.mark_unbounded();
        }
        scenario.check = LogCheck::from_record(record, 0, 1);
        scenario.run_clock(NOW_S + 5, 1);
        scenario.repeat_statuses(1..3, 1);
        // One disk is empty, so the idle aggregator's position decides.
        scenario.add_restart(3, [Some((1, 10)), Some((1, 10)), None], true);
        scenario.start_run(0, 3);
        scenario.run_clock(NOW_S + 10, 1);
        let expected = is_unbounded.then_some(Lookup::AnyValue);
        assert_eq!(scenario.find_lookup(NOW_S), Ok(expected));
    }
}

#[test]
fn record_from_before_the_first_query_reopens_no_id() {
    let start_unused_runs = |scenario: &mut Scenario, epoch: u32| {
        for aggregator in 0..3 {
            let run_id = 100 * epoch + u32::from(aggregator);
            let mut status = create_status(run_id, epoch, &scenario.history);
            status.synced.position.vote_count = 0;
            (scenario.check).check_status(get_address(aggregator), &status, 3, 0);
        }
    };
    let mut scenario = Scenario::default();
    scenario.add_restart(1, [None; 3], true);
    start_unused_runs(&mut scenario, 1);
    scenario.run_clock(NOW_S, 1);
    assert_eq!(scenario.check_id(NOW_S), Ok(()));
    // The node answers an ID at NOW_S + 200, and then every volume returns to NOW_S.
    scenario.restart_gateway();
    scenario.add_restart(2, [Some((1, 0)); 3], true);
    start_unused_runs(&mut scenario, 2);
    scenario.run_clock(NOW_S + 210, 2);
    let results = [200, 211].map(|offset_s| scenario.check_id(NOW_S + offset_s));
    assert_eq!(results, [Err(Rejection::Expired), Ok(())]);
}

#[test]
fn idle_marks_in_a_record_from_a_snapshot_reopen_no_id() {
    let mut scenario = Scenario::start();
    scenario.check.mark_idle_aggregators(0);
    scenario.check.mark_idle_aggregators(3 * SECOND);
    // The node answers an ID at NOW_S + 200, and then its volume and the aggregators return to NOW_S.
    scenario.crash_gateway();
    restart_without_markers(&mut scenario, NOW_S + 210);
    assert_eq!(
        scenario.find_lookup(NOW_S + 200),
        Ok(Some(Lookup::AnyValue))
    );
}

#[test]
fn node_keeps_the_last_positions_of_the_idle_aggregators_of_a_sibling_that_leaves() {
    let mut scenario = start_connected_sibling();
    let mut logs = scenario.check.list_sibling_logs(true);
    for (aggregator, run) in scenario.check.committees[&0].continuity.list_runs() {
        let mut run = run.unwrap();
        run.position.vote_count += 1;
        logs[0].idle_runs.insert(aggregator, run);
    }
    scenario.check.handle_sibling_logs(0, logs, scenario.now);
    scenario.check.remove_sibling(0);
    restart_without_markers(&mut scenario, NOW_S + 110);
    scenario.run_clock(NOW_S + 111, 1);
    let lookup = scenario.find_lookup(NOW_S + 100);
    assert_eq!(lookup, Ok(Some(Lookup::VotedBefore(3))));
}

#[test]
#[should_panic(expected = "the ID can get a second answer")]
fn known_issue_a_crash_and_old_disks_let_a_lookup_open_an_unchosen_value() {
    let mut scenario = Scenario::start();
    // The gateway answers an ID at NOW_S, and the disks return to the saved positions. One has another value for it.
    scenario.crash_gateway();
    scenario.add_restart(2, [Some((1, 10)); 3], true);
    scenario.start_run(0, 2);
    scenario.run_clock(NOW_S + 1, 1);
    assert!(
        matches!(
            scenario.find_lookup(NOW_S),
            Ok(Some(Lookup::VotedBefore(_))) | Err(_)
        ),
        "the ID can get a second answer"
    );
}

fn reserve_id_at(scenario: &mut Scenario, unix_s: u64, lead_s: u64) -> bool {
    scenario.run_clock(unix_s, 1);
    let query_id = QueryKey::create_first_in_bucket(unix_s + lead_s).query_id;
    scenario.check.reserve_query_id(query_id, unix_s * 1000)
}

#[test]
fn lead_ends_five_minutes_after_the_last_id_that_needed_it() {
    for (elapsed_s, expected) in [(290, Some(Lookup::AnyValue)), (310, None)] {
        let mut scenario = Scenario::start();
        assert!(!reserve_id_at(&mut scenario, NOW_S + 1, 30));
        let record = scenario.check.create_record(scenario.now);
        scenario.check.handle_saved(&record);
        scenario.run_clock(NOW_S + 2, elapsed_s);
        let record = scenario.check.create_record(scenario.now);
        scenario.check.handle_saved(&record);
        let unix_s = NOW_S + 2 + elapsed_s;
        assert_eq!(reserve_id_at(&mut scenario, unix_s, 30), expected.is_some());
        scenario.check = LogCheck::from_record(record, 0, 1);
        restart_without_markers(&mut scenario, unix_s + 1);
        assert_eq!(scenario.find_lookup(unix_s + 30), Ok(expected));
    }
}

#[test]
fn id_waits_for_a_save_after_a_start_and_once_the_saved_record_is_too_old() {
    let mut scenario = Scenario::start();
    scenario.restart_gateway();
    assert!(!reserve_id_at(&mut scenario, NOW_S + 1, 0));
    let record = scenario.check.create_record(scenario.now);
    scenario.check.handle_saved(&record);
    assert!(reserve_id_at(&mut scenario, NOW_S + 31, 0));
    assert!(!reserve_id_at(&mut scenario, NOW_S + 32, 0));
    assert!(!scenario.check.is_save_overdue(scenario.now + SAVE_TIMEOUT));
    assert!(scenario.check.is_save_overdue(scenario.now + SECOND));
}

#[test]
fn unbounded_record_admits_every_id_and_makes_it_suspect_after_a_crash() {
    let mut scenario = Scenario::start();
    scenario.check.is_stopped = true;
    let mut record = scenario.check.create_record(scenario.now);
    scenario.check = LogCheck::from_record(record.clone(), 0, 1);
    scenario.check.handle_unbounded_record();
    assert!(reserve_id_at(&mut scenario, NOW_S + 1000, 45));
    record.mark_unbounded();
    scenario.check = LogCheck::from_record(record, 0, 1);
    scenario.add_restart(2, [Some((1, 10)); 3], true);
    scenario.start_run(0, 2);
    scenario.run_clock(NOW_S + 1001, 1);
    assert_eq!(
        scenario.find_lookup(NOW_S + 1045),
        Ok(Some(Lookup::AnyValue))
    );
    assert_eq!(scenario.find_lookup(NOW_S + 1062), Ok(None));
}

#[test]
fn replaced_or_added_node_keeps_the_ids_after_a_loss_exempt() {
    let (mut predecessor, mut scenario) = start_siblings();
    // Both nodes have run for 100 s.
    predecessor.observe_clock((NOW_S + 1) * 1000, DAY_S * 1000, scenario.now + SECOND);
    scenario.run_clock(NOW_S + 1, 100);
    scenario.empty_all_disks();
    assert!(scenario.run_clock(NOW_S + 101, 1));
    predecessor.observe_clock((NOW_S + 101) * 1000, DAY_S * 1000, scenario.now);
    let status = create_status(99, 1, &scenario.history);
    let query_id = QueryKey::create_first_in_bucket(NOW_S + 110).query_id;
    assert!(scenario.check_id(NOW_S + 110).is_err());
    for mut node in [
        predecessor,
        LogCheck::from_record(LogRecord::default(), 0, 2),
    ] {
        node.check_status(get_address(0), &status, 3, 0);
        node.set_relayed_losses(get_address(0), scenario.check.get_suspect_ids(0));
        node.observe_clock((NOW_S + 101) * 1000, DAY_S * 1000, scenario.now);
        node.handle_sibling_logs(1, scenario.check.list_sibling_logs(false), scenario.now);
        (scenario.check).handle_sibling_logs(0, node.list_sibling_logs(false), scenario.now);
        assert_eq!(scenario.find_lookup(NOW_S + 110), Ok(None));
        assert_eq!(node.check_query_id(0, query_id), Ok(None));
        assert!(scenario.check_id(NOW_S + 50).is_err());
    }
    scenario.check = LogCheck::from_record(scenario.check.create_record(scenario.now), 1, 3);
    assert_eq!(scenario.find_lookup(NOW_S + 110), Ok(None));
    assert!(scenario.check_id(NOW_S + 50).is_err());
}
