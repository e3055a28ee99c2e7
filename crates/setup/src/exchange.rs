//! The directory of public files through which organizations communicate.

use std::{
    fs,
    path::{Path, PathBuf},
};

use nilhaven_config::{ConfigError, MANIFEST_DIRECTORY_NAME, ManifestDirectory, files::Document};
use nilhaven_manifest::{
    AGGREGATOR_COUNTS, Enrolment, Role, Signed, is_loopback_address, validate_name,
};

use crate::SetupError;

/// A directory, or a copy of one, that every organization can read and add files to.
///
/// Its files are signed, and secrets in them are encrypted, so any channel can carry it.
#[derive(Clone, Debug)]
pub struct Exchange {
    path: PathBuf,
}

impl Exchange {
    /// Refers to `path`, which is created by the first write.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }

    /// Opens the chain of finalized manifests.
    pub fn open_manifests(&self) -> Result<ManifestDirectory, SetupError> {
        Ok(ManifestDirectory::open(
            &self.open_section(MANIFEST_DIRECTORY_NAME)?,
        )?)
    }

    /// Reads and verifies the latest enrolment that `name` published.
    pub fn read_enrolment(&self, name: &str) -> Result<Signed<Enrolment>, SetupError> {
        validate_name("name", name)?;
        let path = self.get_enrolment_path(name)?;
        if !path.exists() {
            return Err(SetupError::MissingMessages {
                kind: "enrolment",
                senders: vec![name.to_owned()],
            });
        }
        let enrolment = Signed::<Enrolment>::read_from(&path)?;
        enrolment.verify_enrolment()?;
        if enrolment.statement.name != name {
            let reason = format!("it is the enrolment of {}", enrolment.statement.name);
            return Err(ConfigError::describe_malformed(&path, reason).into());
        }
        Ok(enrolment)
    }

    /// Checks that no organization is enrolled as `name`.
    pub fn check_name_available(&self, name: &str) -> Result<(), SetupError> {
        validate_name("name", name)?;
        if self.get_enrolment_path(name)?.exists() {
            return Err(SetupError::NameTaken(name.to_owned()));
        }
        Ok(())
    }

    /// Reads and verifies every enrolment with `role`, in order of name.
    pub fn list_enrolments(&self, role: Role) -> Result<Vec<Signed<Enrolment>>, SetupError> {
        let directory = self.open_section("enrolments")?;
        let mut enrolments = Vec::new();
        for entry in fs::read_dir(&directory).map_err(ConfigError::wrap_io("list", &directory))? {
            let file_name = entry
                .map_err(ConfigError::wrap_io("list", &directory))?
                .file_name();
            if let Some(name) = file_name.to_string_lossy().strip_suffix(".json") {
                enrolments.push(self.read_enrolment(name)?);
            }
        }
        enrolments.retain(|enrolment| enrolment.statement.role == role);
        enrolments.sort_by(|left, right| left.statement.name.cmp(&right.statement.name));
        Ok(enrolments)
    }

    /// Returns whether enough aggregators for a consortium are enrolled, and all of their addresses are
    /// loopback. Every node then runs on one machine. An unreadable enrolment gives false.
    pub fn has_only_loopback_aggregators(&self) -> bool {
        self.list_enrolments(Role::Aggregator)
            .is_ok_and(|enrolments| {
                enrolments.len() >= AGGREGATOR_COUNTS[0]
                    && (enrolments.iter())
                        .flat_map(|signed| &signed.statement.addresses)
                        .all(|address| is_loopback_address(address))
            })
    }

    pub(crate) fn get_enrolment_path(&self, name: &str) -> Result<PathBuf, SetupError> {
        Ok(self
            .open_section("enrolments")?
            .join(format!("{name}.json")))
    }

    /// Returns the subdirectory `name`, creating it if it is missing.
    pub(crate) fn open_section(&self, name: impl AsRef<Path>) -> Result<PathBuf, SetupError> {
        let path = self.path.join(name);
        fs::create_dir_all(&path).map_err(ConfigError::wrap_io("create", &path))?;
        Ok(path)
    }
}

/// Checks that `enrolment` is for `consortium` and has `role`.
pub(crate) fn check_enrolment(
    enrolment: &Enrolment,
    consortium: &str,
    role: Role,
) -> Result<(), SetupError> {
    let name = enrolment.name.clone();
    if enrolment.role != role {
        return Err(SetupError::WrongRole {
            name,
            expected: role,
        });
    }
    if enrolment.consortium != consortium {
        return Err(SetupError::WrongConsortium {
            name,
            expected: consortium.to_owned(),
            found: enrolment.consortium.clone(),
        });
    }
    Ok(())
}
