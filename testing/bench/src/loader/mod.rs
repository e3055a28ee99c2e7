//! Writes the synthetic history into members' stores, offline.

mod individual;

use std::path::{Path, PathBuf};
use std::{fs, io};

use nilhaven_api::{Category, ValidReport};
use nilhaven_cluster::{NodeInfo, PreparedCluster};
use nilhaven_crypto::Token;
use nilhaven_crypto::oprf::CombinedKey;
use nilhaven_identifier::{NormalizedIdentifier, normalize};
use nilhaven_scoring::convert_to_unix_day;
use nilhaven_store::{Filler, StoredReport, build_initial_state};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::clock::get_unix_ms;
use crate::workload::{History, HistorySpec, Holding, IdentifierKey, Namespace, ReportProfile};
use crate::{BenchError, SYNTHETIC_CURRENCY};

const PARAMETERS_FILE_NAME: &str = "history.toml";
/// Also covers the history generator in `nilhaven-workload`.
const PARAMETERS_VERSION: u32 = 1;
const CHUNK_IDENTIFIERS: u64 = 4096;
/// The store's limit. Large reports load faster than many small ones, and give the same index.
const IDENTIFIERS_PER_REPORT: usize = 1024;

/// What determines a synthetic history. A cluster directory keeps it, so that every host loads the same one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryParameters {
    format_version: u32,
    /// The workload's seed.
    pub seed: u64,
    /// The date from which the ages of reports count.
    pub reference_unix_day: u32,
    /// The workload's `[history]` table.
    pub history: HistorySpec,
}

impl HistoryParameters {
    pub(crate) fn new(seed: u64, history: &HistorySpec) -> Self {
        let reference_unix_day = convert_to_unix_day(get_unix_ms());
        Self {
            format_version: PARAMETERS_VERSION,
            seed,
            reference_unix_day,
            history: history.clone(),
        }
    }

    /// Returns the parameters that `directory` holds, or else saves new ones. Fails if they describe another history.
    pub fn load_or_create(
        directory: &Path,
        seed: u64,
        history: &HistorySpec,
    ) -> Result<Self, BenchError> {
        match Self::load(directory)? {
            Some(saved) if saved.is_for(seed, history) => Ok(saved),
            Some(saved) => Err(BenchError::InvalidFile {
                path: directory.to_owned(),
                cause: format!(
                    "its history has seed {} and {:?}, not seed {seed} and {history:?}",
                    saved.seed, saved.history
                ),
            }),
            None => {
                let parameters = Self::new(seed, history);
                parameters.save(directory)?;
                Ok(parameters)
            }
        }
    }

    /// Returns the parameters that `directory` holds, if any.
    pub fn load(directory: &Path) -> Result<Option<Self>, BenchError> {
        let path = directory.join(PARAMETERS_FILE_NAME);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(BenchError::for_file("read", &path))?,
        };
        match toml::from_str::<Self>(&text) {
            Ok(saved) if saved.format_version == PARAMETERS_VERSION => Ok(Some(saved)),
            Ok(saved) => Err(BenchError::InvalidFile {
                path,
                cause: format!("unsupported format_version {}", saved.format_version),
            }),
            Err(error) => Err(BenchError::InvalidFile {
                path,
                cause: error.message().to_owned(),
            }),
        }
    }

    pub(crate) fn save(&self, directory: &Path) -> Result<(), BenchError> {
        let path = directory.join(PARAMETERS_FILE_NAME);
        let text = toml::to_string(self).map_err(io::Error::other);
        text.and_then(|text| fs::write(&path, text))
            .map_err(BenchError::for_file("write", &path))
    }

    pub(crate) fn is_for(&self, seed: u64, history: &HistorySpec) -> bool {
        self.seed == seed && self.history == *history
    }
}

/// Loads the history into the member nodes of `cluster` for which `is_selected` holds. They must not be running.
/// A node that already holds data is left as it is.
pub fn load_history(
    cluster: &PreparedCluster,
    seed: u64,
    history: &HistorySpec,
    is_selected: impl Fn(&NodeInfo) -> bool,
) -> Result<(), BenchError> {
    let parameters = HistoryParameters::load_or_create(&cluster.spec.directory, seed, history)?;
    let has_data = |node: &NodeInfo| {
        node.data_dir
            .read_dir()
            .is_ok_and(|mut entries| entries.next().is_some())
    };
    let list_directories = |nodes: &[NodeInfo]| {
        nodes
            .iter()
            .filter(|node| is_selected(node) && !has_data(node))
            .map(|node| node.data_dir.clone())
            .collect()
    };
    let directories: Vec<_> = cluster
        .file
        .members
        .iter()
        .map(|member| list_directories(&member.nodes))
        .collect();
    build_stores(&parameters, cluster, &directories)
}

/// Builds each member's store in each of its `directories`. Tokenizes only what those members hold.
pub(crate) fn build_stores(
    parameters: &HistoryParameters,
    cluster: &PreparedCluster,
    directories: &[Vec<PathBuf>],
) -> Result<(), BenchError> {
    if directories.iter().all(Vec::is_empty) {
        return Ok(());
    }
    let history = History::new(
        parameters.seed,
        directories.len() as u16,
        &parameters.history,
    );
    if parameters.history.lifetime_days.is_some() {
        return individual::build_stores(
            &history,
            parameters.reference_unix_day,
            cluster,
            directories,
        );
    }
    let key = &cluster.get_combined_key()?;
    let chunk_count = history.get_identifier_count().div_ceil(CHUNK_IDENTIFIERS);
    let chunks: Vec<Chunk> = (0..chunk_count)
        .into_par_iter()
        .map(|index| Chunk::new(&history, index, key, directories))
        .collect();
    let filler_counts = history.get_filler_counts();
    // `par_bridge` starts members in order, and the first are the largest.
    directories
        .iter()
        .enumerate()
        .filter(|(_, paths)| !paths.is_empty())
        .par_bridge()
        .try_for_each(|(member, paths)| {
            let filler = Filler {
                seed: parameters.seed ^ (member as u64) << 48,
                count: filler_counts[member],
            };
            Ok(build_initial_state(
                paths,
                &cluster.read_storage_keys(member)?,
                collect_reports(&chunks, member, parameters.reference_unix_day),
                Some(filler),
            )?)
        })
}

/// Consecutive history identifiers, tokenized once for all of their holders.
struct Chunk {
    identifiers: Vec<NormalizedIdentifier>,
    tokens: Vec<Token>,
    /// By member: an index into `identifiers`, and the member's reports on it.
    holdings: Vec<Vec<(u16, Holding)>>,
}

impl Chunk {
    fn new(
        history: &History,
        chunk_index: u64,
        key: &CombinedKey,
        directories: &[Vec<PathBuf>],
    ) -> Self {
        let (mut identifiers, mut holdings) = (Vec::new(), vec![Vec::new(); directories.len()]);
        let mut holders = Vec::new();
        let start = chunk_index * CHUNK_IDENTIFIERS;
        for index in start
            ..history
                .get_identifier_count()
                .min(start + CHUNK_IDENTIFIERS)
        {
            history.list_holdings(index, &mut holders);
            holders.retain(|holding| !directories[usize::from(holding.member)].is_empty());
            if holders.is_empty() {
                continue;
            }
            for &holding in &holders {
                holdings[usize::from(holding.member)].push((identifiers.len() as u16, holding));
            }
            identifiers.push(normalize_identifier(index));
        }
        let inputs: Vec<&[u8]> = identifiers
            .iter()
            .map(NormalizedIdentifier::as_bytes)
            .collect();
        Self {
            tokens: key.tokenize(&inputs),
            identifiers,
            holdings,
        }
    }
}

fn normalize_identifier(index: u64) -> NormalizedIdentifier {
    let (identifier, mut value) = (IdentifierKey::new(Namespace::History, index), String::new());
    identifier.write_value(&mut value);
    normalize(identifier.get_type(), &value, None).expect("synthetic identifiers are valid")
}

/// Groups one member's holdings into reports of one profile each.
fn collect_reports(chunks: &[Chunk], member: usize, reference_unix_day: u32) -> Vec<StoredReport> {
    let mut reports: Vec<StoredReport> = Vec::new();
    let mut open_reports: Vec<Option<usize>> = vec![None; ReportProfile::COUNT.into()];
    for chunk in chunks {
        for &(index, holding) in &chunk.holdings[member] {
            for profile in holding.iter_profiles() {
                let open_report = &mut open_reports[usize::from(profile.get_index())];
                let report_index = *open_report.get_or_insert_with(|| {
                    reports.push(create_empty_report(
                        format!("history-{:08}", reports.len()),
                        profile,
                        reference_unix_day,
                    ));
                    reports.len() - 1
                });
                let report = &mut reports[report_index];
                report
                    .content
                    .identifiers
                    .push(chunk.identifiers[usize::from(index)].clone());
                report.tokens.push(chunk.tokens[usize::from(index)]);
                if report.tokens.len() == IDENTIFIERS_PER_REPORT {
                    *open_report = None;
                }
            }
        }
    }
    reports
}

fn create_empty_report(
    report_id: String,
    profile: ReportProfile,
    reference_unix_day: u32,
) -> StoredReport {
    let content = ValidReport {
        report_id,
        identifiers: Vec::new(),
        category: Category::ALL[usize::from(profile.get_category_index())],
        confirmed_at_ms: profile.get_confirmed_unix_s(reference_unix_day) * 1000,
        amount_minor: profile.get_amount_minor(),
        currency: profile
            .get_amount_minor()
            .map(|_| SYNTHETIC_CURRENCY.to_owned()),
        expires_at_ms: None,
        level: None,
        revision: nilhaven_api::FIRST_REVISION,
        victims: Vec::new(),
    };
    StoredReport {
        content,
        tokens: Vec::new(),
    }
}
