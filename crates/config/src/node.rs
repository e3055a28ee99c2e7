//! Reading and writing of configuration files.

use std::path::{Path, PathBuf};

use nilhaven_manifest::NodeId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    AggregatorConfig, ConfigError, HttpSection, MemberConfig,
    files::{Access, read_text, replace_file},
};

/// The `format_version` that this release reads and writes.
pub(crate) const FORMAT_VERSION: u32 = 1;
/// The name of the configuration file in a generated node directory.
pub const CONFIG_FILE_NAME: &str = "node.toml";
/// The name of the manifest directory in a node directory.
pub const MANIFEST_DIRECTORY_NAME: &str = "manifests";
/// The name of the file in a member node's manifest directory that holds what it knows of the decision logs.
pub const OPENINGS_FILE_NAME: &str = "openings.json";

/// The configuration of either node type.
#[derive(Clone, Debug, PartialEq)]
pub enum NodeConfig {
    /// A member node.
    Member(Box<MemberConfig>),
    /// An aggregator node.
    Aggregator(Box<AggregatorConfig>),
}

impl NodeConfig {
    /// Loads `path` as an aggregator's configuration if it has the key `aggregator`, and otherwise
    /// as a member's.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let (table, _): (toml::Table, _) = read_toml(path)?;
        Ok(if table.contains_key("aggregator") {
            Self::Aggregator(Box::new(AggregatorConfig::load(path)?))
        } else {
            Self::Member(Box::new(MemberConfig::load(path)?))
        })
    }

    /// Checks the settings without reading any file.
    pub fn validate(&self) -> Result<(), ConfigError> {
        match self {
            Self::Member(config) => config.validate(),
            Self::Aggregator(config) => config.validate(),
        }
    }

    /// Validates the configuration and writes it to `path` with mode 0600.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        match self {
            Self::Member(config) => config.save(path),
            Self::Aggregator(config) => config.save(path),
        }
    }

    /// Returns the node's ID.
    pub fn node_id(&self) -> NodeId {
        match self {
            Self::Member(config) => config.node_id(),
            Self::Aggregator(config) => config.node_id(),
        }
    }

    /// Returns the `[tuning]` table.
    pub fn get_tuning(&self) -> &toml::Table {
        match self {
            Self::Member(config) => &config.tuning,
            Self::Aggregator(config) => &config.tuning,
        }
    }

    /// Returns the `[http]` section.
    pub fn get_http(&self) -> &HttpSection {
        match self {
            Self::Member(config) => &config.http,
            Self::Aggregator(config) => &config.http,
        }
    }
}

#[derive(Deserialize)]
struct Header {
    #[serde(default = "get_default_format_version")]
    format_version: u32,
}

/// Parses `path`, and also returns the absolute directory that contains it.
pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<(T, PathBuf), ConfigError> {
    let text = read_text(path)?;
    // The library's own message quotes the whole line, which may hold the API token.
    let describe_error = |error: toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line = text
            .bytes()
            .take(offset)
            .filter(|&byte| byte == b'\n')
            .count()
            + 1;
        ConfigError::describe_malformed(path, format!("line {line}: {}", error.message()))
    };
    // The version is checked first, because another version may have keys that this one rejects.
    let Header { format_version } = toml::from_str(&text).map_err(describe_error)?;
    if format_version != FORMAT_VERSION {
        let reason = format!("this release reads {FORMAT_VERSION}, not {format_version}");
        return Err(ConfigError::describe_setting("format_version", reason));
    }
    let value = toml::from_str(&text).map_err(describe_error)?;
    let mut directory = std::path::absolute(path).map_err(ConfigError::wrap_io("resolve", path))?;
    directory.pop();
    Ok((value, directory))
}

pub(crate) fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), ConfigError> {
    let text =
        toml::to_string(value).map_err(|error| ConfigError::describe_malformed(path, error))?;
    replace_file(path, text.as_bytes(), Access::Private)
}

/// A file without `format_version` has version 1, whichever release reads it.
pub(crate) fn get_default_format_version() -> u32 {
    1
}

pub(crate) fn get_default_manifest_dir() -> PathBuf {
    MANIFEST_DIRECTORY_NAME.into()
}

pub(crate) fn get_default_worker_threads() -> usize {
    1
}
