//! Measures the publishing of one large owner: `measure_publishing [TOKEN_COUNT]`.
//!
//! The real state machines run in real time, for an owner, one table holder, one key holder and
//! three relays. Tokens are generated instead of scanned, and frames arrive without delay.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use nilhaven_crypto::TokenHash;
use nilhaven_manifest::testing::generate_consortium;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_publishing::testing::HashAuthenticator;
use nilhaven_publishing::*;

const STEADY_STATE_DURATION: Duration = Duration::from_secs(35);

/// A store of `token_count` random tokens that never changes.
struct SyntheticStore {
    token_count: u64,
    labels: Vec<Option<ShardLabel>>,
    scans: BTreeMap<PayloadId, Range<u16>>,
    replies: mpsc::Sender<StoreReply>,
}

impl SyntheticStore {
    fn handle_request(&mut self, request: StoreRequest) {
        let reply = match request {
            StoreRequest::ReadChanges { .. } => {
                let mut end = 0;
                let runs = self.labels.chunk_by(PartialEq::eq).map(|run| {
                    end += run.len() as u16;
                    (end - run.len() as u16..end, run[0])
                });
                StoreReply::ReadChanges(Some(Changes {
                    outdated_shards: Vec::new(),
                    is_scheduling: false,
                    position: LogPosition::default(),
                    token_count: self.token_count,
                    shards: runs.collect(),
                    unix_days: 0..=0,
                    max_report_age_days: None,
                    changes: Some(Vec::new()),
                }))
            }
            StoreRequest::BuildShard(build) => {
                let count = self.token_count * build.buckets.len() as u64 / u64::from(BUCKET_COUNT);
                self.scans.insert(build.id, build.buckets.clone());
                let replies = self.replies.clone();
                std::thread::spawn(move || {
                    let levels =
                        Vec::from_iter((0..count).map(|_| (TokenHash(rand::random()), 1.into())));
                    replies
                        .send(StoreReply::BuildShard(
                            build.id,
                            build.build_shard(&levels).ok(),
                        ))
                        .is_ok()
                });
                return;
            }
            StoreRequest::CommitShard { id, label } => {
                for bucket in self.scans.remove(&id).expect("the shard was built") {
                    self.labels[usize::from(bucket)] = Some(label);
                }
                StoreReply::CommitShard(id, true)
            }
            _ => return,
        };
        self.replies.send(reply).expect("the receiver is alive");
    }
}

fn main() {
    let argument = std::env::args().nth(1);
    let token_count = argument.map_or(350_000_000, |text| text.parse().expect("a token count"));
    let consortium = generate_consortium(3, 3, 2, 2, &mut rand::rng());
    let topology = Arc::new(Topology::new(&consortium.manifest));
    let table_holder = consortium.manifest.assign_holders()[0].table[0];
    let member_ids = [0, 1, 2].map(|index| NodeId::Member {
        member: MemberId(index),
        node: 0,
    });
    let relay_ids = [0, 1, 2].map(|aggregator| NodeId::Aggregator {
        aggregator,
        committee: RELAY_COMMITTEE,
    });
    let mut members = [0, 1, 2].map(|index| {
        let key = consortium.member_keys[usize::from(index)]
            .encryption
            .clone();
        let (member, sizing) = (MemberId(index), Sizing::default());
        let signer = Arc::new(HashAuthenticator(member));
        let mut state = StandbyMember::new(
            member,
            key,
            signer,
            topology.clone(),
            sizing,
            rand::random(),
        );
        relay_ids
            .into_iter()
            .for_each(|relay| state.handle_connect(relay));
        state
    });
    let mut relays = relay_ids.map(|id| {
        let verifier = Arc::new(HashAuthenticator(MemberId(u16::MAX)));
        let mut state = StandbyAggregator::new(id, verifier, topology.clone(), rand::random(), 0);
        (member_ids.into_iter()).for_each(|node| state.handle_connect(node));
        state
    });
    let (replies, reply_receiver) = mpsc::channel();
    let mut store = SyntheticStore {
        token_count,
        labels: vec![None; BUCKET_COUNT.into()],
        scans: BTreeMap::new(),
        replies,
    };
    members[0].set_leader_term(Some(LeaderTerm::default()), 0);

    let (start, mut covered_at) = (Instant::now(), None::<Instant>);
    let (mut frames, mut upload_bytes) = (VecDeque::new(), 0);
    while covered_at.is_none_or(|time| time.elapsed() < STEADY_STATE_DURATION) {
        let now = start.elapsed().as_micros() as u64;
        for reply in reply_receiver.try_iter() {
            members[0].handle_store_reply(reply, now);
        }
        for (state, id) in members.iter_mut().zip(member_ids) {
            state.handle_timeout(now);
            std::iter::from_fn(|| state.poll_store_request())
                .for_each(|request| store.handle_request(request));
            frames.extend(std::iter::from_fn(|| Some((id, state.poll_transmit()?))));
        }
        for (state, id) in relays.iter_mut().zip(relay_ids) {
            state.handle_timeout(now);
            if state.poll_sync(now).is_some() {
                state.handle_sync_result(true);
            }
            frames.extend(std::iter::from_fn(|| Some((id, state.poll_transmit()?))));
        }
        if frames.is_empty() {
            std::thread::sleep(Duration::from_millis(1));
        }
        for (sender, Transmit { destination, frame }) in frames.drain(..) {
            upload_bytes += if sender == member_ids[0] {
                frame.len()
            } else {
                0
            };
            let result = match destination {
                NodeId::Member { member, .. } => {
                    members[usize::from(member.0)].handle_frame(sender, &frame, now)
                }
                NodeId::Aggregator { aggregator, .. } => {
                    relays[usize::from(aggregator)].handle_frame(sender, &frame, now)
                }
            };
            result.expect("every frame is valid");
        }
        if covered_at.is_none() && members[0].get_coverage(now).is_ok() {
            covered_at = Some(Instant::now());
            println!("first covered after {:.1?}", start.elapsed());
            println!(
                "initial upload: {} MB",
                std::mem::take(&mut upload_bytes) / 1_000_000
            );
        }
    }
    let upload_mbit_s = upload_bytes as f64 * 8e-6 / STEADY_STATE_DURATION.as_secs_f64();
    println!("steady upload, and download of each table holder node: {upload_mbit_s:.1} Mbit/s");
    for (kind, index) in [("table", table_holder), ("key", 3 - table_holder)] {
        let held_mb = members[index].count_held_bytes() as f64 / 1e6;
        println!("payloads on each {kind} holder node: {held_mb:.1} MB");
    }
}
