//! The applied state on disk and in memory: report records and the index. Every method blocks.
//!
//! Records are written without a sync, because the Raft log can replay them. Each write also
//! stores its index changes in the `changes` keyspace, atomically. A restart loads the last index
//! checkpoint and replays the changes after it, so the index always matches the records.

use std::borrow::Cow;
use std::io;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, AtomicUsize, Ordering};

use arc_swap::{ArcSwap, ArcSwapOption};
use fjall::Slice;
use futures::future::BoxFuture;
use nilhaven_crypto::Token;
use nilhaven_crypto::storage::{SearchKey, StorageKeys};
use nilhaven_index::{Features, Index, IndexError};
use openraft::LogIdOptionExt;
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;

use crate::engine::batch_sequence::SEQUENCE_PREFIX;
use crate::engine::database::{RECORDS_KEYSPACE, convert_error, sync_database};
use crate::engine::deferred_removal::{DeferredRemoval, FailedRemovals};
use crate::engine::directory::RECORDS_DIRECTORY;
use crate::engine::rewritable::{DatabaseVersion, RewritableDatabase};
use crate::engine::write_behind::WriteBehindDatabase;
use crate::state::api_tokens::TokenTable;
use crate::state::expiry::timeline::Timelines;
use crate::state::ineffective_operations::IneffectiveOperations;
use crate::state::packed_id::parse_report_id;
use crate::state::read_ahead::{MIN_PARALLEL_ITEMS, create_helper};
use crate::state::reports::erasure::Erasure;
use crate::state::schema::{
    API_TOKENS_KEY, ERASURE_KEY, PROGRESS_KEY, Progress, REPORT_PREFIX, Record, create_leader_key,
    create_report_key,
};
use crate::state::scoring::level_rules::LevelRules;
use crate::state::scoring::queue::LaneStarts;
use crate::state::standby::shards::Shards;
use crate::types::codec::{create_corruption_error, decode, encode};
use crate::types::config::StoreOptions;
use crate::types::log_ids::LogId;
use crate::types::report::ReportRecord;

pub(crate) const INDEX_DIRECTORY: &str = "index";
pub(crate) const STATE_KEYSPACES: &[&str] = &[RECORDS_KEYSPACE, "changes"];
/// The block cache of a state under construction, which is hardly read.
pub(crate) const BUILD_CACHE_BYTES: u64 = 1 << 20;
/// The indexes of the keyspaces.
pub(crate) const RECORDS: usize = 0;
pub(crate) const CHANGES: usize = 1;
/// The key of `pruned_before` in `changes`. It sorts before every log index.
const PRUNED_KEY: &[u8] = &[0];
/// The key in `changes` of the first log index that it does not include. `fjall` silently cuts its
/// journal at a corrupt entry, which can leave a flushed keyspace ahead of the other.
const END_KEY: &[u8] = &[0, 0];
/// The key of `compacted_index` in `changes`, which a snapshot does not copy to another node.
pub(crate) const COMPACTED_KEY: &[u8] = &[0, 0, 0];
/// Replaying a row of `changes` costs about as much as replaying this many tokens.
const CHANGE_ROW_COST: u64 = 8;

pub(crate) type IndexChanges = Vec<(Token, Option<Features>)>;

/// Starts a row of `changes` whose features have index format 3. An earlier row starts with its length, which is never 0.
const CHANGES_TAG: u8 = 0;

fn decode_changes(row: &[u8]) -> io::Result<IndexChanges> {
    if let Some(changes) = row.strip_prefix(&[CHANGES_TAG]) {
        return decode(changes);
    }
    let mut changes: IndexChanges = decode(row)?;
    for (_, features) in &mut changes {
        *features = features.and_then(Features::without_save_time);
    }
    Ok(changes)
}

#[derive(Default)]
struct CheckpointState {
    /// Replay cost of the changes since the last checkpoint request, in tokens.
    change_count: u64,
    /// Rows of `changes` before this log index have been deleted.
    pruned_before: u64,
    /// A checkpoint that ends at or after this log index includes every change.
    changes_end: u64,
}

impl CheckpointState {
    fn record_changes(&mut self, changes: &IndexChanges, applied: Option<LogId>) {
        self.change_count += changes.len() as u64 + CHANGE_ROW_COST;
        self.changes_end = applied.next_index();
    }
}

pub(crate) struct State {
    pub index: Index,
    pub timelines: Timelines,
    pub(crate) search_key: SearchKey,
    /// [`Progress::next_expiry_ms`], or `i64::MAX`. Lookups before that time need no timeline.
    pub(crate) next_expiry_ms: AtomicI64,
    /// `None` until the levels are known.
    pub rules: ArcSwapOption<LevelRules>,
    /// The shards at the last applied entry. A transaction holds the lock, and leaves `None` if it fails.
    pub(crate) shards: Mutex<Option<(Shards, Progress)>>,
    /// The number of changes in `shards`, for readers that must not wait for a transaction.
    pub level_change_count: AtomicUsize,
    /// [`Progress::get_backlog_age_ms`] for the last command with a time that this process has applied.
    pub(crate) backlog_age_ms: AtomicU64,
    /// Whether that command has left due reports that the standby tables count until midnight.
    pub(crate) has_intraday_backlog: AtomicBool,
    /// A copy of the row `API_TOKENS_KEY`.
    pub api_tokens: ArcSwap<TokenTable>,
    /// Includes every token with [links](crate::state::disputes::links), so that other reports need no read of them.
    pub(crate) disputed_tokens: RwLock<foldhash::HashSet<Token>>,
    /// A copy of the row `ERASURE_KEY`.
    pub erasure: Mutex<Erasure>,
    /// No entry after this log index has created or retracted a report.
    pub last_write_index: AtomicU64,
    pub ineffective_operations: Mutex<IneffectiveOperations>,
    /// The log index of the last `Operation::RequestSweep` since the state was opened, or 0.
    pub last_sweep_request_index: AtomicU64,
    pub(crate) lane_starts: LaneStarts,
    /// The boot time at which pending levels are overdue, or `u64::MAX` without any.
    pub(crate) activation_deadline_ms: AtomicU64,
    pub(crate) compacted_index: AtomicU64,
    /// The log index at which this process has received the records, without any erased row, or 0.
    pub(crate) received_index: u64,
    pub(crate) database: WriteBehindDatabase,
    checkpoints: Mutex<CheckpointState>,
    checkpoint_interval_changes: u64,
    path: PathBuf,
    // Last, so that the files are closed before they are deleted.
    removal: DeferredRemoval,
}

impl State {
    /// Writes a state with nothing applied to `path`.
    pub(crate) fn build_empty(path: &Path, keys: &StorageKeys) -> io::Result<()> {
        Self::build_records(
            path,
            keys,
            [(PROGRESS_KEY.into(), encode(&Progress::default()).into())].into_iter(),
        )?;
        let index = Index::open(path.join(INDEX_DIRECTORY)).map_err(convert_index_error)?;
        index
            .checkpoint(encode_marker(None))
            .wait()
            .map_err(convert_index_error)
    }

    /// Writes the records of a new state to `path`, durably. `records` must be in ascending order.
    pub(crate) fn build_records(
        path: &Path,
        keys: &StorageKeys,
        records: impl Iterator<Item = (Slice, Slice)>,
    ) -> io::Result<()> {
        Self::finish_records(Self::create_records(path, keys)?, records)
    }

    /// Creates the empty database of a new state in `path`.
    pub(crate) fn create_records(path: &Path, keys: &StorageKeys) -> io::Result<DatabaseVersion> {
        DatabaseVersion::create(
            &path.join(RECORDS_DIRECTORY),
            STATE_KEYSPACES,
            BUILD_CACHE_BYTES,
            keys,
        )
    }

    /// Durably adds `records`, which include the progress, in ascending order, and closes `version`.
    pub(crate) fn finish_records(
        version: DatabaseVersion,
        records: impl Iterator<Item = (Slice, Slice)>,
    ) -> io::Result<()> {
        Self::ingest_records(&version, records)?;
        sync_database(&version.database)
    }

    /// Durably adds `records` to a new state. They must be in ascending order.
    pub(crate) fn ingest_records(
        version: &DatabaseVersion,
        records: impl Iterator<Item = (Slice, Slice)>,
    ) -> io::Result<()> {
        version.keyspaces[RECORDS].ingest_rows(records.map(|(key, value)| {
            if key == PROGRESS_KEY {
                let marker = encode_marker(decode::<Progress>(&value)?.applied);
                let end_row = Ok((END_KEY.into(), marker.into()));
                version.keyspaces[CHANGES].ingest_rows([end_row].into_iter())?;
            }
            Ok((key, value))
        }))
    }

    pub(crate) fn open(
        path: PathBuf,
        options: &StoreOptions,
        keys: &Arc<StorageKeys>,
    ) -> io::Result<(Self, Progress)> {
        let database = RewritableDatabase::open(
            path.join(RECORDS_DIRECTORY),
            STATE_KEYSPACES,
            options.cache_bytes,
            keys.clone(),
        )?;
        let state = Self {
            index: Index::open(path.join(INDEX_DIRECTORY)).map_err(convert_index_error)?,
            timelines: Timelines::default(),
            search_key: keys.derive_search_key(),
            next_expiry_ms: AtomicI64::default(),
            rules: ArcSwapOption::empty(),
            shards: Mutex::default(),
            level_change_count: AtomicUsize::default(),
            backlog_age_ms: AtomicU64::default(),
            has_intraday_backlog: AtomicBool::default(),
            api_tokens: ArcSwap::new(
                database
                    .read_value(RECORDS, API_TOKENS_KEY)?
                    .unwrap_or_default(),
            ),
            disputed_tokens: RwLock::default(),
            erasure: Mutex::default(),
            last_write_index: AtomicU64::default(),
            ineffective_operations: Mutex::default(),
            last_sweep_request_index: AtomicU64::default(),
            lane_starts: LaneStarts::default(),
            activation_deadline_ms: AtomicU64::default(),
            compacted_index: AtomicU64::new(
                database.read_value(CHANGES, COMPACTED_KEY)?.unwrap_or(0),
            ),
            received_index: 0,
            database: WriteBehindDatabase::new(database),
            checkpoints: Mutex::default(),
            checkpoint_interval_changes: options.checkpoint_interval_changes,
            path,
            removal: DeferredRemoval::default(),
        };
        let progress: Progress = state
            .read_value(PROGRESS_KEY)?
            .ok_or_else(|| create_corruption_error("the progress record is missing"))?;
        state.replay_changes(&progress)?;
        state.update_activation_deadline(&progress, true);
        (state.last_write_index).store(progress.get_position().index, Ordering::Release);
        state.load_timelines()?;
        state.load_disputed_tokens()?;
        state.set_next_expiry(&progress);
        let shards = Shards::load(&state)?;
        state.update_rules(&progress, &shards);
        (state.level_change_count).store(shards.change_count, Ordering::Relaxed);
        *state.shards.lock() = Some((shards, progress.clone()));
        *state.erasure.lock() = state.read_value(ERASURE_KEY)?.unwrap_or_default();
        Ok((state, progress))
    }

    pub(crate) fn update_rules(&self, progress: &Progress, shards: &Shards) {
        self.rules
            .store(LevelRules::new(progress, shards).map(Arc::new));
    }

    /// Runs `read` between two transactions. Returns `None` if one has failed.
    pub(crate) fn read_shards<T>(&self, read: impl FnOnce(&Shards, &Progress) -> T) -> Option<T> {
        self.shards
            .lock()
            .as_ref()
            .map(|(shards, progress)| read(shards, progress))
    }

    fn replay_changes(&self, progress: &Progress) -> io::Result<()> {
        let version = self.database.get_version()?;
        let end = version.keyspaces[CHANGES]
            .get(END_KEY)
            .map_err(convert_error)?;
        if end.is_some_and(|end| end != encode_marker(progress.applied)) {
            return Err(create_corruption_error(
                "the records and the index changes end at different log indexes",
            ));
        }
        let marker = self.get_checkpoint_end()?;
        let pruned_before = version.keyspaces[CHANGES]
            .get(PRUNED_KEY)
            .map_err(convert_error)?
            .map_or(Ok(0), |value| decode(&value))?;
        if !(pruned_before..=progress.applied.next_index()).contains(&marker) {
            return Err(create_corruption_error(format!(
                "the index checkpoint is at log index {marker}; the records expect {pruned_before} to {}",
                progress.applied.next_index()
            )));
        }
        self.checkpoints.lock().pruned_before = pruned_before;
        for row in version.keyspaces[CHANGES].range(&marker.to_be_bytes()[..]..SEQUENCE_PREFIX) {
            let changes = decode_changes(&row.value().map_err(convert_error)?)?;
            self.index.apply(&changes);
            self.checkpoints
                .lock()
                .record_changes(&changes, progress.applied);
        }
        Ok(())
    }

    /// Atomically writes `rows` (`None` deletes) and `progress`, and updates the index.
    pub(crate) fn commit(
        &self,
        rows: impl IntoIterator<Item = (Vec<u8>, Option<Vec<u8>>)>,
        changes: &IndexChanges,
        progress: &Progress,
    ) -> io::Result<()> {
        if let Some(cause) = self.index.get_corruption() {
            return Err(create_corruption_error(cause));
        }
        let mut checkpoints = self.checkpoints.lock();
        // Raft has committed the changes, so lookups may see them before the rows are written.
        std::thread::scope(|scope| {
            let update_index = || self.index.apply(changes);
            let is_spawned = changes.len() >= MIN_PARALLEL_ITEMS
                && create_helper().spawn_scoped(scope, update_index).is_ok();
            self.write_records(rows, changes, progress, &mut checkpoints)?;
            if !is_spawned {
                update_index();
            }
            io::Result::Ok(())
        })?;
        if checkpoints.change_count >= self.checkpoint_interval_changes {
            checkpoints.change_count = 0;
            // The checkpoint must never be ahead of the durable records.
            self.sync()?;
            drop(self.index.checkpoint(encode_marker(progress.applied)));
        }
        Ok(())
    }

    fn write_records(
        &self,
        rows: impl IntoIterator<Item = (Vec<u8>, Option<Vec<u8>>)>,
        changes: &IndexChanges,
        progress: &Progress,
        checkpoints: &mut CheckpointState,
    ) -> io::Result<()> {
        let mut batch: Vec<_> = rows
            .into_iter()
            .map(|(key, value)| (RECORDS, key.into(), value.map(Slice::from)))
            .collect();
        if let Some(applied) = progress.applied.filter(|_| !changes.is_empty()) {
            batch.push((
                CHANGES,
                applied.index.to_be_bytes().into(),
                Some(encode(&(CHANGES_TAG, changes)).into()),
            ));
            checkpoints.record_changes(changes, progress.applied);
        }
        let marker = self.get_checkpoint_end()?;
        if marker > checkpoints.pruned_before {
            let version = self.database.get_version()?;
            for row in version.keyspaces[CHANGES]
                .range(checkpoints.pruned_before.to_be_bytes()..marker.to_be_bytes())
            {
                batch.push((CHANGES, row.key().map_err(convert_error)?, None));
            }
            batch.push((CHANGES, PRUNED_KEY.into(), Some(encode(&marker).into())));
            checkpoints.pruned_before = marker;
        }
        batch.push((
            CHANGES,
            END_KEY.into(),
            Some(encode_marker(progress.applied).into()),
        ));
        batch.push((RECORDS, PROGRESS_KEY.into(), Some(encode(progress).into())));
        // A small transaction in an import, such as an audit entry, must not wait for the large ones.
        match batch.len() >= MIN_PARALLEL_ITEMS || self.database.has_incomplete_write() {
            true => self.database.defer_rows(batch),
            false => self.database.write_rows(batch),
        }
    }

    /// Returns the first log index that the durable index checkpoint does not include.
    fn get_checkpoint_end(&self) -> io::Result<u64> {
        decode(
            &self
                .index
                .get_durable_marker()
                .ok_or_else(|| create_corruption_error("the index has no checkpoint"))?,
        )
    }

    /// Syncs the records, which are at `applied`, and starts to open the matching index files.
    /// The caller must exclude writers during the call, but not while it waits for the result.
    pub(crate) fn open_index_snapshot(
        &self,
        applied: Option<LogId>,
    ) -> io::Result<BoxFuture<'static, io::Result<nilhaven_index::Snapshot>>> {
        self.sync()?;
        let is_outdated = self.get_checkpoint_end()? < self.checkpoints.lock().changes_end;
        let checkpoint = is_outdated.then(|| self.index.checkpoint(encode_marker(applied)));
        let snapshot = self.index.open_snapshot();
        Ok(Box::pin(async {
            if let Some(checkpoint) = checkpoint {
                checkpoint.await.map_err(convert_index_error)?;
            }
            snapshot.await.map_err(convert_index_error)
        }))
    }

    pub(crate) fn flush_memtables(&self) -> io::Result<()> {
        self.database.flush_memtables()
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        self.database.sync()
    }

    /// Deletes the state's directory once its last reader is done.
    pub(crate) fn mark_superseded(&self, failures: &Arc<FailedRemovals>) {
        self.removal.set_path(&self.path, failures);
    }

    pub(crate) fn read_value<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.database.read_value(RECORDS, key)
    }

    pub(crate) fn read_record(&self, report_id: &str) -> io::Result<Option<Record<'static>>> {
        let value = (self.database).read_row(RECORDS, &create_report_key(report_id))?;
        (value.map(|value| Record::decode(&value, report_id))).transpose()
    }

    pub(crate) fn read_report(&self, report_id: String) -> io::Result<Option<ReportRecord>> {
        let record = self.read_record(&report_id)?;
        (record.map(|record| self.convert_record(record, report_id))).transpose()
    }

    fn convert_record(&self, record: Record, report_id: String) -> io::Result<ReportRecord> {
        let suspended_tokens = match &record.report {
            Some(report) => self.list_suspended_tokens(report)?,
            None => Vec::new(),
        };
        Ok(ReportRecord {
            purge: record.get_purge(&report_id),
            provenance: self.read_provenance(&record)?,
            report_id,
            report: record.report.map(Cow::into_owned),
            state: record.state,
            suspended_tokens,
        })
    }

    /// Reads up to `limit` records in ID order. A page also ends once it has `max_bytes`.
    pub(crate) fn read_reports(
        &self,
        after: Option<&str>,
        limit: usize,
        max_bytes: usize,
    ) -> io::Result<Vec<ReportRecord>> {
        let range = (
            Bound::Excluded(create_report_key(after.unwrap_or_default())),
            Bound::Excluded(vec![REPORT_PREFIX + 1]),
        );
        let (mut page, mut page_bytes) = (Vec::new(), 0);
        let version = self.database.get_version()?;
        for row in version.keyspaces[RECORDS].range(range).take(limit) {
            let (key, value) = row.into_inner().map_err(convert_error)?;
            let report_id = parse_report_id(&key[1..])?;
            page.push(self.convert_record(Record::decode(&value, &report_id)?, report_id)?);
            page_bytes += value.len();
            if page_bytes >= max_bytes {
                break;
            }
        }
        Ok(page)
    }

    /// Returns the first applied entry of the leader whose entry was applied at `log_index`.
    pub(crate) fn find_leader_start(&self, log_index: u64) -> io::Result<Option<LogId>> {
        let version = self.database.get_version()?;
        let row = version.keyspaces[RECORDS]
            .range(create_leader_key(0)..=create_leader_key(log_index))
            .next_back();
        row.map(|row| decode(&row.value().map_err(convert_error)?))
            .transpose()
    }
}

/// The marker of an index checkpoint is the first log index that it does not include.
pub(crate) fn encode_marker(applied: Option<LogId>) -> Vec<u8> {
    encode(&applied.next_index())
}

pub(crate) fn convert_index_error(error: IndexError) -> io::Error {
    match error {
        IndexError::Corrupt { .. } => create_corruption_error(error.to_string()),
        IndexError::Io { ref source, .. } if source.kind() == io::ErrorKind::StorageFull => {
            io::Error::new(source.kind(), error)
        }
        _ => io::Error::other(error),
    }
}
