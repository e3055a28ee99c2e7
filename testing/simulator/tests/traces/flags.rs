//! No member can cancel the others' flags, and the flags isolate no member.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use nilhaven_crypto::sharing::{Contribution, FieldElement, FlagKeys};
use nilhaven_manifest::{Holders, MemberId, NamedHolders, Verdict};
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{AggregatorMessage, BatchReply, MemberMessage, StandbyReply};
use nilhaven_protocol::value::SumFormat;
use nilhaven_simulator::Fixture;

use crate::covering::*;
use crate::known_issues::*;
use crate::*;

#[track_caller]
fn assert_tampered(outcome: Outcome) {
    let Outcome::Verdict {
        identifiers,
        counts,
        ..
    } = outcome
    else {
        panic!("expected a verdict, got {outcome:?}");
    };
    let (tally, verdict) = identifiers[0];
    assert_eq!((counts.counted, verdict), (7, Verdict::Suspicious));
    assert!(tally.is_tampered(verdict), "{tally:?}");
}

#[test]
fn a_member_that_cancels_the_tally_causes_a_tampered_verdict_on_every_retry() {
    for covered_member in [None, Some(MemberId(5))] {
        let mut cluster = start_system(1);
        let expected = query_tally(&mut cluster);
        if let Some(member) = covered_member {
            kill_member(&mut cluster, member);
        }
        let (request, offset) = create_request_with_offset(&cluster, expected);
        alter_scores(&mut cluster, offset);
        assert_tampered(run_request(&mut cluster, request));
        cluster.alter_frames(|_| {});
        assert_tampered(run_request(&mut cluster, request));
    }
}

#[test]
fn a_key_holder_that_cancels_the_tally_by_its_blinds_causes_a_tampered_verdict() {
    let mut cluster = start_system(1);
    let expected = query_tally(&mut cluster);
    kill_member(&mut cluster, OWNER);
    let (request, offset) = create_request_with_offset(&cluster, expected);
    alter_blinds(&mut cluster, offset);
    assert_tampered(run_request(&mut cluster, request));
}

#[test]
fn a_flag_that_a_coordinator_alters_gives_no_verdict() {
    let mut cluster = start_system(1);
    query_tally(&mut cluster);
    cluster.alter_frames(|frame| {
        if let Message::Acceptor(AcceptorMessage::Accept(accept)) = &mut frame.message {
            Arc::make_mut(accept).proposal.entries[0].masked_sums[1] += FieldElement::ONE;
        }
    });
    assert_eq!(run_query(&mut cluster), Outcome::InvalidValue);
}

#[test]
fn a_new_value_in_a_stored_format_gives_no_verdict() {
    let fixture = Fixture::load_unauthenticated(start_system(1).fixture.scenario);
    let mut cluster = Cluster::from_fixture(fixture, 1);
    cluster.run_for(5 * SECOND);
    query_tally(&mut cluster);
    for format in [SumFormat::TalliesOnly, SumFormat::Version1] {
        cluster.alter_frames(move |frame| {
            if let Message::Acceptor(AcceptorMessage::Accept(accept)) = &mut frame.message {
                let proposal = &mut Arc::make_mut(accept).proposal;
                Arc::make_mut(&mut proposal.basis)
                    .scoring
                    .as_mut()
                    .unwrap()
                    .format = format;
                proposal.entries[0].masked_sums.truncate(1);
            }
        });
        assert_eq!(run_query(&mut cluster), Outcome::InvalidValue);
    }
}

#[test]
fn an_audit_excludes_a_member_that_alters_only_its_flags() {
    let mut cluster = start_system(1);
    cluster.alter_frames(|frame| {
        if is_node_of(frame.sender, &[0])
            && let Message::Member(MemberMessage::BatchReply {
                reply: BatchReply::Scores(scores),
                ..
            }) = &mut frame.message
        {
            scores
                .values
                .iter_mut()
                .for_each(|value: &mut Contribution| value.flag += FieldElement::ONE);
        }
    });
    assert_verdicts_resume(&mut cluster);
    assert_eq!(cluster.excluded_members, [OWNER].into());
}

/// Installs manifest version 2, while the published tables stay those of version 1.
fn start_with_tables_of_version_1() -> Cluster {
    let scenario = Scenario {
        committee_count: 2,
        ..start_system(1).fixture.scenario
    };
    install_version_2(Cluster::new(scenario, 1))
}

fn install_version_2(mut cluster: Cluster) -> Cluster {
    for node in cluster.list_nodes() {
        cluster.install_manifest(node, 2);
    }
    cluster.run_for(20 * SECOND);
    cluster
}

#[test]
fn a_live_member_uses_the_flag_keys_that_its_holders_have() {
    let mut cluster = start_with_tables_of_version_1();
    let messages = Rc::new(RefCell::new(Vec::new()));
    let recorded_messages = messages.clone();
    cluster.alter_frames(move |frame| {
        recorded_messages
            .borrow_mut()
            .push((frame.sender, frame.message.clone()))
    });
    let expected_count = query_tally(&mut cluster).flagged_by;
    let [first, second] = &cluster.fixture.manifests[..] else {
        panic!("the scenario has two manifest versions")
    };
    let (mut batch, mut uses_held_flag) = (None, BTreeMap::new());
    for (sender, message) in messages.take() {
        match (sender, message) {
            (_, Message::Aggregator(AggregatorMessage::Batch(request)))
                if !request.batch.labels.is_empty() =>
            {
                batch = Some(request.batch)
            }
            (
                NodeId::Member { member, .. },
                Message::Member(MemberMessage::BatchReply {
                    reply: BatchReply::Scores(scores),
                    ..
                }),
            ) if !scores.values.is_empty() => {
                let batch = batch.as_ref().unwrap();
                let key = &cluster.fixture.member_keys[usize::from(member.0)].encryption;
                let (digest, mut masks) = (
                    batch.compute_digest(&second.hash()),
                    [Contribution::default()],
                );
                let seeds = &cluster.fixture.member_secrets[usize::from(member.0)].seeds;
                seeds.mask_contributions(&digest, scores.nonce, &batch.labels, &mut masks);
                let index = usize::from(member.0);
                let holders_hash = first.hash_holders(index, &first.assign_holders()[index]);
                let held_flag = FlagKeys::derive(key, &holders_hash).derive_flags(&digest, 1)[0];
                // Several nodes of a member may answer.
                let is_held = (scores.values[0] - masks[0]).flag == held_flag;
                assert_eq!(*uses_held_flag.entry(member).or_insert(is_held), is_held);
            }
            _ => {}
        }
    }
    assert_eq!(batch.unwrap().manifest_version, 2);
    let flag_count: u32 = uses_held_flag.into_values().map(u32::from).sum();
    assert_eq!(flag_count, expected_count);
}

#[test]
fn holders_answer_only_if_the_batch_names_their_flag_keys() {
    let mut cluster = start_with_tables_of_version_1();
    let expected = query_tally(&mut cluster);
    kill_member(&mut cluster, OWNER);
    assert_eq!(query_tally(&mut cluster), expected);

    let replies = Rc::new(RefCell::new(Vec::new()));
    let recorded_replies = replies.clone();
    cluster.alter_frames(move |frame| match &mut frame.message {
        Message::Aggregator(AggregatorMessage::Batch(request)) => {
            let batch = Arc::make_mut(&mut request.batch);
            assert_eq!(
                (batch.manifest_version, batch.get_flag_key_version(OWNER)),
                (2, 1)
            );
            batch.flag_key_versions.clear();
        }
        Message::Member(MemberMessage::BatchReply {
            reply: BatchReply::Standby(OWNER, reply),
            ..
        }) => recorded_replies.borrow_mut().push(reply.clone()),
        _ => {}
    });
    run_query(&mut cluster);
    let replies = replies.borrow();
    assert!(!replies.is_empty());
    assert!(
        replies
            .iter()
            .all(|reply| *reply == StandbyReply::UnknownVersion)
    );
}

/// Installs a manifest version 2 in which `edit_holders` has changed the holders of [`OWNER`].
pub fn start_with_changed_holders(edit_holders: impl FnOnce(&mut Holders)) -> Cluster {
    let scenario = Scenario {
        committee_count: 2,
        ..start_system(1).fixture.scenario
    };
    let fixture = Fixture::generate_with_manifests(scenario, |manifests| {
        let owner_index = usize::from(OWNER.0);
        let mut holders = manifests[0].assign_holders().swap_remove(owner_index);
        edit_holders(&mut holders);
        let get_name = |&index: &usize| manifests[0].members[index].name.clone();
        let [table, key] =
            [holders.table, holders.key].map(|indices| indices.iter().map(get_name).collect());
        manifests[1].members[owner_index].declaration.holders = Some(NamedHolders { table, key });
    });
    install_version_2(Cluster::from_fixture(fixture, 1))
}

/// Runs a query whose batch names the flag keys of version 1 for [`OWNER`], which must decline it.
#[track_caller]
pub fn assert_flag_keys_of_version_1_are_refused(cluster: &mut Cluster) {
    query_tally(cluster);
    let replies = Rc::new(RefCell::new(Vec::new()));
    let recorded_replies = replies.clone();
    cluster.alter_frames(move |frame| match &mut frame.message {
        Message::Aggregator(AggregatorMessage::Batch(request)) => {
            Arc::make_mut(&mut request.batch).flag_key_versions = vec![(OWNER, 1)];
        }
        Message::Member(MemberMessage::BatchReply { reply, .. })
            if is_node_of(frame.sender, &[OWNER.0.into()]) =>
        {
            recorded_replies.borrow_mut().push(reply.clone())
        }
        _ => {}
    });
    run_query(cluster);
    let has_scores = |reply: &BatchReply| matches!(reply, BatchReply::Scores(scores) if !scores.values.is_empty());
    assert!(
        !replies.borrow().iter().any(has_scores),
        "the owner answers under flag keys that two former holders have"
    );
    assert!(replies.borrow().contains(&BatchReply::Decline));
}

#[test]
fn a_member_without_a_former_holder_of_one_kind_refuses_their_flag_keys() {
    let edits: [fn(&mut Holders); 3] = [
        |holders| *holders = Holders::default(),
        |holders| holders.table = holders.key.split_off(1),
        |holders| holders.key = holders.table.split_off(1),
    ];
    for edit_holders in edits {
        assert_flag_keys_of_version_1_are_refused(&mut start_with_changed_holders(edit_holders));
    }
}

#[test]
#[should_panic(expected = "a member that covers nobody sees whose tables precede the manifest")]
fn known_issue_a_batch_shows_every_member_whose_tables_precede_the_manifest() {
    let mut cluster = start_with_tables_of_version_1();
    kill_member(&mut cluster, OWNER);
    let names_owner = Rc::new(RefCell::new(false));
    let recorded = names_owner.clone();
    cluster.alter_frames(move |frame| {
        if let Message::Aggregator(AggregatorMessage::Batch(request)) = &frame.message {
            *recorded.borrow_mut() |= request.standby_requests.is_empty()
                && request.batch.get_flag_key_version(OWNER) == 1;
        }
    });
    run_query(&mut cluster);
    assert!(
        !names_owner.take(),
        "a member that covers nobody sees whose tables precede the manifest"
    );
}
