//! The edits that turn one manifest version into the draft of the next.

use nilhaven_manifest::{
    AggregatorEntry, Manifest, MemberEntry, Quotas, Role, RoutingEntry, Terms,
};

use crate::{Exchange, SetupError, exchange::check_enrolment, refresh::read_refreshed_keys};

/// The differences of a draft from the previous version, or from the defaults for a genesis.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ManifestChanges {
    /// Names of enrolled members to add, in the order of their new IDs. For a genesis, an empty
    /// list means every enrolled member.
    pub add_members: Vec<String>,
    /// Names of enrolled members to add as staged, after `add_members`.
    pub stage_members: Vec<String>,
    /// Names of staged members that start to count.
    pub activate_members: Vec<String>,
    /// Names of members to remove.
    pub remove_members: Vec<String>,
    /// Names of organizations whose revised enrolment is taken from the exchange.
    pub update_enrolments: Vec<String>,
    /// Names of members that must contribute new mask seeds.
    pub rotate_seeds: Vec<String>,
    /// Requires a new sealing key. Adding, staging or removing a member implies it.
    pub rotate_sealing_key: bool,
    /// Lists the key shares of the refresh in the exchange.
    pub refresh_shares: bool,
    /// The names of an aggregator and of the enrolled organization that takes its index. It implies
    /// `refresh_shares`, and new mask seeds from every member.
    pub replace_aggregator: Option<(String, String)>,
    /// Sets [`Manifest::authenticates_sums`].
    pub authenticate_sums: bool,
    /// A new k.
    pub min_responders: Option<u16>,
    /// A new cohort size.
    pub cohort_size: Option<u16>,
    /// A new score threshold of the policy.
    pub known_fraud_score_sum: Option<u32>,
    /// A new flagger threshold of the policy.
    pub known_fraud_flagged_by: Option<u32>,
    /// A new [`Manifest::max_report_age_days`].
    pub max_report_age_days: Option<Option<u32>>,
    /// A new [`Manifest::allows_former_report_age`]. By default a change of the maximum after version 1 sets it.
    pub allows_former_report_age: Option<bool>,
    /// A new [`Manifest::recommended_scorer`].
    pub recommended_scorer: Option<Option<String>>,
    /// A new retention period.
    pub retention_s: Option<u32>,
    /// New quotas.
    pub quotas: QuotaChange,
    /// A routing entry to append.
    pub add_routing: Option<RoutingEntry>,
    /// Added committees, each with the region whose members alone query through it.
    pub committee_regions: Vec<(u8, String)>,
    /// Assigns no homes outside the regions, so that a member without one uses every common committee.
    /// That hides the asker among all members, and costs more packets; see `journal/design/home-committees.md`.
    pub skips_homes: bool,
}

/// New values for some of the fields of [`Quotas`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct QuotaChange {
    /// Names of the members to change; empty means all.
    pub members: Vec<String>,
    /// See [`Quotas::queries_per_s`].
    pub queries_per_s: Option<u32>,
    /// See [`Quotas::oprf_per_s`].
    pub oprf_per_s: Option<u32>,
    /// See [`Quotas::import_per_s`].
    pub import_per_s: Option<u32>,
}

impl From<Terms> for ManifestChanges {
    fn from(terms: Terms) -> Self {
        Self {
            min_responders: Some(terms.min_responders),
            cohort_size: Some(terms.cohort_size),
            known_fraud_score_sum: Some(terms.policy.known_fraud_score_sum),
            known_fraud_flagged_by: Some(terms.policy.known_fraud_flagged_by),
            retention_s: Some(terms.retention_s),
            quotas: QuotaChange {
                members: Vec::new(),
                queries_per_s: Some(terms.quotas.queries_per_s),
                oprf_per_s: Some(terms.quotas.oprf_per_s),
                import_per_s: Some(terms.quotas.import_per_s),
            },
            ..Self::default()
        }
    }
}

fn assign_if_some<T>(field: &mut T, value: Option<T>) {
    if let Some(value) = value {
        *field = value;
    }
}

fn find_member_index(draft: &Manifest, name: &str) -> Result<usize, SetupError> {
    let index = draft.members.iter().position(|entry| entry.name == name);
    index.ok_or_else(|| SetupError::NotListed {
        name: name.to_owned(),
        list: "the manifest's members",
    })
}

pub(crate) fn find_aggregator(manifest: &Manifest, name: &str) -> Result<u8, SetupError> {
    let found = (0..)
        .zip(&manifest.aggregators)
        .find(|(_, entry)| entry.name == name);
    found
        .map(|(index, _)| index)
        .ok_or_else(|| SetupError::NotListed {
            name: name.to_owned(),
            list: "the aggregators",
        })
}

/// Returns the indices of the aggregators `names`, in ascending order.
pub(crate) fn find_aggregators(
    manifest: &Manifest,
    names: &[String],
) -> Result<Vec<u8>, SetupError> {
    let mut indices = names
        .iter()
        .map(|name| find_aggregator(manifest, name))
        .collect::<Result<Vec<_>, _>>()?;
    indices.sort_unstable();
    Ok(indices)
}

impl ManifestChanges {
    /// Edits `draft`, except for its cohorts, and clears each secret that members must contribute again.
    pub(crate) fn apply_to(
        &self,
        draft: &mut Manifest,
        exchange: &Exchange,
    ) -> Result<(), SetupError> {
        if self.refresh_shares || self.replace_aggregator.is_some() {
            self.advance_roster(draft, exchange)?;
        }
        for name in &self.remove_members {
            draft.members.remove(find_member_index(draft, name)?);
        }
        for name in &self.activate_members {
            let staged =
                (draft.members.iter_mut()).find(|entry| entry.is_staged && entry.name == *name);
            let entry = staged.ok_or_else(|| SetupError::NotListed {
                name: name.clone(),
                list: "the staged members",
            })?;
            entry.is_staged = false;
        }
        for (names, is_staged) in [(&self.add_members, false), (&self.stage_members, true)] {
            for name in names {
                if draft.find_member(name).is_some() {
                    return Err(SetupError::AlreadyMember(name.clone()));
                }
                let enrolment = exchange.read_enrolment(name)?;
                check_enrolment(&enrolment.statement, &draft.consortium, Role::Member)?;
                draft.add_member(enrolment, Quotas::default());
                let entry = draft.members.last_mut().expect("a member was just added");
                entry.is_staged = is_staged;
            }
        }
        for name in &self.update_enrolments {
            update_enrolment(draft, exchange, name)?;
        }
        for name in &self.rotate_seeds {
            let index = find_member_index(draft, name)?;
            draft.members[index].seeds = None;
        }
        if self.rotate_sealing_key
            || !self.add_members.is_empty()
            || !self.stage_members.is_empty()
            || !self.remove_members.is_empty()
        {
            draft.sealing_key = None;
        }
        assign_if_some(&mut draft.min_responders, self.min_responders);
        assign_if_some(&mut draft.cohort_size, self.cohort_size);
        assign_if_some(
            &mut draft.policy.known_fraud_score_sum,
            self.known_fraud_score_sum,
        );
        assign_if_some(
            &mut draft.policy.known_fraud_flagged_by,
            self.known_fraud_flagged_by,
        );
        // Otherwise every member would be omitted at once, until it has gone through its reports.
        draft.allows_former_report_age |= draft.version > 1
            && (self.max_report_age_days).is_some_and(|days| days != draft.max_report_age_days);
        assign_if_some(&mut draft.max_report_age_days, self.max_report_age_days);
        assign_if_some(
            &mut draft.allows_former_report_age,
            self.allows_former_report_age,
        );
        assign_if_some(
            &mut draft.recommended_scorer,
            self.recommended_scorer.clone(),
        );
        assign_if_some(&mut draft.retention_s, self.retention_s);
        draft.authenticates_sums |= self.authenticate_sums;
        draft.routing.extend(self.add_routing);
        (draft.committee_regions).extend(self.committee_regions.iter().cloned());
        self.quotas.apply_to(draft)
    }

    fn advance_roster(&self, draft: &mut Manifest, exchange: &Exchange) -> Result<(), SetupError> {
        let replaced_name = self
            .replace_aggregator
            .as_ref()
            .map(|names| names.0.as_str());
        draft.oprf.public_keys = read_refreshed_keys(draft, exchange, replaced_name)?;
        draft.roster += 1;
        if let Some((old_name, new_name)) = &self.replace_aggregator {
            let index = find_aggregator(draft, old_name)?;
            let enrolment = exchange.read_enrolment(new_name)?;
            check_enrolment(&enrolment.statement, &draft.consortium, Role::Aggregator)?;
            draft.aggregators[usize::from(index)] = AggregatorEntry::new(enrolment);
            draft
                .members
                .iter_mut()
                .for_each(|entry| entry.seeds = None);
        }
        Ok(())
    }
}

fn update_enrolment(
    draft: &mut Manifest,
    exchange: &Exchange,
    name: &str,
) -> Result<(), SetupError> {
    let enrolment = exchange.read_enrolment(name)?;
    if let Some(entry) = draft
        .aggregators
        .iter_mut()
        .find(|entry| entry.name == name)
    {
        check_enrolment(&enrolment.statement, &draft.consortium, Role::Aggregator)?;
        *entry = AggregatorEntry::new(enrolment);
        return Ok(());
    }
    let index = find_member_index(draft, name)?;
    check_enrolment(&enrolment.statement, &draft.consortium, Role::Member)?;
    let entry = &mut draft.members[index];
    *entry = MemberEntry {
        seeds: entry.seeds.take(),
        is_staged: entry.is_staged,
        ..MemberEntry::new(entry.id, enrolment, entry.quotas)
    };
    Ok(())
}

impl QuotaChange {
    fn apply_to(&self, draft: &mut Manifest) -> Result<(), SetupError> {
        for name in &self.members {
            find_member_index(draft, name)?;
        }
        for entry in &mut draft.members {
            if self.members.is_empty() || self.members.contains(&entry.name) {
                assign_if_some(&mut entry.quotas.queries_per_s, self.queries_per_s);
                assign_if_some(&mut entry.quotas.oprf_per_s, self.oprf_per_s);
                assign_if_some(&mut entry.quotas.import_per_s, self.import_per_s);
            }
        }
        Ok(())
    }
}
