//! Changes that a member must approve before it scores under them.

use std::fmt;

use crate::{Grouping, MIN_ACTIVATED_MEMBERS, Manifest, MemberId};

/// A change that lets others learn more about a member's levels.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// A privacy parameter is lower.
    LowerSetting {
        /// The name of the field.
        field: &'static str,
        /// The approved value.
        approved: u16,
        /// The new value.
        found: u16,
    },
    /// The cohorts changed more than the changes of members and of `cohort_size` require.
    RegroupedCohorts,
    /// A name in the member's own list of holders now resolves to another organization.
    NewNamedHolder(String),
}

impl fmt::Display for Weakening {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LowerSetting {
                field,
                approved,
                found,
            } => write!(formatter, "{field} is lowered from {approved} to {found}"),
            Self::RegroupedCohorts => formatter.write_str("cohorts are regrouped"),
            Self::NewNamedHolder(name) => write!(formatter, "{name} becomes a holder"),
        }
    }
}

impl Manifest {
    /// Returns the grouping that a draft with this version's members and `cohort_size` gets after the
    /// nonempty chain `earlier`.
    pub fn derive_grouping(&self, earlier: &[&Manifest]) -> Grouping {
        self.adapt_grouping(earlier[self.find_cohort_source(earlier)])
    }

    /// Returns the index of the version whose cohorts this one continues. That is the last one,
    /// unless this version reverts a lower `cohort_size`: it then restores the former cohorts.
    pub(crate) fn find_cohort_source(&self, earlier: &[&Manifest]) -> usize {
        (earlier.iter())
            .rposition(|version| version.cohort_size >= self.cohort_size)
            .filter(|&index| earlier[index].cohort_size == self.cohort_size)
            .unwrap_or(earlier.len() - 1)
    }

    /// Returns whether newcomers join the cohorts that this version continues after the nonempty chain
    /// `earlier`, other than by an activation. A revert of `cohort_size` adds all that have joined meanwhile.
    pub fn adds_to_cohorts(&self, earlier: &[&Manifest]) -> bool {
        let source = earlier[self.find_cohort_source(earlier)];
        let min_count = MIN_ACTIVATED_MEMBERS.max(self.cohort_size.into());
        (self.list_counted_ids()).any(|member| source.get_member(member).is_none())
            || (1..min_count).contains(&self.list_activated(source).len())
    }

    fn list_lower_settings(&self, approved: &Manifest) -> Vec<Weakening> {
        let settings = [
            (
                "min_responders",
                approved.min_responders,
                self.min_responders,
            ),
            ("cohort_size", approved.cohort_size, self.cohort_size),
        ];
        (settings.into_iter())
            .filter(|(_, approved, found)| found < approved)
            .map(|(field, approved, found)| Weakening::LowerSetting {
                field,
                approved,
                found,
            })
            .collect()
    }

    /// Returns whether release 0.4.0 asked `member` to approve this version's holders, which it did
    /// only for an eligible newcomer in an unchanged list.
    pub fn has_new_holder_in_release_0_4(&self, approved: &Manifest, member: MemberId) -> bool {
        let get_list = |version: &Manifest| version.get_member(member)?.declaration.holders.clone();
        let Some(index) =
            (self.member_index(member)).filter(|_| get_list(self) == get_list(approved))
        else {
            return false;
        };
        let holders = &self.assign_holders()[index];
        (holders.table.iter().chain(&holders.key))
            .any(|&holder| approved.get_member(self.members[holder].id).is_none())
    }

    fn list_holder_names(&self, member: MemberId) -> Vec<&String> {
        let holders = self
            .get_member(member)
            .and_then(|entry| entry.declaration.holders.as_ref());
        holders.map_or_else(Vec::new, |named| {
            named.table.iter().chain(&named.key).collect()
        })
    }

    /// Lists the names in `member`'s list whose owner it cannot have meant, whether or not they are
    /// eligible as holders yet: one that joined after `approved`, and under a newly listed name also
    /// one that took it over from another organization in `earlier`.
    fn list_new_holders(
        &self,
        earlier: &[&Manifest],
        approved: &Manifest,
        member: MemberId,
    ) -> Vec<Weakening> {
        let approved_names = approved.list_holder_names(member);
        let is_new = |name: &&String| {
            self.find_member(name).is_some_and(|holder| {
                let mut owners = earlier
                    .iter()
                    .filter_map(|version| version.find_member(name));
                approved.get_member(holder.id).is_none()
                    || (!approved_names.contains(name)
                        && owners.any(|owner| owner.keys != holder.keys))
            })
        };
        (self.list_holder_names(member).into_iter())
            .filter(is_new)
            .map(|name| Weakening::NewNamedHolder(name.clone()))
            .collect()
    }
}

/// Lists each version of `chain` that `member` has not approved, and that is weaker for it than the
/// last version that is not listed. A version that reverts the change thus needs no approval.
/// `is_approved` takes an index into `chain`. A member has approved the version in which it joins.
pub fn list_unapproved_versions(
    chain: &[&Manifest],
    member: MemberId,
    is_approved: impl Fn(usize) -> bool,
) -> Vec<(u32, Vec<Weakening>)> {
    let mut unapproved = Vec::new();
    let mut last_approved: Option<&Manifest> = None;
    // By index into `chain`: whether the version's cohorts stem from a regrouping that is not approved.
    let mut is_regrouped = vec![false; chain.len()];
    for (index, &manifest) in chain.iter().enumerate() {
        if manifest.get_member(member).is_none() {
            continue;
        }
        let Some(approved) = last_approved.filter(|_| !is_approved(index)) else {
            last_approved = Some(manifest);
            continue;
        };
        let earlier = &chain[..index];
        let source = manifest.find_cohort_source(earlier);
        let grouping = manifest.get_grouping();
        let continues_from = |source: &Manifest| {
            grouping == source.get_grouping() || grouping == manifest.adapt_grouping(source)
        };
        let is_raised_from_lower =
            earlier[source].cohort_size < approved.cohort_size.min(manifest.cohort_size);
        is_regrouped[index] = !continues_from(approved)
            && (is_regrouped[source] || is_raised_from_lower || !continues_from(earlier[source]));

        let mut weakenings = manifest.list_lower_settings(approved);
        weakenings.extend(is_regrouped[index].then_some(Weakening::RegroupedCohorts));
        weakenings.extend(manifest.list_new_holders(earlier, approved, member));
        if weakenings.is_empty() {
            last_approved = Some(manifest);
        } else {
            unapproved.push((manifest.version, weakenings));
        }
    }
    unapproved
}

/// Like [`list_unapproved_versions`], for the last version of `chain` alone.
pub fn list_weakenings(
    chain: &[&Manifest],
    member: MemberId,
    is_approved: impl Fn(usize) -> bool,
) -> Vec<Weakening> {
    let latest_version = chain.last().map(|manifest| manifest.version);
    (list_unapproved_versions(chain, member, is_approved).pop())
        .filter(|(version, _)| Some(*version) == latest_version)
        .map_or_else(Vec::new, |(_, weakenings)| weakenings)
}
