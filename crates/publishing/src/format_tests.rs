//! The pinned bytes of the wire format, and the rejection of altered payloads.

use bytes::Bytes;
use nilhaven_manifest::MemberId;
use nilhaven_manifest::testing::{Consortium, generate_consortium};
use nilhaven_standby::{HeldFlagKey, HolderKind, Part, VersionSeed};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::assessment::{Assessment, Maintenance};
use crate::holder::mirror::{decode_file, encode_file};
use crate::inventory::{InventoryChanges, VersionList};
use crate::message::*;
use crate::minimum::{Minimum, Session, Stamp};
use crate::outbox::Lane;
use crate::outbox::link::{Chunk, LinkMessage};
use crate::payload::*;
use crate::relay_epochs::EpochAnnouncement;
use crate::testing::HashAuthenticator;
use crate::{HolderCounts, LeaderTerm, Topology, Uncovered};

const OWNER: MemberId = MemberId(0);
const ID: PayloadId = PayloadId([1; 16]);
const DELTA_KEY: [u8; 16] = [2; 16];
const STAMP: Stamp = Stamp {
    session: Session {
        term: LeaderTerm {
            epoch: 2,
            number: 3,
            leader: 4,
        },
        nonce: 5,
    },
    sequence: 6,
};

fn seal_sample_payload() -> (Consortium, Topology, SealedPayload) {
    seal_version(Some(365))
}

fn seal_version(max_report_age_days: Option<u32>) -> (Consortium, Topology, SealedPayload) {
    let consortium = generate_consortium(5, 3, 2, 3, &mut StdRng::seed_from_u64(1));
    let (topology, rng) = (
        Topology::new(&consortium.manifest),
        &mut StdRng::seed_from_u64(2),
    );
    let version = VersionMetadata {
        stamp: STAMP,
        seed: VersionSeed::generate(rng),
        flag_key: HeldFlagKey::generate(rng),
        unix_days: 20_000..=20_003,
        shards: vec![(4096, ShardReference::Key([7; 16]))],
    };
    let metadata = Metadata::from_version(version, max_report_age_days);
    let part = Part::from_bytes(HolderKind::Key, Bytes::from_static(&DELTA_KEY)).unwrap();
    let authenticator = &HashAuthenticator(OWNER);
    let sealer = Sealer::new(OWNER, HolderKind::Key, &topology, authenticator, rng);
    (
        consortium,
        topology,
        sealer.seal_payload(ID, &metadata, &part),
    )
}

#[test]
fn payload_opens_only_unaltered_and_for_holders_of_its_kind() {
    let (consortium, topology, payload) = seal_sample_payload();
    let open_payload = |member: MemberId, payload| {
        let key = consortium.member_keys[usize::from(member.0)]
            .encryption
            .clone();
        Opener::new(member, key).open_payload(payload, false, &HashAuthenticator(member), &topology)
    };
    let frame = encode_value(&payload);
    assert!(!frame.windows(16).any(|window| window == DELTA_KEY));
    for (holder, kind) in topology.list_holders(OWNER) {
        let opened = open_payload(holder, payload.clone());
        assert_eq!(opened.is_some(), kind == HolderKind::Key);
        if let Some((_, opened)) = opened {
            assert_eq!(opened.part.to_bytes(), &DELTA_KEY[..]);
            assert_eq!(opened.reseal_payload(), payload);
        }
        let is_accepted = |&index: &usize| {
            let mut altered = frame.to_vec();
            altered[index] ^= 1;
            decode_value(&altered).is_ok_and(|altered| open_payload(holder, altered).is_some())
        };
        // A key holder cannot check the 32 bytes of the other key holder's MAC.
        let expected_count = if kind == HolderKind::Key { 32 } else { 0 };
        assert_eq!((0..frame.len()).filter(is_accepted).count(), expected_count);
    }
}

#[test]
fn payload_that_is_padded_with_macs_does_not_open() {
    let (consortium, topology, mut payload) = seal_sample_payload();
    payload.macs.resize(100_000, [0; 32]);
    for (holder, _) in topology.list_holders(OWNER) {
        let keys = &consortium.member_keys[usize::from(holder.0)];
        let mut opener = Opener::new(holder, keys.encryption.clone());
        let opened = opener.open_payload(
            payload.clone(),
            false,
            &HashAuthenticator(holder),
            &topology,
        );
        assert!(opened.is_none());
    }
}

#[test]
fn standby_frames_match_the_version_5_fixture() {
    let (_, topology, payload) = seal_sample_payload();
    let minimum = Minimum {
        min_responders: 3,
        cohort_size: 2,
        approved_hash: Some([9; 32]),
        owner: OWNER,
        stamp: STAMP,
        version_sequence: Some(8),
    };
    let signed = minimum.sign_with(&HashAuthenticator(OWNER), &topology);
    let (owner, holder, id, request_id) = (OWNER, MemberId(1), ID, 9);
    let node = MemberNodeId {
        member: holder,
        node: 2,
    };
    let receipt = Receipt {
        id,
        missing_shards: vec![id],
        superseding_epoch: Some(2),
    };
    let list = VersionList {
        kind: HolderKind::Table,
        versions: vec![(STAMP, id)],
    };
    let member_messages = [
        MemberMessage::InventoryChanges(InventoryChanges {
            sequence: 7,
            is_whole: false,
            linked_siblings: 6,
            owners: vec![(owner, Some((1, list))), (MemberId(1), None)],
        }),
        MemberMessage::Publish(payload.clone()),
        MemberMessage::Receipt {
            publisher: node,
            receipt: receipt.clone(),
        },
        MemberMessage::Fetch { owner, id },
        MemberMessage::FetchReply {
            requester: node,
            payload: payload.clone(),
        },
        MemberMessage::StoreMinimum {
            request_id,
            signed: signed.clone(),
        },
        MemberMessage::CheckSession(STAMP.session),
        MemberMessage::CheckPlan,
    ];
    let announcement = EpochAnnouncement {
        own_epoch: 7,
        highest_epochs: [(0, 5), (1, 7), (2, 300)].into(),
    };
    let relay_messages = [
        RelayMessage::Status(Status {
            reachable: HolderCounts { table: 4, key: 3 },
            coverage: Err(Uncovered::Withdrawn),
            offers: vec![(owner, id)],
        }),
        RelayMessage::Payload {
            receipt_node: Some(1),
            payload: payload.clone(),
        },
        RelayMessage::Receipt { holder, receipt },
        RelayMessage::Fetch {
            requester: node,
            owner,
            id,
        },
        RelayMessage::MinimumStored { request_id },
        RelayMessage::Superseded(signed.clone()),
        RelayMessage::SharedPayload {
            receipt_node: 1,
            siblings: 6,
            payload: payload.clone(),
        },
        RelayMessage::RequestInventory,
        RelayMessage::Queued(vec![id]),
        RelayMessage::Assessment(Assessment {
            maintenance: Some(Maintenance::QueriesRefused),
            is_catching_up: false,
        }),
        RelayMessage::Epochs(announcement.clone()),
        RelayMessage::OutdatedVersions([(holder, id)].into()),
        RelayMessage::Planned(true),
        RelayMessage::ChosenManifestVersion(2),
    ];
    let peer_messages = [
        PeerMessage::Read {
            request_id,
            known: [(owner, STAMP)].into(),
        },
        PeerMessage::ReadReply(ReadReply {
            request_id,
            is_recovered: true,
            minimums: vec![signed],
        }),
        PeerMessage::Epochs(announcement),
    ];
    let sibling_messages = [
        SiblingMessage::Payload(payload),
        SiblingMessage::EndOfBatch,
        SiblingMessage::Fetch { owner, id },
        SiblingMessage::Missing { owner, id },
    ];
    let link_messages = [
        LinkMessage::Chunk(Chunk {
            lane: Lane::Shard,
            sequence: 9,
            is_first: true,
            is_last: false,
            is_ack_requested: true,
            bytes: Bytes::from_static(&[3; 4]),
        }),
        LinkMessage::Ack(9),
    ];
    let lines: String = (member_messages.iter().map(encode_value))
        .chain(relay_messages.iter().map(encode_value))
        .chain(peer_messages.iter().map(encode_value))
        .chain(sibling_messages.iter().map(encode_value))
        .chain(link_messages.iter().map(LinkMessage::encode_frame))
        .map(|frame| format!("{frame:x}\n"))
        .collect();
    assert_eq!(WIRE_PROTOCOL, "nilhaven-standby/5");
    assert!(
        lines == include_str!("../tests/fixtures/v5-frames.hex"),
        "the frames differ from v5-frames.hex:\n{lines}"
    );
}

#[test]
fn payload_file_matches_the_version_5_fixture() {
    let (_, _, payload) = seal_sample_payload();
    let contents = encode_file(&payload);
    let line = format!("{contents:x}\n");
    assert!(
        line == include_str!("../tests/fixtures/v5-payload-file.hex"),
        "the file differs from v5-payload-file.hex:\n{line}"
    );
    assert_eq!(decode_file(&contents), Some(payload.clone()));
    assert_eq!(
        decode_file(&encode_value(&("nilhaven-standby/6", payload))),
        None
    );
}

#[test]
fn payload_file_of_version_4_is_readable() {
    let line = include_str!("../tests/fixtures/v4-payload-file.hex").trim();
    let payload = decode_file(&hex::decode(line).unwrap());
    assert_eq!(payload, Some(seal_version(None).2));
}
