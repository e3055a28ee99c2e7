//! Assignment of members to cohorts, and the availability that results.

use crate::MemberId;

/// Partitions `members` into cohorts of `cohort_size`, changing `previous` as little as possible.
///
/// A party that queries before and after a cohort changes can subtract the two sums, so a cohort
/// that still has `cohort_size` members is kept. New members and the remains of smaller cohorts
/// form new cohorts. Those left over join the largest cohort (the last of them on a tie), which
/// splits once it can fill two. Pass an empty `previous` for the first assignment.
pub fn assign_cohorts(
    previous: &[Vec<MemberId>],
    members: &[MemberId],
    cohort_size: u16,
) -> Vec<Vec<MemberId>> {
    let size = usize::from(cohort_size.max(1));
    let mut cohorts: Vec<Vec<MemberId>> = previous.to_vec();
    for cohort in &mut cohorts {
        cohort.retain(|member| members.contains(member));
    }

    let mut unassigned: Vec<MemberId> = members.to_vec();
    unassigned.retain(|member| !cohorts.iter().any(|cohort| cohort.contains(member)));
    // Filling a cohort at its own index keeps every other cohort's cyclic successor.
    for index in (0..cohorts.len()).rev() {
        let missing_count = size.saturating_sub(cohorts[index].len());
        if missing_count <= unassigned.len() {
            cohorts[index].extend(unassigned.drain(..missing_count));
        } else {
            unassigned.splice(..0, cohorts.remove(index));
        }
    }

    let mut chunks = unassigned.chunks_exact(size);
    cohorts.extend(chunks.by_ref().map(<[_]>::to_vec));
    match cohorts.iter_mut().max_by_key(|cohort| cohort.len()) {
        Some(largest) => largest.extend(chunks.remainder()),
        None => cohorts.push(chunks.remainder().to_vec()),
    }

    let mut result = Vec::with_capacity(cohorts.len());
    for mut cohort in cohorts {
        while cohort.len() >= 2 * size {
            result.push(cohort.drain(..size).collect());
        }
        result.push(cohort);
    }
    result
}

/// Returns how many members, whichever they are, may be absent while every querier still gets
/// `min_responders` responders, or `None` if `min_responders` exceeds the member count.
///
/// An absent member excludes its whole cohort, except the querier, which counts by itself. A
/// querier's only mate is counted or excluded together with the cyclic successor of its cohort.
pub fn count_tolerated_absences(cohorts: &[Vec<MemberId>], min_responders: u16) -> Option<usize> {
    let sizes: Vec<usize> = cohorts.iter().map(Vec::len).collect();
    let member_count: usize = sizes.iter().sum();
    let spare_count = member_count.checked_sub(usize::from(min_responders))?;
    let count_for_querier = |querier_cohort: usize| {
        let mut units = sizes.clone();
        if sizes[querier_cohort] == 2 && sizes.len() > 1 {
            let successor = (querier_cohort + 1) % sizes.len();
            units[querier_cohort] += std::mem::take(&mut units[successor]);
        }
        units[querier_cohort] = units[querier_cohort].saturating_sub(1);
        units.push(1);
        // The worst case places each absence in the largest unit that is still counted.
        units.sort_unstable_by(|left, right| right.cmp(left));
        let mut excluded_count = 0;
        let affordable = units.iter().take_while(|&&unit| {
            excluded_count += unit;
            unit > 0 && excluded_count <= spare_count
        });
        affordable.count()
    };
    (0..sizes.len()).map(count_for_querier).min()
}

/// Partitions the members other than `querier` into the units that count in its sums whole or not at all.
pub(crate) fn list_units(cohorts: &[Vec<MemberId>], querier: MemberId) -> Vec<Vec<MemberId>> {
    let mut units = cohorts.to_vec();
    if let Some(own) = cohorts.iter().position(|cohort| cohort.contains(&querier)) {
        units[own].retain(|&member| member != querier);
        if units[own].len() == 1 {
            let successor = std::mem::take(&mut units[(own + 1) % cohorts.len()]);
            units[own].extend(successor);
        }
    }
    units.retain(|unit| !unit.is_empty());
    units
}
