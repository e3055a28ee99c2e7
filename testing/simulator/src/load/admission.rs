//! The loads that admission control must limit, and those that resemble an overload but must not be limited.

use nilhaven_protocol::time::{MILLISECOND, Micros};
use nilhaven_scoring::ScoringInjection;

use super::{Failure, Load, Phase, SlowLinks};
use crate::{Cores, RoundTrips};

/// Returns `base` with `phases`, each a rate and a duration in milliseconds. The last one is measured.
fn set_phases(base: &Load, phases: &[(f64, Micros)]) -> Load {
    let mut warm_up = Vec::from_iter(phases.iter().map(|&(rate, duration_ms)| Phase {
        rate,
        duration: duration_ms * MILLISECOND,
    }));
    Load {
        measured: warm_up.pop().expect("phases is not empty"),
        warm_up,
        ..base.clone()
    }
}

/// Returns an unscaled step from 50 queries/s to `rate`, of which member 0 of 10 sends 84%.
fn create_small_step(rate: f64, median_scoring_ms: f64, sigma: f64) -> Load {
    let mut load = set_phases(&Load::default(), &[(50.0, 4_000), (rate, 5_000)]);
    (load.member_count, load.member_skew) = (10, 3.0);
    load.delays.jitter = MILLISECOND;
    load.delays.scoring = ScoringInjection {
        median_ms: median_scoring_ms,
        sigma,
        ..ScoringInjection::default()
    };
    load
}

/// Lists each load with its name. `quiet` has one machine, and `noisy` separate ones.
pub(super) fn list_admission_loads(quiet: &Load, noisy: &Load) -> Vec<(&'static str, Load)> {
    let mut long_links = create_small_step(2_000.0, 3.0, 0.3);
    long_links.min_responders = Some(4);
    long_links.delays.round_trips = RoundTrips::Uniform([48 * MILLISECOND, 49 * MILLISECOND]);
    let stragglers = Load {
        min_responders: Some(2),
        failure: Failure::PauseAggregators(3, 1_700 * MILLISECOND),
        ..create_small_step(1_500.0, 60.0, 0.6)
    };
    let with_failure = |failure| Load {
        failure,
        ..set_phases(noisy, &[(8_000.0, 2_000), (8_000.0, 2_000)])
    };
    let with_longer_route =
        |links, delay_ms| with_failure(Failure::DelayRoundTrips(links, delay_ms * MILLISECOND));
    let cached = Load {
        has_cached_tokens: true,
        ..set_phases(noisy, &[(200_000.0, 2_500)])
    };
    let mut few_cores = set_phases(quiet, &[(11_000.0, 3_000)]);
    few_cores.hardware.cores = Cores::Shared(4);
    vec![
        ("slow-by-design", long_links),
        ("stragglers", stragglers),
        ("longer-route", with_longer_route(SlowLinks::Member, 40)),
        ("longer-links", with_longer_route(SlowLinks::All, 20)),
        (
            "step",
            set_phases(noisy, &[(3_000.0, 2_500), (50_000.0, 1_500)]),
        ),
        (
            "recovery",
            set_phases(noisy, &[(110_000.0, 1_500), (40_000.0, 1_600)]),
        ),
        ("overload-cached", cached),
        ("overload-four-cores", few_cores),
    ]
}
