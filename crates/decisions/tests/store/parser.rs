//! The segment format.

use std::borrow::Cow;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use nilhaven_crypto::sharing::Nonce;
use nilhaven_decisions::format::{
    FORMAT_VERSION, FrameParser, HEADER_BYTES, Record, decode_frame, decode_header, encode_frame,
    encode_header,
};
use nilhaven_decisions::{DiskOptions, DiskStore};
use nilhaven_protocol::decision_store::{DecisionStore, Marks, MemoryStore};
use nilhaven_protocol::query::QueryKey;
use nilhaven_protocol::value::Cover;
use nilhaven_protocol::value::SumFormat;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::support::{
    TestStore, assert_stores_equal, create_key, create_metadata, create_proposal,
};

const FIXTURE: &[u8] = include_bytes!("../fixtures/v1.segment");
const FIRST_SEGMENT_NAME: &str = "00000000000000000000.segment";

proptest! {
    #[test]
    fn parser_finds_every_frame_between_arbitrary_bytes(
        parts in vec((vec(any::<u8>(), 0..40), 0..100_u64), 0..8),
        base_offset in 0..1_u64 << 60,
    ) {
        let mut segment = encode_header(Marks::default());
        let mut expected = Vec::new();
        for (garbage, round) in &parts {
            let record = Record::Proposal(Cow::Owned(create_proposal(*round, [create_key(*round, 1)])));
            segment.extend(garbage);
            segment.extend(encode_frame(&record, base_offset + (segment.len() - HEADER_BYTES) as u64));
            expected.push(record);
        }
        segment.extend([0; 50]);
        let mut parser = FrameParser::new(segment, base_offset);
        prop_assert_eq!(parser.by_ref().map(|(_, record)| record).collect::<Vec<_>>(), expected);
        prop_assert_eq!(parser.get_dropped_bytes(), parts.iter().map(|(garbage, _)| garbage.len()).sum::<usize>());
    }

    #[test]
    fn arbitrary_bytes_yield_nothing(bytes in vec(any::<u8>(), 0..300), base_offset: u64) {
        prop_assert_eq!(decode_header(&bytes), None);
        prop_assert_eq!(FrameParser::new(bytes, base_offset).count(), 0);
    }

    #[test]
    fn frame_is_invalid_at_another_offset(offset: u32, other_offset: u32) {
        let frame = encode_frame(&Record::Marks(Marks::default()), offset.into());
        prop_assert_eq!(decode_frame(&frame, other_offset.into()).is_some(), offset == other_offset);
    }
}

#[test]
fn version_1_fixture_is_readable() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join(FIRST_SEGMENT_NAME), FIXTURE).unwrap();
    let keys = [
        create_key(1_800_000_000_000, 0),
        create_key(1_800_000_001_000, 3),
    ];
    let create_version_1 = |round, keys: &[_]| {
        let mut proposal = create_proposal(round, keys.iter().copied());
        let basis = std::sync::Arc::make_mut(&mut proposal.basis);
        basis
            .scoring
            .iter_mut()
            .for_each(|scoring| scoring.format = SumFormat::Version1);
        proposal
    };
    let mut expected = MemoryStore::default();
    expected.append(&create_version_1(3, &keys)).unwrap();
    expected
        .write_marks(Marks {
            epoch: 2,
            watermark_ms: 1_799_999_000_000,
        })
        .unwrap();
    expected.append(&create_version_1(4, &keys[1..])).unwrap();
    assert_stores_equal(
        &TestStore::open(directory.path(), 4096).store,
        &expected,
        &keys,
    );
}

#[test]
fn version_2_fixture_is_readable() {
    let keys = [
        create_key(1_800_000_000_000, 0),
        create_key(1_800_000_001_000, 3),
        create_key(1_800_000_001_000, 4),
    ];
    let [mut covered, mut migrated, refusal] =
        [0, 1, 2].map(|index| create_proposal(2 + index as u64, [keys[index]]));
    let [covered_scoring, migrated_scoring] = [&mut covered, &mut migrated].map(|proposal| {
        std::sync::Arc::make_mut(&mut proposal.basis)
            .scoring
            .as_mut()
            .unwrap()
    });
    covered_scoring.covers.push(Cover {
        owner_index: 4,
        key_holder_index: 9,
        nonce: Nonce([7; 8]),
    });
    migrated_scoring.format = SumFormat::Version1;
    let mut expected = MemoryStore::default();
    for proposal in [covered, migrated, refusal] {
        expected.append(&proposal).unwrap();
    }
    expected
        .write_marks(Marks {
            epoch: 2,
            watermark_ms: 1_799_999_000_000,
        })
        .unwrap();
    let directory = tempfile::tempdir().unwrap();
    fs::write(
        directory.path().join(FIRST_SEGMENT_NAME),
        include_bytes!("../fixtures/v2.segment"),
    )
    .unwrap();
    assert_stores_equal(
        &TestStore::open(directory.path(), 4096).store,
        &expected,
        &keys,
    );
}

fn write_fixture_contents(store: &mut impl DecisionStore, keys: &[QueryKey], version: u32) {
    let marks = Marks {
        epoch: 2,
        watermark_ms: 1_799_999_000_000,
    };
    store.write_marks(marks).unwrap();
    let [copy, vote] = [keys, &keys[1..]].map(|keys| {
        let mut proposal = create_proposal(3, keys.iter().copied());
        let basis = std::sync::Arc::make_mut(&mut proposal.basis);
        basis.scoring.as_mut().unwrap().is_time_lagging = version >= 5;
        proposal
    });
    store.append_copy(&copy).unwrap();
    store.append(&vote).unwrap();
    let mut metadata = create_metadata(2);
    metadata.recovery_epochs = (version >= 4).then_some([1, 2, 0, 0, 0, 0, 0, 0, 300]);
    if version >= 4 {
        metadata.attested_restarts = vec![metadata.history.list_restarts()[0].id];
    }
    store.write_metadata(metadata).unwrap();
}

#[test]
fn version_3_fixture_is_readable() {
    assert_fixture_is_readable(3);
}

#[test]
fn version_4_fixture_is_readable() {
    assert_fixture_is_readable(4);
}

#[test]
fn version_5_fixture_is_readable() {
    assert_fixture_is_readable(5);
}

/// With `NILHAVEN_UPDATE_FIXTURES` set, this first rewrites the current version's fixture, which is allowed only before its release.
fn assert_fixture_is_readable(version: u32) {
    let keys = [
        create_key(1_800_000_000_000, 0),
        create_key(1_800_000_001_000, 3),
    ];
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/v{version}"));
    let copy_files = |source: &Path, destination: &Path| {
        for name in [FIRST_SEGMENT_NAME, "metadata-1"] {
            let mut bytes = fs::read(source.join(name)).unwrap();
            bytes.truncate(1024);
            fs::write(destination.join(name), bytes).unwrap();
        }
    };
    if version == FORMAT_VERSION && std::env::var_os("NILHAVEN_UPDATE_FIXTURES").is_some() {
        let directory = tempfile::tempdir().unwrap();
        write_fixture_contents(
            &mut TestStore::open(directory.path(), 4096).store,
            &keys,
            version,
        );
        copy_files(directory.path(), &fixture);
    }
    let (directory, mut expected) = (tempfile::tempdir().unwrap(), MemoryStore::default());
    write_fixture_contents(&mut expected, &keys, version);
    copy_files(&fixture, directory.path());
    let disk = TestStore::open(directory.path(), 4096);
    assert_stores_equal(&disk.store, &expected, &keys);
    assert_eq!(disk.store.get_position(), expected.get_position());
    let records = disk.store.create_reader().read_range(0..u64::MAX);
    assert!(
        records
            .map(|stored| stored.unwrap().is_copy)
            .eq([true, false])
    );
}

#[test]
fn unknown_version_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let mut header = FIXTURE[..HEADER_BYTES - 4].to_vec();
    header[8] = FORMAT_VERSION as u8 + 1;
    header.extend(crc32fast::hash(&header).to_le_bytes());
    fs::write(directory.path().join(FIRST_SEGMENT_NAME), header).unwrap();
    let error = DiskStore::open(directory.path(), DiskOptions::default(), drop)
        .err()
        .unwrap();
    assert_eq!(error.kind(), ErrorKind::Unsupported);
}
