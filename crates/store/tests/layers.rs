//! Checks that no layer of the crate imports a higher one. Unit tests may.

use std::fs;
use std::path::{Path, PathBuf};

/// The directories of `src`, lowest first.
const LAYERS: [&str; 7] = [
    "types",
    "engine",
    "state",
    "storage",
    "replication",
    "tasks",
    "api",
];
/// The other entries of `src`, which no layer may import.
const UNLAYERED_ENTRIES: [&str; 4] = ["fuzzing.rs", "lib.rs", "test_data.rs", "tests"];

fn get_source_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("src")
}

fn list_product_files(path: &Path) -> Vec<PathBuf> {
    if path.file_stem().is_some_and(|stem| stem == "tests") {
        Vec::new()
    } else if path.is_dir() {
        let entries = fs::read_dir(path).unwrap();
        (entries.flat_map(|entry| list_product_files(&entry.unwrap().path()))).collect()
    } else {
        vec![path.to_owned()]
    }
}

/// Returns the lines of `source` that name a module outside `allowed_layers`. `depth` is the number of
/// modules between the crate's root and `source`, its own included.
fn find_forbidden_lines<'a>(
    source: &'a str,
    depth: usize,
    allowed_layers: &[&str],
) -> Vec<&'a str> {
    let path_to_root = "super::".repeat(depth);
    let is_allowed =
        |path: &str| (allowed_layers.iter()).any(|layer| path.starts_with(&format!("{layer}::")));
    let product_code = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let lines = product_code.lines().map(str::trim);
    lines
        .filter(|line| !line.starts_with("//") && !line.contains("crate::test_data::"))
        .filter(|line| {
            line.contains(&path_to_root) || !line.split("crate::").skip(1).all(is_allowed)
        })
        .collect()
}

#[test]
fn no_layer_imports_a_higher_one() {
    let root = get_source_directory();
    let mut violations = Vec::new();
    for (index, layer) in LAYERS.iter().enumerate() {
        for path in list_product_files(&root.join(layer)) {
            let relative_path = path.strip_prefix(&root).unwrap();
            let depth = relative_path.iter().count() - usize::from(path.ends_with("mod.rs"));
            let source = fs::read_to_string(&path).unwrap();
            let lines = find_forbidden_lines(&source, depth, &LAYERS[..=index]);
            violations.extend((lines.iter()).map(|line| format!("{relative_path:?}: {line}")));
        }
    }
    assert!(violations.is_empty(), "{}", violations.join("\n"));
}

#[test]
fn every_module_is_in_a_layer() {
    for entry in fs::read_dir(get_source_directory()).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        assert!(
            LAYERS.contains(&&*name) || UNLAYERED_ENTRIES.contains(&&*name),
            "src/{name} is in none of the layers {LAYERS:?}"
        );
    }
}

#[test]
fn finds_each_form_of_import() {
    let forbidden = [
        "use crate::tasks::service;",
        "use crate::{tasks, types};",
        "let store: crate::Store = crate::types::create();",
        "use super::super::tasks::service;",
    ];
    let allowed = "use crate::types::clock;\nuse super::directory;\n/// See [`crate::Store`].";
    let source = format!("{allowed}\n{}", forbidden.join("\n"));
    assert_eq!(find_forbidden_lines(&source, 2, &LAYERS[..2]), forbidden);
}
