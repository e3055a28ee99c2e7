//! Aligns the segments like those of the `nilhaven` executable, so that both get huge code pages.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-examples=-Wl,-z,max-page-size=2097152,-z,separate-code");
}
