//! The loads by which a change to the query path's timing is judged.

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::time::{MILLISECOND, SECOND};

use super::admission::list_admission_loads;
use super::committees::list_committee_loads;
use super::geography::{EUROPE, UNITED_STATES};
use super::national::list_national_loads;
use super::{Failure, Load, PausedFractions, Pauses, Phase};
use crate::{Cores, Hardware, RoundTrips};

/// The consortium's peak with a burst on one identifier, in queries per second.
const PEAK_RATE: f64 = 17_000.0;
/// The highest rate that one committee on separate machines is to serve in full.
const HIGH_RATE: f64 = 45_000.0;
/// About twice the rate at which such a committee saturates.
const OVERLOAD_RATE: f64 = 110_000.0;
/// About the rate at which the step thread of a gateway of median speed saturates.
const GATEWAY_CAPACITY: f64 = 12_000.0;

/// Lists each load with its name. A simulated query stands for `scale` real ones.
pub fn list_named_loads(scale: f64) -> Vec<(&'static str, Load)> {
    let mut quiet = Load {
        member_skew: 0.8,
        hardware: Hardware {
            scale,
            ..Hardware::ONE_MACHINE
        },
        ..Load::default().with_rate(PEAK_RATE)
    };
    quiet.measured.duration = 2 * SECOND;
    let mut noisy = Load {
        hardware: Hardware {
            scale,
            ..Hardware::SEPARATE_MACHINES
        },
        pauses: Some(Pauses {
            aggregator_rate: 0.1,
            member_rate: 0.02,
            durations: [10 * MILLISECOND, 30 * MILLISECOND],
        }),
        ..quiet.clone()
    };
    (noisy.delays.round_trips, noisy.delays.jitter) = (RoundTrips::Sites, 0);
    quiet.absent_member_count = 2;

    let short_pauses = Load {
        pauses: Some(Pauses {
            aggregator_rate: 0.2,
            member_rate: 0.0,
            durations: [20 * MILLISECOND, 60 * MILLISECOND],
        }),
        ..quiet.clone()
    };
    let noisy_pauses = Load {
        pauses: short_pauses.pauses,
        ..noisy.clone()
    };
    let maintenance = Load {
        absent_member_count: 10,
        slow_member_count: 2,
        ..quiet.clone().with_rate(12_000.0)
    };
    let mut wide = quiet.clone().with_rate(12_000.0);
    wide.delays.round_trips = RoundTrips::Uniform([30 * MILLISECOND, 60 * MILLISECOND]);
    let mut seven_aggregators = Load {
        member_count: 60,
        aggregator_count: 7,
        ..wide.clone()
    };
    seven_aggregators.delays.round_trips =
        RoundTrips::Uniform([20 * MILLISECOND, 60 * MILLISECOND]);
    let mut lossy = noisy.clone();
    lossy.delays.loss_probability = 0.001;
    let with_failure = |failure| {
        let mut load = Load {
            failure,
            fails_busiest: true,
            ..noisy.clone()
        };
        load.measured.duration = 1_200 * MILLISECOND;
        load
    };
    let mut quiet_isolated = Load {
        failure: Failure::IsolateAggregators(1),
        fails_busiest: true,
        ..quiet.clone()
    };
    quiet_isolated.measured.duration = 600 * MILLISECOND;
    let mut burst = with_failure(Failure::None);
    burst.warm_up = [(PEAK_RATE, 500), (OVERLOAD_RATE, 700), (PEAK_RATE, 500)]
        .map(|(rate, duration_ms)| Phase {
            rate,
            duration: duration_ms * MILLISECOND,
        })
        .into();
    let mut overload = noisy.clone().with_rate(OVERLOAD_RATE);
    overload.warm_up.clear();
    overload.measured.duration = 3 * SECOND;
    let retries = Load {
        retry_count: 3,
        ..overload.clone()
    };
    let one_machine = Load {
        warm_up: Vec::new(),
        ..quiet.clone().with_rate(OVERLOAD_RATE)
    };
    let mut gateway = Load {
        has_one_gateway: true,
        ..noisy.clone().with_rate(8.0 * GATEWAY_CAPACITY)
    };
    gateway.warm_up.clear();
    gateway.measured.duration = 2 * SECOND;
    gateway.hardware.cores = Cores::Separate {
        aggregator_count: 8,
        member_count: 8,
    };
    gateway.hardware.has_large_gateways = true;
    let with_members = |base: &Load, member_count: u16, rate| {
        let mut load = Load {
            member_count,
            nodes_per_member: 1,
            absent_member_count: usize::from(member_count) / 20,
            ..base.clone().with_rate(rate)
        };
        // Slots start within a second.
        load.warm_up[0].duration = 2 * SECOND;
        // A member's only node stalls as often as a whole member does.
        load.delays.scoring.node_stall_fraction = 0.0;
        load
    };
    let with_paused_nodes = |rate, common, nodes: &[NodeId], fraction| Load {
        paused_fractions: PausedFractions {
            common,
            by_node: nodes.iter().map(|&node| (node, fraction)).collect(),
        },
        ..quiet.clone().with_rate(rate)
    };
    let aggregators = [0, 1, 2, 3, 4].map(|aggregator| NodeId::Aggregator {
        aggregator,
        committee: 0,
    });
    let uplink_nodes = [0, 3].map(|member| NodeId::Member {
        member: MemberId(member),
        node: 0,
    });
    let admission_loads = list_admission_loads(&quiet, &noisy);
    let mut loads = vec![
        (
            "slow-aggregators",
            with_paused_nodes(12_000.0, 0.0, &aggregators, 0.25),
        ),
        (
            "slow-coordinator",
            with_paused_nodes(PEAK_RATE, 0.0, &aggregators[..1], 0.55),
        ),
        ("slow-nodes", with_paused_nodes(12_000.0, 0.15, &[], 0.0)),
        (
            "slow-uplinks",
            with_paused_nodes(PEAK_RATE, 0.0, &uplink_nodes, 0.55),
        ),
        ("200-members", with_members(&quiet, 200, 12_000.0)),
        ("400-members", with_members(&quiet, 400, 2_000.0)),
        ("noisy-400-members", with_members(&noisy, 400, 2_000.0)),
        ("noisy-1000-members", with_members(&noisy, 1_000, 2_000.0)),
        ("quiet", quiet),
        (
            "isolated-in-quiet-us",
            quiet_isolated.clone().with_sites(&UNITED_STATES),
        ),
        ("isolated-in-quiet-region", quiet_isolated),
        ("short-pauses", short_pauses),
        ("maintenance", maintenance),
        ("wide", wide),
        ("seven-aggregators", seven_aggregators),
        ("europe", noisy.clone().with_sites(&EUROPE)),
        ("us", noisy.clone().with_sites(&UNITED_STATES)),
        (
            "europe-isolated",
            with_failure(Failure::IsolateAggregators(1)).with_sites(&EUROPE),
        ),
        (
            "us-isolated",
            with_failure(Failure::IsolateAggregators(1)).with_sites(&UNITED_STATES),
        ),
        ("noisy", noisy.clone()),
        ("pauses-of-noisy", noisy_pauses),
        ("near-capacity", noisy.clone().with_rate(HIGH_RATE)),
        ("packet-loss", lossy),
        (
            "coordinator-isolated",
            with_failure(Failure::IsolateAggregators(1)),
        ),
        (
            "coordinator-killed",
            with_failure(Failure::KillAggregators(1)),
        ),
        ("node-0-paused", with_failure(Failure::PauseGateways(10))),
        ("node-0-killed", with_failure(Failure::KillGateways(10))),
        (
            "slow-disks",
            with_failure(Failure::SlowDisks(120 * MILLISECOND)),
        ),
        ("after-burst", burst),
        ("overload", overload),
        ("overload-retries", retries),
        ("overload-one-machine", one_machine),
        ("gateway-overload", gateway),
    ];
    loads.extend(admission_loads);
    loads.extend(list_national_loads(scale));
    let find_load = |name| loads.iter().find(|load| load.0 == name).map(|load| &load.1);
    let [national, us] = ["national", "us"].map(|name| find_load(name).expect("it is listed"));
    loads.extend(list_committee_loads(national, us));
    loads
}
