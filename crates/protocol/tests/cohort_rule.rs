//! Worked examples of the cohort rule. `nilhaven-privacy-model` checks every set of small consortia.

use nilhaven_crypto::sharing::FieldElement;
use nilhaven_manifest::testing::generate_consortium;
use nilhaven_protocol::cohort_rule::WholeCohorts;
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

/// Takes one character for each member: `L` if it is live, `c` if it is covered, and `-` if it is missing.
/// Returns the same with `-` for each member that the sum leaves out.
fn describe_sum(consortium: &Consortium, querier: usize, states: &str) -> Option<String> {
    let list_members = |state| states.match_indices(state).map(|(member, _)| member);
    let cohorts = WholeCohorts::new(
        consortium,
        &MemberSet::from_iter(list_members('L')),
        list_members('c'),
    );
    let set = cohorts.select_set(querier)?;
    let mut sums = [FieldElement::ZERO];
    for member in list_members('L').chain(list_members('c')) {
        cohorts.add_member(
            member,
            [FieldElement::new(1 << member)].into_iter(),
            &[set],
            &mut sums,
        );
    }
    let describe_member =
        |(member, state): (usize, char)| ['-', state][sums[0].value() as usize >> member & 1];
    let description: String = states.char_indices().map(describe_member).collect();
    assert_eq!(
        description.matches('L').count(),
        usize::from(set.counts.live)
    );
    assert_eq!(sums[0].value().count_ones(), u32::from(set.counts.counted));
    Some(description)
}

#[test]
fn whole_cohorts_and_the_querier_count() {
    let consortium = create_consortium();
    for (querier, states, expected) in [
        (0, "LLLLLLLLL", Some("LLLLLLLLL")),
        (0, "LLLL-LLLL", Some("LLLL--LLL")),
        (0, "-LLLLLLLL", Some("-LLLLLLLL")),
        // The querier's single mate and the next cohort are one unit.
        (0, "L-LLLLLLL", Some("L---LLLLL")),
        (0, "LL-LLLLLL", Some("L---LLLLL")),
        (4, "LLLLLLLL-", Some("LLLLL----")),
        // Two mates are a unit by themselves.
        (6, "-LLLLLLLL", Some("--LLLLLLL")),
        (6, "LLLLLLL-L", Some("LLLLLLL--")),
        // Seven members answer. The querier decides whether five count.
        (6, "-L-LLLLLL", Some("----LLLLL")),
        (0, "LL-L-LLLL", None),
        // A covered member completes its cohort, and is left out with it.
        (0, "LcLcLcLLc", Some("LcLcLcLLc")),
        (0, "LLLL-cLLL", Some("LLLL--LLL")),
        (0, "c-LLLLLLL", Some("c---LLLLL")),
        // It does not count towards k.
        (0, "LcLcLcLcc", None),
        (0, "c-LLLLLLc", None),
    ] {
        assert_eq!(
            describe_sum(&consortium, querier, states).as_deref(),
            expected,
            "querier {querier} with {states}"
        );
    }
}
