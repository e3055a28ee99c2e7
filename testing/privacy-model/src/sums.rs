//! The terms of a sum, as the production cohort rule selects them.

use nilhaven_crypto::sharing::{FieldElement, Lanes};
use nilhaven_manifest::testing::generate_consortium;
use nilhaven_protocol::cohort_rule::{FRESH_LANE, HISTORY_LANE, WholeCohorts};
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

/// Lists the members whose level is in the sum that `querier_index` gets from a batch, or returns
/// `None` for a refusal. `is_fresh` says whether a member has the identifier in its fresh lane.
pub fn list_contributors(
    consortium: &Consortium,
    answered: &MemberSet,
    querier_index: usize,
    is_fresh: impl Fn(usize) -> bool,
) -> Option<Vec<usize>> {
    let cohorts = WholeCohorts::new(consortium, answered);
    let set = cohorts.select_set(querier_index)?;
    let is_added = |&member_index: &usize| {
        let mut lanes = Lanes::default();
        lanes[HISTORY_LANE] = FieldElement::ONE;
        lanes[FRESH_LANE] = FieldElement::new(is_fresh(member_index).into());
        let mut sum = [FieldElement::ZERO];
        cohorts.add_member(member_index, std::iter::once(lanes), &[set], &mut sum);
        sum == [FieldElement::ONE]
    };
    Some(answered.iter().filter(is_added).collect())
}
