//! What an operator reads before signing or accepting a manifest.

use std::collections::BTreeSet;
use std::fmt::{self, Display};

use nilhaven_manifest::{
    Declaration, Enrolment, Manifest, MemberId, Quotas, Role, RoutingEntry, list_weakenings,
};

use crate::SetupError;

/// The least time between signing or publishing a routing entry and its start. It exceeds the
/// clock difference that nodes accept, so that every node has the entry before it applies.
pub const MIN_ROUTING_NOTICE_MS: u64 = 60_000;

/// An owner, and the two holders of each kind that cover it in every query.
const FULL_COVERAGE_MEMBER_COUNT: usize = 5;

/// Checks that each routing entry that `manifest` adds to `previous` starts late enough.
pub fn check_routing_notice(
    manifest: &Manifest,
    previous: &Manifest,
    now_ms: u64,
) -> Result<(), SetupError> {
    match manifest.routing.get(previous.routing.len()) {
        Some(entry) if entry.from_ms < now_ms.saturating_add(MIN_ROUTING_NOTICE_MS) => {
            Err(SetupError::RoutingTooEarly {
                from_ms: entry.from_ms,
            })
        }
        _ => Ok(()),
    }
}

/// Lists valid settings that weaken privacy or availability.
pub fn list_warnings(manifest: &Manifest) -> Vec<String> {
    let eligible_holder_count = (manifest.list_holder_eligibility().into_iter())
        .filter(|&is_eligible| is_eligible)
        .count();
    let member_count = manifest.list_counted_ids().count();
    let conditions = [
        (
            eligible_holder_count < member_count.min(FULL_COVERAGE_MEMBER_COUNT),
            "too few members can be holders, so verdicts can omit an absent member; each member \
             without an aggregator should run `nilhaven org declare --runs-aggregator false`",
        ),
        (
            manifest.cohort_size == 1,
            "with cohort_size 1, a querier can compute a member's score from two answers",
        ),
        (
            member_count < 3,
            "with fewer than 3 members, a sum reveals the other member's score",
        ),
        (
            manifest.count_tolerated_absences() == 0,
            "one absent member can be enough to refuse queries; consider a lower min_responders",
        ),
    ];
    let applicable = conditions.into_iter().filter(|(applies, _)| *applies);
    let small_committees = ((0..).zip(manifest.compute_committee_loads()))
        .filter(|(_, load)| (1..manifest.get_min_home_members()).contains(&load.member_count))
        .map(|(committee, load)| {
            format!(
                "only {} members query through committee {committee}, so its batches show that \
                 one of them asks",
                load.member_count
            )
        });
    (applicable.map(|(_, text)| text.to_owned()))
        .chain(small_committees)
        .collect()
}

/// Lists what `manifest` takes from members that have not asked for it, compared with `previous`.
pub fn list_change_warnings(manifest: &Manifest, previous: &Manifest) -> Vec<String> {
    let list_withholders = |version: &Manifest| {
        let withholders = (version.members.iter())
            .filter(|entry| !entry.is_staged && !entry.declaration.shares_details);
        Vec::from_iter(withholders.map(|entry| entry.name.as_str())).join(", ")
    };
    let names = list_withholders(manifest);
    let ends_details = !names.is_empty() && list_withholders(previous).is_empty();
    Vec::from_iter(ends_details.then(|| {
        format!(
            "this version ends flag details for every member, because these do not share theirs: {names}"
        )
    }))
}

/// Names the members whose levels a querier can compute from its sums under `manifest` and under the chain `earlier`.
pub fn list_exposure_warnings(manifest: &Manifest, earlier: &[&Manifest]) -> Vec<String> {
    let versions = || earlier.iter().copied().chain([manifest]);
    let format_names = |members: &BTreeSet<MemberId>| {
        let entries = (members.iter())
            .filter_map(|&member| versions().find_map(|version| version.get_member(member)));
        Vec::from_iter(entries.map(|entry| entry.name.as_str())).join(", ")
    };
    let exposure = manifest.find_exposure(earlier);
    let mut warnings = Vec::new();
    for (&member, disclosure) in &exposure.by_complete_verdicts {
        let first = versions().find(|version| version.version == disclosure.first_version);
        let is_known_to_all = (first.into_iter().flat_map(Manifest::list_counted_ids))
            .filter(|&id| id != member && manifest.get_member(id).is_some())
            .all(|id| disclosure.queriers.contains(&id));
        let queriers = if is_known_to_all {
            "every querier".to_owned()
        } else {
            format_names(&disclosure.queriers)
        };
        warnings.push(format!(
            "this version exposes the levels of {} to {queriers}: they follow from the complete \
             verdicts of versions {} to {}",
            format_names(&[member].into()),
            disclosure.first_version,
            manifest.version
        ));
    }
    if !exposure.by_incomplete_verdicts.is_empty() {
        warnings.push(format!(
            "a querier that has verdicts from before and after this version, of which some omit a \
             cohort, can compute the levels of: {}",
            format_names(&exposure.by_incomplete_verdicts)
        ));
    }
    warnings
}

/// Lists the members that do not score under the last version of `chain` until they approve it, if
/// they have approved the first `approved_count` versions and no later one.
pub fn list_approvers<'a>(chain: &[&'a Manifest], approved_count: usize) -> Vec<&'a str> {
    (chain.last().into_iter())
        .flat_map(|manifest| &manifest.members)
        .filter(|entry| {
            !list_weakenings(chain, entry.id, |index| index < approved_count).is_empty()
        })
        .map(|entry| entry.name.as_str())
        .collect()
}

/// Lists every difference between two consecutive versions, one per line.
pub fn list_changes(manifest: &Manifest, previous: &Manifest) -> Vec<String> {
    let mut changes = Vec::new();
    let list_settings = |version: &Manifest| {
        [
            ("min_responders", u32::from(version.min_responders)),
            ("cohort_size", u32::from(version.cohort_size)),
            (
                "known_fraud_score_sum",
                version.policy.known_fraud_score_sum,
            ),
            (
                "known_fraud_flagged_by",
                version.policy.known_fraud_flagged_by,
            ),
            ("retention_s", version.retention_s),
        ]
    };
    for ((name, new), (_, old)) in list_settings(manifest)
        .into_iter()
        .zip(list_settings(previous))
    {
        if new != old {
            changes.push(format!("{name}: {old} -> {new}"));
        }
    }
    let [new_texts, old_texts] = [manifest, previous].map(list_optional_settings);
    for ((name, new), (_, old)) in new_texts.into_iter().zip(old_texts) {
        if new != old {
            let [old, new] = [old, new].map(|text| text.unwrap_or_else(|| "none".to_owned()));
            changes.push(format!("{name}: {old} -> {new}"));
        }
    }
    if manifest.authenticates_sums && !previous.authenticates_sums {
        changes
            .push("authenticates_sums: no effect, since every new sum is authenticated".to_owned());
    }
    if manifest.roster != previous.roster {
        changes.push(format!("refreshed key shares: roster {}", manifest.roster));
    }
    if let Some(index) = manifest.find_replaced_aggregator(previous) {
        let new = &manifest.aggregators[index];
        changes.push(format!(
            "replace aggregator {} with {}: fingerprint {}, addresses {}",
            previous.aggregators[index].name,
            new.name,
            new.keys.format_fingerprint(),
            new.addresses.join(" ")
        ));
    }
    list_member_changes(manifest, previous, &mut changes);
    let old_holders = list_holders(previous);
    let new_holders = list_holders(manifest).into_iter();
    changes.extend(new_holders.filter(|line| !old_holders.contains(line)));

    let old_enrolments: Vec<_> = previous
        .list_enrolments()
        .map(|signed| signed.statement)
        .collect();
    for new in manifest.list_enrolments().map(|signed| signed.statement) {
        if let Some(old) = old_enrolments
            .iter()
            .find(|old| old.keys == new.keys && **old != new)
        {
            changes.push(format!(
                "update {}: {} -> {}",
                new.name,
                format_enrolment(old),
                format_enrolment(&new)
            ));
        }
    }
    if manifest.sealing_key != previous.sealing_key {
        changes.push("new sealing key".to_owned());
    }
    let new_cohorts = manifest
        .cohorts
        .iter()
        .filter(|cohort| !previous.cohorts.contains(cohort));
    changes.extend(
        new_cohorts.map(|cohort| format!("new cohort {}", format_cohort(manifest, cohort))),
    );
    let list_common = |own: &Manifest, other: &Manifest| -> Vec<Vec<MemberId>> {
        own.cohorts
            .iter()
            .filter(|cohort| other.cohorts.contains(cohort))
            .cloned()
            .collect()
    };
    if list_common(manifest, previous) != list_common(previous, manifest) {
        changes.push("cohorts reordered".to_owned());
    }
    if !(manifest.cohort_successors.is_empty() && previous.cohort_successors.is_empty()) {
        let old_successors = list_successors(previous);
        let new_successors = list_successors(manifest).into_iter();
        changes.extend(new_successors.filter(|line| !old_successors.contains(line)));
    }
    let new_routing = manifest.routing.iter().skip(previous.routing.len());
    changes.extend(new_routing.map(|entry| format!("route to {}", format_routing(entry))));
    let old_homes = list_homes(previous);
    let new_homes = list_homes(manifest).into_iter();
    changes.extend(new_homes.filter(|line| !old_homes.contains(line)));
    changes
}

fn list_optional_settings(manifest: &Manifest) -> [(&'static str, Option<String>); 3] {
    let max_age = manifest.max_report_age_days.map(|days| days.to_string());
    [
        ("max_report_age_days", max_age),
        (
            "allows_former_report_age",
            (manifest.allows_former_report_age).then(|| "true".to_owned()),
        ),
        ("recommended_scorer", manifest.recommended_scorer.clone()),
    ]
}

fn list_member_changes(manifest: &Manifest, previous: &Manifest, changes: &mut Vec<String>) {
    let removed = previous
        .members
        .iter()
        .filter(|old| manifest.get_member(old.id).is_none());
    changes.extend(removed.map(|old| format!("remove member {}", old.name)));
    for new in &manifest.members {
        let (name, quotas) = (&new.name, format_quotas(new.quotas));
        let Some(old) = previous.get_member(new.id) else {
            changes.push(format!(
                "{} member {name}: fingerprint {}, quotas {quotas}, {}",
                if new.is_staged { "stage" } else { "add" },
                new.keys.format_fingerprint(),
                format_declaration(&new.declaration)
            ));
            continue;
        };
        if old.is_staged && !new.is_staged {
            changes.push(format!("activate member {name}"));
        }
        if new.quotas != old.quotas {
            changes.push(format!(
                "quotas of {name}: {} -> {quotas}",
                format_quotas(old.quotas)
            ));
        }
        if new.seeds != old.seeds {
            changes.push(format!("new mask seeds of {name}"));
        }
    }
}

fn format_enrolment(enrolment: &Enrolment) -> String {
    let mut fields = vec![
        format!("serial {}", enrolment.serial),
        format!("{} CA", enrolment.ca_certificates.len()),
    ];
    fields.extend(enrolment.addresses.iter().cloned());
    if enrolment.role == Role::Member {
        fields.push(format_declaration(&enrolment.declaration));
    }
    format!("[{}]", fields.join(", "))
}

fn format_declaration(declaration: &Declaration) -> String {
    let budget = declaration.compute_oprf_budget();
    let mut text = format!(
        "OPRF budget {} per day and {} for imports",
        budget.per_day, budget.import_total
    );
    if let Some(capacity) = declaration.table_capacity {
        text += &format!(", table capacity {capacity}");
    }
    if let Some(region) = &declaration.region {
        text += &format!(", region {region}");
    }
    if declaration.shares_details {
        text += ", shares details";
    }
    if declaration.runs_aggregator {
        text += ", may run an aggregator";
    }
    if declaration.assumes_no_aggregator {
        text += ", a holder only while all aggregators have loopback addresses";
    }
    text
}

/// Returns one line for each member.
fn list_holders(manifest: &Manifest) -> Vec<String> {
    let format_names = |indices: &[usize]| {
        let mut names: Vec<_> = indices
            .iter()
            .map(|&index| manifest.members[index].name.as_str())
            .collect();
        names.sort_unstable();
        names.join("+")
    };
    (manifest.members.iter().zip(manifest.assign_holders()))
        .map(|(entry, holders)| {
            let name = &entry.name;
            if holders.table.is_empty() {
                return format!("holders of {name}: none");
            }
            let (table, key) = (format_names(&holders.table), format_names(&holders.key));
            format!("holders of {name}: tables {table}, keys {key}")
        })
        .collect()
}

fn format_quotas(quotas: Quotas) -> String {
    format!(
        "{}/{}/{}",
        quotas.queries_per_s, quotas.oprf_per_s, quotas.import_per_s
    )
}

fn format_cohort(manifest: &Manifest, cohort: &[MemberId]) -> String {
    let members = cohort
        .iter()
        .filter_map(|&member| manifest.get_member(member));
    members
        .map(|entry| entry.name.as_str())
        .collect::<Vec<_>>()
        .join("+")
}

/// Returns one line for each cohort that has a successor.
fn list_successors(manifest: &Manifest) -> Vec<String> {
    let grouping = manifest.get_grouping();
    let format_line = |index| {
        let [pair, successor] = [index, grouping.get_successor(index)?]
            .map(|index| format_cohort(manifest, &manifest.cohorts[index]));
        Some(format!("successor of {pair}: {successor}"))
    };
    (0..manifest.cohorts.len())
        .filter_map(format_line)
        .collect()
}

/// Returns the lines that show each committee's declared load and members under the last routing entry.
fn list_homes(manifest: &Manifest) -> Vec<String> {
    let loads = manifest.compute_committee_loads();
    if loads.len() == 1 && manifest.committee_regions.is_empty() {
        return Vec::new();
    }
    let total: f64 = loads.iter().map(|load| load.identifiers_per_day).sum();
    let format_percent = |part: f64, whole: f64| format!("{:.0}%", 100.0 * part / whole.max(1.0));
    let committees = (0..).zip(&loads).map(|(committee, load)| {
        let region = manifest.committee_regions.get(&committee);
        format!(
            "committee {committee}{}: {} members, {} of the declared volume, {} of that from one member",
            region.map_or(String::new(), |region| format!(" (region {region})")),
            load.member_count,
            format_percent(load.identifiers_per_day, total),
            format_percent(load.max_member_identifiers, load.identifiers_per_day),
        )
    });
    let homes = manifest.members.iter().filter_map(|entry| {
        let home = manifest.homes.get(&entry.id)?.last()?;
        let committees = Vec::from_iter(home.committees.iter().map(u8::to_string));
        Some(format!("home of {}: {}", entry.name, committees.join("+")))
    });
    committees.chain(homes).collect()
}

fn format_routing(entry: &RoutingEntry) -> String {
    let start = i64::try_from(entry.from_ms)
        .ok()
        .and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    let start = start.map_or_else(|| format!("{} ms", entry.from_ms), |time| time.to_string());
    format!("{} committee(s) from {start}", entry.committee_count)
}

/// Displays a validated manifest or draft in full.
pub struct Summary<'a>(pub &'a Manifest);

impl Display for Summary<'_> {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let manifest = self.0;
        let (member_count, policy) = (manifest.list_counted_ids().count(), manifest.policy);
        let absences = manifest.count_tolerated_absences();
        writeln!(output, "consortium: {}", manifest.consortium)?;
        writeln!(output, "version: {}", manifest.version)?;
        writeln!(output, "roster: {}", manifest.roster)?;
        writeln!(
            output,
            "min_responders: {} of {member_count} members",
            manifest.min_responders
        )?;
        writeln!(output, "tolerated absences: any {absences} members")?;
        writeln!(
            output,
            "known fraud: score_sum >= {} or flagged_by >= {}",
            policy.known_fraud_score_sum, policy.known_fraud_flagged_by
        )?;
        writeln!(output, "retention_s: {}", manifest.retention_s)?;
        for (name, text) in list_optional_settings(manifest) {
            text.map_or(Ok(()), |text| writeln!(output, "{name}: {text}"))?;
        }
        for entry in &manifest.routing {
            writeln!(output, "routing: {}", format_routing(entry))?;
        }
        if let Some(key) = &manifest.sealing_key {
            let issuer = format_cohort(manifest, &[key.issuer]);
            writeln!(
                output,
                "sealing key: issued by {issuer} for version {}",
                key.manifest_version
            )?;
        }
        let cohorts: Vec<_> = manifest
            .cohorts
            .iter()
            .map(|cohort| format_cohort(manifest, cohort))
            .collect();
        writeln!(output, "cohorts: {}", cohorts.join(" "))?;
        if !manifest.cohort_successors.is_empty() {
            writeln!(output, "{}", list_successors(manifest).join("\n"))?;
        }
        let staged = manifest.members.iter().filter(|entry| entry.is_staged);
        let staged_names = Vec::from_iter(staged.map(|entry| entry.name.as_str()));
        if !staged_names.is_empty() {
            writeln!(output, "staged: {}", staged_names.join(" "))?;
        }
        writeln!(output, "aggregators (index, name, fingerprint, addresses):")?;
        for (index, entry) in manifest.aggregators.iter().enumerate() {
            let (fingerprint, addresses) =
                (entry.keys.format_fingerprint(), entry.addresses.join(" "));
            writeln!(
                output,
                "{index:>5}  {:<20}  {fingerprint}  {addresses}",
                entry.name
            )?;
        }
        writeln!(
            output,
            "members (ID, name, fingerprint, query/OPRF/import quotas per second):"
        )?;
        for entry in &manifest.members {
            let (fingerprint, quotas) =
                (entry.keys.format_fingerprint(), format_quotas(entry.quotas));
            writeln!(
                output,
                "{:>5}  {:<20}  {fingerprint}  {quotas}, {}",
                entry.id,
                entry.name,
                format_declaration(&entry.declaration)
            )?;
        }
        (list_homes(manifest).iter())
            .chain(&list_holders(manifest))
            .try_for_each(|line| writeln!(output, "{line}"))
    }
}
