//! Replaces the C library's `getrandom` in the test executable. It seeds `rand`, `openraft`, Tokio's
//! `select!` and the hash maps of `std`, so no product code takes a generator as an argument.

use std::cell::Cell;
use std::ffi::{c_uint, c_void};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use rustix::rand::GetRandomFlags;

thread_local! {
    static NEXT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Other threads keep the kernel's randomness.
pub(super) fn seed_thread(seed: u64) {
    NEXT_SEED.set(Some(seed));
}

/// # Safety
/// `buffer` must be valid for writes of `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, length: usize, flags: c_uint) -> isize {
    if length == 0 {
        return 0;
    }
    // SAFETY: The caller owns the buffer, and the first call initializes it.
    let buffer = unsafe {
        buffer.write_bytes(0, length);
        std::slice::from_raw_parts_mut(buffer.cast::<u8>(), length)
    };
    let Some(seed) = NEXT_SEED.get() else {
        let result = rustix::rand::getrandom(buffer, GetRandomFlags::from_bits_retain(flags));
        return result.map_or(-1, |byte_count| byte_count as isize);
    };
    let mut generator = Xoshiro256PlusPlus::seed_from_u64(seed);
    NEXT_SEED.set(Some(generator.random()));
    generator.fill_bytes(buffer);
    length as isize
}
