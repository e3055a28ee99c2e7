//! A member's fence: every read that starts after a tag is stored returns that tag.

use nilhaven_manifest::MemberId;
use nilhaven_protocol::fence::{FenceTag, MAX_FENCE_TAGS};
use nilhaven_protocol::message::RecoveryReply;
use nilhaven_simulator::DiskFault::{ProcessKilled, Replaced};

use crate::*;

const TAG: FenceTag = [1; 8];
const WRITER: NodeId = NodeId::Member {
    member: MemberId(0),
    node: 0,
};
const READER: NodeId = NodeId::Member {
    member: MemberId(0),
    node: 1,
};

fn start_system() -> Cluster {
    let mut cluster = create_two_committee_system();
    cluster.run_for(2 * SECOND);
    cluster
}

fn add_committee(cluster: &mut Cluster) {
    for node in cluster.list_nodes() {
        cluster.install_manifest(node, 2);
    }
    cluster.run_for(3 * SECOND);
}

/// Replaces the partition by one that cuts `node` from `peers`.
fn cut_links(cluster: &mut Cluster, node: NodeId, peers: &[NodeId]) {
    let peers = peers.to_vec();
    cluster.drop_held_frames();
    cluster.hold_frames(move |frame| {
        (frame.sender == node && peers.contains(&frame.receiver))
            || (frame.receiver == node && peers.contains(&frame.sender))
    });
}

fn store_tag(cluster: &mut Cluster) -> bool {
    cluster.store_fence_tag(WRITER, TAG);
    cluster.run_for(2 * SECOND);
    cluster.store_fence_tag(WRITER, TAG)
}

fn read_fence(cluster: &mut Cluster) -> Option<Vec<FenceTag>> {
    cluster.restart_node(READER, ProcessKilled);
    cluster.run_for(2 * SECOND);
    cluster.get_fence_read(READER)
}

#[test]
fn tag_needs_every_committee_and_a_read_needs_one() {
    let mut cluster = start_system();
    add_committee(&mut cluster);
    cut_links(&mut cluster, WRITER, &B[1..3]);
    assert!(!store_tag(&mut cluster));
    cut_links(&mut cluster, WRITER, &B[2..3]);
    assert!(store_tag(&mut cluster));
    for node in [WRITER, A[0], A[1], A[2], B[0]] {
        cluster.kill_node(node);
    }
    assert_eq!(read_fence(&mut cluster), Some(vec![TAG]));
    cluster.kill_node(B[1]);
    assert_eq!(read_fence(&mut cluster), None);
}

#[test]
fn unsynced_tag_is_not_stored() {
    let mut cluster = start_system();
    for is_stalled in [true, false] {
        for node in [A[0], A[1]] {
            cluster.set_disk_stalled(node, is_stalled);
        }
        assert_eq!(store_tag(&mut cluster), !is_stalled);
    }
}

#[test]
fn acceptor_that_loses_its_disk_recovers_tags_before_it_replies() {
    let mut cluster = start_system();
    cut_links(&mut cluster, WRITER, &A[2..3]);
    assert!(store_tag(&mut cluster));
    cluster.kill_node(WRITER);
    cut_links(&mut cluster, A[1], &[A[0], READER]);
    cluster.restart_node(A[0], Replaced);
    assert_eq!(read_fence(&mut cluster), None);
    cut_links(&mut cluster, A[1], &[READER]);
    cluster.run_for(3 * SECOND);
    assert_eq!(read_fence(&mut cluster), Some(vec![TAG]));
}

#[test]
fn added_committee_inherits_tags() {
    let mut cluster = start_system();
    cut_links(&mut cluster, WRITER, &B);
    assert!(store_tag(&mut cluster));
    cluster.kill_node(WRITER);
    add_committee(&mut cluster);
    cut_links(&mut cluster, READER, &A);
    assert_eq!(read_fence(&mut cluster), Some(vec![TAG]));
}

#[test]
#[should_panic(expected = "the member cannot store a tag")]
fn known_issue_the_source_of_a_recovery_fills_a_fence() {
    let mut cluster = start_system();
    cluster.alter_frames(|frame| {
        if frame.sender == A[2]
            && let Message::Acceptor(AcceptorMessage::RecoveryReply {
                reply: RecoveryReply::Watermark(_, metadata, _),
                ..
            }) = &mut frame.message
        {
            let tags = Vec::from_iter((0..MAX_FENCE_TAGS as u64).map(u64::to_le_bytes));
            metadata.fences.insert_tags(MemberId(0), &tags);
        }
    });
    for node in [A[0], A[1]] {
        cluster.restart_node(node, ProcessKilled);
        cluster.run_for(3 * SECOND);
    }
    assert_voting(&cluster, &A[..3]);
    assert!(store_tag(&mut cluster), "the member cannot store a tag");
}
