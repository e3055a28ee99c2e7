use std::collections::VecDeque;
use std::sync::Arc;

use nilhaven_manifest::MemberId;
use nilhaven_manifest::testing::generate_consortium;

use super::*;
use crate::aggregator::attestation::Attestor;
use crate::consortium::{Consortium, Version};
use crate::decision_store::MemoryStore;
use crate::message::{EpochClaim, Message, Prepare, PrepareKind, PromiseException};
use crate::query::{Fingerprint, QueryKey};
use crate::value::{Ballot, Basis, Entry, Proposal};

const START_MS: u64 = 1_800_000_000_000;

fn create_key(unix_ms: u64) -> QueryKey {
    QueryKey {
        member: MemberId(0),
        ..QueryKey::create_first_in_bucket(unix_ms / 1000)
    }
}

fn get_address(aggregator: usize) -> AggregatorAddress {
    AggregatorAddress {
        committee: 0,
        aggregator: aggregator as u8,
    }
}

/// Returns a chain in which each later version has the next roster, and replaces one more aggregator.
fn create_versions(aggregator_count: u8, roster: u32) -> Versions<AggregatorSecrets> {
    let generate =
        |seed| generate_consortium(2, aggregator_count, 2, 2, &mut StdRng::seed_from_u64(seed));
    let (consortium, newcomers) = (generate(1), generate(2).manifest.aggregators);
    let create_version = |roster: u32| {
        let mut manifest = consortium.manifest.clone();
        (manifest.version, manifest.roster) = (roster + 1, roster);
        manifest.aggregators[..roster as usize].clone_from_slice(&newcomers[..roster as usize]);
        Version {
            consortium: Consortium::new(manifest),
            secrets: consortium.aggregator_secrets[0].clone(),
            installed_at: None,
        }
    };
    let mut versions = Versions::new(create_version(0));
    (1..=roster).for_each(|roster| versions.insert(create_version(roster)));
    versions
}

/// Acceptors on a network that delivers each message within 10 ms of virtual time.
struct Committee {
    acceptors: Vec<Acceptor<MemoryStore>>,
    outboxes: Vec<Outbox>,
    now: Micros,
    /// The error of the committee's clock, or `None` while that clock is unknown.
    clock_error_ms: Option<i64>,
    /// The nodes that neither send nor receive.
    partitioned: Vec<usize>,
    /// The nodes whose writes are not synced.
    stalled: Vec<usize>,
    /// The one-way delay between node 0 and its peers.
    link_delay: Micros,
    /// The messages on those links, each with its time of arrival, its sender and its receiver.
    delayed_messages: VecDeque<(Micros, usize, usize, AcceptorMessage)>,
    largest_frame_bytes: usize,
    /// The promises and shares that have been sent, each with its sender.
    votes: Vec<(usize, Message)>,
}

impl Committee {
    /// Runs a first start to its end.
    fn start(aggregator_count: u8) -> Self {
        let mut committee = Self {
            acceptors: Vec::new(),
            outboxes: Vec::from_iter((0..aggregator_count).map(|_| Outbox::default())),
            now: 0,
            clock_error_ms: Some(0),
            partitioned: Vec::new(),
            stalled: Vec::new(),
            link_delay: 0,
            delayed_messages: VecDeque::new(),
            largest_frame_bytes: 0,
            votes: Vec::new(),
        };
        for index in 0..aggregator_count.into() {
            let acceptor = committee.create_acceptor(index, 0, MemoryStore::default());
            committee.acceptors.push(acceptor);
        }
        committee.run_for(SECOND);
        assert!((0..aggregator_count.into()).all(|index| committee.is_voting(index)));
        committee
    }

    fn create_acceptor(
        &self,
        index: usize,
        roster: u32,
        store: MemoryStore,
    ) -> Acceptor<MemoryStore> {
        let aggregator_count = self.outboxes.len() as u8;
        let position = Position {
            aggregator: index as u8,
            committee: 0,
            aggregator_count,
        };
        let versions = create_versions(aggregator_count, roster);
        Acceptor::new(position, versions, store, rand::random(), self.now)
    }

    /// Starts node `index` with an empty store, and returns its earlier process.
    fn replace_node(&mut self, index: usize, roster: u32) -> Acceptor<MemoryStore> {
        let acceptor = self.create_acceptor(index, roster, MemoryStore::default());
        std::mem::replace(&mut self.acceptors[index], acceptor)
    }

    fn restart_node(&mut self, index: usize) {
        let store = self.acceptors[index].get_store().clone();
        self.acceptors[index] = self.create_acceptor(index, 0, store);
    }

    fn set_roster(&mut self, index: usize, roster: u32) {
        self.acceptors[index].set_versions(create_versions(self.outboxes.len() as u8, roster));
    }

    fn is_voting(&self, index: usize) -> bool {
        self.acceptors[index].get_state().is_voting
    }

    fn get_unix_ms(&self) -> u64 {
        START_MS + self.now / MILLISECOND
    }

    fn deliver_message(&mut self, sender: usize, receiver: usize, message: AcceptorMessage) {
        let outbox = &mut self.outboxes[receiver];
        let acceptor = &mut self.acceptors[receiver];
        let page = acceptor.handle_message(get_address(sender), message, self.now, outbox);
        if let Some(page) = page.unwrap() {
            page.read_and_send(outbox).unwrap();
        }
    }

    fn run_for(&mut self, duration: Micros) {
        for _ in 0..duration / (10 * MILLISECOND) {
            self.now += 10 * MILLISECOND;
            while let Some((_, sender, receiver, message)) =
                (self.delayed_messages).pop_front_if(|delayed| delayed.0 <= self.now)
            {
                self.deliver_message(sender, receiver, message);
            }
            (0..self.acceptors.len()).for_each(|index| self.run_step(index));
        }
    }

    fn run_step(&mut self, sender: usize) {
        let unix_ms = (self.clock_error_ms)
            .map(|error_ms| self.get_unix_ms().saturating_add_signed(error_ms).into());
        let (acceptor, outbox) = (&mut self.acceptors[sender], &mut self.outboxes[sender]);
        acceptor.handle_tick(self.now, unix_ms, outbox).unwrap();
        if !self.stalled.contains(&sender) {
            acceptor.handle_synced(acceptor.get_last_sequence(), self.now, outbox);
        }
        for frame in std::mem::take(outbox).into_frames() {
            self.largest_frame_bytes = self.largest_frame_bytes.max(frame.bytes.len());
            let receiver = AggregatorAddress::from_node_id(frame.destination);
            let receiver = receiver.map_or(sender, |address| address.aggregator.into());
            let source = get_address(sender).into();
            for message in Message::decode_frame(source, frame.destination, &frame.bytes) {
                match message.unwrap() {
                    _ if self
                        .partitioned
                        .iter()
                        .any(|node| [sender, receiver].contains(node)) => {}
                    Message::Acceptor(message)
                        if self.link_delay > 0 && (sender == 0) != (receiver == 0) =>
                    {
                        let arrives_at = self.now + self.link_delay;
                        (self.delayed_messages).push_back((arrives_at, sender, receiver, message));
                    }
                    Message::Acceptor(message) => self.deliver_message(sender, receiver, message),
                    vote => self.votes.push((sender, vote)),
                }
            }
        }
    }

    /// Returns a ballot of the highest usable epoch that is above every earlier one.
    fn create_ballot(&self) -> Ballot {
        let epochs = (self.acceptors.iter()).map(|acceptor| acceptor.get_state().usable_epoch);
        Ballot {
            epoch: epochs.max().unwrap(),
            round: self.now,
            incarnation: 0,
        }
    }

    /// Sends `message` from the first of `nodes` to each of them, and returns their votes.
    fn collect_votes(
        &mut self,
        nodes: &[usize],
        message: AcceptorMessage,
    ) -> Vec<(usize, Message)> {
        for &node in nodes {
            self.deliver_message(nodes[0], node, message.clone());
        }
        self.run_for(100 * MILLISECOND);
        std::mem::take(&mut self.votes)
    }

    /// Has `nodes` accept a value for `key`, and returns how many of them vote.
    fn accept_value(&mut self, nodes: &[usize], key: QueryKey, ballot: Ballot) -> usize {
        let entry = Entry {
            key,
            fingerprint: Fingerprint([0; 16]),
            masked_sums: Default::default(),
        };
        let accept = Accept {
            roster: 0,
            proposal: Proposal {
                ballot,
                basis: Arc::new(Basis {
                    manifest_version: 1,
                    scoring: None,
                }),
                entries: vec![entry],
            },
            gateways: vec![1],
            share_slacks: vec![Default::default()],
            zero_seed: [0; 32],
            proposed_at_ms: 0,
        };
        (self.collect_votes(nodes, AcceptorMessage::Accept(accept.into()))).len()
    }

    fn get_watermark_ms(&self, index: usize) -> u64 {
        self.acceptors[index].get_store().get_marks().watermark_ms
    }

    /// Prepares `key` at `nodes`, and returns the exception in each promise.
    fn prepare_key(
        &mut self,
        nodes: &[usize],
        key: QueryKey,
        roster: u32,
        ballot: Ballot,
    ) -> BTreeMap<usize, Option<PromiseException>> {
        let prepare = AcceptorMessage::Prepare(Prepare {
            roster,
            ballot,
            kind: PrepareKind::Ordinary,
            keys: vec![key],
            background_count: 0,
        });
        let take_exception = |(node, vote)| match vote {
            Message::Coordinator(CoordinatorMessage::Promise(mut promise)) => {
                (node, promise.exceptions.pop().map(|exception| exception.1))
            }
            vote => panic!("expected a promise, got {vote:?}"),
        };
        let votes = self.collect_votes(nodes, prepare);
        votes.into_iter().map(take_exception).collect()
    }
}

#[test]
fn replaced_aggregator_is_in_no_quorum_once_its_replacement_votes() {
    let mut committee = Committee::start(5);
    // Every acceptor answers a ballot of this epoch without asking its peers.
    let ballot = committee.create_ballot();
    let replaced = committee.replace_node(4, 1);
    for index in 0..3 {
        assert!(!committee.is_voting(4));
        committee.set_roster(index, 1);
        committee.run_for(SECOND);
    }
    assert!(committee.is_voting(4));

    // Aggregator 3 lacks the manifest.
    committee.acceptors[4] = replaced;
    let mut count_promises = |roster| {
        (committee.prepare_key(&[3, 0, 1, 2, 4], create_key(START_MS), roster, ballot)).len()
    };
    assert_eq!([count_promises(0), count_promises(1)], [2, 5]);
}

/// Replaces the last node's machine, and has the replacement choose a value with the highest nodes.
/// Then the first machine's process returns.
fn return_replaced_process(aggregator_count: u8) -> (Committee, QueryKey, Ballot) {
    let mut committee = Committee::start(aggregator_count);
    let last = usize::from(aggregator_count) - 1;
    let replaced = committee.replace_node(last, 0);
    committee.run_for(SECOND);
    let (key, quorum) = (create_key(START_MS), Vec::from_iter(last / 2..=last));
    let vote_count = committee.accept_value(&quorum, key, committee.create_ballot());
    assert_eq!(vote_count, quorum.len());
    let ballot = committee.create_ballot();
    committee.acceptors[last] = replaced;
    (committee, key, ballot)
}

#[test]
fn replaced_process_votes_only_after_it_has_recovered_the_replacements_values() {
    for aggregator_count in [3, 5, 7] {
        let last = usize::from(aggregator_count) - 1;
        let (mut committee, key, ballot) = return_replaced_process(aggregator_count);
        assert_eq!(
            committee.accept_value(&[last], create_key(START_MS + 1000), ballot),
            0
        );

        let (mut committee, _, ballot) = return_replaced_process(aggregator_count);
        let promises = committee.prepare_key(&[0, last], key, 0, ballot);
        assert_eq!(promises, [(0, None)].into());
        assert!(committee.acceptors[last].get_state().is_superseded);
        committee.run_for(SECOND);
        let promises = committee.prepare_key(&[last], key, 0, committee.create_ballot());
        assert!(matches!(
            promises[&last],
            Some(PromiseException::Accepted(_))
        ));
    }
}

#[test]
fn replaced_process_is_no_source_of_a_recovery() {
    let (mut committee, key, _) = return_replaced_process(5);
    committee.partitioned = vec![3];
    committee.replace_node(2, 0);
    committee.run_for(10 * SECOND);
    assert!(!committee.is_voting(2), "only node 3 has the value");
    committee.partitioned.clear();
    committee.run_for(2 * SECOND);
    assert!(committee.is_voting(2) && committee.is_voting(4));
    assert!(
        committee.acceptors[2]
            .get_store()
            .get(&key)
            .unwrap()
            .is_some()
    );
}

#[test]
fn reboot_of_the_only_source_of_an_attested_copy_does_not_conceal_the_replaced_process() {
    let mut committee = Committee::start(3);
    committee.partitioned = vec![1];
    let copy = committee.create_acceptor(2, 0, committee.acceptors[2].get_store().clone());
    let replaced = std::mem::replace(&mut committee.acceptors[2], copy);
    committee.acceptors[2].attest_disk();
    committee.run_for(3 * SECOND);
    committee.partitioned = vec![2];
    committee.restart_node(0);
    committee.acceptors[0].attest_disk();
    for _ in 0..10 {
        committee.acceptors[1].attest_disk();
        committee.run_for(SECOND);
    }
    committee.partitioned = vec![0];
    let (key, ballot) = (create_key(START_MS), committee.create_ballot());
    assert_eq!(committee.accept_value(&[1, 2], key, ballot), 2);

    committee.acceptors[2] = replaced;
    committee.partitioned = vec![1];
    let promises = committee.prepare_key(&[0, 2], key, 0, committee.create_ballot());
    assert_eq!(promises, [(0, None)].into());
}

#[test]
fn source_refuses_an_epoch_that_another_process_of_the_node_may_enter() {
    let mut committee = Committee::start(3);
    let mut is_synced = |sender, request_id, request| {
        let message = AcceptorMessage::RecoveryRequest {
            request_id,
            roster: 0,
            request,
        };
        committee.deliver_message(sender, 0, message);
        let (acceptor, outbox) = (&mut committee.acceptors[0], &mut committee.outboxes[0]);
        acceptor.handle_synced(acceptor.get_last_sequence(), committee.now, outbox);
        std::mem::take(outbox).into_frames().iter().any(|frame| {
            Message::decode_frame(frame.destination, frame.destination, &frame.bytes).any(
                |message| {
                    matches!(
                        message,
                        Ok(Message::Acceptor(AcceptorMessage::RecoveryReply {
                            reply: RecoveryReply::Synced,
                            ..
                        }))
                    )
                },
            )
        })
    };
    let sync_epoch = |epoch| {
        RecoveryRequest::SyncEpoch(
            EpochClaim {
                epoch,
                marker_epoch: None,
            },
            None,
        )
    };
    assert!(is_synced(1, 100, sync_epoch(7)));
    assert!(is_synced(1, 100, sync_epoch(7)), "a retransmission");
    assert!(!is_synced(1, 101, sync_epoch(7)), "another recovery");
    is_synced(2, 102, RecoveryRequest::ReadEpoch);
    assert!(
        !is_synced(2, 103, sync_epoch(7)),
        "a voting process has read 7"
    );
    assert!(is_synced(2, 104, sync_epoch(8)));
}

#[test]
fn source_records_a_recovery_with_a_marker_only_in_round_3() {
    let mut attestor = Attestor::new(&MemoryStore::default());
    let create_claim = |epoch, marker_epoch| EpochClaim {
        epoch,
        marker_epoch,
    };
    assert!(attestor.claim_epoch(1, create_claim(3, None), 100));
    assert_eq!(attestor.get_recovery_epochs()[1], 3);
    assert!(
        !attestor.claim_epoch(1, create_claim(4, Some(2)), 101),
        "a superseded marker"
    );
    assert!(attestor.claim_epoch(1, create_claim(4, Some(3)), 102));
    assert!(attestor.claim_epoch(1, create_claim(5, Some(3)), 103));
    assert!(!attestor.record_recovery(1, 4), "an earlier claim");
    assert_eq!(attestor.get_recovery_epochs()[1], 3);
    assert!(attestor.record_recovery(1, 5));
    assert_eq!(attestor.get_recovery_epochs()[1], 5);
}

#[test]
fn node_that_has_missed_restarts_of_its_peers_votes_without_a_recovery() {
    let mut committee = Committee::start(5);
    committee.partitioned = vec![4];
    for index in [0, 1, 0] {
        committee.restart_node(index);
        committee.run_for(SECOND);
    }
    committee.partitioned = vec![2, 3];
    let ballot = committee.create_ballot();
    assert_eq!(
        committee.accept_value(&[0, 1, 4], create_key(START_MS), ballot),
        3
    );
}

#[test]
fn recovery_copies_no_false_watermark_while_the_clock_is_unknown() {
    let mut committee = Committee::start(5);
    let registers = &mut committee.acceptors[1].registers;
    registers.raise_watermark(2 * START_MS).unwrap();
    committee.clock_error_ms = None;
    committee.restart_node(0);
    committee.run_for(2 * SECOND);
    committee.clock_error_ms = Some(0);
    committee.run_for(6 * SECOND);
    assert_eq!(committee.get_watermark_ms(0), 1);
    assert!(committee.is_voting(0));
}

#[test]
fn recovered_value_is_a_copy_until_the_acceptor_votes_in_its_ballot() {
    let mut committee = Committee::start(3);
    committee.restart_node(2);
    // The recovery's epoch is usable, and its sources are not yet fenced.
    committee.run_for(200 * MILLISECOND);
    let (key, ballot) = (create_key(START_MS), committee.create_ballot());
    assert_eq!(committee.accept_value(&[0, 2], key, ballot), 1);
    committee.run_for(SECOND);
    let is_copy = |committee: &Committee, index: usize| {
        let store = committee.acceptors[index].get_store();
        store.is_copy(&key).unwrap()
    };
    assert!(!is_copy(&committee, 0) && is_copy(&committee, 2));
    assert_eq!(committee.accept_value(&[2], key, ballot), 1);
    assert!(!is_copy(&committee, 2));
}

#[test]
fn sync_that_precedes_the_merged_values_does_not_end_the_recovery() {
    let mut committee = Committee::start(3);
    let (key, ballot) = (create_key(START_MS), committee.create_ballot());
    assert_eq!(committee.accept_value(&[0, 1], key, ballot), 2);
    committee.replace_node(0, 0);
    // The recovery's epoch is usable, and its sources are not yet fenced.
    committee.run_for(200 * MILLISECOND);
    let early_sequence = committee.acceptors[0].get_last_sequence();
    committee.stalled = vec![0];
    committee.run_for(SECOND);

    let acceptor = &mut committee.acceptors[0];
    assert!(acceptor.get_store().is_copy(&key).unwrap());
    let last_sequence = acceptor.get_last_sequence();
    for (sequence, is_voting) in [(early_sequence, false), (last_sequence, true)] {
        acceptor.handle_synced(sequence, committee.now, &mut Outbox::default());
        assert_eq!(acceptor.get_state().is_voting, is_voting, "{sequence}");
    }
}

#[test]
fn recovery_replaces_a_source_whose_disk_has_stalled() {
    let mut committee = Committee::start(5);
    committee.stalled = vec![1];
    committee.restart_node(0);
    committee.run_for(6 * SECOND);
    assert!(committee.is_voting(0));
}

#[test]
fn recovery_avoids_a_stalled_source_after_another_was_slow_once() {
    let mut committee = Committee::start(5);
    committee.stalled = vec![1, 2];
    committee.restart_node(0);
    committee.run_for(5 * SECOND);
    committee.stalled = vec![2];
    committee.run_for(15 * SECOND);
    assert!(committee.is_voting(0));
}

#[test]
fn concurrent_recoveries_over_a_slow_link_finish() {
    for delay_ms in [150, 340, 600] {
        let mut committee = Committee::start(3);
        committee.link_delay = delay_ms * MILLISECOND;
        (0..2).for_each(|index| committee.restart_node(index));
        while !(committee.is_voting(0) && committee.is_voting(1)) {
            assert!(committee.now < 300 * SECOND, "no recovery at {delay_ms} ms");
            committee.run_for(SECOND);
        }
    }
}

#[test]
fn acceptor_does_not_vote_until_its_stalled_disk_syncs_in_time() {
    let mut committee = Committee::start(3);
    committee.stalled = vec![0];
    committee.accept_value(&[0], create_key(START_MS), committee.create_ballot());
    committee.run_for(3 * SECOND);
    assert!(!committee.is_voting(0));

    let acceptor = &mut committee.acceptors[0];
    acceptor.handle_synced(
        acceptor.get_last_sequence(),
        committee.now,
        &mut Outbox::default(),
    );
    committee.run_for(SECOND);
    assert!(
        !committee.is_voting(0),
        "a late sync does not end the stall"
    );
    committee.stalled.clear();
    committee.run_for(SECOND);
    assert!(committee.is_voting(0));
}

#[test]
fn recovery_of_many_buckets_sends_only_small_frames() {
    let mut committee = Committee::start(3);
    let ballot = committee.create_ballot();
    committee.accept_value(&[0], create_key(START_MS), ballot);
    let store = &mut committee.acceptors[0].registers.store;
    let accepted = store.get(&create_key(START_MS)).unwrap().unwrap();
    let entries = (1..40_000).map(|second| Entry {
        key: create_key(START_MS + 1000 * second),
        ..accepted.entry.clone()
    });
    let proposal = Proposal {
        ballot,
        basis: accepted.basis.clone(),
        entries: entries.collect(),
    };
    store.append(&proposal).unwrap();
    let expected = store.get_bucket_digests();
    committee.replace_node(2, 0);
    committee.run_for(2 * SECOND);
    assert!(committee.is_voting(2));
    assert!(
        committee.largest_frame_bytes < 256 << 10,
        "{} bytes",
        committee.largest_frame_bytes
    );
    assert_eq!(
        committee.acceptors[2].get_store().get_bucket_digests(),
        expected
    );
}

#[test]
fn committee_with_full_disks_votes_again_once_its_values_have_expired() {
    for is_restarted in [false, true] {
        let mut committee = Committee::start(3);
        committee.accept_value(&[0, 1, 2], create_key(START_MS), committee.create_ballot());
        for index in 0..3 {
            committee.acceptors[index].registers.store.max_bucket_count = Some(1);
            if is_restarted {
                committee.restart_node(index);
            }
        }
        let retention_s = committee.acceptors[0]
            .versions
            .get_newest()
            .manifest
            .retention_s;
        committee.run_for(Micros::from(retention_s - 2) * SECOND);
        assert!((0..3).all(|index| !committee.is_voting(index)));
        committee.run_for(6 * SECOND);
        assert!((0..3).all(|index| committee.is_voting(index)));
    }
}
