//! The assignment of home committees, and the changes that may follow it.

use nilhaven_manifest::testing::{create_enrolment, generate_consortium};
use nilhaven_manifest::{
    Home, HomeAssignment, MIN_HOME_MEMBERS, Manifest, MemberId, Quotas, Role, RoutingEntry,
    SecretKeys, SuccessionError,
};
use proptest::prelude::*;

/// Appends a member, and leaves its home to [`finish_draft`].
fn add_member(draft: &mut Manifest, daily_volume: u64, region: Option<&str>) {
    let keys = SecretKeys::generate(&mut rand::rng());
    let name = format!("new{}", draft.next_member_id);
    let mut enrolment = create_enrolment(Role::Member, &name, &keys);
    enrolment.statement.declaration.identifiers_per_day = Some(daily_volume);
    enrolment.statement.declaration.region = region.map(str::to_owned);
    draft.add_member(enrolment, Quotas::default());
    draft.sealing_key = None;
}

/// Returns a genesis without homes, whose members have volumes with the Zipf exponent `skew`.
fn draft_genesis(member_count: u16, committee_count: u8, skew: f64) -> Manifest {
    let mut draft = generate_consortium(1, 3, 1, 1, &mut rand::rng()).manifest;
    (draft.members, draft.next_member_id) = (Vec::new(), 0);
    for rank in 1..=member_count {
        add_member(&mut draft, (1e9 * f64::from(rank).powf(-skew)) as u64, None);
    }
    for aggregator in &mut draft.aggregators {
        aggregator.addresses.resize(64, "localhost:1".to_owned());
    }
    draft.routing[0].committee_count = committee_count;
    draft
}

fn add_committees(previous: &Manifest, count: u8) -> Manifest {
    let mut draft = previous.draft_successor();
    draft.routing.push(RoutingEntry {
        from_ms: 1000 * previous.routing.len() as u64,
        committee_count: previous.count_routed_committees() + count,
    });
    draft
}

/// Assigns the homes, and applies every check that concerns them.
fn finish_draft(mut draft: Manifest, previous: Option<&Manifest>) -> Result<Manifest, String> {
    draft.reassign_cohorts();
    draft.assign_homes(previous, true);
    draft.validate_draft().unwrap();
    previous.inspect(|previous| draft.check_succession(previous).unwrap());
    (draft.check_new_homes(previous)).map_err(|error| error.to_string())?;
    Ok(draft)
}

fn found_consortium(member_count: u16, committee_count: u8, skew: f64) -> Manifest {
    finish_draft(draft_genesis(member_count, committee_count, skew), None).unwrap()
}

/// Returns the busiest committee's load in proportion to the mean.
fn compute_imbalance(manifest: &Manifest) -> f64 {
    let loads = manifest.compute_committee_loads();
    let volumes = loads.iter().map(|load| load.identifiers_per_day);
    volumes.clone().fold(0.0, f64::max) * loads.len() as f64 / volumes.sum::<f64>()
}

fn set_home(draft: &mut Manifest, member: u16, from_ms: u64, committees: &[u8]) {
    let committees = committees.to_vec();
    (draft.homes.entry(MemberId(member)).or_default()).push(HomeAssignment {
        from_ms,
        committees,
    });
}

#[test]
fn skewed_members_are_balanced_and_only_large_ones_are_spread() {
    for (member_count, committee_count) in [(40, 2), (40, 4), (200, 4), (200, 8), (1000, 16)] {
        let manifest = found_consortium(member_count, committee_count, 1.0);
        assert!(compute_imbalance(&manifest) < 1.03, "{member_count}");
        for load in manifest.compute_committee_loads() {
            assert!(load.member_count >= MIN_HOME_MEMBERS);
            assert!(load.max_member_identifiers < 0.26 * load.identifiers_per_day);
        }
        let spread = (manifest.homes.values()).filter(|homes| homes[0].committees.len() > 1);
        assert!((1..=8).contains(&spread.count()), "{member_count}");
    }
}

#[test]
fn one_committee_needs_no_homes_and_few_members_use_every_committee() {
    assert_eq!(found_consortium(40, 1, 1.0).homes, [].into());
    for member_count in [3, 7] {
        let loads = found_consortium(member_count, 2, 0.0).compute_committee_loads();
        assert!((loads.iter()).all(|load| load.member_count == usize::from(member_count)));
    }
}

#[test]
fn added_committees_take_their_share_of_the_load() {
    let mut manifest = found_consortium(200, 1, 1.0);
    for count in [1, 1, 1, 4] {
        manifest = finish_draft(add_committees(&manifest, count), Some(&manifest)).unwrap();
        assert_eq!(manifest.homes.len(), 200);
        assert!(
            compute_imbalance(&manifest) < 1.15,
            "{:?}",
            manifest.routing
        );
    }
}

#[test]
fn a_newcomer_gets_the_least_loaded_committee_and_nobody_moves() {
    let genesis = found_consortium(40, 4, 0.0);
    let mut draft = genesis.draft_successor();
    let leaver = draft.members.remove(6).id;
    add_member(&mut draft, 1, None);
    draft.members[0].declaration.identifiers_per_day = Some(2_000_000_000);
    draft.members[0].enrolment_serial += 1;
    let mut manifest = finish_draft(draft, Some(&genesis)).unwrap();
    assert_eq!(
        manifest.get_home(MemberId(40), 0),
        genesis.get_home(leaver, 0)
    );
    manifest.homes.remove(&MemberId(40));
    assert_eq!(manifest.homes, genesis.homes);
}

#[test]
fn members_that_a_hash_spreads_keep_it_when_a_committee_is_added() {
    let mut genesis = draft_genesis(40, 2, 1.0);
    genesis.reassign_cohorts();
    let manifest = finish_draft(add_committees(&genesis, 1), Some(&genesis)).unwrap();
    let homes = [999, 1000].map(|time_ms| manifest.get_home(MemberId(9), time_ms));
    assert_eq!(homes, [Home::Hashed(0b11), Home::Hashed(0b111)]);
}

#[test]
fn an_id_may_move_only_to_a_committee_that_its_routing_entry_adds() {
    let mut genesis = draft_genesis(3, 2, 0.0);
    genesis.reassign_cohorts();
    set_home(&mut genesis, 0, 0, &[0]);
    set_home(&mut genesis, 1, 0, &[0, 1]);
    let cases: [(u16, u64, &[u8], bool); 10] = [
        (0, 1000, &[2], true),
        (0, 1000, &[0, 2], true),
        (1, 1000, &[0, 2, 2, 1], true),
        (2, 1000, &[2], true),
        (0, 1000, &[1], false),
        (1, 1000, &[1, 0], false),
        (1, 1000, &[0, 1, 2], false),
        (1, 1000, &[0], false),
        (2, 1000, &[0, 2], false),
        (2, 0, &[0, 1], false),
    ];
    for (member, from_ms, committees, is_allowed) in cases {
        let mut draft = add_committees(&genesis, 1);
        set_home(&mut draft, member, from_ms, committees);
        let expected = SuccessionError::HomeRewritten(MemberId(member));
        assert_eq!(
            draft.check_succession(&genesis).err(),
            (!is_allowed).then_some(expected),
            "member {member} to {committees:?}"
        );
    }
}

#[test]
fn no_version_rewrites_a_home_or_moves_it_to_a_committee_of_an_earlier_version() {
    let genesis = found_consortium(20, 2, 0.0);
    let previous = add_committees(&genesis, 1);
    let edits: [fn(&mut Manifest); 5] = [
        |draft| set_home(draft, 0, 1000, &[2]),
        |draft| draft.homes.get_mut(&MemberId(0)).unwrap()[0].committees[0] ^= 1,
        |draft| drop(draft.homes.remove(&MemberId(0))),
        |draft| {
            draft.members.remove(0);
            draft.sealing_key = None;
            draft.homes.remove(&MemberId(0));
        },
        |draft| {
            *draft = Manifest {
                routing: add_committees(draft, 0).routing,
                ..draft.clone()
            };
            set_home(draft, 0, 2000, &[2]);
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut draft = previous.draft_successor();
        edit(&mut draft);
        let expected = Err(SuccessionError::HomeRewritten(MemberId(0)));
        assert_eq!(draft.check_succession(&previous), expected, "edit {index}");
    }
    let mut draft = previous.draft_successor();
    draft.committee_regions.insert(2, "west".to_owned());
    let error = draft.check_succession(&previous).unwrap_err();
    assert!(error.to_string().contains("region of a routed committee"));
}

#[test]
fn a_malformed_home_is_refused() {
    let cases: [(u16, u64, &[u8]); 5] = [
        (3, 0, &[0]),
        (0, 5, &[0]),
        (0, 0, &[]),
        (0, 0, &[2]),
        (0, 0, &[0; 65]),
    ];
    for (member, from_ms, committees) in cases {
        let mut draft = draft_genesis(3, 2, 0.0);
        draft.reassign_cohorts();
        set_home(&mut draft, member, from_ms, committees);
        let error = draft.validate_draft().unwrap_err().to_string();
        assert!(error.starts_with("invalid homes"), "{error}");
    }
}

#[test]
fn a_regional_committee_serves_only_enough_members_that_have_declared_its_region() {
    for former_count in [1, 2] {
        let add_region = |declared_count: usize| {
            let mut genesis = draft_genesis(20, former_count, 1.0);
            genesis.reassign_cohorts();
            for entry in &mut genesis.members[..declared_count] {
                entry.declaration.region = Some("west".to_owned());
            }
            let mut draft = add_committees(&genesis, 1);
            (draft.committee_regions).insert(former_count, "west".to_owned());
            finish_draft(draft, Some(&genesis))
        };
        let error = add_region(MIN_HOME_MEMBERS - 1).unwrap_err();
        assert!(error.contains("would serve 4 members"), "{error}");
        let manifest = add_region(MIN_HOME_MEMBERS).unwrap();
        for member in 0..20 {
            let share = (manifest.get_home(MemberId(member), 1000)).get_share(former_count);
            assert_eq!(share, f64::from(member < 5), "member {member}");
        }
        let mut draft = manifest.draft_successor();
        add_member(&mut draft, 1, None);
        set_home(&mut draft, 20, 1000, &[former_count]);
        let error = draft.check_new_homes(Some(&manifest)).unwrap_err();
        assert!(error.to_string().contains("has not declared its region"));
    }
}

#[test]
fn a_newcomer_never_gets_a_committee_that_removals_have_left_empty_or_small() {
    for remaining_count in [0, 3] {
        let genesis = found_consortium(30, 3, 0.0);
        let mut draft = genesis.draft_successor();
        let is_leaver = |id: MemberId| id.0 % 3 == 2 && id.0 >= 3 * remaining_count;
        draft.members.retain(|entry| !is_leaver(entry.id));
        let mut with_newcomer = draft.clone();
        add_member(&mut with_newcomer, 1, None);
        let with_newcomer = finish_draft(with_newcomer, Some(&genesis)).unwrap();
        let previous = finish_draft(draft, Some(&genesis)).unwrap();
        let count_members =
            |manifest: &Manifest| manifest.compute_committee_loads()[2].member_count;
        assert_eq!(count_members(&previous), usize::from(remaining_count));
        assert_eq!(count_members(&with_newcomer), usize::from(remaining_count));

        let mut draft = previous.draft_successor();
        add_member(&mut draft, 100_000_000_000, None);
        let manifest = finish_draft(draft.clone(), Some(&previous)).unwrap();
        assert_eq!(count_members(&manifest), usize::from(remaining_count));
        set_home(&mut draft, 30, 0, &[2]);
        let result = draft.check_new_homes(Some(&previous));
        assert_eq!(result.is_ok(), remaining_count > 0, "{result:?}");
    }
}

#[test]
fn an_added_committee_without_members_is_refused() {
    let genesis = found_consortium(10, 2, 0.0);
    let mut draft = add_committees(&genesis, 1);
    draft.assign_homes(Some(&genesis), false);
    let error = draft.check_new_homes(Some(&genesis)).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("committee 2 would serve 0 members")
    );
}

#[test]
fn a_removal_is_not_refused_for_leaving_a_committee_small() {
    let genesis = found_consortium(10, 2, 0.0);
    let mut draft = genesis.draft_successor();
    draft.members.remove(0);
    let manifest = finish_draft(draft, Some(&genesis)).unwrap();
    assert_eq!(manifest.compute_committee_loads()[0].member_count, 4);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// The oracle compares the owners of hashes in all pairs of versions, without the rules of succession.
    #[test]
    fn every_drafted_chain_moves_ids_only_to_added_committees(
        (member_count, committee_count, skew) in (2..40u16, 1..4u8, 0.0..2.0),
        steps in prop::collection::vec((0..3u8, 0..3u8, 0..2usize), 1..6),
    ) {
        let mut chain = vec![found_consortium(member_count, committee_count, skew)];
        for (added_count, joiner_count, leaver_count) in steps {
            let previous = chain.last().unwrap();
            let mut draft = add_committees(previous, added_count);
            (0..joiner_count).for_each(|index| add_member(&mut draft, 1000u64.pow(1 + u32::from(index) * 2), None));
            if added_count == 0 && draft.members.len() > 2 {
                draft.members.drain(..leaver_count);
            }
            chain.push(finish_draft(draft, Some(previous)).unwrap());
        }
        for (index, old) in chain.iter().enumerate() {
            for (new, member) in chain[index..].iter().flat_map(|new| (0..old.next_member_id).map(move |id| (new, MemberId(id)))) {
                for time_ms in (0..7000).step_by(500) {
                    let homes = [old, new].map(|manifest| manifest.get_home(member, time_ms));
                    let is_added = |committee| committee >= old.count_routed_committees();
                    if let [Home::Hashed(old_bits), Home::Hashed(new_bits)] = homes {
                        let mut changed = Home::Hashed(old_bits ^ new_bits).list_committees();
                        prop_assert!(changed.all(is_added));
                        continue;
                    }
                    let [old_list, new_list] = homes.map(|home| match home {
                        Home::Listed(committees) => committees.to_vec(),
                        Home::Hashed(_) => home.list_committees().collect(),
                    });
                    for hash in 0..old_list.len() * new_list.len() {
                        let owner = new_list[hash % new_list.len()];
                        prop_assert!(owner == old_list[hash % old_list.len()] || is_added(owner));
                    }
                }
            }
        }
    }
}
