//! `cluster-spec.json`: the parameters that a directory was prepared with.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::files::{read_json, write_json};
use crate::{ClusterError, ClusterSpec};

const SPEC_FILE_NAME: &str = "cluster-spec.json";
const SPEC_FILE_VERSION: u32 = 1;

/// It is written last, so its presence means that preparation completed.
#[derive(Serialize, Deserialize)]
struct SpecFile {
    format_version: u32,
    spec: ClusterSpec,
}

impl ClusterSpec {
    /// Returns the parameters of the cluster in `directory`, if there is one. `executable` is empty.
    pub fn load_saved(directory: &Path) -> Result<Option<Self>, ClusterError> {
        let path = directory.join(SPEC_FILE_NAME);
        if !path.exists() {
            return Ok(None);
        }
        let SpecFile {
            format_version,
            spec,
        } = read_json(&path)?;
        if format_version != SPEC_FILE_VERSION {
            let cause = format!("unsupported format_version {format_version}");
            return Err(ClusterError::for_format(&path)(cause));
        }
        Ok(Some(Self {
            directory: directory.to_owned(),
            ..spec
        }))
    }

    pub(crate) fn save(&self) -> Result<(), ClusterError> {
        let file = SpecFile {
            format_version: SPEC_FILE_VERSION,
            spec: self.clone(),
        };
        write_json(&self.directory.join(SPEC_FILE_NAME), &file)
    }
}
