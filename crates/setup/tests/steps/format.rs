//! Organization and exchange directories of format 1 stay usable. Their keys protect nothing.

use std::{fs, path::Path};

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_setup::{
    ManifestChanges, Prerequisite, SetupError, ceremony, local::LocalConsortium,
    proposal::Proposal, repair,
};

use crate::{copy_directory, list_names};

#[test]
fn a_stored_consortium_continues_from_every_kind_of_file() {
    let root = tempfile::tempdir().unwrap();
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    copy_directory(&fixtures.join("v1"), root.path());
    let mut consortium = LocalConsortium::open(root.path()).unwrap();
    let (exchange, genesis) = (consortium.get_exchange(), consortium.get_manifest().clone());
    let [a0, a1] = ["a0", "a1"].map(|name| consortium.open_organization(name).unwrap());

    // The fixture has a0's ceremony state instead of its key share.
    let outcome = ceremony::finish_ceremony(&a0, &exchange).unwrap();
    assert_eq!(outcome, ceremony::verify_ceremony(&exchange).unwrap());
    assert_eq!(outcome.public_keys, genesis.manifest().oprf.public_keys);

    fs::remove_file(exchange.open_manifests().unwrap().get_file_path(1)).unwrap();
    let proposal = Proposal::open(&exchange).unwrap();
    assert_eq!(proposal.assemble_manifest().unwrap().hash(), genesis.hash());
    proposal.sign_manifest(&a1, genesis.hash(), None).unwrap();
    assert_eq!(
        proposal.finalize_manifest().unwrap().to_bytes(),
        genesis.to_bytes()
    );

    assert!(matches!(
        a0.accept_manifests(&exchange, None),
        Err(SetupError::OutOfOrder(Prerequisite::ManifestAccepted))
    ));
    assert!(matches!(
        a0.accept_manifests(&exchange, Some([1; 32])),
        Err(SetupError::HashMismatch(_))
    ));
    for name in ["a0", "a1", "a2", "m00"] {
        let organization = consortium.open_organization(name).unwrap();
        organization
            .accept_manifests(&exchange, Some(genesis.hash()))
            .unwrap();
    }

    let share = a0.read_key_share().unwrap();
    fs::remove_file(a0.get_key_share_path()).unwrap();
    // The fixture's unfinished repair is encrypted to long-term keys, so it must start again.
    assert!(matches!(
        repair::finish_repair(&a0, &exchange),
        Err(SetupError::OutOfOrder(Prerequisite::RepairRequested))
    ));
    copy_directory(&fixtures.join("repair-v2"), root.path());
    repair::sum_parts(&a1, &exchange, "a0").unwrap();
    repair::finish_repair(&a0, &exchange).unwrap();
    assert!(a0.read_key_share().unwrap() == share);

    let changes = ManifestChanges {
        rotate_seeds: list_names(&["m00"]),
        ..ManifestChanges::default()
    };
    consortium
        .sign_successor(&changes)
        .unwrap()
        .verify_successor(&genesis)
        .unwrap();
    let node = NodeId::Member {
        member: MemberId(0),
        node: 0,
    };
    consortium
        .provision_node(node, &root.path().join("node"))
        .unwrap();
    assert_eq!(consortium.get_api_token(node).unwrap().as_str().len(), 48);
}
