//! What one holder or one aggregator receives and stores is distributed alike for every level of an owner.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use nilhaven_cluster::NodeInfo;
use nilhaven_crypto::sharing::{Contribution, FieldElement, Nonce, SumKey};
use nilhaven_crypto::{Label, Token};
use nilhaven_decisions::format::{FrameParser, Record, decode_header};
use nilhaven_manifest::{MemberId, MemberSecrets, NodeId};
use nilhaven_protocol::message::*;
use nilhaven_protocol::query::QueryId;
use nilhaven_standby::{HeldVersion, HolderKind, VersionId, decode_answers};
use nilhaven_transport::capture::{CapturedFrame, Direction};

use super::{
    build_matcher, compute_device_token, create_standby_member, get_holders, get_member_node,
    open_member_secrets, read_frames, read_messages,
};
use crate::harness::{TestCluster, VISIBILITY_DELAY, build_query, list_files, wait_until};

const OWNER_INDEX: usize = 2;
const OWNER: MemberId = MemberId(OWNER_INDEX as u16);
/// The number of reports that gives each level.
const REPORT_COUNTS: [usize; 5] = [0, 1, 2, 3, 5];
/// The devices of one report or query, which all have one level.
const GROUP_SIZE: usize = 8;
/// All reported devices together fit into the smallest delta.
const GROUPS_PER_LEVEL: usize = 30;
/// Only standby frames that carry a table are larger.
const MIN_TABLE_FRAME_BYTES: usize = 2_000;
/// Equally distributed bits exceed it with a probability below 1e-10.
const MAX_Z_SCORE: f64 = 7.0;

/// For each of the owner's levels, the bytes that a party has for each token of that level.
#[derive(Default)]
struct Samples([Vec<Vec<u8>>; REPORT_COUNTS.len()]);

impl Samples {
    /// Returns the levels whose samples differ from those of level 0 in the frequency of a bit.
    #[track_caller]
    fn list_distinguishable_levels(&self) -> Vec<usize> {
        let sample_counts = self.0.each_ref().map(Vec::len);
        assert!(
            sample_counts
                .iter()
                .all(|&count| count >= GROUP_SIZE * GROUPS_PER_LEVEL),
            "{sample_counts:?}"
        );
        let (misses, byte_count) = (&self.0[0], self.0[0][0].len());
        assert!(
            self.0
                .iter()
                .flatten()
                .all(|sample| sample.len() == byte_count)
        );
        let compute_frequency = |samples: &[Vec<u8>], bit: usize| {
            let ones = samples
                .iter()
                .filter(|sample| sample[bit / 8] >> (bit % 8) & 1 == 1);
            ones.count() as f64 / samples.len() as f64
        };
        let is_distinguishable = |&level: &usize| {
            let hits = &self.0[level];
            let deviation = (0.25 / hits.len() as f64 + 0.25 / misses.len() as f64).sqrt();
            (0..8 * byte_count).any(|bit| {
                (compute_frequency(hits, bit) - compute_frequency(misses, bit)).abs()
                    > MAX_Z_SCORE * deviation
            })
        };
        (1..self.0.len()).filter(is_distinguishable).collect()
    }
}

/// Asserts that `view` hides every level, and that the same test finds them all in `control`.
#[track_caller]
fn assert_independent(view: &Samples, control: &Samples) {
    assert_eq!(view.list_distinguishable_levels(), [0_usize; 0]);
    assert_eq!(control.list_distinguishable_levels(), [1, 2, 3, 4]);
}

/// Returns `value` both as it is and decoded, since masks must also hide it from whoever has the sealing key.
fn create_sample(value: Contribution, sum_key: SumKey, live_count: u16) -> Vec<u8> {
    [
        value.tally,
        value.flag,
        sum_key.decode_sum(value, live_count),
    ]
    .map(FieldElement::to_bytes)
    .concat()
}

/// Returns the bytes of token `slot` in `answer`. The two sets of words are interleaved, so that both kinds' slots align.
fn gather_token_bytes(kind: HolderKind, answer: &[u8], slot: usize) -> Vec<u8> {
    let (token_count, word_bytes) = (
        answer.len() / kind.get_answer_bytes(),
        kind.get_word_bytes(),
    );
    let element_bytes = kind.get_answer_bytes() - 2 * word_bytes;
    let words = (slot * word_bytes..(slot + 1) * word_bytes)
        .flat_map(|index| [answer[index], answer[token_count * word_bytes + index]]);
    let elements = &answer[2 * token_count * word_bytes + slot * element_bytes..][..element_bytes];
    words.chain(elements.iter().copied()).collect()
}

/// A run in which the owner reported devices, which were then queried while it was live and covered.
struct CapturedRun {
    cluster: TestCluster,
    secrets: Vec<MemberSecrets>,
    token_levels: HashMap<Token, usize>,
    query_levels: HashMap<QueryId, usize>,
}

impl CapturedRun {
    fn record_run(cluster: TestCluster) -> Self {
        let groups = Vec::from_iter((0..REPORT_COUNTS.len() * GROUPS_PER_LEVEL).map(|group| {
            let devices: [String; GROUP_SIZE] =
                std::array::from_fn(|index| format!("d-{group}-{index}"));
            (group % REPORT_COUNTS.len(), devices)
        }));
        let groups = Vec::from_iter(
            groups
                .iter()
                .map(|(level, devices)| (*level, devices.each_ref().map(String::as_str))),
        );
        let (api, owner_node) = (&*cluster, &get_member_node(&cluster, OWNER_INDEX).name);
        std::thread::scope(|scope| {
            for (level, devices) in &groups {
                scope.spawn(move || {
                    for serial in 0..REPORT_COUNTS[*level] {
                        api.save_report(owner_node, &format!("{}-{serial}", devices[0]), devices);
                    }
                });
            }
        });
        std::thread::sleep(VISIBILITY_DELAY);

        let mut query_levels = HashMap::new();
        let mut query_groups = |min_responders: u64| {
            for (level, devices) in &groups {
                let verdict = wait_until("a complete verdict", || {
                    match api.query_once("m00-0", &build_query(devices)).json {
                        verdict
                            if verdict["complete"] == true
                                && verdict["responders"].as_u64() >= Some(min_responders) =>
                        {
                            Ok(verdict)
                        }
                        verdict => Err(verdict),
                    }
                });
                assert_eq!(verdict["identifiers"][0]["score_sum"], *level);
                let query_id: uuid::Uuid =
                    serde_json::from_value(verdict["query_id"].clone()).unwrap();
                query_levels.insert(QueryId(query_id.into_bytes()), *level);
            }
        };
        query_groups(6);
        cluster.wait_for_coverage(owner_node);
        cluster.processes.kill_node(owner_node).unwrap();
        query_groups(4);

        let devices = groups
            .iter()
            .flat_map(|(level, devices)| devices.map(|device| (device, *level)));
        Self {
            secrets: (0..6)
                .map(|index| open_member_secrets(&cluster, index))
                .collect(),
            token_levels: devices
                .map(|(device, level)| (compute_device_token(&cluster, device), level))
                .collect(),
            query_levels,
            cluster,
        }
    }

    fn remove_masks(
        &self,
        member_index: usize,
        (digest, nonce): ([u8; 32], Nonce),
        labels: &[Label],
        values: &mut [Contribution],
    ) {
        let mut masks = vec![Contribution::default(); values.len()];
        self.secrets[member_index]
            .seeds
            .mask_contributions(&digest, nonce, labels, &mut masks);
        values
            .iter_mut()
            .zip(masks)
            .for_each(|(value, mask)| *value = *value - mask);
    }

    /// Returns the batches of all coordinators, which together see more than one of them does.
    fn read_batches(&self) -> Vec<CapturedBatch> {
        let mut batches = BTreeMap::new();
        let aggregators = self.cluster.file.aggregators.iter();
        for (peer, message) in aggregators.flat_map(|entry| read_messages(&entry.node)) {
            match (peer, message) {
                (_, Message::Aggregator(AggregatorMessage::Batch(request))) => {
                    let batch =
                        batches
                            .entry(request.batch.batch_id)
                            .or_insert_with(|| CapturedBatch {
                                batch: request.batch,
                                version_id: None,
                                replies: Vec::new(),
                            });
                    let for_owner = request
                        .standby_requests
                        .iter()
                        .find(|request| request.owner == OWNER);
                    batch.version_id = batch
                        .version_id
                        .or(for_owner.map(|request| request.version_id));
                }
                (
                    NodeId::Member { member, .. },
                    Message::Member(MemberMessage::BatchReply { batch_id, reply }),
                ) => {
                    batches
                        .get_mut(&batch_id)
                        .unwrap()
                        .replies
                        .push((member, reply));
                }
                _ => {}
            }
        }
        batches.into_values().collect()
    }

    /// The controls have the masks of the owner and of the key holder.
    fn check_coordinator_frames(&self, batches: &[CapturedBatch]) {
        let [mut live, mut live_control, mut covered, mut covered_control] =
            <[Samples; 4]>::default();
        for CapturedBatch { batch, replies, .. } in batches {
            let digest =
                batch.compute_digest(&self.cluster.processes.get_prepared().manifest.hash());
            let tokens = self.secrets[0]
                .sealing_key
                .unseal_all(&batch.labels, &batch.sealed_tokens);
            let sum_keys = (self.secrets[0].sealing_key).derive_sum_keys(&batch.labels, &tokens);
            let levels = tokens
                .iter()
                .map(|token| self.token_levels[token])
                .enumerate();
            let (mut table_words, mut key_words) = (None, None);
            for (member, reply) in replies {
                match reply {
                    BatchReply::Scores(scores) if *member == OWNER => {
                        let mut values = scores.values.clone();
                        self.remove_masks(
                            OWNER_INDEX,
                            (digest, scores.nonce),
                            &batch.labels,
                            &mut values,
                        );
                        for (slot, level) in levels.clone() {
                            live.0[level].push(create_sample(
                                scores.values[slot],
                                sum_keys[slot],
                                1,
                            ));
                            let value = sum_keys[slot].decode_sum(values[slot], 1);
                            live_control.0[level].push(value.to_bytes().into());
                        }
                    }
                    BatchReply::Standby(OWNER, StandbyReply::Words(words)) => {
                        match &words.negated_blinds {
                            None => table_words = Some(&words.bytes),
                            Some(blinds) => {
                                key_words = Some((usize::from(member.0), &words.bytes, blinds))
                            }
                        }
                    }
                    _ => {}
                }
            }
            let Some((table_words, (key_holder_index, key_words, blinds))) =
                table_words.zip(key_words)
            else {
                continue;
            };
            let decoded = decode_answers(table_words, key_words);
            let mut negated_blinds = blinds.values.clone();
            let mask_input = (derive_standby_digest(&digest, OWNER), blinds.nonce);
            self.remove_masks(
                key_holder_index,
                mask_input,
                &batch.labels,
                &mut negated_blinds,
            );
            for (slot, level) in levels {
                let table = &gather_token_bytes(HolderKind::Table, table_words, slot)[..];
                let key = &gather_token_bytes(HolderKind::Key, key_words, slot)[..];
                let Some(blinded) = decoded[slot] else {
                    continue;
                };
                let xor = Vec::from_iter(table.iter().zip(key).map(|(left, right)| left ^ right));
                let elements = [blinded, blinds.values[slot], blinded + blinds.values[slot]]
                    .map(|value| create_sample(value, sum_keys[slot], 0));
                covered.0[level].push([table, key, &xor, &elements.concat()[..]].concat());
                let value = sum_keys[slot].decode_sum(blinded + negated_blinds[slot], 0);
                covered_control.0[level].push(value.to_bytes().into());
            }
        }
        assert_independent(&live, &live_control);
        assert_independent(&covered, &covered_control);
    }

    /// The control has the masks of all members.
    fn check_stored_sums(&self, node: &NodeInfo, batches: &[CapturedBatch]) {
        let (sealing_key, mut sum_keys) = (&self.secrets[0].sealing_key, HashMap::new());
        for CapturedBatch { batch, .. } in batches {
            let tokens = sealing_key.unseal_all(&batch.labels, &batch.sealed_tokens);
            let keys = sealing_key.derive_sum_keys(&batch.labels, &tokens);
            sum_keys.extend(batch.labels.iter().map(|label| label.0).zip(keys));
        }
        let [mut stored, mut control] = <[Samples; 2]>::default();
        let mut seen_ids = BTreeSet::new();
        for record in read_decision_records(node) {
            let Record::Proposal(proposal) = record else {
                continue;
            };
            let Some(scoring) = &proposal.basis.scoring else {
                continue;
            };
            for entry in proposal
                .entries
                .iter()
                .filter(|entry| seen_ids.insert(entry.key.query_id))
            {
                let Some(&level) = self.query_levels.get(&entry.key.query_id) else {
                    continue;
                };
                let labels = entry.key.derive_labels(
                    &entry.fingerprint,
                    proposal.basis.manifest_version,
                    GROUP_SIZE,
                );
                let masked_sums = entry.list_sums(scoring.format);
                let mut sums = masked_sums.clone();
                for (member_index, &nonce) in scoring.answered.iter().zip(&scoring.nonces) {
                    self.remove_masks(member_index, (scoring.digest, nonce), &labels, &mut sums);
                }
                for cover in &scoring.covers {
                    let digest =
                        derive_standby_digest(&scoring.digest, MemberId(cover.owner_index));
                    self.remove_masks(
                        cover.key_holder_index.into(),
                        (digest, cover.nonce),
                        &labels,
                        &mut sums,
                    );
                }
                let live_count = scoring.nonces.len() as u16;
                for (index, label) in labels.iter().enumerate() {
                    let key = sum_keys[&label.0];
                    stored.0[level].push(create_sample(masked_sums[index], key, live_count));
                    let sum = key.decode_sum(sums[index], live_count);
                    control.0[level].push(sum.to_bytes().into());
                }
            }
        }
        assert_independent(&stored, &control);
    }

    /// The control is the XOR of both holders' outputs.
    fn check_held_versions(&self, versions: [Arc<HeldVersion>; 2]) {
        let [mut table, mut key, mut control] = <[Samples; 3]>::default();
        for (&token, &level) in &self.token_levels {
            let [left, right] = versions
                .each_ref()
                .map(|version| version.look_up_outputs(0, &[token]));
            let xor = Vec::from_iter(left.iter().zip(&right).map(|(left, right)| left ^ right));
            for (samples, outputs) in [(&mut table, left), (&mut key, right), (&mut control, xor)] {
                samples.0[level].push(outputs.into_iter().flat_map(u64::to_le_bytes).collect());
            }
        }
        assert_independent(&table, &control);
        assert_independent(&key, &control);
    }
}

struct CapturedBatch {
    batch: Arc<Batch>,
    /// The owner's version that holders were asked for.
    version_id: Option<VersionId>,
    replies: Vec<(MemberId, BatchReply)>,
}

fn read_decision_records(node: &NodeInfo) -> impl Iterator<Item = Record<'static>> {
    let parsers = list_files(&node.data_dir).into_iter().filter_map(|path| {
        let segment = std::fs::read(&path).unwrap();
        decode_header(&segment)?;
        Some(FrameParser::new(
            segment,
            path.file_stem()?.to_str()?.parse().ok()?,
        ))
    });
    parsers.flatten().map(|(_, record)| record)
}

fn read_received_standby_frames(node: &NodeInfo) -> Vec<CapturedFrame> {
    let mut frames = read_frames(node);
    frames.retain(|frame| {
        frame.protocol == nilhaven_publishing::WIRE_PROTOCOL
            && frame.direction == Direction::Received
            && frame.payload.first() != Some(&nilhaven_disputes::FRAME_TAG)
    });
    frames
}

/// Decrypts version `id` of the owner from the frames that member `holder_index` received.
fn read_held_version(
    cluster: &TestCluster,
    holder_index: usize,
    id: VersionId,
) -> Arc<HeldVersion> {
    let mut holder = create_standby_member(cluster, holder_index);
    let frames = read_received_standby_frames(get_member_node(cluster, holder_index));
    let version = frames.iter().find_map(|frame| {
        holder.handle_frame(frame.peer, &frame.payload, 0).unwrap();
        holder.poll_holdings()?.get(OWNER, id).cloned()
    });
    version.expect("the holder answered from this version")
}

#[test]
fn frames_and_disks_of_one_holder_or_aggregator_are_independent_of_levels() {
    let cluster =
        TestCluster::start_with(|spec| (spec.capture_frames, spec.nodes_per_member) = (true, 1));
    cluster.wait_for_coverage(&get_member_node(&cluster, OWNER_INDEX).name);
    let run = CapturedRun::record_run(cluster);
    let (cluster, owner_node) = (&run.cluster, get_member_node(&run.cluster, OWNER_INDEX));
    for node in cluster
        .file
        .iter_nodes()
        .filter(|node| node.name != owner_node.name)
    {
        cluster.processes.stop_node(&node.name).unwrap();
    }

    let batches = run.read_batches();
    run.check_coordinator_frames(&batches);
    run.check_stored_sums(&cluster.file.aggregators[0].node, &batches);

    let holders = get_holders(cluster, OWNER_INDEX);
    let find_suppliers = |batch: &CapturedBatch| {
        let [table, key] = [&holders.table, &holders.key].map(|indices| {
            let words = batch.replies.iter().filter(|reply| {
                matches!(reply.1, BatchReply::Standby(OWNER, StandbyReply::Words(_)))
            });
            words
                .map(|(member, _)| usize::from(member.0))
                .find(|index| indices.contains(index))
        });
        Some((batch.version_id?, [table?, key?]))
    };
    let (version_id, suppliers) = batches.iter().find_map(find_suppliers).unwrap();
    run.check_held_versions(suppliers.map(|index| read_held_version(cluster, index, version_id)));

    // Only the owner's own disk, the control, has one of its tokens or their hashes.
    let tokens = run.token_levels.keys();
    let matcher =
        build_matcher(tokens.flat_map(|token| [token.0.to_vec(), token.to_hash().0.to_vec()]));
    for node in cluster.file.iter_nodes() {
        let has_token = list_files(&node.data_dir)
            .iter()
            .any(|path| matcher.is_match(&std::fs::read(path).unwrap()));
        assert_eq!(has_token, node.name == owner_node.name, "{}", node.name);
    }

    // The owner's tables are as large as those of a member without reports. Signatures and sequence
    // numbers vary by a few bytes, whereas a table sized for its entries would differ by kilobytes.
    let [owner_sizes, empty_sizes] = [OWNER_INDEX, 0].map(|index| {
        let frames = read_frames(get_member_node(cluster, index)).into_iter();
        let sent = frames.filter(|frame| {
            frame.protocol == nilhaven_publishing::WIRE_PROTOCOL
                && frame.direction == Direction::Sent
        });
        BTreeSet::from_iter(
            sent.map(|frame| frame.payload.len())
                .filter(|&size| size > MIN_TABLE_FRAME_BYTES),
        )
    });
    assert!(
        owner_sizes.len() >= 2,
        "expected a shard and a delta: {owner_sizes:?}"
    );
    for size in owner_sizes {
        assert!(
            empty_sizes.iter().any(|other| other.abs_diff(size) <= 16),
            "{size} is not in {empty_sizes:?}"
        );
    }
}
