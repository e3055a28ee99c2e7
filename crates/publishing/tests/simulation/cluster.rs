//! A simulated consortium. Every plan is checked against the acknowledged writes of [`OWNER`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use nilhaven_crypto::Token;
use nilhaven_crypto::sharing::FieldElement;
use nilhaven_manifest::testing::{Consortium, generate_consortium};
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_publishing::testing::{HashAuthenticator, MemoryStore};
use nilhaven_publishing::timing::{MILLISECOND, MINIMUM_LEASE, Micros, SECOND};
use nilhaven_publishing::*;
use nilhaven_standby::{
    CoverPlan, HolderKind, Holdings, MAX_LEVEL, VersionId, decode_words, encode_level,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// The only member that publishes.
pub const OWNER: MemberId = MemberId(0);
pub const MEMBER_COUNT: u16 = 9;
pub const NODE_COUNT: u8 = 2;
pub const RELAY_COUNT: u8 = 5;
/// One node of a second committee, which is no relay.
pub const OTHER_COMMITTEE: NodeId = NodeId::Aggregator {
    aggregator: 0,
    committee: 1,
};
/// The longest that a relay takes to confirm a minimum: the interval of its syncs, one sync and a round trip.
pub const WITNESS_SYNC_TIME: Micros = (125 + 20 + 44) * MILLISECOND;
pub const SIZING: Sizing = Sizing {
    min_capacity: 256,
    max_shard_capacity: 64,
    min_delta_capacity: 32,
    max_delta_capacity: 256,
    rotation_period: 20 * SECOND,
};

pub fn create_token(token_index: u32) -> Token {
    let hash = blake3::hash(&token_index.to_be_bytes());
    Token(std::array::from_fn(|index| hash.as_bytes()[index]))
}

pub fn get_relay(aggregator: u8) -> NodeId {
    NodeId::Aggregator {
        aggregator,
        committee: RELAY_COMMITTEE,
    }
}

pub fn list_nodes(member: MemberId) -> Vec<NodeId> {
    Vec::from_iter((0..NODE_COUNT).map(|node| NodeId::Member { member, node }))
}

pub fn list_aggregators() -> Vec<NodeId> {
    Vec::from_iter((0..RELAY_COUNT).map(get_relay).chain([OTHER_COMMITTEE]))
}

pub fn list_all_nodes() -> Vec<NodeId> {
    let members = (0..MEMBER_COUNT).map(MemberId).flat_map(list_nodes);
    members.chain(list_aggregators()).collect()
}

pub fn are_siblings(first: NodeId, second: NodeId) -> bool {
    matches!(first, NodeId::Member { member, .. } if first != second && list_nodes(member).contains(&second))
}

/// The numbers of the owner's CAs that the newest manifest lists. Lower ones are retired.
pub type CaNumbers = RangeInclusive<u8>;

/// A [`HashAuthenticator`] whose signatures start with the number of the signer's CA.
struct CaAuthenticator {
    signer: HashAuthenticator,
    ca_number: u8,
    owner_cas: Mutex<CaNumbers>,
}

impl Authenticator for CaAuthenticator {
    fn sign_digest(&self, digest: &[u8; 32]) -> Bytes {
        [&[self.ca_number][..], &self.signer.sign_digest(digest)]
            .concat()
            .into()
    }

    fn verify_signature(&self, member: MemberId, digest: &[u8; 32], signature: &[u8]) -> bool {
        self.verify_past_signature(member, digest, signature)
            && self.owner_cas.lock().unwrap().contains(&signature[0])
    }

    fn verify_past_signature(&self, member: MemberId, digest: &[u8; 32], signature: &[u8]) -> bool {
        signature[0] <= *self.owner_cas.lock().unwrap().end()
            && self
                .signer
                .verify_signature(member, digest, &signature[1..])
    }
}

/// `None` where the words are ambiguous, which they are for a few tokens in a million.
type DecodedLevels = BTreeMap<Token, Option<u8>>;

enum Process {
    Member(Box<StandbyMember>, Holdings),
    Aggregator(Box<StandbyAggregator>, CoverPlan),
}

enum Input {
    Timeout,
    Connect(NodeId),
    Disconnect(NodeId),
    Frame(NodeId, Bytes),
    Store(LeaderTerm, StoreReply),
    Synced(Bytes),
    /// `None` follows the last file.
    FileRead(Option<(PayloadFile, Bytes)>),
    BatchSynced(DiskBatch),
    Topology,
    Flush,
    LeaderTerm(Option<LeaderTerm>),
    Write(LogPosition, bool),
    WitnessRead,
    MemoryLimit(usize),
    DayKnown(bool),
    /// The total, and that of queries, in bytes a second.
    Bandwidth(u64, u64),
}

/// The synced files of a member node.
#[derive(Clone, Default)]
pub struct HolderDisk {
    pub files: BTreeMap<PayloadFile, Bytes>,
    /// Of each batch, and of each read.
    pub latency: Micros,
    /// Whether a write fails, and leaves an empty file.
    pub is_full: bool,
    /// Writes and removals.
    pub operation_count: usize,
}

impl HolderDisk {
    /// Returns whether `batch` is durable.
    fn apply_batch(&mut self, mut batch: DiskBatch) -> bool {
        self.operation_count += batch.removals.len() + batch.writes.len();
        self.files.retain(|file, _| !batch.removals.contains(file));
        let has_failed = self.is_full && !batch.writes.is_empty();
        if has_failed {
            batch.writes.iter_mut().for_each(|write| write.1.clear());
        }
        self.files.extend(batch.writes);
        !has_failed
    }
}

pub struct Write {
    token: Token,
    level: u8,
    pub position: LogPosition,
    pub started_at: Micros,
    pub acknowledged_at: Option<Micros>,
}

pub struct Cluster {
    pub now: Micros,
    pub rng: StdRng,
    pub consortium: Consortium,
    pub store: MemoryStore,
    pub disks: BTreeMap<NodeId, Bytes>,
    pub holder_disks: BTreeMap<NodeId, HolderDisk>,
    /// The relays that are attested from their next start on.
    pub attested_relays: BTreeSet<NodeId>,
    pub writes: Vec<Write>,
    /// (sender, receiver) pairs whose frames are lost.
    pub blocked_links: BTreeSet<(NodeId, NodeId)>,
    /// Extra one-way delays.
    pub link_delays: BTreeMap<(NodeId, NodeId), Micros>,
    /// The time, receiver and length of each frame that a node has sent.
    pub traffic: Vec<(Micros, NodeId, usize)>,
    /// The bytes that each node has sent to each other node.
    pub link_bytes: BTreeMap<(NodeId, NodeId), usize>,
    /// Whether the relays' announcements of epochs are lost.
    drops_epochs: bool,
    /// Whether a node that starts connects to its siblings.
    pub has_sibling_links: bool,
    pub shard_build_count: usize,
    /// How often an aggregator had no valid version of the owner.
    pub gap_count: usize,
    /// Part of the next manifest. A node that starts has a certificate of the last one.
    pub owner_cas: CaNumbers,
    authenticators: BTreeMap<NodeId, Arc<CaAuthenticator>>,
    sizing: Sizing,
    topology: Arc<Topology>,
    processes: BTreeMap<NodeId, Process>,
    /// What the leader of each past term still reads.
    deposed_stores: BTreeMap<LeaderTerm, MemoryStore>,
    paused_until: BTreeMap<NodeId, Micros>,
    last_arrivals: BTreeMap<(NodeId, NodeId), Micros>,
    inputs: BTreeMap<(Micros, u64), (NodeId, Input)>,
    input_count: u64,
    pub epochs: BTreeMap<NodeId, u32>,
    decoded_versions: BTreeMap<VersionId, DecodedLevels>,
}

impl Cluster {
    /// Starts all nodes, and runs until the owner is covered.
    pub fn start(seed: u64) -> Self {
        Self::start_with_sizing(seed, SIZING)
    }

    pub fn start_with_sizing(seed: u64, sizing: Sizing) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let consortium = generate_consortium(MEMBER_COUNT, RELAY_COUNT, 2, 4, &mut rng);
        let mut cluster = Self {
            now: 0,
            sizing,
            rng,
            topology: Arc::new(Topology::new(&consortium.manifest)),
            consortium,
            store: MemoryStore::default(),
            disks: BTreeMap::new(),
            holder_disks: BTreeMap::new(),
            attested_relays: BTreeSet::new(),
            writes: Vec::new(),
            blocked_links: BTreeSet::new(),
            link_delays: BTreeMap::new(),
            traffic: Vec::new(),
            link_bytes: BTreeMap::new(),
            drops_epochs: false,
            has_sibling_links: true,
            epochs: BTreeMap::new(),
            shard_build_count: 0,
            gap_count: 0,
            owner_cas: 0..=0,
            authenticators: BTreeMap::new(),
            processes: BTreeMap::new(),
            deposed_stores: BTreeMap::new(),
            paused_until: BTreeMap::new(),
            last_arrivals: BTreeMap::new(),
            inputs: BTreeMap::new(),
            input_count: 0,
            decoded_versions: BTreeMap::new(),
        };
        cluster.restart_nodes(&list_all_nodes());
        cluster.elect_leader(0);
        cluster.run_until(3 * SECOND, Self::is_covered);
        cluster.run_for(SECOND);
        cluster.gap_count = 0;
        cluster
    }

    /// Like [`Self::start`], but no node learns the epoch of another relay's process.
    pub fn start_without_epochs(seed: u64) -> Self {
        let mut cluster = Self::start(seed);
        cluster.drops_epochs = true;
        cluster.restart_nodes(&list_aggregators());
        cluster.run_for(5 * SECOND);
        cluster
    }

    pub fn list_holder_nodes(&self, kind: HolderKind) -> Vec<NodeId> {
        let holders = self.consortium.manifest.assign_holders().swap_remove(0);
        let indices = match kind {
            HolderKind::Table => holders.table,
            HolderKind::Key => holders.key,
        };
        let members = indices.into_iter().map(|index| MemberId(index as u16));
        members.flat_map(list_nodes).collect()
    }

    /// Returns the running nodes that `node` has connections to.
    fn list_peers(&self, node: NodeId) -> Vec<NodeId> {
        let is_member = |node: &NodeId| matches!(node, NodeId::Member { .. });
        let peers = self.processes.keys().copied();
        Vec::from_iter(peers.filter(|&peer| {
            (peer != node && !(is_member(&peer) && is_member(&node)))
                || (self.has_sibling_links && are_siblings(node, peer))
        }))
    }

    pub fn set_memory_limit(&mut self, node: NodeId, limit_bytes: usize) {
        self.schedule_input(self.now, node, Input::MemoryLimit(limit_bytes));
    }

    pub fn set_day_known(&mut self, node: NodeId, is_known: bool) {
        self.schedule_input(self.now, node, Input::DayKnown(is_known));
    }

    pub fn set_bandwidth(&mut self, total_bytes_per_s: u64, query_bytes_per_s: u64) {
        for node in list_aggregators() {
            let input = Input::Bandwidth(total_bytes_per_s, query_bytes_per_s);
            self.schedule_input(self.now, node, input);
        }
    }

    pub fn kill_nodes(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            self.processes.remove(&node);
            self.paused_until.remove(&node);
            self.inputs.retain(|_, (receiver, _)| *receiver != node);
            for peer in self.list_peers(node) {
                self.schedule_after_frames(node, peer, Input::Disconnect(node));
            }
        }
    }

    /// Restarts `nodes`. A holder loses its disk, and so must fetch what it held.
    pub fn restart_nodes(&mut self, nodes: &[NodeId]) {
        self.holder_disks.retain(|node, _| !nodes.contains(node));
        self.restart_from_disks(nodes);
    }

    pub fn restart_from_disks(&mut self, nodes: &[NodeId]) {
        self.kill_nodes(nodes);
        for &node in nodes {
            let (topology, seed) = (self.topology.clone(), self.rng.random());
            let authenticator = Arc::new(CaAuthenticator {
                signer: HashAuthenticator(OWNER),
                ca_number: *self.owner_cas.end(),
                owner_cas: self.owner_cas.clone().into(),
            });
            self.authenticators.insert(node, authenticator.clone());
            let process = if let NodeId::Member { member, .. } = node {
                let keys = &self.consortium.member_keys[usize::from(member.0)];
                let key = keys.encryption.clone();
                let mut state =
                    StandbyMember::new(member, key, authenticator, topology, self.sizing, seed);
                state.start_loading();
                let disk = self.holder_disks.entry(node).or_default().clone();
                for (count, file) in (0..).zip(disk.files.into_iter().map(Some).chain([None])) {
                    self.schedule_input(
                        self.now + count * disk.latency,
                        node,
                        Input::FileRead(file),
                    );
                }
                Process::Member(state.into(), Holdings::default())
            } else {
                let mut state =
                    StandbyAggregator::new(node, authenticator, topology, seed, self.now);
                if let Some(contents) = self.disks.get(&node) {
                    state.load_minimums(contents).unwrap();
                }
                let epoch = self.epochs.entry(node).or_default();
                *epoch += 1;
                state.set_acceptor_epoch(*epoch, self.now);
                state.set_disk_evidence(DiskEvidence {
                    is_run_recorded: true,
                    is_attested: self.attested_relays.contains(&node),
                });
                Process::Aggregator(state.into(), CoverPlan::default())
            };
            self.start_process(node, process);
        }
    }

    fn start_process(&mut self, node: NodeId, process: Process) {
        self.processes.insert(node, process);
        for peer in self.list_peers(node) {
            self.schedule_after_frames(node, peer, Input::Connect(node));
            self.schedule_input(self.now, node, Input::Connect(peer));
        }
    }

    /// Replaces `node` by a process on an empty disk. Returns a function that ends that process, and
    /// reconnects the previous one, which has noticed nothing.
    pub fn replace_machine(&mut self, node: NodeId) -> impl FnOnce(&mut Self) + use<> {
        let previous = self.processes.remove(&node).expect("the node is running");
        self.disks.remove(&node);
        self.restart_nodes(&[node]);
        move |cluster| {
            cluster.kill_nodes(&[node]);
            cluster.start_process(node, previous);
        }
    }

    /// Starts a new term on the owner's `node`. The previous leader does not notice.
    pub fn elect_leader(&mut self, node: u8) {
        let previous = self.store.clone();
        self.store.start_term();
        let term = self.store.get_term();
        self.deposed_stores.retain(|&other, _| other < term);
        self.deposed_stores.insert(previous.get_term(), previous);
        self.set_leader_term(node, Some(term));
    }

    pub fn set_leader_term(&mut self, node: u8, term: Option<LeaderTerm>) {
        let node = list_nodes(OWNER)[usize::from(node)];
        self.schedule_input(self.now, node, Input::LeaderTerm(term));
    }

    /// Starts the shutdown of the owner's first node.
    pub fn start_flush(&mut self) {
        self.schedule_input(self.now, list_nodes(OWNER)[0], Input::Flush);
        self.run_for(MILLISECOND);
    }

    /// Installs `self.consortium.manifest` on every node.
    pub fn install_manifest(&mut self) {
        self.topology = Arc::new(Topology::new(&self.consortium.manifest));
        for node in list_all_nodes() {
            let delay = self.rng.random_range(0..300 * MILLISECOND);
            self.schedule_input(self.now + delay, node, Input::Topology);
        }
    }

    /// Commits `level` for token number `token_index`.
    pub fn write_level(&mut self, token_index: u32, level: u8, is_import: bool) {
        let token = create_token(token_index);
        let position = self.store.set_level(token.to_hash(), level);
        self.writes.push(Write {
            token,
            level,
            position,
            started_at: self.now,
            acknowledged_at: None,
        });
        for node in list_nodes(OWNER) {
            self.schedule_input(self.now, node, Input::Write(position, is_import));
        }
    }

    pub fn is_running(&self, node: NodeId) -> bool {
        self.processes.contains_key(&node)
    }

    pub fn is_acknowledged(&self) -> bool {
        (self.writes.iter()).all(|write| write.acknowledged_at.is_some())
    }

    /// Reads the owner's witness on its `node`, or returns `None` after `timeout`.
    pub fn read_witness(&mut self, node: u8, timeout: Micros) -> Option<Witness> {
        let (node, deadline) = (list_nodes(OWNER)[usize::from(node)], self.now + timeout);
        self.schedule_input(self.now, node, Input::WitnessRead);
        while self.now < deadline {
            self.run_for(MILLISECOND);
            if let Some(Process::Member(state, _)) = self.processes.get_mut(&node)
                && let Some(witness) = state.poll_witness()
            {
                return Some(witness);
            }
        }
        None
    }

    pub fn get_coverage(&self) -> Coverage {
        self.get_member(list_nodes(OWNER)[0]).get_coverage(self.now)
    }

    pub fn get_member(&self, node: NodeId) -> &StandbyMember {
        match &self.processes[&node] {
            Process::Member(state, _) => state,
            Process::Aggregator(..) => panic!("{node} is not a member node"),
        }
    }

    pub fn get_min_flag_key_version(&self, node: NodeId) -> u32 {
        match &self.processes[&node] {
            Process::Member(_, holdings) => holdings.min_flag_key_version,
            Process::Aggregator(..) => panic!("{node} is not a member node"),
        }
    }

    /// Lists the manifest version of the owner's tables in each plan that covers it.
    pub fn list_planned_manifest_versions(&self) -> Vec<u32> {
        let covers = self.processes.values().filter_map(|process| match process {
            Process::Aggregator(_, plan) => plan.find_cover(OWNER, self.now),
            Process::Member(..) => None,
        });
        (covers.map(|cover| cover.version_id.get_manifest_version())).collect()
    }

    pub fn discard_holdings(&mut self, node: NodeId) {
        if let Some(Process::Member(state, _)) = self.processes.get_mut(&node) {
            state.discard_holdings();
        }
    }

    pub fn get_aggregator(&mut self, node: NodeId) -> &mut StandbyAggregator {
        match self.processes.get_mut(&node) {
            Some(Process::Aggregator(state, _)) => state,
            _ => panic!("{node} is not a running aggregator node"),
        }
    }

    pub fn get_readiness(&self, node: NodeId) -> Option<Readiness> {
        match self.processes.get(&node)? {
            Process::Aggregator(state, _) => Some(state.get_readiness(self.now)),
            Process::Member(..) => None,
        }
    }

    /// Returns the number of holder nodes in the valid plan of `aggregator`, if it runs.
    pub fn count_planned_nodes(&self, aggregator: NodeId) -> Option<u32> {
        let Process::Aggregator(_, plan) = self.processes.get(&aggregator)? else {
            return None;
        };
        let cover = plan.owners.get(&OWNER);
        let cover = cover.filter(|cover| self.now < cover.valid_until);
        let bitmaps = cover.iter().flat_map(|cover| &cover.holder_nodes);
        Some(bitmaps.map(|(_, bitmap)| bitmap.count_ones()).sum())
    }

    /// Returns the level of token number `token_index` in each valid plan.
    pub fn list_covered_levels(&self, token_index: u32) -> Vec<Option<u8>> {
        let covers = self.processes.values().filter_map(|process| match process {
            Process::Aggregator(_, plan) => plan.find_cover(OWNER, self.now),
            Process::Member(..) => None,
        });
        let levels = covers.map(|cover| self.decode_version(cover.version_id));
        (levels.map(|levels| levels?[&create_token(token_index)])).collect()
    }

    /// Returns whether every running aggregator has a valid version of the owner.
    pub fn is_covered(&self) -> bool {
        (list_aggregators().into_iter()).all(|node| self.count_planned_nodes(node) != Some(0))
    }

    #[track_caller]
    pub fn run_until(&mut self, timeout: Micros, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + timeout;
        while !is_done(self) {
            assert!(self.now < deadline, "timed out after {timeout} us");
            self.run_for(MILLISECOND);
        }
    }

    pub fn run_for(&mut self, duration: Micros) {
        let end = self.now + duration;
        loop {
            let timeouts = self.processes.iter().map(|(&node, process)| {
                let timeout = match process {
                    Process::Member(state, _) => state.get_next_timeout(),
                    Process::Aggregator(state, _) => state.get_next_timeout(),
                };
                (timeout.max(self.get_resume_time(node)), node)
            });
            let (timeout, node) = timeouts.min().expect("a node is running");
            let due = self.inputs.first_entry();
            let due = due.filter(|entry| entry.key().0 <= timeout.min(end));
            if let Some(((time, number), (node, input))) = due.map(|entry| entry.remove_entry()) {
                self.now = time;
                match self.get_resume_time(node) {
                    later if later > time => {
                        drop(self.inputs.insert((later, number), (node, input)))
                    }
                    _ => self.handle_input(node, input),
                }
            } else if timeout <= end {
                self.now = timeout;
                self.handle_input(node, Input::Timeout);
            } else {
                return self.now = end;
            }
        }
    }

    pub fn pause_node(&mut self, node: NodeId, duration: Micros) {
        // A shorter pause would let new inputs overtake those that the current one has postponed.
        let resume_time = self.get_resume_time(node).max(self.now + duration);
        self.paused_until.insert(node, resume_time);
    }

    fn get_resume_time(&self, node: NodeId) -> Micros {
        (self.paused_until.get(&node)).map_or(self.now, |&time| time.max(self.now))
    }

    fn schedule_input(&mut self, time: Micros, node: NodeId, input: Input) {
        self.input_count += 1;
        self.inputs.insert((time, self.input_count), (node, input));
    }

    /// Like the transport, delivers no frame of a connection after its end.
    fn schedule_after_frames(&mut self, sender: NodeId, receiver: NodeId, input: Input) {
        let last_arrival = self.last_arrivals.get(&(sender, receiver)).unwrap_or(&0);
        self.schedule_input(self.now.max(*last_arrival), receiver, input);
    }

    fn handle_input(&mut self, node: NodeId, input: Input) {
        self.gap_count += usize::from(self.count_planned_nodes(node) == Some(0));
        let Some(mut process) = self.processes.remove(&node) else {
            return;
        };
        if matches!(input, Input::Topology) {
            *self.authenticators[&node].owner_cas.lock().unwrap() = self.owner_cas.clone();
        }
        match &mut process {
            Process::Member(state, holdings) => self.drive_member(node, state, holdings, input),
            Process::Aggregator(state, plan) => self.drive_aggregator(node, state, plan, input),
        }
        self.processes.insert(node, process);
    }

    fn drive_member(
        &mut self,
        node: NodeId,
        state: &mut StandbyMember,
        holdings: &mut Holdings,
        input: Input,
    ) {
        let now = self.now;
        if state
            .get_leader_term()
            .is_none_or(|term| term == self.store.get_term())
        {
            state.set_witness(self.store.get_witness());
        }
        match input {
            Input::Timeout => state.handle_timeout(now),
            Input::Connect(peer) => state.handle_connect(peer),
            Input::Flush => state.start_flush(now),
            Input::FileRead(Some((file, contents))) => state.load_file(file, &contents, now),
            Input::FileRead(None) => state.finish_loading(now),
            Input::BatchSynced(batch) => {
                let disk = self.holder_disks.entry(node).or_default();
                state.handle_disk_result(disk.apply_batch(batch), now);
            }
            Input::MemoryLimit(limit_bytes) => state.set_memory_limit(limit_bytes, now),
            Input::DayKnown(is_known) => state.set_day_known(is_known, now),
            Input::Disconnect(peer) => state.handle_disconnect(peer),
            Input::Frame(peer, frame) => state.handle_frame(peer, &frame, now).unwrap(),
            Input::Topology => state.set_topology(self.topology.clone(), now),
            Input::LeaderTerm(term) => state.set_leader_term(term, now),
            Input::WitnessRead => state.start_witness_read(),
            Input::Write(position, is_import) => {
                state.handle_write(position, is_import, now);
                state.handle_change_count(self.store.count_level_changes(), now);
            }
            Input::Store(term, reply) if state.get_leader_term() == Some(term) => {
                state.handle_store_reply(reply, now);
            }
            Input::Store(..) | Input::Synced(_) | Input::Bandwidth(..) => {}
        }
        if state.take_holdings_due()
            && let Some(changed) = state.poll_holdings()
        {
            *holdings = changed;
        }
        while let Some(transmit) = state.poll_transmit() {
            self.send_frame(node, transmit);
        }
        if let Some(batch) = state.poll_disk_batch(now) {
            let latency = MILLISECOND + self.holder_disks[&node].latency;
            self.schedule_input(now + latency, node, Input::BatchSynced(batch));
        }
        while let Some(request) = state.poll_store_request() {
            self.shard_build_count += usize::from(matches!(request, StoreRequest::BuildShard(_)));
            let term = state.get_leader_term().unwrap();
            let is_leader = term == self.store.get_term();
            let is_local_read = matches!(request, StoreRequest::ReadChanges { .. });
            let deposed = self.deposed_stores.get_mut(&term).filter(|_| is_local_read);
            let store = deposed.unwrap_or(&mut self.store);
            if let Some(reply) = store.handle_request(request, term) {
                let delay = self.rng.random_range(0..10 * MILLISECOND);
                self.schedule_input(now + delay, node, Input::Store(term, reply));
            }
            if is_leader {
                state.set_leader_term(Some(self.store.get_term()), now);
            }
        }
        for write in &mut self.writes {
            if state.get_write_outcome(write.position) == Some(true) {
                write.acknowledged_at.get_or_insert(now);
            }
        }
    }

    fn drive_aggregator(
        &mut self,
        node: NodeId,
        state: &mut StandbyAggregator,
        plan: &mut CoverPlan,
        input: Input,
    ) {
        let now = self.now;
        match input {
            Input::Timeout => state.handle_timeout(now),
            Input::Connect(peer) => state.handle_connect(peer),
            Input::Bandwidth(total, queries) => state.set_bandwidth(total, queries, now),
            Input::Disconnect(peer) => state.handle_disconnect(peer, now),
            Input::Frame(peer, frame) => state.handle_frame(peer, &frame, now).unwrap(),
            Input::Topology => state.set_topology(self.topology.clone(), now),
            Input::Synced(contents) => {
                self.disks.insert(node, contents);
                state.handle_sync_result(true);
            }
            _ => {}
        }
        while let Some(transmit) = state.poll_transmit() {
            self.send_frame(node, transmit);
        }
        if let Some(contents) = state.poll_sync(now) {
            let delay = self.rng.random_range(0..20 * MILLISECOND);
            self.schedule_input(now + delay, node, Input::Synced(contents));
        }
        if let Some(changed) = state.poll_cover_plan() {
            if let Some(cover) = changed.owners.get(&OWNER) {
                self.check_version(cover.version_id, cover.valid_until);
            }
            *plan = changed;
        }
    }

    fn send_frame(&mut self, sender: NodeId, Transmit { destination, frame }: Transmit) {
        self.traffic.push((self.now, destination, frame.len()));
        let link = (sender, destination);
        *self.link_bytes.entry(link).or_default() += frame.len();
        let epochs_tag = match (sender, destination) {
            (NodeId::Member { .. }, _) => None,
            (_, NodeId::Member { .. }) => Some(10),
            _ => Some(2),
        };
        if self.drops_epochs && Some(frame[0]) == epochs_tag {
            return;
        }
        let divisor = if are_siblings(sender, destination) {
            20
        } else {
            1
        };
        let delay = self.rng.random_range(5 * MILLISECOND..22 * MILLISECOND) / divisor
            + self.link_delays.get(&link).unwrap_or(&0);
        if !self.blocked_links.contains(&link) {
            let last_arrival = self.last_arrivals.entry(link).or_default();
            let arrival = (self.now + delay).max(*last_arrival);
            *last_arrival = arrival;
            self.schedule_input(arrival, destination, Input::Frame(sender, frame));
        }
    }

    /// Returns the levels that holders answer from version `id`, for all tokens written so far.
    fn decode_version(&self, id: VersionId) -> Option<DecodedLevels> {
        let tokens = BTreeSet::from_iter(self.writes.iter().map(|write| write.token));
        let tokens = Vec::from_iter(tokens);
        let encode_words = |kind| {
            let mut versions = self.processes.values().filter_map(|process| match process {
                Process::Member(_, holdings) => holdings.get(OWNER, id),
                Process::Aggregator(..) => None,
            });
            let version = versions.find(|version| version.kind() == kind)?;
            Some(version.encode_words(&[0; 32], 0, &tokens, |_| FieldElement::ONE))
        };
        let (table, key) = encode_words(HolderKind::Table).zip(encode_words(HolderKind::Key))?;
        let values = decode_words(&table.words, &key.words).into_iter();
        let levels = values.enumerate().map(|(index, value)| {
            let level = value.map(|value| {
                let is_match =
                    |&level: &u8| encode_level(level) == value + key.negated_blinds[index];
                (0..=MAX_LEVEL)
                    .find(is_match)
                    .expect("the words decode to a level")
            });
            (tokens[index], level)
        });
        Some(levels.collect())
    }

    /// Asserts that version `id` has every write acknowledged one lease before `valid_until`.
    fn check_version(&mut self, id: VersionId, valid_until: Micros) {
        if !self.decoded_versions.contains_key(&id)
            && let Some(levels) = self.decode_version(id)
        {
            self.decoded_versions.insert(id, levels);
        }
        let Some(levels) = self.decoded_versions.get(&id) else {
            return;
        };
        let mut matched_tokens = BTreeSet::new();
        for write in self.writes.iter().rev() {
            if levels
                .get(&write.token)
                .unwrap_or(&Some(0))
                .is_none_or(|level| level == write.level)
            {
                matched_tokens.insert(write.token);
            }
            assert!(
                matched_tokens.contains(&write.token)
                    || (write.acknowledged_at).is_none_or(|at| at + MINIMUM_LEASE >= valid_until),
                "a version that is valid until {valid_until} lacks the write at {:?}",
                write.position
            );
        }
    }
}
