//! A batch's first requests, and the rules that depend on its own manifest version.

use nilhaven_crypto::sealing::SealedToken;
use nilhaven_crypto::sharing::{Contribution, Nonce};
use nilhaven_manifest::testing::generate_consortium;
use nilhaven_manifest::{Manifest, NodeId};
use nilhaven_standby::{OwnerCover, VersionId};
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use super::*;
use crate::aggregator::Position;
use crate::consortium::{Consortium, Versions};
use crate::message::{AcceptorMessage, AggregatorMessage, Message, Ping, Promise, Submit};
use crate::query::QueryId;
use crate::time::SECOND;

const POSITION: Position = Position {
    aggregator: 0,
    committee: 0,
    aggregator_count: 3,
};
const MEMBER_COUNT: u16 = 6;
const MIN_RESPONDERS: u16 = 3;
const COHORT_SIZE: u16 = 2;

fn decode_messages(outbox: Outbox) -> Vec<Message> {
    let sender: NodeId = POSITION.get_node(0);
    let mut messages = Vec::new();
    for frame in outbox.into_frames() {
        let decoded = Message::decode_frame(sender, frame.destination, &frame.bytes);
        messages.extend(decoded.map(Result::unwrap));
    }
    messages
}

/// A coordinator's state, and a prepared batch with one query by member 1.
struct Scenario {
    /// Each derives the next version, which is installed at time 0.
    changes: Vec<fn(&mut Manifest)>,
    batch_version: u32,
    /// The ready members, each with its newest version.
    linked: Vec<(u16, u32)>,
    /// The nodes of each linked member.
    node_count: u8,
    /// Whether the linked members have answered, if they hold `batch_version`.
    has_scores: bool,
    /// The k and the cohort size that member 0 requires for its cover, if it has one.
    approved: Option<(u16, u16)>,
    /// The cohort size in each minimum.
    cohort_sizes: Vec<(u16, u16)>,
    /// The version that the minimum of member 0 names.
    approved_version: Option<u32>,
    peer_version: u32,
    shortfall_version: Option<u32>,
}

impl Scenario {
    fn new(linked: std::ops::Range<u16>, change: Option<fn(&mut Manifest)>) -> Self {
        let version = 1 + u32::from(change.is_some());
        Self {
            changes: Vec::from_iter(change),
            batch_version: version,
            linked: linked.map(|member| (member, version)).collect(),
            node_count: 1,
            has_scores: true,
            approved: None,
            cohort_sizes: Vec::new(),
            approved_version: None,
            peer_version: version,
            shortfall_version: None,
        }
    }

    fn create_versions(&self, rng: &mut StdRng) -> Versions<AggregatorSecrets> {
        let generated = generate_consortium(MEMBER_COUNT, 3, COHORT_SIZE, MIN_RESPONDERS, rng);
        let create_version = |manifest, installed_at| Version {
            consortium: Consortium::new(manifest),
            secrets: generated.aggregator_secrets[0].clone(),
            installed_at,
        };
        let mut versions = Versions::new(create_version(generated.manifest.clone(), None));
        for change in &self.changes {
            let mut successor = versions.get_newest().manifest.draft_successor();
            change(&mut successor);
            successor.reassign_cohorts();
            versions.insert(create_version(successor, Some(0)));
        }
        versions
    }

    fn asks_holders(mut self) -> bool {
        self.has_scores = false;
        poll_batch(&self).iter().any(|message| {
            matches!(message, Message::Aggregator(AggregatorMessage::Batch(request))
                if !request.standby_requests.is_empty())
        })
    }

    /// Returns the live members of the proposed value, or `None` for a provisional refusal.
    fn list_proposed_members(&self) -> Option<Vec<usize>> {
        match poll_batch(self).remove(0) {
            Message::Acceptor(AcceptorMessage::Accept(accept)) => {
                let scoring = accept.proposal.basis.scoring.as_ref().unwrap();
                Some(scoring.answered.iter().collect())
            }
            Message::Aggregator(AggregatorMessage::Rejected { .. }) => None,
            other => panic!("expected an accept or a rejection, got {other:?}"),
        }
    }
}

/// Polls the batch of `scenario`, and returns what it sends.
fn poll_batch(scenario: &Scenario) -> Vec<Message> {
    let mut rng = StdRng::seed_from_u64(0);
    let versions = scenario.create_versions(&mut rng);
    let version = versions.get(scenario.batch_version).unwrap().clone();
    let consortium = &version.consortium;
    let key_holders = consortium.holders[0].key.iter();
    let cover = scenario.approved.map(|approved| OwnerCover {
        version_id: VersionId([0; 16]),
        holder_nodes: (1..MEMBER_COUNT).map(|id| (MemberId(id), 1)).collect(),
        key_holders: key_holders.map(|&index| MemberId(index as u16)).collect(),
        valid_until: SECOND,
        min_responders: approved.0,
        cohort_size: approved.1,
    });
    let mut responders = Responders::new();
    let approved_hash = (scenario.approved_version)
        .map(|number| (MemberId(0), versions.get(number).unwrap().consortium.hash));
    let mut transitions = Transitions::new(versions);
    transitions.observe_peer_version(scenario.peer_version, 0);
    for &(member, manifest_version) in &scenario.linked {
        let ping = Ping {
            sent_at: 0,
            round_trip: Some(0),
            min_round_trip: 0,
            manifest_version,
            is_responder_ready: true,
            is_uplink: true,
            known_run_id: None,
            suspect_ids: Default::default(),
        };
        for node in 0..scenario.node_count {
            responders.handle_ping(MemberId(member), node, &ping, 0);
        }
        transitions.observe_ping(MemberId(member), &ping);
    }
    responders.estimate_batch_times(consortium, 0);
    let query = MemberQuery {
        member: MemberId(1),
        node: 0,
        submit: Submit {
            batch_at: None,
            query_id: QueryId([1; 16]),
            fingerprint: Fingerprint([1; 16]),
            manifest_version: scenario.batch_version,
            sealed_tokens: vec![SealedToken([2; 16])].into(),
            cut_off: SECOND,
            expires_at: SECOND,
            failed_coordinators: 0,
            successors: Default::default(),
            share_slacks: Default::default(),
            is_retry_only: false,
            lookup_epoch: None,
            requires_complete: false,
            is_background: false,
        },
    };

    let nonce = Nonce::generate(&mut rng);
    let (mut proposer, mut outbox) = (Proposer::new(POSITION, 0, rng), Outbox::default());
    proposer.start_query(query.get_key(), 0, &query.submit, 0);
    proposer.send_prepares(0, &mut outbox);
    let messages = decode_messages(std::mem::take(&mut outbox));
    let Message::Acceptor(AcceptorMessage::Prepare(prepare)) = &messages[0] else {
        panic!("expected a prepare, got {messages:?}");
    };
    for sender in 0..2 {
        let promise = Promise {
            ballot: prepare.ballot,
            exceptions: Vec::new(),
        };
        proposer.handle_promise(sender, promise, 0, &mut outbox);
    }
    let pending = PendingQuery {
        querier_index: 1,
        query,
    };
    let mut collection =
        Collection::new(0, version, &[pending], &CoverPlan::default(), (0, None), 0);
    for &(member, manifest_version) in &scenario.linked {
        if scenario.has_scores && manifest_version >= scenario.batch_version {
            let values = vec![Contribution::default()];
            collection.add_scores(
                MemberId(member),
                MaskedValues {
                    nonce,
                    values,
                    is_time_lagging: false,
                },
            );
        }
    }
    collection.poll(&mut Context {
        health: Default::default(),
        responders: &mut responders,
        hedge_budget: &mut HedgeBudget::default(),
        cover_plan: &CoverPlan {
            owners: cover
                .map(|cover| (MemberId(0), cover))
                .into_iter()
                .collect(),
            cohort_sizes: (scenario.cohort_sizes.iter())
                .map(|&(member, size)| (MemberId(member), size))
                .collect(),
            approved_hashes: approved_hash.into_iter().collect(),
            lacks_minimums: false,
        },
        is_cover_pending: false,
        transitions: &mut transitions,
        proposer: &mut proposer,
        shortfall_version: scenario.shortfall_version,
        is_isolated: false,
        now: 0,
        outbox: &mut outbox,
        events: &mut VecDeque::new(),
    });
    decode_messages(outbox)
}

#[test]
fn a_batch_uses_no_cover_whose_owner_has_not_approved_its_version() {
    let asks_holders = |approved| {
        let mut scenario = Scenario::new(1..MEMBER_COUNT, None);
        scenario.approved = Some(approved);
        scenario.asks_holders()
    };
    assert!(asks_holders((MIN_RESPONDERS, COHORT_SIZE)));
    assert!(!asks_holders((MIN_RESPONDERS + 1, COHORT_SIZE)));
    assert!(!asks_holders((MIN_RESPONDERS, COHORT_SIZE + 1)));
}

#[test]
fn a_batch_with_enough_time_asks_a_spare_node_of_only_a_quarter_of_the_members() {
    let mut scenario = Scenario::new(0..4, None);
    (scenario.node_count, scenario.has_scores) = (3, false);
    assert_eq!(poll_batch(&scenario).len(), 5);
}

#[test]
fn only_a_batch_of_the_newest_version_is_refused_finally() {
    let refuse_batch = |newest_version| {
        let mut scenario = Scenario::new(0..0, None);
        scenario.shortfall_version = Some(newest_version);
        poll_batch(&scenario).remove(0)
    };
    assert!(matches!(
        refuse_batch(1),
        Message::Acceptor(AcceptorMessage::Accept(_))
    ));
    assert!(matches!(
        refuse_batch(2),
        Message::Aggregator(AggregatorMessage::Rejected { .. })
    ));
}

#[test]
fn a_regrouping_suspends_the_cover_of_an_owner_that_has_not_approved_it() {
    let asks_holders = |change| {
        let mut scenario = Scenario::new(1..MEMBER_COUNT, Some(change));
        scenario.approved = Some((MIN_RESPONDERS, COHORT_SIZE));
        scenario.cohort_sizes = vec![(0, COHORT_SIZE)];
        scenario.asks_holders()
    };
    assert!(asks_holders(|manifest| manifest.cohort_size = 3));
    assert!(!asks_holders(|manifest| manifest.cohorts.swap(1, 2)));
}

/// Returns whether a coordinator without any ping of member 0 covers it under version 3.
fn is_covered_after_changes(changes: [fn(&mut Manifest); 2], approved_version: u32) -> bool {
    let mut scenario = Scenario::new(1..MEMBER_COUNT, None);
    scenario.changes = changes.into();
    scenario.linked.iter_mut().for_each(|link| link.1 = 3);
    scenario.batch_version = 3;
    scenario.approved = Some((MIN_RESPONDERS, COHORT_SIZE));
    scenario.cohort_sizes = vec![(0, COHORT_SIZE)];
    scenario.approved_version = Some(approved_version);
    scenario.asks_holders()
}

#[test]
fn a_minimum_shows_the_approval_of_a_restored_k() {
    let changes: [fn(&mut Manifest); 2] = [
        |manifest| manifest.min_responders += 1,
        |manifest| manifest.min_responders -= 1,
    ];
    assert!(is_covered_after_changes(changes, 3));
    assert!(!is_covered_after_changes(changes, 1));
}

#[test]
fn a_minimum_shows_that_the_revert_of_a_regrouping_needs_an_approval() {
    let regroup: fn(&mut Manifest) = |manifest| manifest.cohorts.swap(1, 2);
    let is_covered = [1, 2, 3].map(|version| is_covered_after_changes([regroup; 2], version));
    assert_eq!(is_covered, [true, false, true]);
}

/// Checks the cover of member 0, whose minimum has the `approved` values that `lower_setting` sets.
fn assert_repeated_weakening_needs_approval(
    lower_setting: fn(&mut Manifest),
    approved: (u16, u16),
) {
    let revert_settings: fn(&mut Manifest) = |manifest| {
        (manifest.min_responders, manifest.cohort_size) = (MIN_RESPONDERS, COHORT_SIZE);
        manifest.cohorts.clear();
    };
    for (batch_version, expected) in [(2, true), (3, true), (4, false)] {
        let mut scenario = Scenario::new(1..MEMBER_COUNT, None);
        scenario.changes = vec![lower_setting, revert_settings, lower_setting];
        scenario.linked.iter_mut().for_each(|link| link.1 = 4);
        scenario.batch_version = batch_version;
        scenario.approved = Some(approved);
        scenario.cohort_sizes = vec![(0, approved.1)];
        assert_eq!(scenario.asks_holders(), expected, "version {batch_version}");
    }
}

#[test]
fn a_cohort_size_that_is_lowered_again_suspends_the_cover() {
    assert_repeated_weakening_needs_approval(
        |manifest| manifest.cohort_size = 1,
        (MIN_RESPONDERS, 1),
    );
}

#[test]
fn min_responders_that_is_lowered_again_suspends_the_cover() {
    assert_repeated_weakening_needs_approval(
        |manifest| manifest.min_responders = 2,
        (2, COHORT_SIZE),
    );
}

#[test]
fn an_absent_member_takes_its_former_mate_out_unless_it_has_approved_the_lower_size() {
    let mut scenario = Scenario::new(0..5, Some(|manifest| manifest.cohort_size = 1));
    assert_eq!(scenario.list_proposed_members().unwrap(), [0, 1, 2, 3]);
    scenario.cohort_sizes = vec![(5, COHORT_SIZE)];
    assert_eq!(scenario.list_proposed_members().unwrap(), [0, 1, 2, 3]);
    scenario.cohort_sizes = vec![(5, 1)];
    assert_eq!(scenario.list_proposed_members().unwrap(), [0, 1, 2, 3, 4]);
}

#[test]
fn newcomers_that_have_never_run_take_whole_former_units_out() {
    // They follow the cohort of the querier, whose mate was in one unit with members 2 and 3.
    let mut scenario = Scenario::new(
        0..MEMBER_COUNT,
        Some(|manifest| {
            let template = manifest.members[0].clone();
            let newcomers = [(); 2].map(|()| {
                manifest.add_member(template.to_enrolment(&manifest.consortium), template.quotas)
            });
            manifest.cohorts.insert(1, newcomers.into());
        }),
    );
    assert_eq!(scenario.list_proposed_members().unwrap(), [1, 4, 5]);
    scenario.cohort_sizes = vec![(6, COHORT_SIZE), (7, COHORT_SIZE)];
    assert_eq!(scenario.list_proposed_members().unwrap().len(), 6);
}

#[test]
fn a_removal_applies_at_once_and_causes_no_incomplete_sum() {
    let get_active = |change| {
        let versions =
            Scenario::new(0..0, Some(change)).create_versions(&mut StdRng::seed_from_u64(0));
        versions.get_active(0).consortium.manifest.version
    };
    let remove_member: fn(&mut Manifest) = |manifest| drop(manifest.members.pop());
    assert_eq!(get_active(remove_member), 2);
    assert_eq!(get_active(|manifest| manifest.retention_s = 1), 1);

    let mut scenario = Scenario::new(0..5, Some(remove_member));
    assert_eq!(scenario.list_proposed_members().unwrap().len(), 5);
    scenario.batch_version = 1;
    assert_eq!(scenario.list_proposed_members(), None);

    // The removal has reached a peer, but not this coordinator.
    let mut scenario = Scenario::new(0..5, None);
    assert!(scenario.list_proposed_members().is_some());
    scenario.peer_version = 2;
    assert_eq!(scenario.list_proposed_members(), None);

    // Member 0 is down, and then only lacks the version.
    let mut scenario = Scenario::new(
        1..5,
        Some(|manifest| {
            manifest.members.pop();
            manifest.min_responders = 1;
        }),
    );
    assert!(scenario.list_proposed_members().is_some());
    scenario.linked.push((0, 1));
    assert_eq!(scenario.list_proposed_members(), None);
}
