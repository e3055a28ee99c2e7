use nilhaven_manifest::testing::generate_consortium;
use nilhaven_manifest::{Manifest, MemberId};
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use super::*;
use crate::member::AggregatorAddress;
use crate::time::Micros;

const TAG: FenceTag = [1; 8];

/// A client of one committee of three.
struct Fixture {
    client: FenceClient,
    manifest: Manifest,
}

fn get_address(aggregator: u8) -> AggregatorAddress {
    AggregatorAddress {
        committee: 0,
        aggregator,
    }
}

fn create_reply(sent_at: Micros) -> FenceReply {
    FenceReply {
        request_id: sent_at,
        manifest_version: 1,
        confirmed_epoch: 1,
        recovery_epochs: [1; _],
        digest: compute_digest(&[TAG]),
        tags: Some(vec![TAG]),
    }
}

impl Fixture {
    fn new() -> Self {
        let mut client = FenceClient::new(0);
        (0..3).for_each(|aggregator| client.handle_connect(get_address(aggregator), 0));
        let manifest = generate_consortium(2, 3, 2, 2, &mut StdRng::seed_from_u64(1)).manifest;
        Self { client, manifest }
    }

    /// Delivers `reply` 1 µs after its request, and returns the time of the read that it completes.
    fn deliver_reply(&mut self, aggregator: u8, reply: FenceReply) -> Option<Micros> {
        let now = reply.request_id + 1;
        match self
            .client
            .handle_reply(get_address(aggregator), reply, &self.manifest, now)
            .pop()
        {
            Some(FenceEvent::ReadCompleted(time)) => Some(time),
            _ => None,
        }
    }

    fn is_stored(&self) -> bool {
        self.client.is_stored(TAG, &self.manifest)
    }
}

#[test]
fn read_is_dated_by_the_oldest_request_of_its_majority() {
    let mut fixture = Fixture::new();
    for (aggregator, sent_at, expected) in [
        (0, 10, None),
        (0, 20, None),
        (1, 30, Some(20)),
        (1, 40, None),
        (2, 50, Some(40)),
    ] {
        assert_eq!(
            fixture.deliver_reply(aggregator, create_reply(sent_at)),
            expected
        );
    }
}

#[test]
fn tag_is_stored_once_a_majority_has_held_it_at_one_instant() {
    let mut fixture = Fixture::new();
    for (aggregator, sent_at) in [(0, 10), (0, 20), (1, 30), (1, 40)] {
        fixture.deliver_reply(aggregator, create_reply(sent_at));
        assert!(!fixture.is_stored());
    }
    // Acceptor 0 may have lacked the tag between its two connections.
    fixture.client.handle_connect(get_address(0), 50);
    for sent_at in [45, 50, 60] {
        fixture.deliver_reply(0, create_reply(sent_at));
        assert!(!fixture.is_stored());
    }
    fixture.deliver_reply(1, create_reply(60));
    assert!(fixture.is_stored());
}

#[test]
fn superseded_acceptor_counts_in_no_read_and_no_write() {
    let mut fixture = Fixture::new();
    for sent_at in [10, 20] {
        let mut objection = create_reply(sent_at);
        objection.recovery_epochs[0] = 2;
        assert_eq!(fixture.deliver_reply(1, objection), None);
        assert_eq!(fixture.deliver_reply(0, create_reply(sent_at)), None);
    }
    assert!(!fixture.is_stored());
}

#[test]
fn node_with_an_older_manifest_stores_no_tag() {
    let mut fixture = Fixture::new();
    for (aggregator, sent_at) in [(0, 10), (1, 10), (0, 20), (1, 20)] {
        fixture.deliver_reply(
            aggregator,
            FenceReply {
                manifest_version: 2,
                ..create_reply(sent_at)
            },
        );
    }
    assert!(!fixture.is_stored());
    fixture.manifest.version = 2;
    assert!(fixture.is_stored());
}

#[test]
fn full_fence_does_not_affect_another_member() {
    let mut table = FenceTable::default();
    let tags = Vec::from_iter((0..=MAX_FENCE_TAGS as u64).map(u64::to_le_bytes));
    table.insert_tags(MemberId(0), &tags);
    table.insert_tags(MemberId(1), &[TAG]);
    let counts = [0, 1].map(|id| table.read_fence(MemberId(id), None).1.unwrap().len());
    assert_eq!(counts, [MAX_FENCE_TAGS, 1]);
}
