//! `nilhaven cluster`: test clusters on one or several machines.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nilhaven_bench::workload::{EventPlan, HistorySpec, load_workload};
use nilhaven_cluster::{ClusterError, ClusterSpec, Hosts, LocalCluster, NodeInfo, PreparedCluster};
use nilhaven_manifest::NodeId;
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// Generous, because a node loads its whole index before it is ready.
const READY_TIMEOUT: Duration = Duration::from_secs(600);
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Run every node on this machine until SIGINT or SIGTERM.
    Up {
        #[command(flatten)]
        shape: ShapeArgs,
        /// Inject a round-trip time between each pair of organizations, drawn from this range.
        #[arg(long, value_name = "LOW..HIGH", value_parser = parse_range)]
        rtt_ms: Option<[f64; 2]>,
        /// Write every node's decrypted frames to a file, for privacy tests. This is slow.
        #[arg(long)]
        capture_frames: bool,
        #[command(flatten)]
        history: HistoryArgs,
    },
    /// Write a cluster directory whose nodes run on several machines.
    Prepare {
        #[command(flatten)]
        shape: ShapeArgs,
        /// TOML file with `member_hosts`, `aggregator_hosts` and optionally `data_root`.
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
    },
    /// Run one machine's nodes from a copy of a prepared directory until SIGINT or SIGTERM.
    Start {
        /// The cluster directory.
        #[arg(long)]
        dir: PathBuf,
        /// This machine's name in the hosts file.
        #[arg(long)]
        host: String,
        /// Run only this node of the host. May be repeated.
        #[arg(long = "node", value_name = "NAME")]
        nodes: Vec<String>,
        /// Do not run the nodes of the members that this workload has down before warm-up. Unless they have run
        /// before, their holders have no tables, and no verdict is complete.
        #[arg(long, value_name = "FILE", conflicts_with = "nodes")]
        without_down_members: Option<PathBuf>,
        #[command(flatten)]
        history: HistoryArgs,
    },
}

/// An omitted option takes the value of the cluster in `dir`, or else its default.
#[derive(clap::Args)]
pub struct ShapeArgs {
    /// Directory for keys, configurations, logs and data. A cluster that is there is reused.
    #[arg(long)]
    dir: PathBuf,
    /// Number of member organizations [default: 40].
    #[arg(long)]
    members: Option<u16>,
    /// Replicas in each member; fewer than 3 weakens durability [default: 5].
    #[arg(long)]
    nodes_per_member: Option<u8>,
    /// Number of aggregator organizations [default: 5].
    #[arg(long)]
    aggregators: Option<u8>,
    /// Number of aggregator committees [default: 1].
    #[arg(long)]
    committees: Option<u8>,
    /// Smallest responder count of a verdict [default: half of the members].
    #[arg(long)]
    min_responders: Option<u16>,
    /// Members in a cohort [default: 2].
    #[arg(long)]
    cohort_size: Option<u16>,
    /// Seconds for which a query ID can be retried [default: 3600].
    #[arg(long)]
    retention_s: Option<u32>,
    /// First of the consecutive ports, two per node [default: a free range; 9000 with --hosts].
    #[arg(long)]
    base_port: Option<u16>,
}

#[derive(clap::Args)]
pub struct HistoryArgs {
    /// Number of flagged identifiers of synthetic history to load into nodes that have no data yet.
    #[arg(long, default_value_t = 0)]
    identifiers: u64,
    /// Seed of the synthetic history.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl ShapeArgs {
    fn build_spec(&self) -> anyhow::Result<ClusterSpec> {
        let executable = std::env::current_exe()?;
        let base = ClusterSpec::load_saved(&self.dir)?.unwrap_or_else(|| {
            let default = ClusterSpec::new(&self.dir, &executable);
            let min_responders = self.members.unwrap_or(default.members).div_ceil(2);
            ClusterSpec {
                min_responders,
                ..default
            }
        });
        Ok(ClusterSpec {
            executable,
            members: self.members.unwrap_or(base.members),
            nodes_per_member: self.nodes_per_member.unwrap_or(base.nodes_per_member),
            aggregators: self.aggregators.unwrap_or(base.aggregators),
            committees: self.committees.unwrap_or(base.committees),
            min_responders: self.min_responders.unwrap_or(base.min_responders),
            cohort_size: self.cohort_size.unwrap_or(base.cohort_size),
            retention_s: self.retention_s.unwrap_or(base.retention_s),
            base_port: self.base_port,
            ..base
        })
    }
}

fn parse_range(text: &str) -> Result<[f64; 2], String> {
    let (low, high) = text.split_once("..").unwrap_or((text, text));
    match (low.parse(), high.parse()) {
        (Ok(low), Ok(high)) if 0.0 <= low && low <= high && high <= 60_000.0 => Ok([low, high]),
        _ => Err("expected LOW..HIGH with 0 <= LOW <= HIGH <= 60000, such as 10..40".into()),
    }
}

pub fn run_cluster(command: ClusterCommand) -> anyhow::Result<()> {
    match command {
        ClusterCommand::Up {
            shape,
            rtt_ms,
            capture_frames,
            history,
        } => {
            let mut spec = ClusterSpec {
                hosts: None,
                capture_frames,
                ..shape.build_spec()?
            };
            spec.link_delays.rtt_ms = rtt_ms.unwrap_or_default();
            run_all_nodes(&spec, &history)
        }
        ClusterCommand::Prepare { shape, hosts } => {
            let spec = ClusterSpec {
                hosts: Some(Hosts::load(&hosts)?),
                ..shape.build_spec()?
            };
            let cluster = nilhaven_cluster::prepare(&spec)?;
            println!(
                "Prepared {} nodes in {}. Copy it to each host and run `nilhaven cluster start` there.",
                cluster.file.iter_nodes().count(),
                cluster.spec.directory.display()
            );
            Ok(())
        }
        ClusterCommand::Start {
            dir,
            host,
            nodes,
            without_down_members,
            history,
        } => {
            let workload = without_down_members
                .map(|path| load_workload(&path, &[]))
                .transpose()?;
            let plan = workload.as_ref().map(EventPlan::new);
            let down_members =
                Vec::from_iter(plan.iter().flat_map(EventPlan::iter_initially_down_members));
            run_host_nodes(
                PreparedCluster::open(&dir)?,
                &host,
                &nodes,
                &down_members,
                &history,
            )
        }
    }
}

fn run_all_nodes(spec: &ClusterSpec, history: &HistoryArgs) -> anyhow::Result<()> {
    let start = Instant::now();
    let prepared = nilhaven_cluster::prepare(spec)?;
    load_history(&prepared, history, |_| true)?;
    let mut signals = register_signals()?;
    let cluster = prepared.start()?;
    let deadline = Instant::now() + READY_TIMEOUT;
    loop {
        match cluster.wait_until_ready(SIGNAL_CHECK_INTERVAL) {
            Ok(()) => break,
            Err(ClusterError::NotReady { .. }) if Instant::now() < deadline => {}
            Err(error) => {
                return Err(error).with_context(|| {
                    format!("the cluster is not ready after {:.0?}", start.elapsed())
                });
            }
        }
        if signals.pending().any(|signal| signal != SIGCHLD) {
            return Ok(());
        }
    }
    let prepared = cluster.get_prepared();
    println!(
        "{} nodes are ready after {:.1?}. URLs and tokens are in {}. Press Ctrl-C to stop.",
        prepared.file.iter_nodes().count(),
        start.elapsed(),
        prepared.spec.directory.join("cluster.json").display()
    );
    supervise_nodes(&cluster, &mut signals);
    Ok(())
}

fn run_host_nodes(
    prepared: PreparedCluster,
    host: &str,
    names: &[String],
    down_members: &[u16],
    history: &HistoryArgs,
) -> anyhow::Result<()> {
    ensure!(
        prepared.spec.hosts.is_some(),
        "this is a loopback cluster; run it with `nilhaven cluster up`"
    );
    for name in names {
        let node = prepared.file.find_node(name)?;
        ensure!(
            node.host == host,
            "node {name} is on host {}, not {host}",
            node.host
        );
    }
    let is_selected =
        |node: &NodeInfo| node.host == host && (names.is_empty() || names.contains(&node.name));
    let node_count = prepared
        .file
        .iter_nodes()
        .filter(|node| is_selected(node))
        .count();
    ensure!(node_count > 0, "the cluster has no node on host {host}");
    load_history(&prepared, history, is_selected)?;
    let mut signals = register_signals()?;
    let is_down = |node: &NodeInfo| matches!(node.node_id, NodeId::Member { member, .. } if down_members.contains(&member.0));
    let cluster = prepared.start_selected(|node| is_selected(node) && !is_down(node))?;
    for node in cluster.get_file().iter_nodes() {
        if let Some(pid) = node.pid {
            println!("Started {} as process {pid} at {}", node.name, node.url);
        }
    }
    supervise_nodes(&cluster, &mut signals);
    Ok(())
}

fn load_history(
    prepared: &PreparedCluster,
    args: &HistoryArgs,
    is_selected: impl Fn(&NodeInfo) -> bool,
) -> anyhow::Result<()> {
    if args.identifiers == 0 {
        return Ok(());
    }
    // The distribution of workloads/peak.toml.
    let history = HistorySpec {
        identifiers: args.identifiers,
        member_skew: 0.8,
        overlap: 0.15,
        lifetime_days: None,
    };
    nilhaven_bench::load_history(prepared, args.seed, &history, is_selected)
        .context("cannot load the synthetic history")
}

fn register_signals() -> anyhow::Result<Signals> {
    Signals::new([SIGINT, SIGTERM, SIGCHLD]).context("cannot register signal handlers")
}

/// Reaps and logs nodes that exit, until SIGINT or SIGTERM.
fn supervise_nodes(cluster: &LocalCluster, signals: &mut Signals) {
    loop {
        for (name, status) in cluster.reap_exited_nodes() {
            tracing::warn!(node = name, %status, "the node exited and is not restarted");
        }
        if signals.wait().any(|signal| signal != SIGCHLD) {
            return;
        }
    }
}
