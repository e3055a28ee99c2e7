//! The built-in scorers and their configuration.

use nilhaven_index::Features;
use nilhaven_scoring::{BuiltInScorer, Level, ScorerConfig};
use proptest::prelude::*;

const TODAY: u16 = 20_825;

fn parse_scorer(text: &str) -> Result<BuiltInScorer, String> {
    let config: ScorerConfig = toml::from_str(text).map_err(|error| error.to_string())?;
    BuiltInScorer::new(&config).map_err(|error| error.to_string())
}

fn compute_levels<const N: usize>(text: &str, features: [Features; N]) -> [u8; N] {
    let scorer = parse_scorer(text).unwrap();
    features.map(|features| scorer.score(&features, TODAY.into()).value())
}

#[test]
fn report_count_is_compared_with_the_thresholds() {
    let features = [1, 2, 3, 4, 9, 10, 200].map(|count| Features::from_parts(count, 1, 0, TODAY));
    assert_eq!(
        compute_levels("kind = 'report_count'\nthresholds = [2, 4, 10]", features),
        [1, 2, 2, 3, 3, 4, 4]
    );
}

#[test]
fn recency_halves_with_each_half_life() {
    let text = "kind = 'recency_decay'\nhalf_life_days = 30\nthresholds = [0.125, 0.5, 1]";
    let days = [
        TODAY + 5,
        TODAY,
        TODAY - 1,
        TODAY - 30,
        TODAY - 31,
        TODAY - 90,
        TODAY - 91,
        0,
    ];
    assert_eq!(
        compute_levels(text, days.map(|day| Features::from_parts(1, 1, 0, day))),
        [4, 4, 3, 3, 2, 2, 1, 1]
    );
}

#[test]
fn weights_of_distinct_categories_are_added() {
    let text = "kind = 'category_weights'\nthresholds = [1, 3, 4]\nweights = { mule_account = 3, other = 1 }";
    let masks = [0b10, 0b100_0000, 0b1, 0b100_0001];
    assert_eq!(
        compute_levels(
            text,
            masks.map(|mask| Features::from_parts(9, mask, 0, TODAY))
        ),
        [1, 2, 3, 4]
    );
}

#[test]
fn decimal_weights_that_add_up_to_a_threshold_reach_it() {
    let features = [Features::from_parts(2, 0b100_0001, 0, TODAY)];
    for (threshold, expected) in [(0.8, 4), (0.800_001, 3)] {
        let text = format!(
            "kind = 'category_weights'\nthresholds = [0.2, 0.5, {threshold}]\nweights = {{ mule_account = 0.7, other = 0.1 }}"
        );
        assert_eq!(compute_levels(&text, features), [expected]);
    }
}

#[test]
fn amount_is_rounded_down_to_a_power_of_ten() {
    let amounts = [
        None,
        Some(999),
        Some(1000),
        Some(99_999),
        Some(100_000),
        Some(u64::MAX),
    ];
    let features = amounts.map(|amount| Features::from_report(0, 0, amount));
    assert_eq!(
        compute_levels("kind = 'amount'\nthresholds = [1000, 50000, 1e6]", features),
        [1, 1, 2, 2, 3, 4]
    );
}

#[test]
fn invalid_configuration_names_the_key() {
    for (text, expected) in [
        (
            "kind = 'report_count'\nthresholds = [3, 2, 5]",
            "scorer.thresholds",
        ),
        (
            "kind = 'amount'\nthresholds = [1, nan, 5]",
            "scorer.thresholds",
        ),
        (
            "kind = 'amount'\nthresholds = [-1, 2, 5]",
            "scorer.thresholds",
        ),
        (
            "kind = 'amount'\nthresholds = [1, 2, 5]\nhalf_life_days = 3",
            "unknown field `half_life_days`",
        ),
        (
            "kind = 'recency_decay'\nhalf_life_days = 0\nthresholds = [0, 0, 1]",
            "scorer.half_life_days",
        ),
        (
            "kind = 'category_weights'\nweights = { mule = 1 }\nthresholds = [1, 2, 3]",
            "unknown field `mule`",
        ),
        (
            "kind = 'category_weights'\nweights = { other = -1 }\nthresholds = [1, 2, 3]",
            "scorer.weights",
        ),
        (
            "kind = 'grpc'\nurl = 'http://127.0.0.1:1'\ntimeout = 3",
            "unknown field `timeout`",
        ),
    ] {
        let error = parse_scorer(text).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn members_of_a_local_cluster_disagree() {
    let samples: Vec<_> = (0..3000_u32)
        .map(|n| {
            Some(Features::from_parts(
                1 + (n % 11) as u8,
                (n % 127 + 1) as u8,
                (n % 10) as u8,
                TODAY - (n * 7 % 701) as u16,
            ))
        })
        .collect();
    let score_samples = |member_index| {
        let config = ScorerConfig::create_for_member(member_index);
        parse_scorer(&toml::to_string(&config).unwrap())
            .unwrap()
            .score_all(&samples, TODAY.into())
    };
    let levels: Vec<_> = (0..40).map(score_samples).collect();
    for (index, first) in levels.iter().enumerate() {
        assert!(
            !levels[..index].contains(first),
            "member {index} repeats an earlier member"
        );
    }
    for pair in levels.windows(2) {
        let disagreement_count = pair[0].iter().zip(&pair[1]).filter(|(a, b)| a != b).count();
        assert!(disagreement_count > samples.len() / 3);
    }
}

proptest! {
    #[test]
    fn live_report_scores_1_to_4_and_a_miss_0(member_index in 0..1000_usize, bits in 1..=u64::MAX, today: u32) {
        let scorer = BuiltInScorer::new(&ScorerConfig::create_for_member(member_index)).unwrap();
        let features = Features::from_bits(bits).unwrap();
        let level = scorer.score(&features, today);
        prop_assert!((1..=4).contains(&level.value()));
        prop_assert_eq!(scorer.score_all(&[None, Some(features)], today), [Level::NONE, level]);
    }
}

#[test]
fn the_largest_amount_reaches_every_valid_finite_threshold() {
    let features = Features::from_report(0, 0, Some(u64::MAX));
    let get_level = |threshold: &str| {
        let scorer = parse_scorer(&format!(
            "kind = 'amount'\nthresholds = [1000, 1e6, {threshold}]"
        ));
        Some(scorer.ok()?.score(&features, TODAY.into()).value())
    };
    assert_eq!(
        ["1e14", "100000000000001", "1e15", "inf"].map(get_level),
        [Some(4), None, None, Some(3)]
    );
}
