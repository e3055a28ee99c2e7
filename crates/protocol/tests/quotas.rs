//! Per-member rate limits.

use nilhaven_crypto::oprf::Element;
use nilhaven_manifest::testing::generate_consortium;
use nilhaven_manifest::{CANARIES_PER_DAY, HomeAssignment, MemberId};
use nilhaven_protocol::aggregator::{Quotas, Resource, Usage};
use nilhaven_protocol::consortium::Consortium;
use nilhaven_protocol::message::{Allowance, Evaluate};
use nilhaven_protocol::time::{MILLISECOND, SECOND};
use rand::SeedableRng as _;
use rand::rngs::StdRng;

const MEMBER: MemberId = MemberId(0);

/// Gives each of two members 100 queries/s, 1,000 evaluations/s and no import allowance.
fn create_consortium(committee_count: u8) -> Consortium {
    let mut manifest = generate_consortium(2, 3, 1, 2, &mut StdRng::seed_from_u64(0)).manifest;
    for member in &mut manifest.members {
        member.quotas = nilhaven_manifest::Quotas {
            queries_per_s: 100,
            oprf_per_s: 1000,
            import_per_s: 0,
        };
    }
    for aggregator in &mut manifest.aggregators {
        aggregator
            .addresses
            .resize(committee_count.into(), "localhost:1".to_owned());
    }
    manifest.routing[0].committee_count = committee_count;
    Consortium::new(manifest)
}

fn create_request(allowance: Allowance, element_count: usize, is_bulk: bool) -> Evaluate {
    Evaluate {
        request_id: 0,
        roster: 1,
        allowance,
        is_bulk,
        expires_at: 0,
        elements: vec![Element::default(); element_count],
    }
}

fn count_grants(
    quotas: &mut Quotas,
    consortium: &Consortium,
    times: impl Iterator<Item = u64>,
) -> usize {
    times
        .filter(|&now| quotas.try_charge_query(consortium, MEMBER, false, now))
        .count()
}

#[test]
fn a_burst_is_one_second_of_the_rate_however_long_the_member_was_idle() {
    let (consortium, mut quotas) = (create_consortium(1), Quotas::default());
    for now in [0, 100 * SECOND] {
        assert_eq!(
            count_grants(&mut quotas, &consortium, std::iter::repeat_n(now, 500)),
            100
        );
    }
}

#[test]
fn batches_that_exhaust_the_rate_leave_room_for_queries() {
    let (consortium, mut quotas) = (create_consortium(1), Quotas::default());
    let mut try_charge = |count, is_bulk| {
        let request = create_request(Allowance::Live, count, is_bulk);
        quotas.try_charge_evaluation(&consortium, MEMBER, &request, 0)
    };
    assert_eq!((0..10).filter(|_| try_charge(250, true)).count(), 2);
    assert_eq!((0..1000).filter(|_| try_charge(2, false)).count(), 250);
}

#[test]
fn background_queries_that_exhaust_their_quota_leave_the_live_one_whole() {
    let (consortium, mut quotas) = (create_consortium(1), Quotas::default());
    for (allowance, is_background) in [(Allowance::Background, true), (Allowance::Live, false)] {
        let request = create_request(allowance, 10, false);
        let evaluations =
            (0..500).filter(|_| quotas.try_charge_evaluation(&consortium, MEMBER, &request, 0));
        assert_eq!(evaluations.count(), 100, "{allowance:?}");
        let queries =
            (0..500).filter(|_| quotas.try_charge_query(&consortium, MEMBER, is_background, 0));
        assert_eq!(queries.count(), 100, "{allowance:?}");
    }
}

#[test]
fn each_committee_grants_its_share_of_the_rate() {
    for (committee_count, expected) in [(1, 1100), (4, 275)] {
        let times = (0..10_000).map(|time_ms| time_ms * MILLISECOND);
        assert_eq!(
            count_grants(
                &mut Quotas::default(),
                &create_consortium(committee_count),
                times
            ),
            expected
        );
    }
}

#[test]
fn an_added_committee_takes_its_share_of_the_rate_only_from_its_start() {
    let mut manifest = create_consortium(2).manifest;
    let mut added = manifest.routing[0];
    (added.from_ms, manifest.routing[0].committee_count) = (5_000, 1);
    manifest.routing.push(added);
    let consortium = Consortium::new(manifest);
    for (unix_ms, expected) in [(4_999, 100), (5_000, 50)] {
        let mut quotas = Quotas::default();
        quotas.unix_ms = unix_ms;
        let times = std::iter::repeat_n(0, 500);
        assert_eq!(count_grants(&mut quotas, &consortium, times), expected);
    }
}

#[test]
fn a_committee_has_a_share_of_the_oprf_rate_only_once_it_is_routed() {
    let mut manifest = create_consortium(2).manifest;
    for (routed_count, expected) in [(1, [1000, 0, 1000, 4]), (2, [500; 4])] {
        manifest.routing[0].committee_count = routed_count;
        let consortium = Consortium::new(manifest.clone());
        let count_elements = |(committee, element_count)| {
            let (mut quotas, request) = (
                Quotas::new(committee),
                create_request(Allowance::Live, element_count, false),
            );
            let grants = (0..2000)
                .filter(|_| quotas.try_charge_evaluation(&consortium, MEMBER, &request, 0));
            element_count * grants.count()
        };
        assert_eq!(
            [(0, 10), (1, 10), (0, 1), (1, 1)].map(count_elements),
            expected
        );
    }
}

/// Has four committees. The home of [`MEMBER`] is 1, 1, 1 and 2, and from 5 s on only 3.
fn create_consortium_with_homes(import_per_s: u32) -> Consortium {
    let mut manifest = create_consortium(4).manifest;
    let mut added = manifest.routing[0];
    (added.from_ms, manifest.routing[0].committee_count) = (5_000, 3);
    manifest.routing.push(added);
    let homes =
        [(0, vec![1, 1, 1, 2]), (5_000, vec![3])].map(|(from_ms, committees)| HomeAssignment {
            from_ms,
            committees,
        });
    manifest.homes.insert(MEMBER, homes.into());
    manifest.members[0].quotas.import_per_s = import_per_s;
    manifest.members[0].declaration.identifiers_per_day = Some(10_000_000);
    manifest.members[0].declaration.import_identifiers = Some(2_000_000);
    Consortium::new(manifest)
}

/// Returns the elements that each committee grants of 4,000 requests, which are `interval` apart.
fn count_granted_elements(
    consortium: &Consortium,
    unix_ms: u64,
    request: &Evaluate,
    interval: u64,
) -> [usize; 4] {
    [0, 1, 2, 3].map(|committee| {
        let mut quotas = Quotas::new(committee);
        quotas.unix_ms = unix_ms;
        let grants = (0..4000).filter(|index| {
            quotas.try_charge_evaluation(consortium, MEMBER, request, index * interval)
        });
        request.elements.len() * grants.count()
    })
}

#[test]
fn the_committees_of_a_home_share_the_whole_rate_and_others_grant_only_canaries() {
    let consortium = create_consortium_with_homes(0);
    for (unix_ms, allowance, element_count, expected) in [
        (4_999, Allowance::Live, 10, [0, 750, 250, 0]),
        (4_999, Allowance::Background, 10, [0, 750, 250, 0]),
        (5_000, Allowance::Live, 10, [0, 0, 0, 1000]),
        (5_000, Allowance::Live, 1, [4, 4, 4, 1000]),
    ] {
        let request = create_request(allowance, element_count, false);
        let counts = count_granted_elements(&consortium, unix_ms, &request, 0);
        // The last request of a burst may exceed it.
        let is_close = |(count, expected)| (expected..=expected * 102 / 100).contains(&count);
        assert!(counts.into_iter().zip(expected).all(is_close), "{counts:?}");
    }
    let mut quotas = Quotas::new(2);
    let times = std::iter::repeat_n(0, 500);
    assert_eq!(count_grants(&mut quotas, &consortium, times), 25);
}

#[test]
fn a_former_home_still_serves_retries() {
    let mut quotas = Quotas::new(1);
    quotas.unix_ms = 5_000;
    let (consortium, times) = (create_consortium_with_homes(0), std::iter::repeat_n(0, 500));
    assert_eq!(count_grants(&mut quotas, &consortium, times), 25);
}

#[test]
fn homes_change_no_total_budget_and_a_fallback_spends_that_of_imports() {
    let mut manifest = create_consortium_with_homes(u32::MAX).manifest;
    manifest.members[0].quotas.oprf_per_s = u32::MAX;
    let consortium = Consortium::new(manifest);
    let count_millions = |allowance| {
        let request = create_request(allowance, 10_000, false);
        let counts = count_granted_elements(&consortium, 0, &request, MILLISECOND);
        counts.map(|count| count as f64 / 1e6)
    };
    assert_eq!(count_millions(Allowance::Import), [1.0; 4]);
    let [fallback, first, second, _] = count_millions(Allowance::Live);
    let expected = 20.0 + 4.0 * CANARIES_PER_DAY as f64 / 1e6;
    assert!((first + second - expected).abs() < 0.02, "{first} {second}");
    assert_eq!(fallback, 1.0);
}

#[test]
fn accounts_are_separate_and_a_large_request_is_paid_off_over_time() {
    let (consortium, mut quotas) = (create_consortium(1), Quotas::default());
    for (member, resource, unit_count, now, is_granted) in [
        (MEMBER, Resource::Oprf, 3000, 0, true),
        (MEMBER, Resource::Queries, 1, 0, true),
        (MemberId(1), Resource::Oprf, 1, 0, true),
        (MemberId(2), Resource::Oprf, 1, 0, false),
        (MEMBER, Resource::Import, 1, 0, false),
        (MEMBER, Resource::Oprf, 1, 2 * SECOND, false),
        (MEMBER, Resource::Oprf, 1, 2 * SECOND + 1, true),
    ] {
        let mut try_evaluate = |allowance| {
            let request = create_request(allowance, unit_count, false);
            quotas.try_charge_evaluation(&consortium, member, &request, now)
        };
        let result = match resource {
            Resource::Oprf => try_evaluate(Allowance::Live),
            Resource::Import => try_evaluate(Allowance::Import),
            _ => quotas.try_charge_query(&consortium, member, false, now),
        };
        assert_eq!(result, is_granted, "{member:?} {resource:?} at {now}");
    }
}

#[test]
fn usage_is_reported_once_and_the_total_is_kept() {
    let (consortium, mut quotas) = (create_consortium(1), Quotas::default());
    count_grants(&mut quotas, &consortium, std::iter::repeat_n(0, 130));
    let usage = Usage {
        granted: 100,
        refused: 30,
    };
    assert_eq!(quotas.take_usage(), [(MEMBER, Resource::Queries, usage)]);
    assert_eq!(quotas.take_usage(), []);
    assert_eq!(quotas.get_granted_count(MEMBER, Resource::Queries), 100);
}
