//! Assignment of members to cohorts, and the availability that results.

use crate::{Grouping, MemberId};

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

/// See [`Grouping::count_tolerated_absences`], for `cohorts` in which each is the successor of the one before.
pub fn count_tolerated_absences(cohorts: &[Vec<MemberId>], min_responders: u16) -> Option<usize> {
    let grouping = Grouping {
        cohorts: cohorts.to_vec(),
        ..Grouping::default()
    };
    grouping.count_tolerated_absences(cohorts.concat(), min_responders)
}
