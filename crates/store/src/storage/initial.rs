//! Writes synthetic history straight into the data directories of a group that has never run.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use fjall::Slice;
use nilhaven_api::Category;
use nilhaven_crypto::Token;
use nilhaven_crypto::storage::StorageKeys;
use nilhaven_index::{Features, Index};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::initial_rows::{ReportDigest, Row};
use crate::engine::database::open_database;
use crate::engine::directory::{DataDirectory, RECORDS_DIRECTORY, sync_path};
use crate::state::applied::{INDEX_DIRECTORY, RECORDS, State, convert_index_error, encode_marker};
use crate::types::codec::encode;
use crate::types::error::StoreError;
use crate::types::log_ids::{LogId, RaftId, create_log_id};
use crate::types::report::StoredReport;

/// Confirmation times of filler tokens: the years 2024 to 2026.
const FILLER_CONFIRMED_UNIX_S: std::ops::Range<i64> = 1_704_067_200..1_798_761_600;

/// Random tokens that have features but no report, and so cost only their index bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Filler {
    /// Seed of the tokens and features.
    pub seed: u64,
    /// Number of tokens.
    pub count: u64,
}

impl Filler {
    fn generate_tokens(self) -> impl Iterator<Item = (Token, Features)> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(self.seed);

        (0..self.count).map(move |_| {
            let category_index = rng.random_range(0..Category::ALL.len() as u8);
            let features = Features::from_report(
                category_index,
                rng.random_range(FILLER_CONFIRMED_UNIX_S),
                None,
            );
            (Token(rng.random::<u128>().to_le_bytes()), features)
        })
    }
}

/// Writes `reports` and `filler` as the first state of each replica in `data_directories`.
///
/// The state is built once, and its immutable files are hard-linked into the other directories,
/// which must be on the same file system. Equal arguments give equal states, so the replicas of
/// a member may also be built on separate machines.
pub fn build_initial_state(
    data_directories: &[PathBuf],
    keys: &StorageKeys,
    mut reports: Vec<StoredReport>,
    filler: Option<Filler>,
) -> Result<(), StoreError> {
    reports
        .iter()
        .enumerate()
        .try_for_each(|(position, report)| report.validate(position))?;
    reports.sort_unstable_by(|left, right| left.content.report_id.cmp(&right.content.report_id));
    if let Some(position) = reports
        .windows(2)
        .position(|pair| pair[0].content.report_id == pair[1].content.report_id)
    {
        return Err(StoreError::InvalidReport {
            position,
            cause: format!(
                "report_id {:?} is repeated",
                reports[position].content.report_id
            ),
        });
    }
    stream_initial_state(data_directories, keys, reports.into_iter(), filler)
}

/// Like [`build_initial_state`], for more `reports` than fit in memory. Their IDs must be ascending.
pub fn stream_initial_state(
    data_directories: &[PathBuf],
    keys: &StorageKeys,
    mut reports: impl Iterator<Item = StoredReport>,
    filler: Option<Filler>,
) -> Result<(), StoreError> {
    let mut built_state: Option<PathBuf> = None;
    for path in data_directories {
        let mut create_replica = || {
            let directory = DataDirectory::open(path, Arc::new(keys.clone()))?;
            if directory.find_state()?.is_some() || directory.get_log_path().try_exists()? {
                return Err(io::Error::new(
                    io::ErrorKind::AlreadyExists,
                    "it already holds a store",
                ));
            }
            let incoming = directory.create_incoming()?;
            match &built_state {
                Some(source) => clone_directory(source, incoming.path())?,
                None => write_state(
                    incoming.path(),
                    keys,
                    &mut reports,
                    filler.unwrap_or(Filler { seed: 0, count: 0 }),
                )?,
            }
            directory.publish_state(incoming)
        };
        let state = create_replica().map_err(|source| StoreError::DataDirectory {
            path: path.clone(),
            source,
        })?;
        built_state.get_or_insert(state);
    }
    Ok(())
}

fn write_state(
    path: &Path,
    keys: &StorageKeys,
    reports: impl Iterator<Item = StoredReport>,
    filler: Filler,
) -> io::Result<()> {
    let convert_row = |(key, value): Row| (Slice::from(key), Slice::from(value));
    let (search_key, mut digest) = (keys.derive_search_key(), ReportDigest::default());
    let version = State::create_records(path, keys)?;
    let records = reports.map(|report| digest.add_report(&search_key, &report).map(convert_row));
    // The three key ranges are disjoint, so the engine does not merge their tables.
    version.keyspaces[RECORDS].ingest_rows(records)?;
    digest.sort_entries();
    version.keyspaces[RECORDS].ingest_rows(digest.iter_trailing_rows().map(convert_row).map(Ok))?;
    let applied = derive_log_id(&digest.postings, filler);
    State::finish_records(version, digest.iter_leading_rows(applied).map(convert_row))?;
    let tokens = digest
        .into_postings()
        .into_iter()
        .chain(filler.generate_tokens());
    Index::build(
        path.join(INDEX_DIRECTORY),
        tokens,
        encode_marker(Some(applied)),
    )
    .map_err(convert_index_error)?;
    // Reopening trims the journal's 64 MiB preallocation, which a copy would write out in full.
    open_database(&path.join(RECORDS_DIRECTORY), 0).map(drop)
}

/// Names the state after its contents, so that a replica built from other data is seen to diverge.
fn derive_log_id(postings: &[(Token, Features)], filler: Filler) -> LogId {
    let token_sum = postings.iter().fold(0u128, |sum, (token, _)| {
        sum.wrapping_add(u128::from_be_bytes(token.0))
    });
    let hash = blake3::hash(&encode(&(
        token_sum,
        postings.len(),
        filler.seed,
        filler.count,
    )));
    let leader = u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]));
    create_log_id(0, RaftId::from(leader), 0)
}

/// Makes `destination` another replica of `source`, a data directory that [`build_initial_state`]
/// wrote and no node has opened. Both must be on the same file system.
pub fn copy_initial_state(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    clone_directory(source, destination)
}

/// Hard-links `fjall` tables and index files, which are never modified, and copies the rest.
pub(super) fn clone_directory(source: &Path, destination: &Path) -> io::Result<()> {
    let is_immutable = source.ends_with("tables") || source.ends_with(INDEX_DIRECTORY);
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            fs::create_dir(&target)?;
            clone_directory(&entry.path(), &target)?;
        } else if is_immutable {
            fs::hard_link(entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), &target)?;
            sync_path(&target)?;
        }
    }
    sync_path(destination)
}
