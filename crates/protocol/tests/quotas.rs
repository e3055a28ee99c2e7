//! Per-member rate limits.

use nilhaven_crypto::oprf::Element;
use nilhaven_manifest::MemberId;
use nilhaven_manifest::testing::generate_consortium;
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
