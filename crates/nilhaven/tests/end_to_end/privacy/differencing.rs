//! What a querier can compute from the sums that it gets while members stop, stall and restart.

use std::collections::BTreeSet;

use nilhaven_privacy_model::QuerierView;
use serde_json::Value;

use super::{DEVICES, get_holders, get_member_node, list_flagged_indices, start_with_own_devices};
use crate::harness::{TIMEOUT, TestCluster, build_query, wait_until};

const MEMBER_COUNT: usize = DEVICES.len();
const OWNER_INDEX: usize = 2;

/// Queries from every running member, and keeps each one's sums.
struct Poller<'a> {
    cluster: &'a TestCluster,
    running: BTreeSet<usize>,
    views: Vec<QuerierView>,
}

impl Poller<'_> {
    /// Polls until every running member has had a verdict for which `is_expected` returns true.
    #[track_caller]
    fn poll_until(&mut self, description: &str, is_expected: impl Fn(&Value) -> bool) {
        let mut pending = self.running.clone();
        wait_until(description, || {
            for &querier in &self.running {
                let node = &get_member_node(self.cluster, querier).name;
                let response = self.cluster.query_once(node, &build_query(&DEVICES));
                if response.json["status"] == "verdict" {
                    let counted = list_flagged_indices(&response.json);
                    assert_eq!(
                        response.json["members_counted"],
                        counted.len(),
                        "{response:?}"
                    );
                    self.views[querier].add_sum(&counted);
                    if is_expected(&response.json) {
                        pending.remove(&querier);
                    }
                }
            }
            pending.is_empty().then_some(()).ok_or(pending.clone())
        });
    }
}

/// Returns each member's view of a run with covered and with uncovered outages.
fn observe_fault_run(cohort_size: u16) -> Vec<QuerierView> {
    let cluster = start_with_own_devices(MEMBER_COUNT, cohort_size);
    let (processes, holders) = (&cluster.processes, get_holders(&cluster, OWNER_INDEX));
    let get_name = |index| get_member_node(&cluster, index).name.as_str();
    let mut poller = Poller {
        cluster: &cluster,
        running: (0..MEMBER_COUNT).collect(),
        views: (0..MEMBER_COUNT)
            .map(|querier| QuerierView::new(MEMBER_COUNT, querier))
            .collect(),
    };
    let is_all_live = |verdict: &Value| verdict["responders"] == MEMBER_COUNT;
    let is_covered = |verdict: &Value| verdict["complete"] == true && !is_all_live(verdict);
    poller.poll_until("all members to be live", is_all_live);

    let stalled = holders.key[0];
    processes.pause_node(get_name(stalled)).unwrap();
    poller.running.remove(&stalled);
    poller.poll_until("the stalled member to be covered", is_covered);
    processes.resume_node(get_name(stalled)).unwrap();
    poller.running.insert(stalled);
    poller.poll_until("the stalled member to be live", is_all_live);

    // With the table holders, the owner becomes uncovered: first for the last of them, then for all.
    for killed in [
        vec![OWNER_INDEX],
        [vec![OWNER_INDEX], holders.table].concat(),
    ] {
        for (position, &member) in killed.iter().enumerate() {
            processes.kill_node(get_name(member)).unwrap();
            poller.running.remove(&member);
            match position {
                0 | 1 => poller.poll_until("the killed members to be covered", is_covered),
                2 => poller.poll_until("any verdict", |_| true),
                _ => poller.poll_until("an incomplete verdict", |verdict| {
                    verdict["complete"] == false
                }),
            }
        }
        for &member in &killed {
            processes.start_node(get_name(member)).unwrap();
        }
        poller.poll_until("the restarted members to be live", is_all_live);
        for &member in &killed {
            processes
                .wait_until_node_ready(get_name(member), TIMEOUT)
                .unwrap();
        }
        poller.running.extend(killed);
    }
    poller.views
}

#[test]
fn polling_across_outages_stalls_and_restarts_isolates_nobody() {
    let views = observe_fault_run(2);
    // A rank of 2 is the querier's own level and the complete sum.
    assert!(
        views.iter().any(|view| view.get_rank() > 2),
        "the sets did not vary: {views:?}"
    );
    for view in views {
        assert_eq!(
            (view.list_isolated(), view.list_identifiable()),
            (vec![], vec![])
        );
    }
}

/// The positive control.
#[test]
fn polling_isolates_an_uncovered_member_with_cohort_size_one() {
    let views = observe_fault_run(1);
    assert!(
        views
            .iter()
            .any(|view| view.list_isolated().contains(&OWNER_INDEX))
    );
}
