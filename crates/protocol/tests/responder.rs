//! Which of a step's batches a member node answers.

use std::sync::Arc;

use nilhaven_crypto::{FingerprintKey, Token};
use nilhaven_manifest::testing::generate_consortium;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::consortium::{Consortium, Version, Versions};
use nilhaven_protocol::member::{DeclineCause, LevelSource, MemberEvent, MemberNode};
use nilhaven_protocol::message::{AggregatorMessage, Batch, BatchRequest, MemberMessage, Message};
use nilhaven_protocol::node::Node as _;
use nilhaven_protocol::time::{Now, SECOND};
use nilhaven_protocol::tuning::Tuning;
use nilhaven_standby::Holdings;

const LOCAL_NODE: NodeId = NodeId::Member {
    member: MemberId(0),
    node: 0,
};

struct EmptyLevels;

impl LevelSource for EmptyLevels {
    fn is_ready(&self) -> bool {
        true
    }

    fn look_up_levels(&self, _unix_ms: u64, _tokens: &[Token], _levels: &mut [u8]) -> bool {
        true
    }
}

/// Runs one step for each of `steps`, which list the coordinator and the timestamp of each batch. Returns the
/// timestamps of the batches that get a reply, in ascending order.
fn list_answered_batches(steps: &[&[(u8, u64)]]) -> Vec<u64> {
    let mut consortium = generate_consortium(4, 3, 2, 2, &mut rand::rng());
    let versions = Versions::new(Version {
        consortium: Consortium::new(consortium.manifest),
        secrets: consortium.member_secrets.remove(0),
        installed_at: None,
    });
    let (key, levels) = (FingerprintKey::from_bytes([1; 32]), Box::new(EmptyLevels));
    let mut node = MemberNode::new(
        MemberId(0),
        0,
        &Tuning::default(),
        versions,
        key,
        levels,
        [0; 32],
    );
    let mut timestamps = Vec::new();
    for (second, batches) in (1..).zip(steps) {
        let now = Now {
            monotonic: second * SECOND,
            unix_ms: 0,
        };
        for &(aggregator, unix_ms) in *batches {
            let message = Message::from(AggregatorMessage::Batch(BatchRequest {
                health: Default::default(),
                needs_scores: true,
                standby_requests: Vec::new(),
                batch: Arc::new(Batch {
                    batch_id: unix_ms,
                    manifest_version: 1,
                    unix_ms,
                    labels: Vec::new(),
                    sealed_tokens: Vec::new(),
                    lagging_unix_ms: None,
                    flag_key_versions: Vec::new(),
                }),
            }));
            let sender = NodeId::Aggregator {
                aggregator,
                committee: 0,
            };
            node.handle_frame(sender, &message.encode(), now).unwrap();
        }
        node.handle_timeout(now);
        while let Some(frame) = node.poll_transmit() {
            for message in Message::decode_frame(LOCAL_NODE, frame.destination, &frame.bytes) {
                if let Ok(Message::Member(MemberMessage::BatchReply { batch_id, .. })) = message {
                    timestamps.push(batch_id);
                }
            }
        }
    }
    timestamps.sort_unstable();
    timestamps
}

#[test]
fn a_backlog_of_batches_is_answered_only_for_its_last_deadline() {
    let backlog = [(0, 1_000), (0, 1_799), (0, 1_800), (0, 2_000)];
    assert_eq!(list_answered_batches(&[&backlog]), [1_800, 2_000]);
}

#[test]
fn a_skewed_or_corrected_clock_expires_no_batch() {
    let steps: [&[_]; 2] = [&[(0, 1_000), (1, 9_000), (1, 2_000)], &[(1, 3_000)]];
    assert_eq!(list_answered_batches(&steps), [1_000, 2_000, 3_000, 9_000]);
}

/// Returns why a node without links declines a batch of version 2 that names its flag keys of `key_version`.
fn get_decline_cause(min_flag_key_version: u32, key_version: u32) -> DeclineCause {
    let consortium = generate_consortium(4, 3, 2, 2, &mut rand::rng());
    let create_version = |manifest| Version {
        consortium: Consortium::new(manifest),
        secrets: consortium.member_secrets[0].clone(),
        installed_at: None,
    };
    let mut versions = Versions::new(create_version(consortium.manifest.clone()));
    versions.insert(create_version(consortium.manifest.draft_successor()));
    let (key, levels) = (FingerprintKey::from_bytes([1; 32]), Box::new(EmptyLevels));
    let tuning = Tuning::default();
    let mut node = MemberNode::new(MemberId(0), 0, &tuning, versions, key, levels, [0; 32]);
    let mut holdings = Holdings::default();
    holdings.min_flag_key_version = min_flag_key_version;
    node.set_holdings(holdings);
    let message = Message::from(AggregatorMessage::Batch(BatchRequest {
        health: Default::default(),
        needs_scores: true,
        standby_requests: Vec::new(),
        batch: Arc::new(Batch {
            batch_id: 1,
            manifest_version: 2,
            unix_ms: 0,
            labels: Vec::new(),
            sealed_tokens: Vec::new(),
            lagging_unix_ms: None,
            flag_key_versions: vec![(MemberId(0), key_version)],
        }),
    }));
    let sender = NodeId::Aggregator {
        aggregator: 0,
        committee: 0,
    };
    let now = Now {
        monotonic: SECOND,
        unix_ms: 0,
    };
    node.handle_frame(sender, &message.encode(), now).unwrap();
    node.handle_timeout(now);
    let mut causes = std::iter::from_fn(|| node.poll_event()).filter_map(|event| match event {
        MemberEvent::BatchDeclined(_, cause) => Some(cause),
        _ => None,
    });
    causes.next().unwrap()
}

#[test]
fn flag_keys_below_the_floor_are_refused() {
    assert_eq!(get_decline_cause(2, 1), DeclineCause::ManifestVersion(1));
    for (min_version, key_version) in [(1, 1), (2, 2), (3, 2)] {
        let cause = get_decline_cause(min_version, key_version);
        assert_eq!(cause, DeclineCause::NoMajority, "the keys are accepted");
    }
}
