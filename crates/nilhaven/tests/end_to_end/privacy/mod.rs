//! What each organization can see: captured frames, disks, logs, metrics and opened sums.

mod differencing;
mod disputes;
mod faulty_holder;
mod faulty_member;
mod hop_trace;
mod independence;
mod mock_holder;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use aho_corasick::AhoCorasick;
use nilhaven_cluster::NodeInfo;
use nilhaven_config::{AggregatorConfig, MemberConfig};
use nilhaven_crypto::sharing::{
    Contribution, SumKey, add_contribution_mask_shares, reconstruct_contribution,
};
use nilhaven_crypto::{Label, Token};
use nilhaven_identifier::{IdentifierType, NormalizedIdentifier, normalize};
use nilhaven_manifest::{Holders, MemberId, MemberSecrets, NodeId};
use nilhaven_protocol::message::{
    AggregatorMessage, Batch, BatchReply, MaskedValues, MemberMessage, Message, SiblingMessage,
    WIRE_PROTOCOL,
};
use nilhaven_protocol::query::{QueryId, QueryKey};
use nilhaven_protocol::tally::{Tally, encode_level};
use nilhaven_publishing::{Authenticator, Sizing, StandbyMember, Topology};
use nilhaven_transport::capture::{CapturedFrame, Direction, read_capture};
use serde_json::{Value, json};
use sha2::{Digest as _, Sha256, Sha512};

use crate::disk_scan::decrypt_databases;
use crate::harness::{
    TestCluster, VISIBILITY_DELAY, build_query, build_report, list_files, wait_until,
};

/// The device that each member flags in [`start_with_own_devices`].
const DEVICES: [&str; 7] = ["d-0", "d-1", "d-2", "d-3", "d-4", "d-5", "d-6"];

fn get_member_node(cluster: &TestCluster, member_index: usize) -> &NodeInfo {
    &cluster.file.members[member_index].nodes[0]
}

fn get_holders(cluster: &TestCluster, owner_index: usize) -> Holders {
    let manifest = cluster.processes.get_prepared().manifest.manifest();
    manifest.assign_holders().swap_remove(owner_index)
}

/// Starts members of one node, with k = 1. Each flags a device of its own, so a verdict on all devices
/// shows whose levels were added, without relying on the cohort rule or on the aggregators' records.
fn start_with_own_devices(member_count: usize, cohort_size: u16) -> TestCluster {
    let cluster = TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member) = (member_count as u16, 1);
        (spec.cohort_size, spec.min_responders) = (cohort_size, 1);
    });
    std::thread::scope(|scope| {
        for (member, device) in cluster.file.members.iter().zip(DEVICES) {
            let (api, node) = (&*cluster, &member.nodes[0].name);
            scope.spawn(move || {
                api.save_report(node, "case-1", &[device]);
                api.wait_for_coverage(node);
            });
        }
    });
    std::thread::sleep(VISIBILITY_DELAY);
    cluster
}

/// Returns the indices of the identifiers that are flagged in `verdict`.
fn list_flagged_indices(verdict: &Value) -> Vec<usize> {
    let identifiers = verdict["identifiers"].as_array().unwrap();
    (0..identifiers.len())
        .filter(|&index| identifiers[index]["flagged_by"] != 0)
        .collect()
}

fn read_frames(node: &NodeInfo) -> Vec<CapturedFrame> {
    read_capture(node.capture_file.as_ref().unwrap()).unwrap()
}

/// Returns the messages of the query protocol in a frame that `node` has captured.
fn decode_messages(node: &NodeInfo, frame: &CapturedFrame) -> Vec<Message> {
    if frame.protocol != WIRE_PROTOCOL {
        return Vec::new();
    }
    let (sender, receiver) = match frame.direction {
        Direction::Sent => (node.node_id, frame.peer),
        Direction::Received => (frame.peer, node.node_id),
    };
    Vec::from_iter(Message::decode_frame(sender, receiver, &frame.payload).map(Result::unwrap))
}

/// Returns the peer and the content of each message of the query protocol.
fn read_messages(node: &NodeInfo) -> Vec<(NodeId, Message)> {
    let decode_frame = |frame: CapturedFrame| {
        (decode_messages(node, &frame).into_iter()).map(move |message| (frame.peer, message))
    };
    read_frames(node)
        .into_iter()
        .flat_map(decode_frame)
        .collect()
}

/// Decoding accepts such a message only between two nodes of one member.
fn is_forwarded_query(message: &Message) -> bool {
    matches!(message, Message::Sibling(SiblingMessage::Query(..)))
}

fn compute_token(cluster: &TestCluster, identifier: &NormalizedIdentifier) -> Token {
    let key = cluster.processes.get_prepared().get_combined_key().unwrap();
    key.tokenize(&[identifier.as_bytes()])[0]
}

fn compute_device_token(cluster: &TestCluster, device: &str) -> Token {
    compute_token(
        cluster,
        &normalize(IdentifierType::Device, device, None).unwrap(),
    )
}

fn open_member_secrets(cluster: &TestCluster, member_index: usize) -> MemberSecrets {
    let config = MemberConfig::load(&get_member_node(cluster, member_index).config).unwrap();
    let encryption_key = config.load_identity().unwrap().encryption_key;
    let manifest = cluster.processes.get_prepared().manifest.manifest();
    manifest
        .open_member_secrets(config.member, &encryption_key)
        .unwrap()
}

/// Accepts every signature. A holder signs nothing.
struct HolderAuthenticator;

impl Authenticator for HolderAuthenticator {
    fn sign_digest(&self, _: &[u8; 32]) -> bytes::Bytes {
        unreachable!("only a publisher signs")
    }

    fn verify_signature(&self, _: MemberId, _: &[u8; 32], _: &[u8]) -> bool {
        true
    }
}

/// Creates an empty holder with the decryption key of member `member_index`.
fn create_standby_member(cluster: &TestCluster, member_index: usize) -> StandbyMember {
    let config = MemberConfig::load(&get_member_node(cluster, member_index).config).unwrap();
    StandbyMember::new(
        config.member,
        config.load_identity().unwrap().encryption_key,
        Arc::new(HolderAuthenticator),
        Arc::new(Topology::new(
            cluster.processes.get_prepared().manifest.manifest(),
        )),
        Sizing::default(),
        rand::random(),
    )
}

/// Returns a matcher for the first 8 bytes of any of `secrets`, raw, in hexadecimal or as `Debug`
/// prints bytes. Only a truncated prefix is needed, so that truncated hashes match too.
fn build_matcher(secrets: impl IntoIterator<Item = Vec<u8>>) -> AhoCorasick {
    let list_encodings = |secret: Vec<u8>| {
        let prefix = &secret[..8];
        let decimal = format!("{prefix:?}").replace(['[', ']'], "");
        [
            prefix.to_vec(),
            hex::encode(prefix).into(),
            hex::encode_upper(prefix).into(),
            decimal.into(),
        ]
    };
    AhoCorasick::new(secrets.into_iter().flat_map(list_encodings)).unwrap()
}

/// Identifiers that one member uses, with matchers for what must not leave it.
struct PlantedIdentifiers {
    request: Value,
    plaintexts_and_hashes: AhoCorasick,
    tokens: AhoCorasick,
}

impl PlantedIdentifiers {
    fn new(cluster: &TestCluster, spellings: &[(IdentifierType, &str)]) -> Self {
        let (mut secrets, mut tokens) = (Vec::new(), Vec::new());
        for &(identifier_type, spelling) in spellings {
            let identifier = normalize(identifier_type, spelling, None).unwrap();
            tokens.push(compute_token(cluster, &identifier).0.to_vec());
            for text in [
                spelling.as_bytes(),
                identifier.value().as_bytes(),
                identifier.as_bytes(),
            ] {
                secrets.extend([
                    text.to_vec(),
                    Sha256::digest(text).to_vec(),
                    Sha512::digest(text).to_vec(),
                    blake3::hash(text).as_bytes().to_vec(),
                ]);
            }
        }
        let build_entry =
            |(name, value): &(IdentifierType, &str)| json!({"type": name, "value": value});
        Self {
            request: spellings.iter().map(build_entry).collect(),
            plaintexts_and_hashes: build_matcher(secrets),
            tokens: build_matcher(tokens),
        }
    }
}

#[test]
fn planted_identifiers_their_hashes_and_tokens_stay_in_their_organization() {
    use IdentifierType::{Device, Email, Iban, Phone};
    let cluster = TestCluster::start_with(|spec| spec.capture_frames = true);
    let reported = [
        (Device, "qzv7-reported-device"),
        (Iban, "DE89 3704 0044 0532 0130 00"),
        (Email, "Xk4mule@example.com"),
    ];
    let queried = [(Device, "wjx3-queried-device"), (Phone, "+44 20 7946 0958")];
    let [reported, queried] =
        [&reported[..], &queried].map(|spellings| PlantedIdentifiers::new(&cluster, spellings));

    let mut report = build_report("case-1", &[]);
    report["identifiers"] = reported.request.clone();
    let response =
        cluster.send_until_available("m02-0", "POST", "/v1/reports", &report.to_string());
    assert!(matches!(response.status, 200 | 201), "{response:?}");
    for (node, planted, flagged_by) in [("m02-1", &reported, 1), ("m00-0", &queried, 0)] {
        wait_until("a verdict over all members", || {
            let query = json!({"identifiers": planted.request});
            let body = cluster.query_once(node, &query).json;
            let is_expected =
                body["responders"] == 6 && body["identifiers"][0]["flagged_by"] == flagged_by;
            is_expected.then_some(()).ok_or(body)
        });
    }
    // Any node may forward a query to a sibling. Both members do so here, so that the findings do not depend on timing.
    for (name, planted) in [("m02-1", &reported), ("m00-1", &queried)] {
        wait_until("a forwarded query", || {
            cluster.query_once(name, &json!({"identifiers": planted.request}));
            let messages = read_messages(cluster.file.find_node(name).unwrap());
            let is_planted =
                |message: &Message| planted.plaintexts_and_hashes.is_match(&message.encode());
            (messages
                .iter()
                .any(|(_, message)| is_forwarded_query(message) && is_planted(message)))
            .then_some(())
            .ok_or(name)
        });
    }

    // Each finding is (organization, source, whose identifiers, what was found).
    let mut findings = BTreeSet::new();
    let mut search = |node: &NodeInfo, source: &'static str, bytes: &[u8]| {
        let organization = node.name.split('-').next().unwrap().to_owned();
        for (owner, planted) in [("m02", &reported), ("m00", &queried)] {
            let matchers = [
                ("identifier", &planted.plaintexts_and_hashes),
                ("token", &planted.tokens),
            ];
            for (kind, _) in matchers
                .iter()
                .filter(|(_, matcher)| matcher.is_match(bytes))
            {
                findings.insert((organization.clone(), source, owner, *kind));
            }
        }
    };
    for node in cluster.file.iter_nodes() {
        let is_aggregator = matches!(node.node_id, NodeId::Aggregator { .. });
        let decisions = "/v1/decisions?from_ms=0&to_ms=100000000000000";
        let paths = [
            "/metrics",
            "/v1/status",
            if is_aggregator {
                decisions
            } else {
                "/v1/reports"
            },
        ];
        for path in paths {
            let response = cluster.send_until_available(&node.name, "GET", path, "");
            assert_eq!(response.status, 200, "{path}: {response:?}");
            search(node, path, response.text.as_bytes());
        }
    }
    for node in cluster.file.iter_nodes() {
        // Stopping an aggregator flushes its audit log.
        match node.node_id {
            NodeId::Aggregator { .. } => cluster.processes.stop_node(&node.name).unwrap(),
            NodeId::Member { .. } => cluster.processes.kill_node(&node.name).unwrap(),
        }
        let (frames, files) = (read_frames(node), list_files(&node.data_dir));
        assert!(!frames.is_empty() && !files.is_empty(), "{}", node.name);
        for frame in &frames {
            let messages = decode_messages(node, frame);
            if !messages.iter().any(is_forwarded_query) {
                search(node, "frames", &frame.payload);
                continue;
            }
            for message in messages {
                let source = if is_forwarded_query(&message) {
                    "forwarded queries"
                } else {
                    "frames"
                };
                search(node, source, &message.encode());
            }
        }
        files
            .iter()
            .for_each(|path| search(node, "disk", &std::fs::read(path).unwrap()));
        search(node, "log", &std::fs::read(&node.log).unwrap());
        if matches!(node.node_id, NodeId::Member { .. }) {
            (decrypt_databases(node).iter())
                .for_each(|value| search(node, "decrypted rows", value));
        }
    }

    // The positive control: the same search finds the report within its own member.
    // Its disk has no plaintext identifier, and has the token only once the index is flushed.
    findings.remove(&("m02".to_owned(), "disk", "m02", "token"));
    let sources = ["/v1/reports", "frames", "decrypted rows"].into_iter();
    let forwarded =
        ["m00", "m02"].map(|member| (member.to_owned(), "forwarded queries", member, "identifier"));
    let expected: BTreeSet<_> = sources
        .flat_map(|source| {
            ["identifier", "token"].map(|kind| ("m02".to_owned(), source, "m02", kind))
        })
        .chain(forwarded)
        .collect();
    assert_eq!(findings, expected);
}

#[test]
fn aggregators_see_no_repeated_value_when_one_identifier_is_queried_again() {
    let cluster = TestCluster::start_with(|spec| spec.capture_frames = true);
    for node in ["m00-0", "m00-0", "m00-1", "m03-0"] {
        cluster.wait_for_responders(node, &["mule"], 6);
    }
    // The requests in which each blinded element, and each sealed token, was seen.
    let (mut elements, mut sealed_tokens) = (BTreeMap::new(), BTreeMap::new());
    for (_, message) in cluster
        .file
        .aggregators
        .iter()
        .flat_map(|entry| read_messages(&entry.node))
    {
        match message {
            Message::Member(MemberMessage::Evaluate(request)) => {
                let first_id = *elements
                    .entry(request.elements[0])
                    .or_insert(request.request_id);
                assert_eq!(first_id, request.request_id);
            }
            Message::Member(MemberMessage::Submit(submit)) => {
                let entry = sealed_tokens.entry(submit.sealed_tokens[0].0);
                assert_eq!(*entry.or_insert(submit.query_id), submit.query_id);
            }
            _ => {}
        }
    }
    assert!(elements.len() >= 3 && sealed_tokens.len() >= 4);
}

/// A batch of one token, and a member's response to it.
struct ScoredBatch {
    coordinator: NodeId,
    batch: Arc<Batch>,
    is_match: bool,
    scores: MaskedValues,
    response_size: usize,
}

/// Returns what `member_index` answered to queries for one device. Only `flagged_device` matches.
fn read_scored_batches(
    cluster: &TestCluster,
    member_index: usize,
    flagged_device: &str,
) -> Vec<ScoredBatch> {
    let nodes = &cluster.file.members[member_index].nodes;
    let secrets = open_member_secrets(cluster, member_index);
    let token = compute_device_token(cluster, flagged_device);

    let (mut batches, mut scored) = (BTreeMap::new(), Vec::new());
    for (coordinator, message) in nodes.iter().flat_map(read_messages) {
        let response_size = message.encode().len();
        match message {
            Message::Aggregator(AggregatorMessage::Batch(request)) => {
                drop(batches.insert(request.batch.batch_id, request.batch))
            }
            Message::Member(MemberMessage::BatchReply {
                batch_id,
                reply: BatchReply::Scores(scores),
            }) if scores.values.len() == 1 => {
                let batch = batches[&batch_id].clone();
                let is_match = secrets
                    .sealing_key
                    .unseal_all(&batch.labels, &batch.sealed_tokens)
                    == [token];
                scored.push(ScoredBatch {
                    coordinator,
                    batch,
                    is_match,
                    scores,
                    response_size,
                });
            }
            _ => {}
        }
    }
    scored
}

/// Starts a cluster with 5 aggregators in which m02 has level 2 for `mule`. Returns a verdict on it.
fn start_with_one_flagger() -> (TestCluster, Value) {
    let cluster = TestCluster::start_with(|spec| {
        (spec.capture_frames, spec.aggregators, spec.nodes_per_member) = (true, 5, 1);
    });
    cluster.save_report("m02-0", "case-1", &["mule"]);
    cluster.save_report("m02-0", "case-2", &["mule"]);
    let verdict = wait_until("both reports to count", || {
        let verdict = cluster.wait_for_responders("m00-0", &["mule"], 6);
        (verdict["identifiers"][0]["score_sum"] == 2)
            .then(|| verdict.clone())
            .ok_or(verdict)
    });
    (cluster, verdict)
}

/// Derives the key of the sum for `mule` under the only one of `labels`.
fn derive_sum_key(cluster: &TestCluster, labels: &[Label]) -> SumKey {
    let sealing_key = open_member_secrets(cluster, 0).sealing_key;
    sealing_key.derive_sum_keys(labels, &[compute_device_token(cluster, "mule")])[0]
}

fn list_subsets<T: Copy>(items: &[T], size: usize) -> Vec<Vec<T>> {
    let Some(rest_size) = size.checked_sub(1) else {
        return vec![Vec::new()];
    };
    let list_starting_at = |index: usize| {
        let rests = list_subsets(&items[index + 1..], rest_size).into_iter();
        rests.map(move |rest| [vec![items[index]], rest].concat())
    };
    (0..items.len()).flat_map(list_starting_at).collect()
}

#[test]
fn only_three_shares_of_one_ballot_open_a_sum() {
    let (cluster, verdict) = start_with_one_flagger();
    let mut retry = build_query(&["mule"]);
    retry["query_id"] = verdict["query_id"].clone();
    let query_id: uuid::Uuid = serde_json::from_value(verdict["query_id"].clone()).unwrap();

    let mut fingerprint = None;
    // Each retry proposes the chosen value again under a new ballot.
    let shares = wait_until("two ballots with at least three shares each", || {
        assert_eq!(cluster.query_until_final("m00-0", &retry).json, verdict);
        let mut ballots = BTreeMap::<_, BTreeMap<u8, Contribution>>::new();
        for (peer, message) in read_messages(cluster.file.find_node("m00-0").unwrap()) {
            if let Message::Aggregator(AggregatorMessage::Shares(vote)) = message
                && vote.query_id.0 == query_id.into_bytes()
                && let NodeId::Aggregator { aggregator, .. } = peer
            {
                fingerprint = Some(vote.fingerprint);
                ballots
                    .entry(vote.ballot)
                    .or_default()
                    .insert(aggregator, vote.shares[0]);
            }
        }
        ballots.retain(|_, shares| shares.len() >= 3);
        let ballot_count = ballots.len();
        let shares = (ballots.into_iter().take(2))
            .flat_map(|(ballot, shares)| shares.into_iter().map(move |share| (ballot, share)));
        (ballot_count >= 2)
            .then(|| shares.collect::<Vec<_>>())
            .ok_or(ballot_count)
    });

    let key = QueryKey {
        query_id: QueryId(query_id.into_bytes()),
        member: MemberId(0),
    };
    let sum_key = derive_sum_key(&cluster, &key.derive_labels(&fingerprint.unwrap(), 1, 1));
    for subset in (1..=5).flat_map(|size| list_subsets(&shares, size)) {
        let (ballots, points): (BTreeSet<_>, Vec<_>) = subset.into_iter().unzip();
        let aggregators: BTreeSet<u8> = points.iter().map(|point| point.0).collect();
        if aggregators.len() == points.len() {
            // A uniform element is one of the 70 valid tallies with probability 2^-25.
            let is_quorum = ballots.len() == 1 && points.len() >= 3;
            let expected = is_quorum.then_some(Tally {
                score_sum: 2,
                flagged_by: 1,
            });
            assert_eq!(
                Tally::decode(sum_key.decode_sum(reconstruct_contribution(points), 6), 6),
                expected,
                "{ballots:?} {aggregators:?}"
            );
        }
    }
}

#[test]
fn seeds_of_two_aggregators_do_not_unmask_a_response() {
    let (cluster, _) = start_with_one_flagger();
    let ScoredBatch { batch, scores, .. } = read_scored_batches(&cluster, 2, "mule").pop().unwrap();
    let manifest = &cluster.processes.get_prepared().manifest;
    let derive_share = |node: &NodeInfo| {
        let config = AggregatorConfig::load(&node.config).unwrap();
        let key = config.load_identity().unwrap().encryption_key;
        let secrets = manifest
            .manifest()
            .open_aggregator_secrets(config.aggregator, &key)
            .unwrap();
        let (digest, mut masks) = (
            batch.compute_digest(&manifest.hash()),
            [Contribution::default()],
        );
        add_contribution_mask_shares(
            &[secrets.seeds[2].bind_to_response(&digest, scores.nonce)],
            &batch.labels,
            &mut masks,
        );
        (config.aggregator, masks[0])
    };
    let mask_shares: Vec<_> = cluster
        .file
        .aggregators
        .iter()
        .map(|entry| derive_share(&entry.node))
        .collect();
    let sum_key = derive_sum_key(&cluster, &batch.labels);
    for subset in (0..=3).flat_map(|size| list_subsets(&mask_shares, size)) {
        let unmasked = scores.values[0] - reconstruct_contribution(subset.clone());
        let level = (0..=4).find(|&level| sum_key.decode_sum(unmasked, 1) == encode_level(level));
        assert_eq!(level, (subset.len() == 3).then_some(2));
    }
}

#[test]
fn response_size_is_the_same_for_a_match_and_a_miss() {
    let (cluster, _) = start_with_one_flagger();
    // The batch ID has a variable length, and each coordinator has its own range of IDs.
    let sizes = wait_until("a coordinator that got both a match and a miss", || {
        for device in ["mule", "unreported-device-with-a-longer-name"] {
            cluster.wait_for_responders("m00-0", &[device], 6);
        }
        let mut sizes = BTreeMap::<NodeId, [BTreeSet<usize>; 2]>::new();
        for scored in read_scored_batches(&cluster, 2, "mule") {
            let by_outcome = sizes.entry(scored.coordinator).or_default();
            by_outcome[usize::from(scored.is_match)].insert(scored.response_size);
        }
        sizes.retain(|_, by_outcome| by_outcome.iter().all(|sizes| !sizes.is_empty()));
        (!sizes.is_empty()).then_some(sizes).ok_or("none")
    });
    for [miss_sizes, match_sizes] in sizes.values() {
        assert_eq!((miss_sizes, miss_sizes.len()), (match_sizes, 1));
    }
}
