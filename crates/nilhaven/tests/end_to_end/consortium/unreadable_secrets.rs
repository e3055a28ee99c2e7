//! A member signs mask seeds that one aggregator cannot decrypt.

use nilhaven_config::files::Document as _;
use nilhaven_crypto::signing::SigningKey;
use nilhaven_manifest::{SignedManifest, hash_value};

use super::changes::wait_for_verdict;
use super::{Operators, find_field, list_nodes};
use crate::harness::{TestCluster, wait_until};

/// Gives m00 validly signed seeds in the draft of version 2, with a corrupt ciphertext for a1.
fn corrupt_draft(operators: &Operators) {
    let path = operators.root.join("exchange/proposals/000002/draft.json");
    let signed = SignedManifest::from_bytes(&std::fs::read(&path).unwrap()).unwrap();
    let key_path = operators.root.join("organizations/m00/signing-key.json");
    let (mut draft, key) = (
        signed.manifest().clone(),
        SigningKey::read_from(&key_path).unwrap(),
    );
    let author = &draft.members[0];
    let mut seeds = (draft.generate_seeds(author.id, &key, &mut rand::rng())).unwrap();
    seeds.for_aggregators[1].0.reverse();
    let header = (&draft.consortium, author.id, &author.keys, draft.version);
    let recipients = Vec::from_iter(draft.aggregators.iter().map(|entry| &entry.keys));
    let statement = (
        header,
        recipients,
        &seeds.for_member,
        &seeds.for_aggregators,
    );
    seeds.signature = key.sign(&hash_value("nilhaven v1 mask seeds", &statement));
    draft.members[0].seeds = Some(seeds);
    std::fs::write(path, SignedManifest::new(draft).to_bytes()).unwrap();
}

#[test]
fn an_aggregator_votes_again_once_seeds_that_do_not_decrypt_are_replaced() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let (operators, nodes) = (Operators::for_cluster(&cluster), list_nodes(&cluster));
    let wait_for_readiness = |status, text| {
        wait_until("the readiness of a1", || {
            let response = cluster.send("a1", "GET", "/readyz", "");
            (response.status == status && response.text.contains(text))
                .then_some(())
                .ok_or(response)
        });
    };
    operators.run_command("nobody", "manifest draft --min-responders 5");
    corrupt_draft(&operators);
    let hash = find_field(
        &operators.run_command("nobody", "manifest assemble"),
        "hash",
    );
    operators.run_at_each(&["a0", "a2"], &format!("manifest sign --hash {hash}"));
    operators.run_command("nobody", "manifest finalize");
    operators.publish_manifests(&cluster, &hash, &nodes);
    wait_for_readiness(503, "do not decrypt");
    wait_for_verdict(&cluster, |body| body["min_responders"] == 5);

    operators.change_manifest(&cluster, "--rotate-seeds m00", &["m00"], &nodes);
    wait_for_readiness(200, "");
    cluster.processes.kill_node("a0").unwrap();
    wait_for_verdict(&cluster, |body| body["complete"] == true);
}
