//! A member joins while another one is down for maintenance, or before its own nodes run.

use std::time::Instant;

use nilhaven_cluster::PortReservation;
use nilhaven_manifest::{Manifest, MemberId};

use super::{Operators, list_nodes};
use crate::harness::{Api, TestCluster, wait_until};

/// Returns a member of which a key holder becomes a table holder when one more member joins.
fn find_affected_member(manifest: &Manifest) -> usize {
    let mut enlarged = manifest.clone();
    let mut newcomer = manifest.members[0].clone();
    newcomer.id = MemberId(manifest.members.len() as u16);
    enlarged.members.push(newcomer);
    let mut assignments = (manifest.assign_holders().into_iter()).zip(enlarged.assign_holders());
    assignments
        .position(|(before, after)| before.key.iter().any(|index| after.table.contains(index)))
        .unwrap()
}

#[test]
fn member_in_maintenance_stays_covered_when_a_newcomer_changes_its_holders_kinds() {
    let cluster = TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member, spec.min_responders) = (5, 1, 2)
    });
    let operators = Operators::for_cluster(&cluster);
    let manifest = cluster.processes.get_prepared().manifest.manifest();
    let owner = &cluster.file.members[find_affected_member(manifest)].nodes[0].name;
    cluster.save_report(owner, "case-1", &["mule"]);
    cluster.wait_for_holder_count(owner, 4);
    cluster.processes.stop_node(owner).unwrap();
    let mut running_nodes = list_nodes(&cluster);
    running_nodes.retain(|name| name != owner);

    operators.enrol_member(&cluster, "new-bank");
    let hash = operators.sign_version("--add new-bank", &["new-bank"]);
    operators.run_command("new-bank", &format!("manifest accept --hash {hash}"));
    let ports = PortReservation::choose_range(6).unwrap();
    let (_processes, newcomer) = operators.start_member("new-bank", ports.base_port);
    operators.publish_manifests(&cluster, &hash, &running_nodes);
    let mut file = cluster.file.clone();
    file.members.push(newcomer);
    let api = Api::new(file);
    api.save_report("new-bank-0", "case-1", &["mule"]);
    let queriers = running_nodes
        .into_iter()
        .filter(|name| name.starts_with('m'));
    for querier in queriers.chain(["new-bank-0"]) {
        api.wait_for_flags(querier, "mule", 5, 2);
    }
}

#[test]
fn newcomer_is_absent_only_since_its_admission() {
    let cluster = TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member, spec.min_responders) = (5, 1, 2)
    });
    let operators = Operators::for_cluster(&cluster);
    operators.enrol_member(&cluster, "new-bank");
    let hash = operators.sign_version("--add new-bank", &["new-bank"]);
    let started_at = Instant::now();
    operators.publish_manifests(&cluster, &hash, &list_nodes(&cluster));
    let absent_ms = wait_until("the newcomer is absent", || {
        let status = cluster
            .send_until_available("a0", "GET", "/v1/status", "")
            .json;
        let absent_ms = status["members"][5]["absent_for_ms"].as_u64();
        absent_ms.ok_or(status)
    });
    // The admission is dated by the coordinator's last step.
    assert!(u128::from(absent_ms) < started_at.elapsed().as_millis() + 500);
}
