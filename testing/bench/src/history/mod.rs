//! The complete record of a run, and its file format.

mod version_1;
mod version_2;

use std::fs;
use std::path::Path;

use nilhaven_api::ReportRequest;
use serde::{Deserialize, Serialize};

use crate::workload::{Traffic, Workload};
use crate::{
    BenchError, LoadRecord, NodeRecord, Proposal, QueryIds, Rules, RunTrace, Summary, TimeTable,
    check_history,
};

/// Starts a history file. A postcard-encoded [`RunHistory`] follows. The version also covers the generators in
/// [`crate::workload`], because the checker regenerates the requests from the seed.
const FILE_HEADER: &[u8] = b"nilhaven history 3\n";

/// What determines the requests of a run and their correct answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunContext {
    /// Distinguishes the runs on one cluster; see [`Traffic::new`].
    pub run_index: u32,
    /// The query IDs.
    pub query_ids: QueryIds,
    /// The cluster's configuration.
    pub rules: Rules,
    /// The workload.
    pub workload: Workload,
}

/// Everything that the checker and the summary need.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunHistory {
    /// The inputs.
    #[serde(with = "as_toml")]
    pub context: RunContext,
    /// What the clients saw.
    pub load: LoadRecord,
    /// What the aggregators accepted.
    pub proposals: Vec<Proposal>,
    /// Resource use and downtime.
    pub nodes: NodeRecord,
    /// The nodes' hop traces. They have a file of their own, whose format may change with every release.
    #[serde(skip)]
    pub trace: Option<RunTrace>,
}

impl RunHistory {
    /// Checks the history and computes its figures.
    pub fn summarize_run(&mut self) -> Result<Summary, BenchError> {
        let context = &self.context;
        let traffic = Traffic::new(context.workload.clone(), context.run_index);
        let findings = check_history(
            &traffic,
            &context.rules,
            context.query_ids,
            &mut self.load,
            &self.proposals,
        )?;
        Ok(Summary {
            time_table: (self.trace.as_ref())
                .map(|trace| TimeTable::new(trace, context, &self.load)),
            ..Summary::new(&traffic, &self.load, &self.nodes, findings)
        })
    }

    /// Tells the checker that `member` saved the reports in `path`, a JSON Lines file, before the run.
    pub fn add_imported_reports(&mut self, member: u16, path: &Path) -> Result<(), BenchError> {
        let reject = |cause: String| BenchError::InvalidFile {
            path: path.to_owned(),
            cause,
        };
        let rules = &mut self.context.rules;
        if usize::from(member) >= rules.scorers.len() {
            return Err(reject(format!("the run has no member with index {member}")));
        }
        let bytes = fs::read(path).map_err(BenchError::for_file("read", path))?;
        for request in serde_json::Deserializer::from_slice(&bytes).into_iter::<ReportRequest>() {
            let request = request.map_err(|error| reject(error.to_string()))?;
            let reject_report = |cause| reject(format!("report {:?}: {cause}", request.report_id));
            let report = (request.validate()).map_err(|error| reject_report(error.to_string()))?;
            if report.expires_at_ms.is_some() || report.level.is_some() {
                return Err(reject_report(
                    "the checker does not model expires_at or level".to_owned(),
                ));
            }
            rules.imported_reports.push((member, report));
        }
        Ok(())
    }

    /// Writes the history to `path`.
    pub fn write_file(&self, path: &Path) -> Result<(), BenchError> {
        let mut bytes = FILE_HEADER.to_vec();
        postcard::to_extend(self, &mut bytes).expect("a history serializes to postcard");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        fs::write(path, bytes).map_err(BenchError::for_file("write", path))
    }

    /// Reads a file that [`Self::write_file`] wrote.
    pub fn read_file(path: &Path) -> Result<Self, BenchError> {
        let reject = |cause: &str| BenchError::InvalidFile {
            path: path.to_owned(),
            cause: cause.to_owned(),
        };
        let bytes = fs::read(path).map_err(BenchError::for_file("read", path))?;
        let is_version_1 = bytes.starts_with(version_1::FILE_HEADER);
        let is_version_2 = bytes.starts_with(version_2::FILE_HEADER);
        if !is_version_1 && !is_version_2 && !bytes.starts_with(FILE_HEADER) {
            return Err(reject("it is not a history file of version 1 to 3"));
        }
        let payload = bytes
            .split_last_chunk()
            .filter(|(content, checksum)| crc32fast::hash(content).to_le_bytes() == **checksum)
            .and_then(|(content, _)| content.get(FILE_HEADER.len()..))
            .ok_or_else(|| reject("it is truncated or corrupt"))?;
        if is_version_1 {
            let history: version_1::RunHistory =
                postcard::from_bytes_exact(payload).map_err(|error| reject(&error.to_string()))?;
            return history.migrate_history();
        }
        let history = if is_version_2 {
            postcard::from_bytes_exact::<version_2::RunHistory>(payload).map(Self::from)
        } else {
            postcard::from_bytes_exact(payload)
        };
        let history = history.map_err(|error| reject(&error.to_string()))?;
        history.context.workload.validate()?;
        Ok(history)
    }
}

/// Nests a value as TOML text, since postcard cannot decode the tagged enums of workloads and scorers.
mod as_toml {
    use serde::de::{DeserializeOwned, Error as _};
    use serde::ser::Error as _;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub(super) fn serialize<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&toml::to_string(value).map_err(S::Error::custom)?)
    }

    pub(super) fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        toml::from_str(&String::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}
