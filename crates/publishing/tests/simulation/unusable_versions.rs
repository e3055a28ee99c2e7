//! Versions that must cover nobody: those of an unknown day, and those of another maximum report age.

use nilhaven_publishing::Uncovered;
use nilhaven_publishing::timing::{MINIMUM_LEASE, SECOND};
use nilhaven_standby::HolderKind;

use crate::cluster::*;

fn is_planned(cluster: &Cluster) -> bool {
    (list_aggregators().into_iter()).any(|node| cluster.count_planned_nodes(node) != Some(0))
}

#[test]
fn holders_that_cannot_tell_the_day_give_no_cover_and_keep_their_tables() {
    let mut cluster = Cluster::start(1);
    let holders = cluster.list_holder_nodes(HolderKind::Table);
    let build_count = cluster.shard_build_count;
    for &node in &holders {
        cluster.set_day_known(node, false);
    }
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_coverage(), Err(Uncovered::Publishing));
    assert!(!is_planned(&cluster));
    assert!(
        cluster.shard_build_count <= build_count + 1,
        "only the rotation may build"
    );

    cluster.kill_nodes(&list_nodes(OWNER));
    for &node in &holders {
        cluster.set_day_known(node, true);
    }
    cluster.run_until(3 * SECOND, Cluster::is_covered);
}

#[test]
fn owner_that_cannot_tell_the_day_withdraws_unless_the_doubt_is_brief() {
    let mut cluster = Cluster::start(2);
    cluster.store.is_day_unknown = true;
    cluster.run_for(SECOND);
    assert!(cluster.is_covered());
    cluster.run_for(2 * MINIMUM_LEASE);
    assert_eq!(cluster.get_coverage(), Err(Uncovered::Withdrawn));
    assert!(!is_planned(&cluster));

    cluster.store.is_day_unknown = false;
    cluster.run_until(4 * SECOND, Cluster::is_covered);
}

#[test]
fn absent_owner_is_covered_only_under_the_maximum_report_age_that_it_has_applied() {
    let mut cluster = Cluster::start(3);
    let set_manifest_age = |cluster: &mut Cluster, days| {
        cluster.consortium.manifest.max_report_age_days = days;
        cluster.install_manifest();
        cluster.run_for(2 * MINIMUM_LEASE);
    };
    cluster.store.max_report_age_days = Some(365);
    set_manifest_age(&mut cluster, Some(365));
    cluster.kill_nodes(&list_nodes(OWNER));
    for days in [Some(365), Some(30), Some(730), None, Some(365)] {
        set_manifest_age(&mut cluster, days);
        assert_eq!(is_planned(&cluster), days == Some(365), "{days:?}");
    }
}

#[test]
fn absent_owner_is_covered_by_a_former_maximum_report_age_only_while_the_manifest_allows_that() {
    let mut cluster = Cluster::start(4);
    cluster.kill_nodes(&list_nodes(OWNER));
    cluster.consortium.manifest.max_report_age_days = Some(30);
    for is_allowed in [true, false, true] {
        cluster.consortium.manifest.allows_former_report_age = is_allowed;
        cluster.install_manifest();
        cluster.run_for(2 * MINIMUM_LEASE);
        assert_eq!(is_planned(&cluster), is_allowed);
    }
}
