//! A member whose values are not levels.

use super::mock_holder::MockHolder;
use super::{DEVICES, list_flagged_indices, start_with_own_devices};
use crate::harness::{build_query, wait_until};

#[test]
fn member_that_makes_every_sum_invalid_is_named_and_covered() {
    let cluster = start_with_own_devices(5, 2);
    let mut member = MockHolder::replace_node(&cluster, 2);
    member.value = nilhaven_crypto::sharing::FieldElement::new(1 << 24);
    let api = &*cluster;
    let logs = Vec::from_iter(cluster.file.aggregators.iter().map(|entry| &entry.node.log));
    std::thread::scope(|scope| {
        let client = scope.spawn(|| {
            wait_until("a failed audit, and then a complete verdict", || {
                let is_named = logs.iter().any(|path| {
                    (std::fs::read_to_string(path).unwrap().lines())
                        .any(|line| line.contains("failed an audit") && line.contains("m02"))
                });
                match api.query_once("m00-0", &build_query(&DEVICES)).json {
                    verdict if is_named && verdict["complete"] == true => Ok(verdict),
                    answer => Err(answer),
                }
            })
        });
        while !client.is_finished() {
            member.handle_next_event();
        }
        let verdict = client.join().unwrap();
        assert_eq!(list_flagged_indices(&verdict), [0, 1, 2, 3, 4]);
    });
}

#[test]
fn member_that_cancels_a_flag_causes_a_tampered_verdict() {
    let cluster = start_with_own_devices(5, 2);
    let mut member = MockHolder::replace_node(&cluster, 2);
    member.value = -nilhaven_standby::encode_level(1);
    let api = &*cluster;
    std::thread::scope(|scope| {
        let client = scope.spawn(|| {
            wait_until(
                "a verdict that counts the faulty member's value",
                || match api.query_once("m00-0", &build_query(&DEVICES[3..4])).json {
                    verdict if verdict["responders"] == 5 => Ok(verdict),
                    answer => Err(answer),
                },
            )
        });
        while !client.is_finished() {
            member.handle_next_event();
        }
        let verdict = client.join().unwrap();
        assert_eq!(verdict["verdict"], "suspicious");
        let expected = serde_json::json!([{"verdict": "suspicious", "score_sum": 0, "flagged_by": 0, "tampered": true}]);
        assert_eq!(verdict["identifiers"], expected);
    });
}
