//! Open bugs. Each test asserts the promise, and is expected to fail. See docs/testing.md.

use nilhaven_manifest::{hash_value, testing::generate_consortium};
use rand::rng;

/// Without its seeds, an aggregator does not vote on the version's sums.
#[test]
#[should_panic(expected = "a valid version has seeds that aggregator 1 cannot decrypt")]
fn known_issue_a_signed_secret_that_does_not_decrypt_suspends_its_recipient_for_that_version() {
    let consortium = generate_consortium(6, 5, 2, 3, &mut rng());
    let genesis = consortium.sign_manifest(consortium.manifest.clone());
    let mut draft = consortium.manifest.draft_successor();
    let (author, key) = (&draft.members[0], &consortium.member_keys[0].signing);
    let mut seeds = draft.generate_seeds(author.id, key, &mut rng()).unwrap();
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
    let successor = consortium.sign_manifest(draft);
    let secret_key = &consortium.aggregator_keys[1].encryption;
    assert!(
        successor.verify_successor(&genesis).is_err()
            || (successor.manifest())
                .open_aggregator_secrets(1, secret_key)
                .is_ok(),
        "a valid version has seeds that aggregator 1 cannot decrypt"
    );
}
