//! What the aggregators see of a dispute.

use std::collections::BTreeSet;

use nilhaven_disputes::{FRAME_TAG, Request, decode_frame};
use nilhaven_manifest::NodeId;
use nilhaven_transport::capture::Direction;
use serde_json::json;

use super::{build_matcher, compute_device_token, get_member_node, read_frames};
use crate::harness::{TestCluster, wait_until};

#[test]
fn aggregators_get_no_token_and_the_same_requests_with_and_without_a_match() {
    let cluster =
        TestCluster::start_with(|spec| (spec.capture_frames, spec.nodes_per_member) = (true, 1));
    let device = "disputed-device";
    cluster.save_report("m02-0", "case-1", &[device]);
    let identifier = json!({"type": "device", "value": device});
    let body = json!({"dispute_id": "complaint-1", "identifier": identifier, "review_period_s": 1});
    cluster.send_until_available("m00-0", "POST", "/v1/disputes", &body.to_string());
    wait_until("the count", || {
        let dispute = cluster
            .send("m00-0", "GET", "/v1/disputes/complaint-1", "")
            .json;
        (dispute["count"]["flagged_by"] == 1)
            .then_some(())
            .ok_or(dispute)
    });

    let token = compute_device_token(&cluster, device).0;
    let matcher = build_matcher([token.into(), device.into(), b"complaint-1".into()]);
    let list_request_shapes = |member_index| {
        let mut frames = read_frames(get_member_node(&cluster, member_index));
        frames.retain(|frame| {
            matches!(frame.peer, NodeId::Aggregator { .. })
                && frame.direction == Direction::Sent
                && frame.protocol == nilhaven_publishing::WIRE_PROTOCOL
                && frame.payload.first() == Some(&FRAME_TAG)
        });
        BTreeSet::from_iter(frames.iter().map(|frame| {
            assert!(!matcher.is_match(&frame.payload[..]));
            let request: Request = decode_frame(&frame.payload).unwrap();
            (request.offers.len(), request.votes.len())
        }))
    };
    assert!(list_request_shapes(0).contains(&(1, 0)));
    for member_index in 1..6 {
        assert_eq!(list_request_shapes(member_index), [(0, 0), (0, 1)].into());
    }
}
