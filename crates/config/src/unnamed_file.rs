//! Files that get a name only once they are complete, so that a killed process leaves nothing behind.

use std::{
    fs::File,
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

use rustix::fs::{AtFlags, CWD, Mode, OFlags};

/// Creates a file with mode 0600 and no name in `directory`. It fails on NFS, for example.
pub fn create_unnamed_file(directory: &Path) -> io::Result<File> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    let file = rustix::fs::open(directory, flags, Mode::RUSR | Mode::WUSR)?.into();
    // `link_file` needs this path.
    get_descriptor_path(&file).metadata()?;
    Ok(file)
}

/// Gives a result of [`create_unnamed_file`] the name `path`. It is an error if `path` exists.
pub fn link_file(file: &File, path: &Path) -> io::Result<()> {
    let source = get_descriptor_path(file);
    Ok(rustix::fs::linkat(
        CWD,
        source,
        CWD,
        path,
        AtFlags::SYMLINK_FOLLOW,
    )?)
}

fn get_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}
