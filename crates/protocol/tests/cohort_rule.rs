//! Worked examples of the cohort rule. `nilhaven-privacy-model` checks every set of small consortia.

use nilhaven_crypto::sharing::FieldElement;
use nilhaven_manifest::testing::generate_consortium;
use nilhaven_protocol::cohort_rule::{WholeCohorts, list_neighbours};
use nilhaven_protocol::consortium::Consortium;
use nilhaven_protocol::member_set::MemberSet;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

const MEMBER_COUNT: usize = 9;

/// Returns cohorts {0, 1}, {2, 3}, {4, 5} and {6, 7, 8}, with k = 5.
fn create_consortium() -> Consortium {
    let rng = &mut StdRng::seed_from_u64(0);
    Consortium::new(generate_consortium(MEMBER_COUNT as u16, 3, 2, 5, rng).manifest)
}

/// Returns one character for each member: `H` if the sum takes its history lane, `f` if it takes
/// its fresh lane, and `-` if it takes neither.
fn describe_sum(consortium: &Consortium, querier: usize, absent: &[usize]) -> Option<String> {
    let answered: MemberSet = (0..MEMBER_COUNT)
        .filter(|member| !absent.contains(member))
        .collect();
    let cohorts = WholeCohorts::new(consortium, &answered);
    let set = cohorts.select_set(querier)?;
    let mut sums = [FieldElement::default()];
    for member in answered.iter() {
        let lanes = [1, 2].map(|lane| FieldElement::new(lane << (2 * member)));
        cohorts.add_member(member, [lanes].into_iter(), &[set], &mut sums);
    }
    let describe_member =
        |member| ['-', 'H', 'f', '?'][sums[0].value() as usize >> (2 * member) & 3];
    let description: String = (0..MEMBER_COUNT).map(describe_member).collect();
    assert_eq!(description.matches('H').count(), set.responder_count);
    Some(description)
}

#[test]
fn whole_cohorts_and_the_querier_count_and_the_rest_add_their_fresh_lane() {
    let consortium = create_consortium();
    let cases: [(usize, &[usize], Option<&str>); 10] = [
        (0, &[], Some("HHHHHHHHH")),
        (0, &[4], Some("HHHH-fHHH")),
        (0, &[0], Some("-HHHHHHHH")),
        // The querier's single mate and the next cohort are one unit.
        (0, &[1], Some("H-ffHHHHH")),
        (0, &[2], Some("Hf-fHHHHH")),
        (4, &[8], Some("HHHHHfff-")),
        // Two mates are a unit by themselves.
        (6, &[0], Some("-fHHHHHHH")),
        (6, &[7], Some("HHHHHHH-f")),
        // Seven members answer. The querier decides whether five count.
        (6, &[0, 2], Some("-f-fHHHHH")),
        (0, &[2, 4], None),
    ];
    for (querier, absent, expected) in cases {
        let description = describe_sum(&consortium, querier, absent);
        assert_eq!(
            description.as_deref(),
            expected,
            "querier {querier} without {absent:?}"
        );
    }
}

#[test]
fn neighbours_are_the_mates_and_the_cohorts_that_share_a_unit() {
    let consortium = create_consortium();
    for (member, expected) in [
        (0, &[1, 2, 3][..]),
        (2, &[0, 1, 3, 4, 5]),
        (6, &[4, 5, 7, 8]),
    ] {
        let neighbours: MemberSet = list_neighbours(&consortium, member).collect();
        assert_eq!(Vec::from_iter(neighbours.iter()), expected);
    }
}
