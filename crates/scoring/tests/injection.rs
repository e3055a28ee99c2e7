//! The injected delay and stall model.

use nilhaven_scoring::{DelaySampler, ScoringInjection};

fn create_injection(member: u16, node: u8) -> ScoringInjection {
    ScoringInjection {
        seed: 1,
        member,
        node,
        stall_ms: [50.0, 800.0],
        ..ScoringInjection::default()
    }
}

/// Samples the wait at 200,000 instants over three hours.
fn sample_waits(injection: &ScoringInjection) -> Vec<f64> {
    (0..200_000)
        .map(|step| injection.compute_stall_wait_ms(1e9 + f64::from(step) * 53.7))
        .collect()
}

fn count_fraction(flags: impl ExactSizeIterator<Item = bool>) -> f64 {
    let total = flags.len();
    flags.filter(|flag| *flag).count() as f64 / total as f64
}

#[test]
fn stalled_fraction_and_lengths_match_the_parameters() {
    for fraction in [0.0, 0.02, 0.5, 1.0] {
        let waits = sample_waits(&ScoringInjection {
            node_stall_fraction: fraction,
            ..create_injection(3, 1)
        });
        let actual = count_fraction(waits.iter().map(|wait| *wait > 0.0));
        assert!(
            (actual - fraction).abs() <= fraction * 0.02,
            "{actual} instead of {fraction}"
        );
        assert!(waits.iter().all(|wait| *wait <= 800.0));
        // For lengths L uniform in [50, 800], a stalled request waits E[L^2] / 2E[L] = 267.6 ms.
        let mean_ms = waits.iter().sum::<f64>() / waits.len() as f64;
        assert!(
            (mean_ms - 267.6 * fraction).abs() <= 10.0 * fraction,
            "{mean_ms}"
        );
    }
}

#[test]
fn only_nodes_of_one_member_and_seed_stall_together() {
    let sample_member = |seed, member, node| {
        sample_waits(&ScoringInjection {
            seed,
            member_stall_fraction: 0.2,
            ..create_injection(member, node)
        })
    };
    let sample_node = |node| {
        sample_waits(&ScoringInjection {
            node_stall_fraction: 0.2,
            ..create_injection(0, node)
        })
    };
    assert!(sample_member(1, 0, 0) == sample_member(1, 0, 2));
    for (first, second) in [
        (sample_member(1, 0, 0), sample_member(1, 1, 0)),
        (sample_member(1, 0, 0), sample_member(2, 0, 0)),
        (sample_member(1, 0, 0), sample_node(0)),
        (sample_node(0), sample_node(1)),
    ] {
        let overlap = count_fraction(first.iter().zip(&second).map(|(a, b)| *a > 0.0 && *b > 0.0));
        assert!((overlap - 0.04).abs() < 0.006, "{overlap}");
    }
}

#[test]
fn delays_are_log_normal() {
    let injection = ScoringInjection {
        median_ms: 300.0,
        sigma: 0.7,
        ..create_injection(0, 0)
    };
    let sampler = DelaySampler::new(injection).unwrap();
    let mut delays_ms: Vec<_> = (0..10_000)
        .map(|_| sampler.sample_delay().as_millis())
        .collect();
    delays_ms.sort_unstable();
    // The 84.1st percentile is one sigma above the median: 300 * e^0.7 = 604.
    assert!((290..310).contains(&delays_ms[5000]) && (580..630).contains(&delays_ms[8413]));
}

#[test]
fn invalid_parameters_name_the_key() {
    let valid = create_injection(0, 0);
    for (injection, key) in [
        (
            ScoringInjection {
                median_ms: f64::NAN,
                ..valid.clone()
            },
            "scoring.median_ms",
        ),
        (
            ScoringInjection {
                sigma: -1.0,
                ..valid.clone()
            },
            "scoring.sigma",
        ),
        (
            ScoringInjection {
                node_stall_fraction: 1.5,
                ..valid.clone()
            },
            "scoring.node_stall_fraction",
        ),
        (
            ScoringInjection {
                stall_ms: [9.0, 1.0],
                ..valid.clone()
            },
            "scoring.stall_ms",
        ),
    ] {
        assert_eq!(DelaySampler::new(injection).err().unwrap().key, key);
    }
}
