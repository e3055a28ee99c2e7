//! Measures the CPU time of one received and one sent frame, with cold caches, over loopback.
//!
//! The measured node and its peers take turns on one thread. In each turn a node reads one frame
//! from every link and sends one. The lower bound is `recv` and `send` on plain sockets.
//!
//! Run with `cargo run --release -p nilhaven-transport --example measure_link`.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_transport::certificates::{
    generate_ca, issue_node_certificate, parse_certificate_chain, parse_private_key,
};
use nilhaven_transport::{Endpoint, EndpointConfig, Faults, LinkDelays, Trust};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};
use tokio::task::yield_now;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TURN_COUNT: usize = 300;
const EVICTION_BYTES: usize = 16 << 20;
/// An aggregator applies them to both directions of a member's link.
const LINK_DELAYS: LinkDelays = LinkDelays {
    seed: 0,
    rtt_ms: [4.0, 4.0],
    jitter_ms: 0.1,
    sites: Vec::new(),
    aggregator_sites: Vec::new(),
};

fn create_member(index: u8) -> NodeId {
    NodeId::Member {
        member: MemberId(index.into()),
        node: 0,
    }
}

fn create_aggregator(aggregator: u8) -> NodeId {
    NodeId::Aggregator {
        aggregator,
        committee: 0,
    }
}

/// One end of every link.
struct Side {
    runtime: Runtime,
    links: Vec<(Endpoint, NodeId)>,
    event_count: Arc<AtomicUsize>,
}

impl Side {
    fn new() -> Result<Self> {
        Ok(Self {
            runtime: Builder::new_current_thread().enable_all().build()?,
            links: Vec::new(),
            event_count: Arc::default(),
        })
    }

    fn run_turn(&self, frame: &Bytes) {
        self.runtime.block_on(async {
            // The first yield polls the sockets, and the second runs their tasks.
            yield_now().await;
            yield_now().await;
            for (endpoint, peer) in &self.links {
                endpoint.send(*peer, frame.clone());
            }
            yield_now().await;
        });
    }
}

/// Returns the side of `local` and that of `peers`. Members dial.
fn connect_sides(local: NodeId, peers: &[NodeId]) -> Result<[Side; 2]> {
    let ca = generate_ca("benchmark")?;
    let mut trust = Trust::default();
    for &node in peers.iter().chain([&local]) {
        trust.add_ca(
            node.into(),
            &parse_certificate_chain(&ca.certificate_pem)?[0],
        )?;
    }
    let start_endpoint = |side: &Side, local| -> Result<_> {
        let identity = issue_node_certificate(&ca, local)?;
        let config = EndpointConfig {
            local,
            certificate_chain: parse_certificate_chain(&identity.certificate_pem)?,
            private_key: parse_private_key(&identity.private_key_pem)?,
            listen: Some(([127, 0, 0, 1], 0).into()),
            protocol: "benchmark/1",
            secondary_protocol: None,
            trust: trust.clone(),
            faults: Some(Faults::new(local, LINK_DELAYS)),
        };
        let (_guard, event_count) = (side.runtime.enter(), side.event_count.clone());
        let handler = move |_| _ = event_count.fetch_add(1, Relaxed);
        Ok(Endpoint::start(config, Arc::new(handler))?)
    };
    let mut sides = [Side::new()?, Side::new()?];
    let endpoint = start_endpoint(&sides[0], local)?;
    let get_address = |endpoint: &Endpoint| endpoint.local_address().unwrap().to_string();
    let mut targets = Vec::new();
    for &peer in peers {
        let peer_endpoint = start_endpoint(&sides[1], peer)?;
        match peer {
            NodeId::Member { .. } => {
                peer_endpoint.set_dial_targets(vec![(local, get_address(&endpoint))])
            }
            NodeId::Aggregator { .. } => targets.push((peer, get_address(&peer_endpoint))),
        }
        sides[0].links.push((endpoint.clone(), peer));
        sides[1].links.push((peer_endpoint, local));
    }
    endpoint.set_dial_targets(targets);
    while !peers.iter().all(|&peer| endpoint.is_connected(peer)) {
        sides.iter().for_each(|side| side.run_turn(&Bytes::new()));
    }
    sides
        .iter()
        .for_each(|side| side.event_count.store(0, Relaxed));
    Ok(sides)
}

/// Returns two connected sockets, the first of which has received `frame`.
fn connect_sockets(frame: &[u8]) -> Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let first = TcpStream::connect(listener.local_addr()?)?;
    let (mut second, _) = listener.accept()?;
    first.set_nodelay(true)?;
    second.set_nodelay(true)?;
    second.write_all(frame)?;
    Ok((first, second))
}

fn echo_frames(sockets: &[TcpStream], buffer: &mut [u8]) {
    for mut socket in sockets {
        socket.read_exact(buffer).unwrap();
        socket.write_all(buffer).unwrap();
    }
}

fn read_cpu_us() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn measure_cold_us(eviction_buffer: &mut [u8], work: impl FnOnce()) -> f64 {
    std::thread::sleep(Duration::from_millis(2));
    for byte in std::hint::black_box(eviction_buffer).iter_mut().step_by(64) {
        *byte = !*byte;
    }
    let start_us = read_cpu_us();
    work();
    read_cpu_us() - start_us
}

fn measure_node(local: NodeId, peers: &[NodeId], frame_bytes: usize) -> Result<()> {
    let (mut buffer, mut eviction_buffer) = (vec![1; frame_bytes], vec![1; EVICTION_BYTES]);
    let frame = Bytes::from(buffer.clone());
    let sides = connect_sides(local, peers)?;
    let (sockets, peer_sockets): (Vec<_>, Vec<_>) = peers
        .iter()
        .map(|_| connect_sockets(&frame))
        .collect::<Result<_>>()?;
    let mut samples = [Vec::new(), Vec::new()];
    for _ in 0..TURN_COUNT {
        samples[0].push(measure_cold_us(&mut eviction_buffer, || {
            sides[0].run_turn(&frame)
        }));
        sides[1].run_turn(&frame);
        samples[1].push(measure_cold_us(&mut eviction_buffer, || {
            echo_frames(&sockets, &mut buffer)
        }));
        echo_frames(&peer_sockets, &mut buffer);
    }
    for side in sides {
        assert!(side.event_count.load(Relaxed) >= (TURN_COUNT - 5) * peers.len());
    }
    let [link_us, socket_us] = samples.map(|mut samples| {
        samples.sort_by(f64::total_cmp);
        samples[TURN_COUNT / 2] / peers.len() as f64
    });
    println!(
        "{local}, {} links, {frame_bytes} B: {link_us:.1} us; plain sockets {socket_us:.1} us; ratio {:.2}",
        peers.len(),
        link_us / socket_us
    );
    Ok(())
}

fn main() -> Result<()> {
    let aggregators: Vec<_> = (0..3).map(create_aggregator).collect();
    let members: Vec<_> = (0..30).map(create_member).collect();
    for frame_bytes in [300, 30_000] {
        measure_node(members[0], &aggregators, frame_bytes)?;
        measure_node(aggregators[0], &members, frame_bytes)?;
    }
    Ok(())
}
