//! Checks that the compiled OPRF neither branches on a secret nor uses one in an address.
//!
//! Secrets are marked as undefined memory, so Valgrind's Memcheck reports each such use. Valgrind
//! does not emulate AVX-512, so this covers every backend except IFMA. `docs/cryptography.md` has
//! the command.

use std::convert::Infallible;
use std::hint::black_box;

use crabgrind::memcheck::{MemState, mark_memory};
use crabgrind::valgrind::count_errors;
use curve25519_dalek::{RistrettoPoint, Scalar};
use nilhaven_crypto::oprf::{Client, Element, KeyShare, Verification};
use nilhaven_crypto::{dkg, get_backend_name};
use rand::{Rng, RngExt, TryCryptoRng, TryRng};

fn set_memory_state<T: ?Sized>(value: &mut T, state: MemState) {
    let length = size_of_val(value);
    mark_memory(std::ptr::from_mut(value).cast(), length, state)
        .expect("this program must run under Valgrind's Memcheck");
}

fn mark_secret<T>(mut value: T) -> T {
    set_memory_state(&mut value, MemState::Undefined);
    value
}

/// A generator whose output is marked as secret.
struct SecretRng;

impl TryRng for SecretRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(mark_secret(rand::random()))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(mark_secret(rand::random()))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        rand::rng().fill_bytes(bytes);
        set_memory_state(bytes, MemState::Undefined);
        Ok(())
    }
}

impl TryCryptoRng for SecretRng {}

/// Returns the result of `operation`, and the number of its secret-dependent branches and addresses.
fn count_secret_uses<T>(operation: impl FnOnce() -> T) -> (T, usize) {
    let initial_count = count_errors();
    let result = black_box(operation());
    (result, count_errors() - initial_count)
}

fn assert_secret_uses<T>(name: &str, expected_count: usize, operation: impl FnOnce() -> T) -> T {
    let (result, count) = count_secret_uses(operation);
    assert_eq!(
        count, expected_count,
        "secret-dependent branches and addresses in {name}"
    );
    result
}

fn check_request(client: &Client, shares: &[KeyShare], verification: Verification) {
    let identifiers: [[u8; 24]; 8] = SecretRng.random();
    let inputs = identifiers.each_ref().map(|identifier| &identifier[..]);
    let (blinds, mut elements) = assert_secret_uses("blind", 0, || {
        client.blind(&inputs, verification, &mut SecretRng)
    });
    set_memory_state(&mut elements[..], MemState::Defined);
    let evaluations = [0, 2, 3].map(|aggregator| {
        let share = mark_secret(shares[usize::from(aggregator)].clone());
        let mut evaluation =
            assert_secret_uses("evaluate", 0, || share.evaluate(&elements).unwrap());
        set_memory_state(&mut evaluation[..], MemState::Defined);
        (aggregator, evaluation)
    });
    let partials: [(u8, &[Element]); 3] = evaluations
        .each_ref()
        .map(|(aggregator, evaluation)| (*aggregator, &evaluation[..]));
    // A checked request also branches on whether its check passed, which is public.
    let expected_count = usize::from(verification == Verification::Checked);
    assert_secret_uses("finalize", expected_count, || {
        client.finalize(&blinds, &inputs, &partials).unwrap()
    });
}

fn main() {
    let (public_keys, shares) = dkg::run_local_ceremony(5, &mut rand::rng()).unwrap();
    let client = Client::new(&public_keys);
    for verification in [Verification::Unchecked, Verification::Checked] {
        check_request(&client, &shares, verification);
    }

    let scalar = Scalar::from_bytes_mod_order(SecretRng.random());
    let point = RistrettoPoint::mul_base(&Scalar::ONE);
    let (_, control_count) = count_secret_uses(|| {
        RistrettoPoint::vartime_double_scalar_mul_basepoint(&scalar, &point, &Scalar::ONE)
    });
    assert!(
        control_count > 0,
        "Memcheck did not detect a variable-time multiplication"
    );
    println!(
        "passed on the {} backend; the variable-time control had {control_count} secret-dependent uses",
        get_backend_name()
    );
}
