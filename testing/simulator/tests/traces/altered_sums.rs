//! One aggregator alters a query's tokens, sums or shares. Without the sum keys, each
//! of these gives a complete verdict with a wrong sum.

use std::cell::RefCell;
use std::sync::Arc;

use nilhaven_crypto::sharing::{FieldElement, reconstruct};
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{AggregatorMessage, MemberMessage};
use nilhaven_protocol::tally::encode_level;
use nilhaven_simulator::Fixture;

use crate::covering::*;
use crate::known_issues::{encode_tally, query_tally, run_query};
use crate::*;

fn add_to_masked_sums(cluster: &mut Cluster, offset: FieldElement) {
    cluster.alter_frames(move |frame| {
        if let Message::Acceptor(AcceptorMessage::Accept(accept)) = &mut frame.message {
            Arc::make_mut(accept).proposal.entries[0].masked_sums[0] += offset;
        }
    });
}

fn corrupt_tokens(cluster: &mut Cluster) {
    // The receiver is the coordinator, so this is the same as a change after its receipt.
    cluster.alter_frames(|frame| {
        if let Message::Member(MemberMessage::Submit(submit)) = &mut frame.message {
            submit.sealed_tokens[0].0[0] ^= 1;
        }
    });
}

#[test]
fn a_corrupted_token_gives_no_verdict() {
    let mut cluster = start_system(1);
    query_tally(&mut cluster);
    corrupt_tokens(&mut cluster);
    assert_eq!(run_query(&mut cluster), Outcome::InvalidValue);
}

#[test]
fn a_corrupted_token_gives_no_verdict_under_a_manifest_of_release_0_4() {
    let fixture = Fixture::load_unauthenticated(start_system(1).fixture.scenario);
    let mut cluster = Cluster::from_fixture(fixture, 1);
    cluster.run_for(5 * SECOND);
    query_tally(&mut cluster);
    corrupt_tokens(&mut cluster);
    assert_eq!(run_query(&mut cluster), Outcome::InvalidValue);
}

#[test]
fn the_sealed_tokens_of_an_earlier_query_give_no_verdict() {
    let mut cluster = start_system(1);
    let first_tokens = RefCell::new(None);
    cluster.alter_frames(move |frame| {
        if let Message::Member(MemberMessage::Submit(submit)) = &mut frame.message {
            let tokens = &mut submit.sealed_tokens;
            *tokens = first_tokens
                .borrow_mut()
                .get_or_insert(tokens.clone())
                .clone();
        }
    });
    query_tally(&mut cluster);
    assert_eq!(run_query(&mut cluster), Outcome::InvalidValue);
}

#[test]
fn an_altered_masked_sum_gives_no_verdict() {
    for is_owner_covered in [false, true] {
        let mut cluster = start_system(1);
        if is_owner_covered {
            kill_member(&mut cluster, OWNER);
        }
        let sum = encode_tally(query_tally(&mut cluster));
        for offset in [-sum, encode_level(4)] {
            add_to_masked_sums(&mut cluster, offset);
            assert_eq!(run_query(&mut cluster), Outcome::InvalidValue);
        }
    }
}

#[test]
fn an_altered_share_gives_no_verdict() {
    let mut cluster = start_system(1);
    let sum = encode_tally(query_tally(&mut cluster));
    // Only aggregators 0 and 1 reach the gateway, and the Lagrange coefficient of 1 is then -1.
    assert_eq!(cluster.fixture.get_threshold(), 2);
    assert_eq!(reconstruct(&[(0, FieldElement::ZERO), (1, sum)]), -sum);
    cluster.hold_frames(|frame| {
        frame.sender == A[2]
            && matches!(
                frame.message,
                Message::Aggregator(AggregatorMessage::Shares(_))
            )
    });
    cluster.alter_frames(move |frame| {
        if frame.sender == A[1]
            && let Message::Aggregator(AggregatorMessage::Shares(vote)) = &mut frame.message
        {
            vote.shares[0].tally += sum;
        }
    });
    assert_eq!(run_query(&mut cluster), Outcome::InvalidValue);
}
