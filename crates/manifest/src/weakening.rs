//! Changes that a member must approve before it scores under them.

use std::fmt;

use crate::{Manifest, MemberId, cohorts::assign_cohorts};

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
    /// Lists how this version is weaker for `member` than the earlier version `approved`.
    pub fn list_weakenings(&self, approved: &Manifest, member: MemberId) -> Vec<Weakening> {
        let settings = [
            (
                "min_responders",
                approved.min_responders,
                self.min_responders,
            ),
            ("cohort_size", approved.cohort_size, self.cohort_size),
        ];
        let mut weakenings: Vec<_> = (settings.into_iter())
            .filter(|(_, approved, found)| found < approved)
            .map(|(field, approved, found)| Weakening::LowerSetting {
                field,
                approved,
                found,
            })
            .collect();
        let members: Vec<_> = self.members.iter().map(|entry| entry.id).collect();
        if self.cohorts != approved.cohorts
            && self.cohorts != assign_cohorts(&approved.cohorts, &members, self.cohort_size)
        {
            weakenings.push(Weakening::RegroupedCohorts);
        }
        if let Some((index, approved_entry)) =
            self.member_index(member).zip(approved.get_member(member))
            && approved_entry.declaration.holders.is_some()
            && approved_entry.declaration.holders == self.members[index].declaration.holders
        {
            let holders = &self.assign_holders()[index];
            let entries = holders
                .table
                .iter()
                .chain(&holders.key)
                .map(|&holder| &self.members[holder]);
            let newcomers = entries.filter(|entry| approved.get_member(entry.id).is_none());
            weakenings.extend(newcomers.map(|entry| Weakening::NewNamedHolder(entry.name.clone())));
        }
        weakenings
    }
}
