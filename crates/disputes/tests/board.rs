//! Delivery and counting, with every party in memory.

use nilhaven_api::limits::{MAX_DISPUTES_PER_DAY, MAX_REVIEW_PERIOD_S};
use nilhaven_api::{DisputeCount, TimeRange};
use nilhaven_crypto::Token;
use nilhaven_crypto::sharing::Nonce;
use nilhaven_disputes::*;
use nilhaven_manifest::testing::{Consortium, generate_consortium};
use nilhaven_manifest::{AggregatorSecrets, Manifest, MemberId};
use rand::SeedableRng;
use rand::rngs::StdRng;

const MEMBER_COUNT: u16 = 6;
const NOW_S: u32 = 1_800_000_000;
const DAY_S: u32 = 86_400;
const TOKEN: Token = Token([7; 16]);
const DISPUTER: MemberId = MemberId(0);
/// Members 1, 2 and 4 flag the token, and 2 and 4 have reviewed it.
const EXPECTED_COUNT: DisputeCount = DisputeCount {
    flagged_by: 3,
    reviewed_by: 2,
};

struct RelayVersions<'a>(&'a Consortium, usize);

impl SecretsSource for RelayVersions<'_> {
    fn get_version(&self, manifest_version: u32) -> Option<(&Manifest, &AggregatorSecrets)> {
        (manifest_version == 1).then(|| (&self.0.manifest, &self.0.aggregator_secrets[self.1]))
    }
}

struct Fixture {
    consortium: Consortium,
    boards: Vec<Board>,
    rng: StdRng,
    now_s: u32,
}

impl Fixture {
    fn new() -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        Self {
            consortium: generate_consortium(MEMBER_COUNT, 5, 2, 4, &mut rng),
            boards: (1..=5).map(Board::new).collect(),
            rng,
            now_s: NOW_S,
        }
    }

    fn create_offer(&mut self, opened_at_s: u32, review_period_s: u32) -> Offer {
        let version = (1, &self.consortium.member_secrets[0].sealing_key);
        let rng = &mut self.rng;
        Offer::new(DISPUTER, &TOKEN, version, opened_at_s, review_period_s, rng)
    }

    fn send_request(&mut self, relay: usize, sender: MemberId, request: &Request) -> Reply {
        let versions = RelayVersions(&self.consortium, relay);
        self.boards[relay].handle_request(sender, request, &versions, i64::from(self.now_s) * 1000)
    }

    fn send_offer(&mut self, relay: usize, sender: MemberId, offer: Offer) -> OfferResult {
        let request = Request {
            offers: vec![(offer, true)],
            ..Request::default()
        };
        self.send_request(relay, sender, &request).offer_results[0]
    }

    fn poll_relay(&mut self, relay: usize, member: u16, cursor: Cursor) -> Reply {
        let request = Request {
            cursor: Some(cursor),
            ..Request::default()
        };
        self.send_request(relay, MemberId(member), &request)
    }

    fn create_vote(&self, member: u16, notice: &Notice) -> Vote {
        let ballot = Ballot {
            is_flagged: [1, 2, 4].contains(&member),
            is_reviewed: [2, 4].contains(&member),
            nonce: Nonce([member as u8; 8]),
        };
        let secrets = &self.consortium.member_secrets[usize::from(member)];
        ballot.mask(notice, secrets).unwrap()
    }

    fn send_vote(&mut self, relay: usize, member: u16, id: NoticeId, vote: Vote) {
        let request = Request {
            votes: vec![(id, vote)],
            ..Request::default()
        };
        self.send_request(relay, MemberId(member), &request);
    }

    /// Has every member vote on `offer` at `relay`, with the vote that `select_notice` gives it.
    fn collect_share(
        &mut self,
        relay: usize,
        offer: Offer,
        select_notice: impl Fn(u16) -> Notice,
    ) -> (u8, Share) {
        let id = offer.notice.compute_id();
        for member in 0..MEMBER_COUNT {
            assert_eq!(self.send_offer(relay, DISPUTER, offer), OfferResult::Listed);
            let reply = self.poll_relay(relay, member, Cursor::default());
            assert!(reply.missing_votes.contains(&id));
            let vote = self.create_vote(member, &select_notice(member));
            self.send_vote(relay, member, id, vote);
        }
        match self.send_offer(relay, DISPUTER, offer) {
            OfferResult::Counted(share) => (relay as u8, share),
            other => panic!("expected a share, found {other:?}"),
        }
    }

    fn open_count(&self, offer: Offer, shares: &[(u8, Share)]) -> Option<DisputeCount> {
        let sealing_key = &self.consortium.member_secrets[0].sealing_key;
        open_count(
            &offer.notice,
            &self.consortium.manifest,
            sealing_key,
            shares,
        )
    }
}

#[test]
fn any_three_relays_give_the_count_and_none_gives_a_share_before_the_last_vote() {
    let mut fixture = Fixture::new();
    let offer = fixture.create_offer(NOW_S, 60);
    let shares =
        Vec::from_iter((0..5).map(|relay| fixture.collect_share(relay, offer, |_| offer.notice)));
    for quorum in shares.windows(3) {
        assert_eq!(fixture.open_count(offer, quorum), Some(EXPECTED_COUNT));
        assert_eq!(fixture.open_count(offer, &quorum[..2]), None);
    }
}

#[test]
fn wrong_share_is_detected_and_a_further_one_replaces_it() {
    let mut fixture = Fixture::new();
    let offer = fixture.create_offer(NOW_S, 60);
    let mut shares =
        Vec::from_iter((0..4).map(|relay| fixture.collect_share(relay, offer, |_| offer.notice)));
    shares[0].1 = shares[3].1;
    assert_eq!(fixture.open_count(offer, &shares[..3]), None);
    assert_eq!(fixture.open_count(offer, &shares), Some(EXPECTED_COUNT));
}

#[test]
fn votes_on_different_notices_give_no_count() {
    let mut fixture = Fixture::new();
    let [offer, other] = [(); 2].map(|()| fixture.create_offer(NOW_S, 60));
    let select_notice = |member| [offer, other][usize::from(member == 5)].notice;
    let shares =
        Vec::from_iter((0..5).map(|relay| fixture.collect_share(relay, offer, select_notice)));
    assert_eq!(fixture.open_count(offer, &shares), None);
}

#[test]
fn count_starts_over_with_the_same_shares_after_a_restart_or_a_cleanup() {
    let mut fixture = Fixture::new();
    let offer = fixture.create_offer(NOW_S, 60);
    let expected = fixture.collect_share(0, offer, |_| offer.notice);
    fixture.boards[0] = Board::new(9);
    assert_eq!(fixture.collect_share(0, offer, |_| offer.notice), expected);
    fixture.now_s += 600;
    assert_eq!(fixture.collect_share(0, offer, |_| offer.notice), expected);
}

#[test]
fn count_opens_within_20_offers_when_relays_hold_different_votes_of_a_member() {
    let mut fixture = Fixture::new();
    let offer = fixture.create_offer(NOW_S, 60);
    let id = offer.notice.compute_id();
    // Member 0 has lost its ballot twice, and two of the five relays are down.
    for (relay, nonce_byte) in [(0, 100), (1, 101)] {
        let ballot = Ballot {
            is_flagged: false,
            is_reviewed: false,
            nonce: Nonce([nonce_byte; 8]),
        };
        let vote = ballot.mask(&offer.notice, &fixture.consortium.member_secrets[0]);
        fixture.send_offer(relay, DISPUTER, offer);
        fixture.send_vote(relay, 0, id, vote.unwrap());
    }
    let run_round = |_| {
        let mut shares = Vec::new();
        for relay in 0..3 {
            if let OfferResult::Counted(share) = fixture.send_offer(relay, DISPUTER, offer) {
                shares.push((relay as u8, share));
            }
            for member in 0..MEMBER_COUNT {
                let reply = fixture.poll_relay(relay, member, Cursor::default());
                if reply.missing_votes.contains(&id) {
                    let vote = fixture.create_vote(member, &offer.notice);
                    fixture.send_vote(relay, member, id, vote);
                }
            }
        }
        fixture.open_count(offer, &shares)
    };
    assert_eq!((0..20).find_map(run_round), Some(EXPECTED_COUNT));
}

#[test]
fn poll_returns_each_notice_once_and_again_after_a_restart() {
    let mut fixture = Fixture::new();
    // The relay has run since before these disputes.
    fixture.now_s = NOW_S - 1500 * 3600;
    fixture.poll_relay(0, 3, Cursor::default());
    fixture.now_s = NOW_S;
    let offers =
        Vec::from_iter((0..1500).map(|index| fixture.create_offer(NOW_S - index * 3600, 60)));
    for offer in offers.iter().chain(&offers) {
        assert_eq!(fixture.send_offer(0, DISPUTER, *offer), OfferResult::Listed);
    }
    let first = fixture.poll_relay(0, 3, Cursor::default());
    let second = fixture.poll_relay(0, 3, first.next_cursor);
    let expected = Vec::from_iter(offers.iter().map(|offer| offer.notice));
    assert_eq!(first.notices.len(), MAX_LIST_LENGTH);
    assert_eq!([first.notices, second.notices].concat(), expected);
    assert_eq!(fixture.poll_relay(0, 3, second.next_cursor).notices, []);

    fixture.boards[0] = Board::new(9);
    fixture.send_offer(0, DISPUTER, offers[0]);
    let reply = fixture.poll_relay(0, 3, second.next_cursor);
    assert_eq!(reply.notices, expected[..1]);

    fixture.now_s = NOW_S + 91 * DAY_S;
    assert_eq!(fixture.poll_relay(0, 3, Cursor::default()).notices, []);
}

#[test]
fn board_refuses_an_offer_over_the_limit_of_another_member_or_out_of_time() {
    let mut fixture = Fixture::new();
    let offers = Vec::from_iter((0..=MAX_DISPUTES_PER_DAY).map(|_| fixture.create_offer(NOW_S, 1)));
    let (excess, allowed) = offers.split_last().unwrap();
    let result = fixture.send_offer(0, MemberId(1), allowed[0]);
    assert_eq!(result, OfferResult::Refused);
    for offer in allowed {
        assert_eq!(fixture.send_offer(0, DISPUTER, *offer), OfferResult::Listed);
    }
    for offer in [
        *excess,
        fixture.create_offer(NOW_S + 2 * DAY_S, 1),
        fixture.create_offer(NOW_S - 91 * DAY_S, 1),
        fixture.create_offer(NOW_S - DAY_S, MAX_REVIEW_PERIOD_S + 1),
    ] {
        assert_eq!(fixture.send_offer(0, DISPUTER, offer), OfferResult::Refused);
    }
}

#[test]
fn member_ignores_a_notice_with_any_altered_byte() {
    let mut fixture = Fixture::new();
    let notice = fixture.create_offer(NOW_S, 60).notice;
    let sealing_key = &fixture.consortium.member_secrets[3].sealing_key;
    assert_eq!(notice.unseal_token(sealing_key), Some(TOKEN));
    for index in 1..encode_frame(&notice).len() {
        let mut frame = encode_frame(&notice);
        frame[index] ^= 1;
        let altered: Notice = decode_frame(&frame).unwrap();
        assert_eq!(altered.unseal_token(sealing_key), None);
        assert_ne!(altered.compute_id(), notice.compute_id());
    }
}

#[test]
fn dispute_frames_match_the_version_4_fixture() {
    let lines = include_str!("fixtures/v4-frames.hex").lines();
    let frames = Vec::from_iter(lines.map(|line| hex::decode(line).unwrap()));
    let request: Request = decode_frame(&frames[0]).unwrap();
    let reply: Reply = decode_frame(&frames[1]).unwrap();
    assert_eq!(frames, [encode_frame(&request), encode_frame(&reply)]);

    let [(offer, true)] = request.offers[..] else {
        panic!("expected one offer that asks for the count");
    };
    let (notice, id) = (offer.notice, offer.notice.compute_id());
    assert_eq!((notice.opened_at_s, notice.review_period_s), (NOW_S, 60));
    assert_eq!((request.request_id, request.votes[0].0), (5, id));
    assert_eq!(
        (reply.notices, reply.missing_votes),
        (vec![notice], vec![id])
    );
    assert_eq!(request.cursor, Some(reply.next_cursor));
    assert_eq!(
        reply.offer_results[..2],
        [OfferResult::Refused, OfferResult::Listed]
    );
    assert_eq!(
        Fixture::new().send_offer(0, DISPUTER, offer),
        OfferResult::Listed
    );
}

#[test]
fn staged_member_gets_no_notice() {
    let mut fixture = Fixture::new();
    fixture.consortium.manifest.members[5].is_staged = true;
    let offer = fixture.create_offer(NOW_S, 60);
    fixture.send_offer(0, DISPUTER, offer);
    let [counted, staged] = [4, 5].map(|member| fixture.poll_relay(0, member, Cursor::default()));
    assert_eq!(
        (counted.notices, staged.notices),
        (vec![offer.notice], vec![])
    );
    assert_eq!(counted.next_cursor, staged.next_cursor);
}

#[test]
fn abstention_ends_the_collection_without_a_count() {
    let mut fixture = Fixture::new();
    let offer = fixture.create_offer(NOW_S, 60);
    let abstention = Vote::create_abstention(&mut fixture.rng);
    let shares = Vec::from_iter((0..5).map(|relay| {
        fixture.send_offer(relay, DISPUTER, offer);
        for member in 0..MEMBER_COUNT {
            let vote = match member {
                3 => abstention,
                _ => fixture.create_vote(member, &offer.notice),
            };
            fixture.send_vote(relay, member, offer.notice.compute_id(), vote);
        }
        match fixture.send_offer(relay, DISPUTER, offer) {
            OfferResult::Counted(share) => (relay as u8, share),
            other => panic!("expected a share, found {other:?}"),
        }
    }));
    assert_eq!(fixture.open_count(offer, &shares), None);
}

/// Two disputers offer ten earlier disputes each to a restarted relay, the second after `delay_s`.
/// No poll of a member may have the notices of only one.
fn check_notices_are_not_grouped(delay_s: u32) {
    let (mut fixture, mut expected, mut cursor) = (Fixture::new(), Vec::new(), Cursor::default());
    let (mut pages, key) = (
        Vec::new(),
        fixture.consortium.member_secrets[0].sealing_key.clone(),
    );
    for elapsed_s in 0..delay_s + 5 {
        fixture.now_s = NOW_S + elapsed_s;
        if let Some(disputer) = [0, delay_s].iter().position(|&time_s| time_s == elapsed_s) {
            let disputer = MemberId(disputer as u16);
            for _ in 0..10 {
                let offer =
                    Offer::new(disputer, &TOKEN, (1, &key), NOW_S - 1, 60, &mut fixture.rng);
                assert_eq!(fixture.send_offer(0, disputer, offer), OfferResult::Listed);
                expected.push(offer.notice);
            }
        }
        let reply = fixture.poll_relay(0, 3, cursor);
        cursor = reply.next_cursor;
        pages.extend(Some(reply.notices).filter(|notices| !notices.is_empty()));
    }
    expected.sort_by_key(Notice::compute_id);
    assert!(pages == [expected], "the notices are grouped by disputer");
}

#[test]
fn restarted_relay_lists_earlier_notices_together_in_the_order_of_their_ids() {
    check_notices_are_not_grouped(2);
}

#[test]
#[should_panic(expected = "the notices are grouped by disputer")]
fn known_issue_notices_of_a_disputer_that_was_down_at_a_relay_restart_are_not_grouped() {
    check_notices_are_not_grouped(100);
}

#[test]
fn count_needs_a_threshold_of_the_aggregators_of_its_version() {
    let mut fixture = Fixture::new();
    let manifest = &fixture.consortium.manifest;
    let (mut newest, others) = (
        manifest.clone(),
        generate_consortium(MEMBER_COUNT, 5, 2, 4, &mut fixture.rng),
    );
    for (index, expected) in [true, true, false].into_iter().enumerate() {
        newest.aggregators[index] = others.manifest.aggregators[index].clone();
        assert_eq!(has_counting_relays(manifest, &newest), expected);
    }
}

#[test]
fn time_that_lags_neither_drops_a_notice_nor_shortens_its_review() {
    const NOW_MS: i64 = NOW_S as i64 * 1000;
    const HOUR_MS: i64 = 3_600_000;
    let notice = Fixture::new().create_offer(NOW_S, 3_600).notice;
    let expiry_hours = (notice.get_expiry_ms() - NOW_MS) / HOUR_MS;
    let received_after = |hours| Arrival::ReceivedAt(NOW_MS + hours * HOUR_MS);
    // The times are in hours after the opening.
    for (earliest_hours, latest_hours, expected) in [
        (1, 1, received_after(1)),
        (-1, 1, received_after(1)),
        (-24, 0, received_after(0)),
        (-48, 0, Arrival::Deferred),
        // The member does not know that its time lags.
        (-48, -48, received_after(0)),
        (expiry_hours - 1, expiry_hours, received_after(expiry_hours)),
        (expiry_hours, expiry_hours + 48, Arrival::Ignored),
    ] {
        let [earliest_ms, latest_ms] =
            [earliest_hours, latest_hours].map(|hours| NOW_MS + hours * HOUR_MS);
        let arrival = notice.date_arrival(TimeRange::between(earliest_ms, latest_ms));
        assert_eq!(arrival, expected, "{earliest_hours} to {latest_hours}");
    }
}
