//! Holders whose kind a new manifest version has changed.

use nilhaven_manifest::testing::generate_consortium;
use nilhaven_manifest::{Holders, MemberId, NamedHolders};
use nilhaven_protocol::consortium::{Consortium, Version, Versions};
use nilhaven_standby::{OwnerCover, VersionId};

/// Returns one version for each assignment of member 0, given as its table and key holders.
fn create_versions(assignments: &[(&[usize], &[usize])]) -> Versions<()> {
    let genesis = generate_consortium(6, 3, 2, 2, &mut rand::rng()).manifest;
    let mut versions = (1..).zip(assignments).map(|(version, &(table, key))| {
        let mut manifest = genesis.clone();
        let [table, key] =
            [table, key].map(|indices| indices.iter().map(|index| format!("m0{index}")).collect());
        manifest.version = version;
        manifest.members[0].declaration.holders = Some(NamedHolders { table, key });
        Version {
            consortium: Consortium::new(manifest),
            secrets: (),
            installed_at: None,
        }
    });
    let mut result = Versions::new(versions.next().unwrap());
    versions.for_each(|version| result.insert(version));
    result
}

#[test]
fn holder_answers_under_an_earlier_kind_only_while_it_stays_a_holder() {
    let versions = create_versions(&[(&[1], &[2, 3]), (&[2, 4], &[1]), (&[2, 3, 4], &[1, 5])]);
    // Members 3 and 4 claim keys, and member 5 tables, that they may not have.
    let cover = OwnerCover {
        version_id: VersionId([0; 16]),
        holder_nodes: (1..6).map(|id| (MemberId(id), 1)).collect(),
        key_holders: [2, 3, 4].map(MemberId).into(),
        valid_until: 0,
        min_responders: 0,
        cohort_size: 0,
    };
    let expected = Holders {
        table: vec![1],
        key: vec![2],
    };
    assert_eq!(
        versions.get_newest().list_cover_holders(0, &cover),
        expected
    );
}

#[test]
fn flag_keys_are_allowed_until_no_holder_of_one_kind_remains() {
    let versions = create_versions(&[(&[1], &[2]), (&[2], &[1]), (&[3], &[4]), (&[1, 3], &[2, 4])]);
    let list_allowed_versions = |manifest_version| {
        let consortium = &versions.get(manifest_version).unwrap().consortium;
        let is_allowed =
            |&key_version: &u32| consortium.allows_flag_key_version(MemberId(0), key_version);
        Vec::from_iter((1..=manifest_version).filter(is_allowed))
    };
    assert_eq!(list_allowed_versions(2), [1, 2]);
    assert_eq!(list_allowed_versions(3), [3]);
    assert_eq!(list_allowed_versions(4), [3, 4]);
}
