//! Tests of the set-up steps on real directories.

mod ceremony;
mod changes;
mod consent;
mod format;
mod nodes;
mod refresh;
mod repair;

use std::{
    fs,
    path::{Path, PathBuf},
};

use nilhaven_manifest::Terms;
use nilhaven_setup::local::LocalConsortium;
use tempfile::TempDir;

/// Creates 6 members and `aggregator_count` aggregators, with k = 2.
fn create_consortium(aggregator_count: u16) -> (TempDir, LocalConsortium) {
    let directory = tempfile::tempdir().unwrap();
    let addresses: Vec<_> = (0..aggregator_count)
        .map(|index| vec![format!("127.0.0.1:{}", 7400 + index)])
        .collect();
    let terms = Terms {
        min_responders: 2,
        ..Terms::for_member_count(6)
    };
    let consortium =
        LocalConsortium::create(directory.path(), 6, &addresses, terms, &Default::default())
            .unwrap();
    (directory, consortium)
}

fn list_names(names: &[&str]) -> Vec<String> {
    names.iter().map(ToString::to_string).collect()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| {
            if path.is_dir() {
                list_files(&path)
            } else {
                vec![path]
            }
        })
        .collect()
}

fn copy_directory(source: &Path, destination: &Path) {
    for path in list_files(source) {
        let target = destination.join(path.strip_prefix(source).unwrap());
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        fs::copy(path, target).unwrap();
    }
}
