use std::collections::VecDeque;
use std::sync::Arc;

use nilhaven_manifest::MemberId;
use nilhaven_manifest::testing::generate_consortium;

use super::*;
use crate::consortium::{Consortium, Version};
use crate::decision_store::MemoryStore;
use crate::message::{Message, Prepare, PrepareKind, PromiseException, Witness};
use crate::query::{Fingerprint, MAX_FUTURE_MS, QueryKey};
use crate::value::{Ballot, Basis, Entry, Proposal};

const START_MS: u64 = 1_800_000_000_000;
const DAY_MS: i64 = 86_400_000;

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
            acceptor.handle_synced(acceptor.get_last_sequence(), outbox);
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

    /// Has `nodes` choose a value, and returns the witness of a member node that has restarted since.
    fn create_saved_witness(&mut self, nodes: &[usize]) -> Witness {
        let unix_ms = (self.get_unix_ms()).saturating_add_signed(self.clock_error_ms.unwrap_or(0));
        let (key, ballot) = (create_key(unix_ms), self.create_ballot());
        assert_eq!(self.accept_value(nodes, key, ballot), nodes.len());
        Witness {
            query_id: key.query_id,
            ballot,
            age: 0,
            opened_at_ms: Some(unix_ms),
        }
    }

    fn deliver_witness(&mut self, index: usize, witness: Witness) {
        (self.acceptors[index].witnesses).insert(MemberId(0), 0, witness, self.now);
        self.run_for(SECOND);
    }

    /// Has every node recover on an empty store while the clock has `clock_error_ms`.
    fn replace_all_nodes(&mut self, clock_error_ms: i64) {
        self.clock_error_ms = Some(clock_error_ms);
        (0..self.acceptors.len()).for_each(|index| drop(self.replace_node(index, 0)));
        self.run_for(2 * SECOND);
    }

    fn get_watermark_ms(&self, index: usize) -> u64 {
        self.acceptors[index].get_store().get_marks().watermark_ms
    }

    /// Returns whether node `index` promises the key of `witness` as one without a value.
    fn is_key_unused(&mut self, index: usize, witness: Witness) -> bool {
        let key = create_key(witness.query_id.get_timestamp_ms());
        self.prepare_key(&[index], key, 0, self.create_ballot())
            .get(&index)
            == Some(&None)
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
        acceptor.handle_synced(acceptor.get_last_sequence(), outbox);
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
    let sync_epoch = RecoveryRequest::SyncEpoch;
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
fn earlier_ids_expire_after_a_majority_has_been_replaced() {
    // Two machines, two organizations, and all three organizations.
    for (replaced_count, roster) in [(2, 0), (2, 2), (3, 3)] {
        let mut committee = Committee::start(3);
        let key = create_key(committee.get_unix_ms() + MAX_FUTURE_MS);
        assert_eq!(
            committee.accept_value(&[0, 1], key, committee.create_ballot()),
            2
        );
        committee.set_roster(2, roster);
        (0..replaced_count).for_each(|index| drop(committee.replace_node(index, roster)));
        // The first attempts end after they have synced an epoch.
        committee.run_for(100 * MILLISECOND);
        for index in 0..replaced_count {
            committee.restart_node(index);
            committee.set_roster(index, roster);
        }
        committee.run_for(2 * SECOND + MAX_FUTURE_MS * MILLISECOND);

        let promises = committee.prepare_key(&[0, 1], key, roster, committee.create_ballot());
        let expired = Some(PromiseException::Expired);
        assert_eq!(promises, [(0, expired.clone()), (1, expired)].into());
        let new_key = create_key(committee.get_unix_ms());
        let promises = committee.prepare_key(&[0, 1], new_key, roster, committee.create_ballot());
        assert_eq!(promises, [(0, None), (1, None)].into());
    }
}

#[test]
fn missed_value_is_no_loss_after_a_step_of_the_clock() {
    // At the recovery, at the opening, and at the arrival of the witness.
    for errors_ms in [
        (DAY_MS, Some(0), Some(0)),
        (DAY_MS, None, None),
        (DAY_MS, Some(DAY_MS), Some(0)),
        (0, Some(0), Some(DAY_MS)),
        (0, Some(DAY_MS), Some(DAY_MS)),
        (-DAY_MS, Some(-DAY_MS), Some(0)),
    ] {
        let mut committee = Committee::start(3);
        committee.replace_all_nodes(errors_ms.0);
        committee.clock_error_ms = errors_ms.1;
        let witness = committee.create_saved_witness(&[1, 2]);
        committee.clock_error_ms = errors_ms.2;
        committee.deliver_witness(0, witness);
        committee.clock_error_ms = Some(0);
        committee.run_for(SECOND);
        assert_eq!(committee.acceptors[0].loss_witness, None, "{errors_ms:?}");
        assert!(committee.is_key_unused(0, witness), "{errors_ms:?}");
    }
}

#[test]
fn loss_expires_only_earlier_ids_after_a_step_of_the_clock() {
    // At the recovery, and at the arrival of the witness.
    for errors_ms in [
        (0, 0),
        (DAY_MS, 0),
        (0, DAY_MS),
        (-DAY_MS, 0),
        (0, -DAY_MS),
        (-DAY_MS, -DAY_MS),
        (-10_000, -10_000),
        (-1_000, -1_000),
    ] {
        let mut committee = Committee::start(3);
        let witness = committee.create_saved_witness(&[0, 1, 2]);
        let last_id_ms = witness.opened_at_ms.unwrap() + MAX_FUTURE_MS;
        committee.replace_all_nodes(errors_ms.0);
        committee.clock_error_ms = Some(errors_ms.1);
        for index in 0..3 {
            committee.deliver_witness(index, witness);
            assert!(!committee.is_key_unused(index, witness), "{errors_ms:?}");
        }
        committee.clock_error_ms = Some(0);
        committee.run_for(MAX_FUTURE_MS * MILLISECOND);
        for index in 0..3 {
            assert!(
                committee.get_watermark_ms(index) > last_id_ms,
                "{errors_ms:?}"
            );
            assert!(committee.is_voting(index), "{errors_ms:?}");
        }
    }
}

#[test]
fn saved_witness_shows_a_loss_that_precedes_a_rolling_restart() {
    let mut committee = Committee::start(5);
    let witness = committee.create_saved_witness(&[0, 1, 2]);
    committee.replace_all_nodes(0);
    for index in 0..5 {
        committee.restart_node(index);
        committee.run_for(SECOND);
    }
    committee.deliver_witness(0, witness);
    assert!(committee.get_watermark_ms(0) > witness.query_id.get_timestamp_ms());
}

#[test]
fn missed_value_blocks_its_member_but_is_no_loss_while_a_peer_recovers_it() {
    let mut committee = Committee::start(3);
    let witness = committee.create_saved_witness(&[1, 2]);
    committee.replace_node(1, 0);
    committee.partitioned = vec![2];
    committee.deliver_witness(0, witness);
    assert!(committee.is_voting(0) && !committee.is_key_unused(0, witness));
    committee.partitioned.clear();
    committee.run_for(SECOND);
    assert!(committee.is_key_unused(0, witness));
    assert_eq!(committee.acceptors[0].loss_witness, None);
}

#[test]
fn missed_value_that_the_peers_have_expired_is_no_loss() {
    let mut committee = Committee::start(3);
    let witness = committee.create_saved_witness(&[1, 2]);
    let watermark_ms = witness.query_id.get_timestamp_ms() + 1000;
    for acceptor in &mut committee.acceptors[1..] {
        acceptor.registers.raise_watermark(watermark_ms).unwrap();
    }
    committee.deliver_witness(0, witness);
    assert_eq!(committee.get_watermark_ms(0), watermark_ms);
    committee.create_saved_witness(&[0, 1, 2]);
}

#[test]
fn false_witness_stores_no_watermark_and_ends_with_the_removal_of_its_member() {
    let mut committee = Committee::start(3);
    let witness = Witness {
        query_id: create_key(2 * START_MS).query_id,
        ballot: committee.create_ballot(),
        age: 0,
        opened_at_ms: Some(u64::MAX),
    };
    committee.deliver_witness(0, witness);
    assert_eq!(committee.acceptors[0].loss_witness, Some(MemberId(0)));
    let mut manifest = committee.acceptors[0]
        .versions
        .get_newest()
        .manifest
        .clone();
    let secrets = generate_consortium(2, 3, 2, 2, &mut StdRng::seed_from_u64(1)).aggregator_secrets
        [0]
    .clone();
    manifest.members.remove(0);
    manifest
        .cohorts
        .iter_mut()
        .for_each(|cohort| cohort.retain(|&member| member != MemberId(0)));
    committee.acceptors[0].set_versions(Versions::new(Version {
        consortium: Consortium::new(manifest),
        secrets,
        installed_at: None,
    }));
    committee.run_for(SECOND);
    assert!(committee.is_voting(0));
    assert_eq!(committee.get_watermark_ms(0), 1);
}

/// Loses two values while the clock is 75 s behind, with a witness only of the earlier. Returns the later.
fn lose_unwitnessed_value(committee: &mut Committee) -> Witness {
    let witness = committee.create_saved_witness(&[0, 1, 2]);
    committee.run_for(65 * SECOND);
    let unwitnessed = committee.create_saved_witness(&[0, 1, 2]);
    committee.replace_all_nodes(-75_000);
    committee.deliver_witness(0, witness);
    committee.run_for(15 * SECOND);
    unwitnessed
}

#[test]
fn late_correction_of_a_clock_that_a_witness_shows_to_be_behind_raises_the_watermark() {
    let mut committee = Committee::start(3);
    let unwitnessed = lose_unwitnessed_value(&mut committee);
    for error_ms in [0, DAY_MS, 0] {
        committee.clock_error_ms = Some(error_ms);
        committee.run_for(20 * SECOND);
    }
    assert!(committee.is_voting(0) && !committee.is_key_unused(0, unwitnessed));
}

/// Loses a value, and runs until node 0 votes again with a clock that its witness shows to be 7 s behind.
fn lose_value_during_backward_step() -> Committee {
    let mut committee = Committee::start(3);
    committee.clock_error_ms = Some(7_000);
    let witness = committee.create_saved_witness(&[0, 1, 2]);
    committee.replace_all_nodes(0);
    committee.deliver_witness(0, witness);
    committee.run_for(70 * SECOND);
    assert!(committee.is_voting(0) && !committee.is_key_unused(0, witness));
    committee
}

#[track_caller]
fn assert_voting_after_clock_error(committee: &mut Committee, error_ms: i64, duration: Micros) {
    committee.clock_error_ms = Some(error_ms);
    committee.run_for(duration);
    committee.clock_error_ms = Some(0);
    committee.run_for(SECOND);
    assert!(committee.is_voting(0), "the clock error stops the acceptor");
}

#[test]
#[should_panic(expected = "the clock error stops the acceptor")]
fn known_issue_a_brief_clock_error_of_a_day_raises_the_watermark_of_a_loss() {
    let mut committee = lose_value_during_backward_step();
    for duration in [2 * SECOND, 50 * SECOND, 50 * SECOND] {
        assert_voting_after_clock_error(&mut committee, DAY_MS, duration);
    }
}

#[test]
#[should_panic(expected = "the clock error stops the acceptor")]
fn known_issue_a_clock_error_raises_the_watermark_of_a_loss_after_the_retention_period() {
    let mut committee = lose_value_during_backward_step();
    let manifest = &committee.acceptors[0].versions.get_newest().manifest;
    committee.run_for(Micros::from(manifest.retention_s + 60) * SECOND);
    assert_voting_after_clock_error(&mut committee, DAY_MS, 120 * SECOND);
}

#[test]
fn lasting_correction_by_a_day_expires_lost_ids_above_an_old_witness() {
    let mut committee = Committee::start(3);
    committee.clock_error_ms = Some(7_000 - DAY_MS);
    let witness = committee.create_saved_witness(&[0, 1, 2]);
    committee.clock_error_ms = Some(0);
    let unwitnessed = committee.create_saved_witness(&[0, 1, 2]);
    committee.replace_all_nodes(-DAY_MS);
    committee.deliver_witness(0, witness);
    committee.run_for(15 * SECOND);
    committee.clock_error_ms = Some(0);
    for _ in 0..60 {
        committee.run_for(SECOND);
        assert!(!committee.is_key_unused(0, unwitnessed));
    }
    assert!(committee.is_voting(0));
    assert!(committee.get_watermark_ms(0) > unwitnessed.query_id.get_timestamp_ms());
}

#[test]
#[should_panic(expected = "the clock error stops the acceptor")]
fn known_issue_a_clock_error_soon_after_a_loss_counts_as_a_correction() {
    assert_voting_after_clock_error(&mut lose_value_during_backward_step(), 600_000, 2 * SECOND);
}

#[test]
fn witness_protects_the_lost_ids_of_other_members_while_the_clock_stays_behind() {
    let mut committee = Committee::start(3);
    let unwitnessed = committee.create_saved_witness(&[0, 1, 2]);
    committee.run_for(300 * SECOND);
    let witness = committee.create_saved_witness(&[]);
    committee.replace_all_nodes(-420_000);
    (committee.acceptors[0].witnesses).insert(MemberId(1), 0, witness, committee.now);
    // The clock reaches the timestamp of `unwitnessed`, so gateways admit that ID.
    committee.run_for(120 * SECOND);
    assert!(!committee.is_key_unused(0, unwitnessed));
}

#[test]
#[should_panic(expected = "the query ID can open again")]
fn known_issue_a_clock_that_stays_behind_reopens_lost_ids_above_every_witness() {
    let mut committee = Committee::start(3);
    let unwitnessed = lose_unwitnessed_value(&mut committee);
    committee.run_for(60 * SECOND);
    assert!(
        !committee.is_key_unused(0, unwitnessed),
        "the query ID can open again"
    );
}

/// The member cheats, or the lost value is from a time when the clocks were ahead.
#[test]
#[should_panic(expected = "one member stops the acceptor")]
fn known_issue_a_witness_of_a_future_id_stops_an_acceptor() {
    let mut committee = Committee::start(3);
    committee.clock_error_ms = Some(DAY_MS);
    let witness = committee.create_saved_witness(&[]);
    committee.clock_error_ms = Some(0);
    committee.deliver_witness(0, witness);
    committee.run_for(120 * SECOND);
    assert!(committee.is_voting(0), "one member stops the acceptor");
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
    acceptor.handle_synced(acceptor.get_last_sequence(), &mut Outbox::default());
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

#[test]
#[should_panic(expected = "the earlier processes choose a second value")]
fn known_issue_a_replaced_majority_that_still_runs_forms_a_quorum() {
    let mut committee = Committee::start(3);
    let earlier_ballot = committee.create_ballot();
    let replaced = [0, 1].map(|index| committee.replace_node(index, 0));
    committee.run_for(2 * SECOND + MAX_FUTURE_MS * MILLISECOND);
    let key = create_key(committee.get_unix_ms());
    assert_eq!(
        committee.accept_value(&[0, 1, 2], key, committee.create_ballot()),
        3
    );
    committee.acceptors.splice(..2, replaced);
    committee.partitioned = vec![2];
    let vote_count = committee.accept_value(&[0, 1], key, earlier_ballot);
    assert!(
        vote_count < 2,
        "the earlier processes choose a second value"
    );
}
