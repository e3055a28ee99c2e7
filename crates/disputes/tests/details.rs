//! Inquiries for the details of a flag, with every party in memory.

use nilhaven_api::Category;
use nilhaven_api::limits::MAX_FLAG_DETAILS_PER_DAY;
use nilhaven_crypto::Token;
use nilhaven_disputes::*;
use nilhaven_manifest::testing::{Consortium, generate_consortium};
use nilhaven_manifest::{AggregatorSecrets, Manifest, MemberId};
use rand::SeedableRng;
use rand::rngs::StdRng;

const TOKEN: Token = Token([7; 16]);
const STAGED_MEMBER: u16 = 2;
const COUNTED_MEMBERS: [u16; 5] = [0, 1, 3, 4, 5];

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
    unix_ms: i64,
}

impl Fixture {
    fn new() -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let mut consortium = generate_consortium(6, 5, 2, 4, &mut rng);
        for entry in &mut consortium.manifest.members {
            entry.is_staged = entry.id.0 == STAGED_MEMBER;
            entry.declaration.shares_details = !entry.is_staged;
        }
        Self {
            consortium,
            boards: (1..=5).map(Board::new).collect(),
            rng,
            unix_ms: 1_800_000_000_000,
        }
    }

    fn create_inquiry(&mut self) -> Inquiry {
        let version = (1, &self.consortium.member_secrets[0].sealing_key);
        Inquiry::new(&TOKEN, version, &mut self.rng)
    }

    fn send_request(&mut self, relay: usize, sender: u16, request: &Request) -> Reply {
        let versions = RelayVersions(&self.consortium, relay);
        self.boards[relay].handle_request(MemberId(sender), request, &versions, self.unix_ms)
    }

    fn send_inquiry(&mut self, relay: usize, asker: u16, inquiry: Inquiry) -> InquiryResult {
        let request = Request {
            inquiry: Some(inquiry),
            ..Request::default()
        };
        self.send_request(relay, asker, &request)
            .inquiry_result
            .unwrap()
    }

    fn list_inquiries(&mut self, member: u16) -> Vec<Inquiry> {
        let request = Request {
            cursor: Some(Cursor::default()),
            ..Request::default()
        };
        self.send_request(0, member, &request).inquiries
    }

    /// Member i flags the token with the category mask i - 1, unless i is 0. Member 5 is recent.
    fn send_answer(&mut self, member: u16, inquiry: Inquiry) -> Request {
        let facts = Facts {
            is_flagged: member > 0,
            is_recent: member == 5,
            category_mask: member.saturating_sub(1) as u8,
        };
        let secrets = &self.consortium.member_secrets[usize::from(member)];
        let answer = inquiry.mask_facts(TOKEN, facts, secrets, &mut self.rng);
        let request = Request {
            answers: vec![(inquiry.compute_id(), answer)],
            ..Request::default()
        };
        for relay in 0..5 {
            self.send_request(relay, member, &request);
        }
        request
    }

    fn collect_shares(&mut self, inquiry: Inquiry) -> Vec<(u8, DetailShares)> {
        let get_shares = |relay: u8| match self.send_inquiry(relay.into(), 0, inquiry) {
            InquiryResult::Counted(shares) => Some((relay, shares)),
            _ => None,
        };
        (0..5).filter_map(get_shares).collect()
    }
}

#[test]
fn shares_exist_only_over_all_counted_members_and_any_correct_majority_opens_them() {
    let mut fixture = Fixture::new();
    let inquiry = fixture.create_inquiry();
    assert_eq!(fixture.collect_shares(inquiry), []);
    assert_eq!(fixture.list_inquiries(STAGED_MEMBER), []);
    fixture.send_answer(STAGED_MEMBER, inquiry);
    for member in COUNTED_MEMBERS {
        assert_eq!(fixture.collect_shares(inquiry), []);
        assert_eq!(fixture.list_inquiries(member), [inquiry]);
        fixture.send_answer(member, inquiry);
        assert_eq!(fixture.list_inquiries(member), []);
    }
    let mut shares = fixture.collect_shares(inquiry);
    let sealing_key = &fixture.consortium.member_secrets[0].sealing_key;
    let open =
        |shares: &[_]| inquiry.open_details(&fixture.consortium.manifest, sealing_key, shares);
    let details = open(&shares[2..]).unwrap();
    let counts = [
        details.member_count,
        details.flagged_by,
        details.recent,
        details.unspecified,
    ];
    assert_eq!(counts, [5, 4, 1, 1]);
    assert_eq!(
        Category::ALL.map(|category| details.categories[&category]),
        [1, 2, 1, 0, 0, 0, 0]
    );
    assert_eq!(open(&shares[..2]), None);
    shares[0].1 = shares[1].1;
    assert_eq!(open(&shares[..3]), None);
    assert_eq!(open(&shares[..4]), Some(details));
}

#[test]
fn no_inquiry_is_listed_unless_every_counted_member_shares_details() {
    let mut fixture = Fixture::new();
    fixture.consortium.manifest.members[4]
        .declaration
        .shares_details = false;
    let inquiry = fixture.create_inquiry();
    assert_eq!(fixture.send_inquiry(0, 0, inquiry), InquiryResult::Pending);
    assert_eq!(fixture.list_inquiries(1), []);
}

#[test]
fn staged_member_can_ask_only_if_it_shares_details() {
    for shares_details in [false, true] {
        let mut fixture = Fixture::new();
        let members = &mut fixture.consortium.manifest.members;
        members[usize::from(STAGED_MEMBER)]
            .declaration
            .shares_details = shares_details;
        let inquiry = fixture.create_inquiry();
        fixture.send_inquiry(0, STAGED_MEMBER, inquiry);
        assert_eq!(fixture.list_inquiries(1).len(), usize::from(shares_details));
    }
}

#[test]
fn an_altered_inquiry_has_no_token() {
    let mut fixture = Fixture::new();
    let frame = encode_frame(&fixture.create_inquiry());
    let sealing_key = &fixture.consortium.member_secrets[1].sealing_key;
    let unseal = |frame: &[u8]| {
        decode_frame::<Inquiry>(frame)
            .unwrap()
            .unseal_token(sealing_key)
    };
    assert_eq!(unseal(&frame), Some(TOKEN));
    for index in 1..frame.len() {
        let mut altered = frame.clone();
        altered[index] ^= 2;
        assert_eq!(unseal(&altered), None, "byte {index}");
    }
}

#[test]
fn each_asker_has_a_daily_limit_which_repetitions_do_not_spend() {
    let mut fixture = Fixture::new();
    for _ in 0..MAX_FLAG_DETAILS_PER_DAY {
        let inquiry = fixture.create_inquiry();
        for _ in 0..2 {
            assert_eq!(fixture.send_inquiry(0, 0, inquiry), InquiryResult::Pending);
        }
    }
    let inquiry = fixture.create_inquiry();
    assert_eq!(
        fixture.send_inquiry(0, 0, inquiry),
        InquiryResult::LimitReached
    );
    assert_eq!(fixture.send_inquiry(0, 1, inquiry), InquiryResult::Pending);
    fixture.unix_ms += 86_400_000;
    assert_eq!(fixture.send_inquiry(0, 0, inquiry), InquiryResult::Pending);
    assert_eq!(fixture.list_inquiries(3), [inquiry]);
}

#[test]
fn inquiry_frames_match_the_version_4_fixture() {
    let mut fixture = Fixture::new();
    let inquiry = fixture.create_inquiry();
    fixture.send_inquiry(0, 0, inquiry);
    let mut request = COUNTED_MEMBERS.map(|member| fixture.send_answer(member, inquiry))[0].clone();
    request.inquiry = Some(inquiry);
    let mut reply = fixture.send_request(0, 0, &request);
    reply.inquiries.push(inquiry);
    let [request, reply] = [encode_frame(&request), encode_frame(&reply)].map(hex::encode);
    assert_eq!(
        format!("{request}\n{reply}\n"),
        include_str!("fixtures/v4-inquiry-frames.hex")
    );
}
