//! The terms of a sum, as the production cohort rule selects them.

use nilhaven_crypto::sharing::FieldElement;
use nilhaven_manifest::testing::generate_consortium;
use nilhaven_protocol::cohort_rule::WholeCohorts;
use nilhaven_protocol::consortium::Consortium;
use nilhaven_protocol::member_set::MemberSet;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

/// Creates a consortium with the cohorts of a first manifest.
///
/// # Panics
/// If the parameters do not describe a valid manifest.
pub fn create_consortium(member_count: u16, cohort_size: u16, min_responders: u16) -> Consortium {
    let rng = &mut StdRng::seed_from_u64(0);
    Consortium::new(generate_consortium(member_count, 3, cohort_size, min_responders, rng).manifest)
}

/// Lists, in ascending order, the members whose level is in the sum that `querier_index` gets from a
/// batch, or returns `None` for a refusal. `live` and `covered` must be disjoint.
pub fn list_contributors(
    consortium: &Consortium,
    live: &MemberSet,
    covered: &[usize],
    querier_index: usize,
) -> Option<Vec<usize>> {
    let cohorts = WholeCohorts::new(consortium, live, covered.iter().copied());
    let set = cohorts.select_set(querier_index)?;
    let is_added = |&member_index: &usize| {
        let mut sum = [FieldElement::ZERO];
        cohorts.add_member(
            member_index,
            std::iter::once(FieldElement::ONE),
            &[set],
            &mut sum,
        );
        sum == [FieldElement::ONE]
    };
    let present: MemberSet = live.iter().chain(covered.iter().copied()).collect();
    Some(present.iter().filter(is_added).collect())
}
