//! Aligns the executable's segments to 2 MiB, so that the kernel can map its code with huge pages.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=2097152,-z,separate-code");
}
