//! Measures CPU time per frame and the accuracy of injected delays, on one thread over loopback.
//!
//! Run with `cargo run --release -p nilhaven-transport --example measure_link`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nilhaven_manifest::NodeId;
use nilhaven_transport::certificates::{
    generate_ca, issue_node_certificate, parse_certificate_chain, parse_private_key,
};
use nilhaven_transport::{Endpoint, EndpointConfig, Event, Faults, LinkDelays, Trust};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const SENDER: NodeId = NodeId::Aggregator {
    aggregator: 0,
    committee: 0,
};
const RECEIVER: NodeId = NodeId::Aggregator {
    aggregator: 1,
    committee: 0,
};
const DELAY: Duration = Duration::from_millis(5);

/// Returns the connected sender and the receiver's events.
async fn connect_pair(
    faults: Option<Faults>,
) -> Result<(Endpoint, mpsc::UnboundedReceiver<Event>)> {
    let ca = generate_ca("benchmark")?;
    let mut trust = Trust::default();
    for node in [SENDER, RECEIVER] {
        trust.add_ca(
            node.into(),
            &parse_certificate_chain(&ca.certificate_pem)?[0],
        )?;
    }
    let start_endpoint = |local, faults| -> Result<_> {
        let identity = issue_node_certificate(&ca, local)?;
        let config = EndpointConfig {
            local,
            certificate_chain: parse_certificate_chain(&identity.certificate_pem)?,
            private_key: parse_private_key(&identity.private_key_pem)?,
            listen: Some(([127, 0, 0, 1], 0).into()),
            protocol: "benchmark/1",
            trust: trust.clone(),
            faults,
        };
        let (event_sender, events) = mpsc::unbounded_channel();
        let endpoint = Endpoint::start(
            config,
            Arc::new(move |event| drop(event_sender.send(event))),
        )?;
        endpoint.set_idle_timeout(Duration::from_secs(3600));
        Ok((endpoint, events))
    };
    let (sender, mut sender_events) = start_endpoint(SENDER, faults)?;
    let (receiver, mut receiver_events) = start_endpoint(RECEIVER, None)?;
    let address = receiver.local_address().ok_or("no listen address")?;
    sender.set_dial_targets(vec![(RECEIVER, address.to_string())]);
    sender_events.recv().await;
    receiver_events.recv().await;
    Ok((sender, receiver_events))
}

fn read_cpu_us() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// Prints the mean time by which `wait` exceeds `DELAY`, from random phases of the timer's tick.
async fn print_delay_error(name: &str, mut wait: impl AsyncFnMut()) {
    let sample_count = 400;
    let mut total = Duration::ZERO;
    for _ in 0..sample_count {
        std::thread::sleep(Duration::from_micros(rand::random_range(0..1000)));
        let start = Instant::now();
        wait().await;
        total += start.elapsed();
    }
    let error_ms = ((total / sample_count).as_secs_f64() - DELAY.as_secs_f64()) * 1e3;
    println!("{name}: mean error {error_ms:+.3} ms");
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (sender, mut events) = connect_pair(None).await?;
    for (frame_bytes, burst_size, burst_count) in
        [(200, 1, 50_000), (200, 10, 20_000), (32_768, 1, 10_000)]
    {
        let frame = Bytes::from(vec![0; frame_bytes]);
        let start_us = read_cpu_us();
        for _ in 0..burst_count {
            for _ in 0..burst_size {
                assert!(sender.send(RECEIVER, frame.clone()));
            }
            for _ in 0..burst_size {
                events.recv().await;
            }
        }
        let cpu_us = (read_cpu_us() - start_us) / f64::from(burst_size * burst_count);
        println!("{frame_bytes} B, {burst_size} per write: {cpu_us:.2} us of CPU per frame");
    }

    let rtt_ms = [2e3 * DELAY.as_secs_f64(); 2];
    let faults = Faults::new(
        SENDER,
        LinkDelays {
            seed: 0,
            rtt_ms,
            jitter_ms: 0.0,
        },
    );
    let (sender, mut events) = connect_pair(Some(faults)).await?;
    print_delay_error("injected delay", async || {
        assert!(sender.send(RECEIVER, Bytes::new()));
        events.recv().await;
    })
    .await;
    print_delay_error("tokio::time::sleep", async || {
        tokio::time::sleep(DELAY).await
    })
    .await;
    Ok(())
}
