//! What a querier can compute from the sums that it gets while members fail.

use nilhaven_cluster::LocalCluster;
use nilhaven_privacy_model::QuerierView;

use crate::fresh_lane::wait_until_reports_are_old;
use crate::harness::{TestCluster, build_query, wait_until};

/// Kills or pauses each of 7 members in turn while the others query, and returns each one's view.
///
/// Every member flags a device of its own, so a verdict on all 7 devices shows exactly whose levels
/// the cluster added, without relying on the cohort rule or on the aggregators' records.
fn observe_fault_run(cohort_size: u16) -> Vec<QuerierView> {
    const DEVICES: [&str; 7] = ["d-0", "d-1", "d-2", "d-3", "d-4", "d-5", "d-6"];
    let cluster = TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member) = (7, 1);
        (spec.cohort_size, spec.min_responders) = (cohort_size, 2);
    });
    let nodes: Vec<&str> = cluster
        .file
        .members
        .iter()
        .map(|member| member.nodes[0].name.as_str())
        .collect();
    for (node, device) in nodes.iter().zip(DEVICES) {
        cluster.save_report(node, "case-1", &[device]);
    }
    wait_until_reports_are_old(&cluster);

    let mut views: Vec<_> = (0..7).map(|querier| QuerierView::new(7, querier)).collect();
    let mut observe_until = |querier: usize, min_count: usize| {
        wait_until("a verdict with enough responders", || {
            let body = cluster
                .query_once(nodes[querier], &build_query(&DEVICES))
                .json;
            let is_added = |&index: &usize| body["identifiers"][index]["flagged_by"] == 1;
            let added: Vec<usize> = (0..7).filter(is_added).collect();
            assert_eq!(
                body["responders"].as_u64().unwrap_or(0),
                added.len() as u64,
                "{body}"
            );
            views[querier].add_sum(&added);
            (added.len() >= min_count).then_some(()).ok_or(body)
        });
    };
    (0..7).for_each(|querier| observe_until(querier, 7));
    for (absent, &node) in nodes.iter().enumerate() {
        let is_killed = absent % 2 == 0;
        let stop_node = if is_killed {
            LocalCluster::kill_node
        } else {
            LocalCluster::pause_node
        };
        stop_node(&cluster.processes, node).unwrap();
        for querier in (0..7).filter(|&querier| querier != absent) {
            // An absence leaves out at most a querier's mate and the cohort of three.
            observe_until(querier, if cohort_size == 1 { 6 } else { 3 });
        }
        if is_killed {
            cluster.restart_nodes(&[node]);
        } else {
            cluster.processes.resume_node(node).unwrap();
        }
        observe_until(absent, 7);
    }
    views
}

#[test]
fn differencing_isolates_nobody_with_default_cohorts() {
    for view in observe_fault_run(2) {
        assert!(view.get_rank() >= 3, "the sets did not vary: {view:?}");
        assert_eq!(
            (view.list_isolated(), view.list_identifiable()),
            (vec![], vec![])
        );
    }
}

#[test]
fn differencing_isolates_every_member_with_cohort_size_one() {
    for view in observe_fault_run(1) {
        assert_eq!(view.list_isolated().len(), 6);
    }
}
