//! A store with a blocking sync, and builders of test values.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fs, io};

use nilhaven_crypto::sharing::{FieldElement, Nonce};
use nilhaven_decisions::{DiskOptions, DiskStore};
use nilhaven_manifest::MemberId;
use nilhaven_protocol::decision_store::{DecisionStore, LogMetadata, Sequence};
use nilhaven_protocol::log_history::{LogPosition, Restart, RestartId, RestartSource};
use nilhaven_protocol::query::{Fingerprint, QueryId, QueryKey};
use nilhaven_protocol::value::{Accepted, Ballot, Basis, Entry, Proposal, Scoring, SumFormat};

const SYNC_TIMEOUT: Duration = Duration::from_secs(60);

pub struct TestStore {
    pub store: DiskStore,
    sync_results: mpsc::Receiver<io::Result<Sequence>>,
}

impl TestStore {
    pub fn open(directory: &Path, segment_bytes: u64) -> Self {
        Self::open_with_marker(directory, None, segment_bytes)
    }

    pub fn open_with_marker(
        directory: &Path,
        runtime_directory: Option<&Path>,
        segment_bytes: u64,
    ) -> Self {
        let options = DiskOptions {
            segment_bytes,
            ..DiskOptions::default()
        };
        let (sender, sync_results) = mpsc::channel();
        let on_sync = move |result| drop(sender.send(result));
        let store =
            DiskStore::open_with_marker(directory, runtime_directory, options, on_sync).unwrap();
        Self {
            store,
            sync_results,
        }
    }

    pub fn wait_for_sync(&self, sequence: Sequence) -> io::Result<()> {
        while self.sync_results.recv_timeout(SYNC_TIMEOUT).unwrap()? < sequence {}
        Ok(())
    }

    pub fn append_synced(&mut self, proposal: &Proposal) {
        let sequence = self.store.append(proposal).unwrap();
        self.wait_for_sync(sequence).unwrap();
    }
}

pub fn create_key(timestamp_ms: u64, number: u64) -> QueryKey {
    let query_id = QueryId((u128::from(timestamp_ms) << 80 | u128::from(number / 2)).to_be_bytes());
    QueryKey {
        query_id,
        member: MemberId((number % 2) as u16),
    }
}

/// Returns a refusal if `round` is a multiple of 4, and otherwise a value that depends on `round`.
pub fn create_proposal(round: u64, keys: impl IntoIterator<Item = QueryKey>) -> Proposal {
    let is_refusal = round.is_multiple_of(4);
    let scoring = Scoring {
        covers: Vec::new(),
        format: SumFormat::TalliesOnly,
        is_time_lagging: false,
        digest: [round as u8; 32],
        answered: [0, 1, 9].into_iter().collect(),
        nonces: vec![Nonce(round.to_le_bytes()); 3],
    };
    let create_entry = |key| Entry {
        key,
        fingerprint: Fingerprint([!round as u8; 16]),
        masked_sums: (0..round % 4)
            .map(|index| FieldElement::new((round + index) as u32))
            .collect(),
    };
    Proposal {
        ballot: Ballot {
            epoch: 1,
            round,
            incarnation: 77,
        },
        basis: Arc::new(Basis {
            manifest_version: 1,
            scoring: (!is_refusal).then_some(scoring),
        }),
        entries: keys.into_iter().map(create_entry).collect(),
    }
}

/// Returns the metadata after a restart in `epoch`.
pub fn create_metadata(epoch: u32) -> LogMetadata {
    let position = LogPosition {
        recovery_epoch: 1,
        watermark_ms: 2,
        vote_count: 3,
    };
    let mut metadata = LogMetadata {
        recovery_epoch: epoch,
        ..LogMetadata::default()
    };
    metadata.history.insert_restart(&Restart {
        id: RestartId { epoch, run_id: 77 },
        sources: vec![RestartSource {
            aggregator: 4,
            run_id: 78,
            position: Some(position),
        }],
        is_complete: true,
    });
    metadata
}

/// Returns the registers of `proposals`, and asserts that none is repeated.
pub fn collect_registers(proposals: Vec<Proposal>) -> BTreeMap<QueryKey, Accepted> {
    let mut registers = BTreeMap::new();
    for Proposal {
        ballot,
        basis,
        entries,
    } in proposals
    {
        for entry in entries {
            assert_eq!(
                registers.insert(
                    entry.key,
                    Accepted {
                        ballot,
                        basis: basis.clone(),
                        entry
                    }
                ),
                None
            );
        }
    }
    registers
}

pub fn assert_stores_equal(actual: &DiskStore, expected: &impl DecisionStore, keys: &[QueryKey]) {
    assert_eq!(actual.get_marks(), expected.get_marks());
    assert_eq!(actual.get_metadata(), expected.get_metadata());
    assert_eq!(actual.get_bucket_digests(), expected.get_bucket_digests());
    for key in keys {
        assert_eq!(actual.get(key).unwrap(), expected.get(key).unwrap());
        assert_eq!(actual.is_copy(key).unwrap(), expected.is_copy(key).unwrap());
    }
    for bucket in expected
        .get_bucket_digests()
        .iter()
        .map(|digest| digest.bucket)
    {
        assert_eq!(
            collect_registers((actual.snapshot_bucket(bucket).read_values)().unwrap()),
            collect_registers((expected.snapshot_bucket(bucket).read_values)().unwrap())
        );
    }
}

pub fn list_segments(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(|path| {
            !["attestation-1", "metadata-0", "metadata-1"]
                .iter()
                .any(|name| path.ends_with(name))
        })
        .collect();
    paths.sort();
    paths
}
