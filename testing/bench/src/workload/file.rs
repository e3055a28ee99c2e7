//! Reads a workload file: `extends`, then `KEY=VALUE` overrides, then validation.

use std::path::{Path, PathBuf};
use std::{fs, io};

use toml::{Table, Value};

use super::Workload;

/// The longest `extends` chain. A cycle reaches it too.
const MAX_EXTENDS_DEPTH: usize = 16;

/// Why a workload could not be loaded.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    /// A file could not be read.
    #[error("cannot read workload file {path}")]
    Read {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// A file is not TOML.
    #[error("workload file {path} is not valid TOML")]
    Syntax {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: Box<toml::de::Error>,
    },
    /// `extends` is cyclic or nested too deeply.
    #[error("`extends` in {0} forms a cycle or a chain of over {MAX_EXTENDS_DEPTH} files")]
    ExtendsTooDeep(PathBuf),
    /// An override cannot be applied.
    #[error("invalid override `{assignment}`: {reason}")]
    Override {
        /// The `KEY=VALUE` text.
        assignment: String,
        /// The cause.
        reason: String,
    },
    /// A key is unknown or missing, or its value is of the wrong type or out of range.
    #[error("invalid workload key `{key}`: {reason}")]
    Key {
        /// The dotted path of the key.
        key: String,
        /// The cause.
        reason: String,
    },
}

/// Loads and validates the workload at `path`, with `overrides` of the form `queries.rate=24000` applied in order.
pub fn load_workload(path: &Path, overrides: &[String]) -> Result<Workload, WorkloadError> {
    let mut root = Value::Table(read_table(path, 0)?);
    for assignment in overrides {
        apply_override(&mut root, assignment).map_err(|reason| WorkloadError::Override {
            assignment: assignment.clone(),
            reason,
        })?;
    }
    let workload: Workload =
        serde_path_to_error::deserialize(root).map_err(|error| WorkloadError::Key {
            key: error.path().to_string(),
            reason: error.inner().message().to_owned(),
        })?;
    workload.validate()?;
    Ok(workload)
}

fn read_table(path: &Path, depth: usize) -> Result<Table, WorkloadError> {
    if depth == MAX_EXTENDS_DEPTH {
        return Err(WorkloadError::ExtendsTooDeep(path.to_owned()));
    }
    let text = fs::read_to_string(path).map_err(|source| WorkloadError::Read {
        path: path.to_owned(),
        source,
    })?;
    let mut table: Table = text.parse().map_err(|source| WorkloadError::Syntax {
        path: path.to_owned(),
        source: Box::new(source),
    })?;
    match table.remove("extends") {
        None => Ok(table),
        Some(Value::String(base_path)) => {
            let directory = path.parent().unwrap_or(Path::new(""));
            let mut base = read_table(&directory.join(base_path), depth + 1)?;
            merge_tables(&mut base, table);
            Ok(base)
        }
        Some(other) => Err(WorkloadError::Key {
            key: "extends".to_owned(),
            reason: format!("expected a path, found {}", other.type_str()),
        }),
    }
}

/// Merges tables key by key. Every other value, arrays included, is replaced whole.
fn merge_tables(base: &mut Table, overrides: Table) {
    for (key, value) in overrides {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(base_table)), Value::Table(table)) => {
                merge_tables(base_table, table)
            }
            (_, value) => {
                base.insert(key, value);
            }
        }
    }
}

fn apply_override(root: &mut Value, assignment: &str) -> Result<(), String> {
    let (key, text) = assignment.split_once('=').ok_or("expected KEY=VALUE")?;
    let mut target = root;
    for segment in key.trim().split('.') {
        target = match target {
            Value::Table(table) => table.entry(segment).or_insert(Value::Table(Table::new())),
            Value::Array(array) => {
                let length = array.len();
                let index = segment.parse::<usize>().ok();
                index
                    .and_then(|index| array.get_mut(index))
                    .ok_or_else(|| {
                        format!("`{segment}` is not an index into an array of length {length}")
                    })?
            }
            other => {
                return Err(format!(
                    "a value of type {} has no key `{segment}`",
                    other.type_str()
                ));
            }
        };
    }
    // A bare word is a string, so that `events.0.disk=empty` needs no quotes.
    let text = text.trim();
    *target = text
        .parse()
        .unwrap_or_else(|_| Value::String(text.to_owned()));
    Ok(())
}
