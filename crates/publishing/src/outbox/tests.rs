use nilhaven_manifest::MemberId;

use super::*;
use crate::timing::{MILLISECOND, SECOND, WINDOW_PROBE_INTERVAL};
use crate::topology::get_relay_id;

const MIB: usize = 1 << 20;
const PEER: NodeId = NodeId::Member {
    member: MemberId(0),
    node: 0,
};

/// A relay, and a member node without a budget. Frames arrive within a millisecond.
struct Pair {
    relay: Outbox,
    member: Outbox,
    now: Micros,
    /// The time and length of each frame that arrived, in either direction.
    arrivals: Vec<(Micros, usize)>,
}

impl Pair {
    fn connect(bytes_per_s: usize) -> Self {
        let (mut relay, mut member) = (Outbox::default(), Outbox::default());
        relay.handle_connect(PEER);
        relay.set_rate(bytes_per_s as u64, 0);
        member.handle_connect(get_relay_id(0));
        Self {
            relay,
            member,
            now: 0,
            arrivals: Vec::new(),
        }
    }

    fn push_payloads(&mut self, lane: Lane, count: usize, frame_bytes: usize) {
        let frame = Bytes::from(vec![1; frame_bytes]);
        (0..count).for_each(|_| self.relay.push_payload(PEER, lane, frame.clone(), None));
    }

    fn run_for(&mut self, duration: Micros) {
        for _ in 0..duration / MILLISECOND {
            self.now += MILLISECOND;
            let mut transfer_frames = |sender: &mut Outbox, id, receiver: &mut Outbox| {
                sender.advance_time(self.now);
                while let Some(Transmit { frame, .. }) = sender.pop_transmit() {
                    let received = receiver.receive_frame(id, &frame, self.now).unwrap();
                    (self.arrivals)
                        .extend(received.map(|received| (self.now, received.frame.len())));
                }
            };
            transfer_frames(&mut self.relay, get_relay_id(0), &mut self.member);
            transfer_frames(&mut self.member, PEER, &mut self.relay);
        }
    }

    fn count_arrivals(&self, frame_bytes: usize) -> usize {
        let arrivals = self.arrivals.iter();
        arrivals.filter(|arrival| arrival.1 == frame_bytes).count()
    }
}

fn drain_frames(outbox: &mut Outbox) -> Vec<Bytes> {
    std::iter::from_fn(|| Some(outbox.pop_transmit()?.frame)).collect()
}

#[test]
fn shards_leave_at_the_rate_of_the_budget() {
    let mut pair = Pair::connect(10 * MIB);
    pair.push_payloads(Lane::Shard, 30, MIB);
    pair.run_for(2_050 * MILLISECOND);
    assert!((20..=21).contains(&pair.count_arrivals(MIB)));
}

#[test]
fn budget_limits_the_shards_that_a_relay_receives() {
    let mut pair = Pair::connect(10 * MIB);
    let frame = Bytes::from(vec![1; MIB]);
    for _ in 0..30 {
        (pair.member).push_payload(get_relay_id(0), Lane::Shard, frame.clone(), None);
    }
    pair.run_for(2 * SECOND);
    assert!((20..=22).contains(&pair.count_arrivals(MIB)));
}

#[test]
fn messages_and_versions_pass_a_shard_in_transit() {
    let mut pair = Pair::connect(10 * MIB);
    pair.push_payloads(Lane::Shard, 4, 3 * MIB);
    pair.run_for(50 * MILLISECOND);
    pair.push_payloads(Lane::LargeVersion, 1, MIB);
    pair.push_payloads(Lane::SmallVersion, 1, 100_000);
    pair.relay.push_frame(PEER, Bytes::from_static(&[1]));
    pair.run_for(20 * MILLISECOND);
    assert_eq!(pair.arrivals[0], (51 * MILLISECOND, 1));
    assert_eq!(pair.count_arrivals(100_000), 1);
    pair.run_for(140 * MILLISECOND);
    assert_eq!((pair.count_arrivals(MIB), pair.arrivals.len()), (1, 3));
}

#[test]
fn shards_get_a_quarter_of_a_budget_that_versions_exceed() {
    let mut pair = Pair::connect(10 * MIB);
    pair.push_payloads(Lane::Shard, 10, MIB);
    for _ in 0..3 {
        pair.push_payloads(Lane::LargeVersion, 20, 2 * MIB);
        pair.run_for(SECOND);
    }
    assert_eq!(pair.count_arrivals(MIB), 7);
    assert!(pair.relay.get_dropped_count() > 0, "old versions expire");
}

#[test]
fn peer_that_does_not_read_gets_one_window_and_a_bounded_queue() {
    let mut pair = Pair::connect(1 << 30);
    pair.push_payloads(Lane::Shard, 100, MIB);
    pair.relay.advance_time(SECOND);
    assert_eq!(drain_frames(&mut pair.relay).len(), MIB / CHUNK_BYTES);
    assert_eq!(pair.relay.get_dropped_count(), 36);
    pair.relay.handle_disconnect(PEER);
    assert_eq!(pair.relay.get_queued_bytes(), 0);
}

#[test]
fn lost_chunks_discard_only_their_frames() {
    let mut pair = Pair::connect(1 << 30);
    pair.push_payloads(Lane::Shard, 1, 2 * MIB);
    pair.push_payloads(Lane::Shard, 1, 2 * MIB + 1);
    pair.now = SECOND;
    pair.relay.advance_time(pair.now);
    let first_chunk = drain_frames(&mut pair.relay).swap_remove(0);
    let received = (pair.member).receive_frame(get_relay_id(0), &first_chunk, pair.now);
    assert!(received.unwrap().is_none());
    pair.run_for(WINDOW_PROBE_INTERVAL + SECOND);
    assert_eq!(
        (pair.count_arrivals(2 * MIB + 1), pair.arrivals.len()),
        (1, 1)
    );
}

#[test]
fn chunks_beyond_the_size_of_a_frame_are_invalid() {
    let mut pair = Pair::connect(1 << 40);
    pair.push_payloads(Lane::LargeVersion, 1, 17 * MIB);
    pair.relay.advance_time(MILLISECOND);
    let chunks = drain_frames(&mut pair.relay);
    let is_invalid = |chunk: &Bytes| {
        pair.member
            .receive_frame(get_relay_id(0), chunk, 0)
            .is_err()
    };
    assert_eq!(chunks.iter().position(is_invalid), Some(256));
}
