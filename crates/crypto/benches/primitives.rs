//! Times the library operations from which the OPRF's and the masks' rooflines are computed.

mod timing;

use std::hint::black_box;

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use curve25519_dalek::ristretto::RistrettoBasepointTable;
use curve25519_dalek::traits::{MultiscalarMul, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::RngExt;
use sha2::{Digest, Sha512};
use timing::print_timing;

fn time_curve() {
    let rng = &mut rand::rng();
    let scalars: Vec<Scalar> = (0..1000)
        .map(|_| Scalar::from_bytes_mod_order(rng.random()))
        .collect();
    let short_scalars: Vec<Scalar> = (0..1000)
        .map(|_| Scalar::from(rng.random::<u64>()))
        .collect();
    let points: Vec<RistrettoPoint> = scalars.iter().map(RistrettoPoint::mul_base).collect();
    let (point, scalar, compressed) = (points[0], scalars[1], points[0].compress());
    let table = RistrettoBasepointTable::create(&point);
    let uniform_bytes: [u8; 64] = rng.random();

    print_timing("variable-base multiplication", 1, || {
        black_box(point) * scalar
    });
    print_timing("fixed-base multiplication", 1, || {
        &table * black_box(&scalar)
    });
    print_timing("addition", 1, || black_box(point) + points[1]);
    print_timing("map 64 bytes to the group", 1, || {
        RistrettoPoint::from_uniform_bytes(black_box(&uniform_bytes))
    });
    print_timing("decompression", 1, || black_box(compressed).decompress());
    print_timing("compression", 1, || black_box(point).compress());
    print_timing("scalar multiplication in the field", 1, || {
        black_box(scalar) * scalar
    });
    print_timing("scalar inversion", 1, || black_box(scalar).invert());
    print_timing("SHA-512 of one block", 1, || {
        Sha512::digest(black_box(uniform_bytes))
    });
    for count in [1, 2, 3, 64] {
        print_timing(
            &format!("batch compression, per point of {count}"),
            count,
            || RistrettoPoint::double_and_compress_batch(&points[..count]),
        );
        print_timing(
            &format!("batch inversion, per scalar of {count}"),
            count,
            || Scalar::invert_batch_alloc(&mut scalars[..count].to_vec()),
        );
    }
    print_timing("constant-time multiscalar, 3 points", 1, || {
        RistrettoPoint::multiscalar_mul(&scalars[..3], &points[..3])
    });
    for count in [3, 1000] {
        print_timing(
            &format!("variable-time multiscalar, per point of {count}"),
            count,
            || RistrettoPoint::vartime_multiscalar_mul(&scalars[..count], &points[..count]),
        );
        print_timing(
            &format!("the same with 64-bit scalars, per point of {count}"),
            count,
            || RistrettoPoint::vartime_multiscalar_mul(&short_scalars[..count], &points[..count]),
        );
    }
}

fn time_aes() {
    let key = [1; 16].into();
    let cipher = Aes128Enc::new(&key);
    print_timing("AES-128 key schedule", 1, || {
        Aes128Enc::new(black_box(&key))
    });
    print_timing("BLAKE3 of one block", 1, || {
        blake3::keyed_hash(&[0; 32], black_box(&[0; 8]))
    });
    for count in [1, 5, 8, 16, 32, 63, 64, 256] {
        let mut blocks = vec![Block::default(); count];
        print_timing(&format!("AES-128, {count} blocks"), 1, || {
            cipher.encrypt_blocks(black_box(&mut blocks))
        });
    }
}

fn main() {
    println!("curve backend: {}", nilhaven_crypto::get_backend_name());
    time_curve();
    time_aes();
}
