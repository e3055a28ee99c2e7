//! The environment variable that forces a curve backend.

use std::process::{Command, Output};

fn print_version(backend_name: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_nilhaven"))
        .arg("--version")
        .env("NILHAVEN_CURVE_BACKEND", backend_name)
        .output()
        .unwrap()
}

#[test]
fn version_names_the_forced_backend() {
    let stdout = String::from_utf8(print_version("portable").stdout).unwrap();
    assert!(stdout.contains("curve backend: portable"), "{stdout}");
}

#[test]
fn unknown_backend_is_refused_with_the_supported_names() {
    let output = print_version("sse");
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(
        stderr.contains("NILHAVEN_CURVE_BACKEND is \"sse\"") && stderr.contains("portable"),
        "{stderr}"
    );
}
