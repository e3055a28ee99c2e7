//! File arguments that name a standard stream or a pipe.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use anyhow::Context;

/// Returns whether `path` is `-` or a path of standard output.
pub fn is_standard_output(path: &Path) -> bool {
    ["-", "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"]
        .map(Path::new)
        .contains(&path)
}

fn is_standard_input(path: &Path) -> bool {
    ["-", "/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"]
        .map(Path::new)
        .contains(&path)
}

/// An input that can be read several times, as the checks before an upload require.
pub struct InputFile {
    /// A path that is valid until this value is dropped.
    pub path: PathBuf,
    /// The path from which the names of output files are derived.
    pub name: PathBuf,
    /// The copy of a stream. It has no name, so a killed process leaves no plaintext behind.
    _copy: Option<File>,
}

impl InputFile {
    /// Copies standard input or a pipe to a temporary file. Any other `path` is used as it is.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let is_descriptor = path.starts_with("/dev/fd") || path.starts_with("/proc/self/fd");
        let is_pipe = (path.metadata()).is_ok_and(|metadata| metadata.file_type().is_fifo());
        if !is_standard_input(path) && !is_pipe {
            let name = match is_descriptor && path.is_file() {
                true => derive_stream_name(path)?,
                false => path.to_owned(),
            };
            return Ok(Self {
                path: path.to_owned(),
                name,
                _copy: None,
            });
        }
        let copy = copy_stream(path).with_context(|| {
            format!(
                "cannot copy the pipe {} to a temporary file; set TMPDIR to a directory with free space",
                path.display()
            )
        })?;
        let copy_path = PathBuf::from(format!("/proc/self/fd/{}", copy.as_raw_fd()));
        let name = match is_standard_input(path) || is_descriptor {
            true => derive_stream_name(&copy_path)?,
            false => path.to_owned(),
        };
        Ok(Self {
            path: copy_path,
            name,
            _copy: Some(copy),
        })
    }
}

/// Names a stream by its content at `path`, so that a rerun finds its checkpoint, and the import of another
/// stream does not replace its rejected rows.
fn derive_stream_name(path: &Path) -> anyhow::Result<PathBuf> {
    let mut hasher = blake3::Hasher::new();
    (File::open(path).and_then(|file| hasher.update_reader(file).map(drop)))
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(format!("stdin-{}", &hasher.finalize().to_hex()[..12]).into())
}

fn copy_stream(path: &Path) -> io::Result<File> {
    let mut copy = tempfile::tempfile()?;
    match is_standard_input(path) {
        true => io::copy(&mut io::stdin().lock(), &mut copy)?,
        false => io::copy(&mut File::open(path)?, &mut copy)?,
    };
    Ok(copy)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_stream_is_named_by_its_content() {
        let get_name = |content: &str| {
            let (reader, mut writer) = io::pipe().unwrap();
            writer.write_all(content.as_bytes()).unwrap();
            drop(writer);
            let path = format!("/dev/fd/{}", reader.as_raw_fd());
            InputFile::open(Path::new(&path)).unwrap().name
        };
        assert_eq!(get_name("north"), get_name("north"));
        assert_ne!(get_name("north"), get_name("south"));
    }
}
