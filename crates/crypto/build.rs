//! Declares the `cfg` that selects the `curve25519-dalek` backend, which `get_backend_name` reads.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!(
        r#"cargo::rustc-check-cfg=cfg(curve25519_dalek_backend, values("avx512", "simd", "serial", "fiat"))"#
    );
}
