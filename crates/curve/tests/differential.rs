//! Every operation of every backend against `curve25519-dalek`.

use curve25519_dalek::traits::Identity;
use curve25519_dalek::{RistrettoPoint, Scalar};
use nilhaven_curve::{Backend, Point, TRANSFER_FACTOR};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// Runs `check` on each backend with batches that are empty, partial and several vectors long.
fn check_batches(check: impl Fn(Backend, &[Point], &[RistrettoPoint], &mut StdRng)) {
    for backend in Backend::list_supported() {
        let rng = &mut StdRng::seed_from_u64(1);
        for length in (0..=25).chain([33, 41, 500]) {
            let inputs: Vec<[u8; 64]> = (0..length)
                .map(|_| match rng.random_range(0..16) {
                    0 => [0; 64],
                    1 => [0xff; 64],
                    _ => rng.random(),
                })
                .collect();
            let references: Vec<_> = inputs
                .iter()
                .map(RistrettoPoint::from_uniform_bytes)
                .collect();
            check(backend, &backend.derive_points(&inputs), &references, rng);
        }
    }
}

#[track_caller]
fn assert_points(
    backend: Backend,
    actual: &[Point],
    expected: impl IntoIterator<Item = RistrettoPoint>,
) {
    let expected: Vec<_> = expected
        .into_iter()
        .map(|point| (point + point).compress().0)
        .collect();
    assert_eq!(backend.compress_doubled(actual), expected, "{backend:?}");
}

fn generate_scalar(rng: &mut StdRng) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&rng.random())
}

/// Lists small scalars, those with repeated digits, those whose recoded windows are all 0 or all 1,
/// and their negations.
fn list_edge_scalars() -> Vec<Scalar> {
    let repeated = (0..16).map(|digit| Scalar::from_bytes_mod_order([digit * 0x11; 32]));
    let powers = [251, 252, 253, 255, 256]
        .map(|exponent| (0..exponent).map(|_| Scalar::from(2u8)).product::<Scalar>());
    (0..34u8)
        .map(Scalar::from)
        .chain(repeated)
        .chain(
            powers
                .into_iter()
                .flat_map(|power| [power - Scalar::ONE, power, power + Scalar::ONE]),
        )
        .flat_map(|scalar| [scalar, -scalar])
        .collect()
}

#[test]
fn derivation_import_and_compression_match() {
    check_batches(|backend, points, references, _| {
        assert_points(backend, points, references.to_vec());
        let imported: Vec<_> = references
            .iter()
            .map(|point| backend.import_point(point))
            .collect();
        assert_points(backend, &imported, references.to_vec());
        for (index, point) in points.iter().enumerate() {
            assert!(backend.are_equal(point, &imported[index]));
            assert_eq!(
                backend.are_equal(point, &imported[0]),
                references[index] == references[0]
            );
        }
    });
}

#[test]
fn sums_match_for_distinct_equal_and_opposite_points() {
    check_batches(|backend, points, references, _| {
        let reversed: Vec<_> = points.iter().rev().copied().collect();
        let expected = references
            .iter()
            .zip(references.iter().rev())
            .map(|(left, right)| left + right);
        assert_points(backend, &backend.add_points(points, &reversed), expected);
        assert_points(
            backend,
            &backend.add_points(points, points),
            references.iter().map(|point| point + point),
        );
        let negated = backend.combine_rows(&[(-1, points)]);
        assert_points(
            backend,
            &backend.add_points(points, &negated),
            vec![RistrettoPoint::identity(); points.len()],
        );
    });
}

#[test]
fn products_match_for_random_scalars() {
    check_batches(|backend, points, references, rng| {
        let scalar = generate_scalar(rng);
        assert_points(
            backend,
            &backend.multiply_points(points, &scalar),
            references.iter().map(|point| point * scalar),
        );
        let base = RistrettoPoint::mul_base(&scalar);
        let table = backend.create_table(&backend.import_point(&base));
        let scalars: Vec<_> = points.iter().map(|_| generate_scalar(rng)).collect();
        assert_points(
            backend,
            &backend.multiply_base(&table, &scalars),
            scalars.iter().map(|scalar| base * scalar),
        );
    });
}

#[test]
fn products_match_for_edge_scalars() {
    let scalars = list_edge_scalars();
    for backend in Backend::list_supported() {
        for base in [
            RistrettoPoint::from_uniform_bytes(&[7; 64]),
            RistrettoPoint::identity(),
        ] {
            let point = backend.import_point(&base);
            let expected: Vec<_> = scalars.iter().map(|scalar| base * scalar).collect();
            let products: Vec<_> = scalars
                .iter()
                .flat_map(|scalar| backend.multiply_points(&[point], scalar))
                .collect();
            assert_points(backend, &products, expected.clone());
            assert_points(
                backend,
                &backend.multiply_base(&backend.create_table(&point), &scalars),
                expected,
            );
        }
    }
}

#[test]
fn weighted_sums_match() {
    check_batches(|backend, points, references, rng| {
        let weights: Vec<u64> = [0, u64::MAX, 1 << 63]
            .into_iter()
            .chain(rng.random_iter())
            .take(points.len())
            .collect();
        let terms = references.iter().zip(&weights).map(|(point, &weight)| {
            point * (Scalar::from(2 * u128::from(weight)) - Scalar::from(u64::MAX))
        });
        assert_points(
            backend,
            &[backend.compute_weighted_sum(points, &weights)],
            [terms.sum()],
        );
    });
}

#[test]
fn row_combinations_match() {
    let convert_to_scalar =
        |value: i32| Scalar::from(value.abs_diff(i32::MIN)) - Scalar::from(1u32 << 31);
    check_batches(|backend, points, references, rng| {
        let length = points.len() / 2;
        for (first, second) in [(0, 0), (72, -72), (i32::MIN, i32::MAX), rng.random()] {
            let rows = [
                (first, &points[..length]),
                (second, &points[length..2 * length]),
            ];
            let expected = (0..length).map(|index| {
                references[index] * convert_to_scalar(first)
                    + references[length + index] * convert_to_scalar(second)
            });
            assert_points(backend, &backend.combine_rows(&rows), expected);
        }
    });
}

#[test]
fn transfer_between_any_backends_multiplies_by_the_transfer_factor() {
    check_batches(|sender, points, references, rng| {
        let encodings = sender.encode_points(points, &mut |bytes| rng.fill(bytes));
        for receiver in Backend::list_supported() {
            let decoded = receiver.decode_points(&encodings);
            assert_eq!(decoded.len(), references.len());
            for (point, reference) in decoded.iter().zip(references) {
                let expected = (*reference != RistrettoPoint::identity())
                    .then(|| reference * Scalar::from(TRANSFER_FACTOR));
                assert_points(receiver, point.as_slice(), expected);
            }
        }
    });
}
