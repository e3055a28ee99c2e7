//! The entries that a followed backup gets for each change of a dispute.

use nilhaven_api::Decision;

use super::disputes::{Machine, NOW_MS, create_dispute};
use crate::state::disputes::rows::DisputeChange;
use crate::state::operations::Operation;
use crate::test_data::create_report;

#[tokio::test]
async fn entries_of_a_change_have_only_its_dispute_and_repeat_its_effect() {
    let (mut source, mut restored) = (Machine::new().await, Machine::new().await);
    let [_, id] = [1, 2].map(|number| source.receive_dispute(number));
    restored.apply_operation(Operation::Save(create_report("a", &[1, 2])));
    restored.apply_operation(Operation::Save(create_report("b", &[1])));
    for (decision, expected_flags) in [
        (None, [2, 1]),
        (Some(Decision::Suspend), [0, 1]),
        (Some(Decision::Uphold), [2, 1]),
        (Some(Decision::Retract), [0, 0]),
    ] {
        let change = match decision {
            Some(decision) => source.read_first_step(id, decision, NOW_MS),
            None => DisputeChange::Open(create_dispute(3, NOW_MS)),
        };
        source.apply_change(change.clone());
        let entries = source.get_state().read_changed_disputes(&change).unwrap();
        let [entry] = &entries[..] else {
            panic!("{decision:?} gives {} entries", entries.len());
        };
        assert!(!restored.get_state().has_dispute(entry).unwrap());
        restored.apply_change(DisputeChange::Merge(entries.clone()));
        assert!(restored.get_state().has_dispute(entry).unwrap());
        assert_eq!(restored.count_flags(), expected_flags, "{decision:?}");
    }
}
