//! A coordinator asks for a table version that the owner's minimum does not allow.

use std::cell::Cell;

use nilhaven_protocol::message::AggregatorMessage;

use crate::covering::*;
use crate::known_issues::{query_tally, run_query};
use crate::*;

#[test]
fn holders_refuse_the_outdated_table_of_an_absent_owner() {
    let mut cluster = start_system(1);
    let old_tally = query_tally(&mut cluster);
    // Coordinators name the first version that they ask for in every later request.
    let old_version = Cell::new(None);
    cluster.alter_frames(move |frame| {
        if let Message::Aggregator(AggregatorMessage::Batch(request)) = &mut frame.message {
            let requests = request.standby_requests.iter_mut();
            for standby in requests.filter(|standby| standby.owner == OWNER) {
                standby.version_id = old_version.get().unwrap_or(standby.version_id);
                old_version.set(Some(standby.version_id));
            }
        }
    });
    cluster.hold_frames(|frame| is_node_of(frame.sender, &[0]));
    assert_eq!(query_tally(&mut cluster), old_tally);
    cluster.hold_frames(|_| false);
    let mut new_tallies = (0..10).map(|_| {
        cluster.change_levels(OWNER);
        query_tally(&mut cluster)
    });
    let expected = new_tallies.find(|&tally| tally != old_tally).unwrap();
    cluster.run_for(2 * SECOND);
    assert!(cluster.is_acknowledged(OWNER));
    kill_member(&mut cluster, OWNER);
    cluster.run_for(5 * SECOND);
    // The owner is not covered, so its cohort of two does not count.
    let (counts, _) = get_sums(run_query(&mut cluster));
    assert_eq!((counts.live, counts.counted), (5, 5));

    // Control: the holders cover the owner once requests name the current version.
    cluster.alter_frames(|_| {});
    cluster.run_for(5 * SECOND);
    let (counts, tallies) = get_sums(run_query(&mut cluster));
    assert_eq!((counts.live, counts.counted, tallies[0]), (6, 7, expected));
}
