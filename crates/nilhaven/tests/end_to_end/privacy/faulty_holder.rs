//! A holder cannot remove one absent member from its own query, whatever it answers.

use nilhaven_crypto::sharing::FieldElement;
use nilhaven_privacy_model::QuerierView;
use nilhaven_protocol::message::Part;
use nilhaven_protocol::tally::encode_level;
use nilhaven_standby::HolderKind;

use super::mock_holder::{Behaviour, MockHolder};
use super::{
    DEVICES, compute_device_token, get_holders, get_member_node, list_flagged_indices,
    start_with_own_devices,
};
use crate::harness::{build_query, wait_until};

/// Every owner has two holders of each kind.
const MEMBER_COUNT: usize = 5;
const OWNER_INDEX: usize = 2;
const QUERIES_PER_CASE: usize = 3;

fn check_faulty_holder(kind: HolderKind) {
    let cluster = start_with_own_devices(MEMBER_COUNT, 2);
    let kill_member = |index| {
        cluster
            .processes
            .kill_node(&get_member_node(&cluster, index).name)
            .unwrap()
    };
    let holders = get_holders(&cluster, OWNER_INDEX);
    let (same_kind, other_kind) = match kind {
        HolderKind::Table => (holders.table, holders.key),
        HolderKind::Key => (holders.key, holders.table),
    };
    let tokens = DEVICES.map(|device| compute_device_token(&cluster, device));
    let mut holder = MockHolder::replace_node(&cluster, same_kind[0]);
    kill_member(OWNER_INDEX);

    let mut view = QuerierView::new(MEMBER_COUNT, same_kind[0]);
    for behaviour in [
        Behaviour::Correct,
        Behaviour::AlteredWords,
        Behaviour::SwappedParts,
        Behaviour::NoReply,
    ] {
        for (part, round_trip_us) in [(Part::Words, 0), (Part::Hash, 30_000)] {
            (holder.behaviour, holder.round_trip_us) = (behaviour, round_trip_us);
            for _ in 0..QUERIES_PER_CASE {
                wait_until(
                    "a verdict for which the holder got the expected request",
                    || {
                        holder.request_counts.clear();
                        let sums = holder.run_query(&tokens).ok_or(None)?;
                        assert!(
                            sums.iter()
                                .all(|sum| [FieldElement::ZERO, encode_level(1)].contains(sum))
                        );
                        let counted = Vec::from_iter(
                            (0..MEMBER_COUNT).filter(|&index| sums[index] != FieldElement::ZERO),
                        );
                        view.add_sum(&counted);
                        let is_expected = holder.request_counts.contains_key(&part)
                            && (behaviour != Behaviour::Correct
                                || counted.len() == MEMBER_COUNT - 1);
                        is_expected.then_some(()).ok_or(Some(counted))
                    },
                );
            }
            assert_eq!(
                view.list_identifiable(),
                [0_usize; 0],
                "{behaviour:?}, asked for {part:?}"
            );
        }
    }

    // The positive control: without a second holder of the kind, the same altered words remove the owner
    // from another member's query.
    kill_member(same_kind[1]);
    (holder.behaviour, holder.round_trip_us) = (Behaviour::AlteredWords, 0);
    let (api, querier) = (&*cluster, &get_member_node(&cluster, other_kind[0]).name);
    let verdict = std::thread::scope(|scope| {
        let client = scope.spawn(|| {
            wait_until("a complete verdict", || {
                match api.query_once(querier, &build_query(&DEVICES)).json {
                    verdict if verdict["complete"] == true => Ok(verdict),
                    verdict => Err(verdict),
                }
            })
        });
        while !client.is_finished() {
            holder.handle_next_event();
        }
        client.join().unwrap()
    });
    assert!(
        !list_flagged_indices(&verdict).contains(&OWNER_INDEX),
        "{verdict}"
    );
}

#[test]
fn table_holder_that_alters_or_withholds_words_isolates_nobody_in_its_own_queries() {
    check_faulty_holder(HolderKind::Table);
}

#[test]
fn key_holder_that_alters_or_withholds_words_isolates_nobody_in_its_own_queries() {
    check_faulty_holder(HolderKind::Key);
}
