//! Times each OPRF optimization alone and in combination, on the group operations of a 3-of-5
//! evaluation. It includes the rejected variants of `journal/oprf.md`, and checks every result.

use std::time::Instant;

use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoBasepointTable};
use curve25519_dalek::traits::{MultiscalarMul, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::RngExt;

const SAMPLE_COUNT: usize = 301;

/// How the Lagrange coefficients 2, -2 and 1 of the points 1, 3 and 4 are applied.
#[derive(Clone, Copy, Default, PartialEq)]
enum Combination {
    /// A multiscalar multiplication, with one scalar inversion per coefficient and request.
    #[default]
    Multiscalar,
    /// The same with cached coefficients.
    CachedMultiscalar,
    /// One constant-time multiscalar multiplication that also removes a multiplicative blind.
    MergedWithUnblinding,
    /// Additions only, with the coefficients scaled by 24 to be integers for every quorum.
    Integers,
    /// Each server includes its coefficient in its key.
    AtServers,
}

#[derive(Clone, Copy, Default)]
struct Variant {
    combination: Combination,
    batch_inversion: bool,
    batch_compression: bool,
    additive_blinding: bool,
}

struct Pipeline {
    variant: Variant,
    coefficients: [Scalar; 3],
    server_scalars: [Scalar; 3],
    unblinding_table: RistrettoBasepointTable,
}

impl Pipeline {
    fn new(variant: Variant, key: Scalar) -> Self {
        let coefficients = [Scalar::from(2u8), -Scalar::from(2u8), Scalar::ONE];
        let polynomial = [(); 2].map(|()| generate_scalar());
        let shares = [1u8, 3, 4]
            .map(Scalar::from)
            .map(|x| (polynomial[0] * x + polynomial[1]) * x + key);
        // Batch compression doubles a point, and it is applied three times.
        let half = Scalar::from(if variant.batch_compression { 2u8 } else { 1 }).invert();
        let server_scalars = std::array::from_fn(|index| {
            let scale = match variant.combination {
                Combination::Integers => Scalar::from(24u8).invert(),
                Combination::AtServers => coefficients[index],
                _ => Scalar::ONE,
            };
            shares[index] * scale * half * half * half
        });
        let unblinding_table =
            RistrettoBasepointTable::create(&RistrettoPoint::mul_base(&(key * half)));
        Self {
            variant,
            coefficients,
            server_scalars,
            unblinding_table,
        }
    }

    fn compress(&self, points: impl Iterator<Item = RistrettoPoint>) -> Vec<CompressedRistretto> {
        if self.variant.batch_compression {
            RistrettoPoint::double_and_compress_batch(&points.collect::<Vec<_>>())
        } else {
            points.map(|point| point.compress()).collect()
        }
    }

    fn run(&self, hashes: &[[u8; 64]]) -> Vec<CompressedRistretto> {
        let Variant {
            combination,
            batch_inversion,
            additive_blinding,
            ..
        } = self.variant;
        let mut blinds: Vec<Scalar> = hashes.iter().map(|_| generate_scalar()).collect();
        let blinded = self.compress(hashes.iter().zip(&blinds).map(|(hash, blind)| {
            let point = RistrettoPoint::from_uniform_bytes(hash);
            if additive_blinding {
                point + RistrettoPoint::mul_base(blind)
            } else {
                point * blind
            }
        }));
        let evaluations = self.server_scalars.map(|scalar| {
            self.compress(
                blinded
                    .iter()
                    .map(|element| element.decompress().unwrap() * scalar),
            )
        });
        if batch_inversion {
            Scalar::invert_batch_alloc(&mut blinds);
        } else if !additive_blinding {
            blinds.iter_mut().for_each(|blind| *blind = blind.invert());
        }
        if combination == Combination::Multiscalar {
            std::hint::black_box(self.coefficients.map(|denominator| denominator.invert()));
        }
        self.compress(blinds.iter().enumerate().map(|(index, blind)| {
            let points = evaluations
                .each_ref()
                .map(|elements| elements[index].decompress().unwrap());
            let combined = match combination {
                Combination::MergedWithUnblinding => {
                    return RistrettoPoint::multiscalar_mul(
                        self.coefficients.map(|coefficient| coefficient * blind),
                        points,
                    );
                }
                Combination::Multiscalar | Combination::CachedMultiscalar => {
                    RistrettoPoint::vartime_multiscalar_mul(self.coefficients, points)
                }
                Combination::Integers => combine_with_integers(points),
                Combination::AtServers => points[0] + points[1] + points[2],
            };
            if additive_blinding {
                combined - &self.unblinding_table * blind
            } else {
                combined * blind
            }
        }))
    }
}

/// Joint double-and-add for the coefficients 48, -48 and 24.
fn combine_with_integers([first, second, third]: [RistrettoPoint; 3]) -> RistrettoPoint {
    let double = |point: RistrettoPoint| point + point;
    let sum = double(double(first - second) + first - second + third) + third;
    double(double(double(sum)))
}

fn generate_scalar() -> Scalar {
    Scalar::from_bytes_mod_order(rand::rng().random())
}

fn list_variants() -> [(&'static str, Variant); 12] {
    let direct = Variant::default();
    let with_combination = |combination| Variant {
        combination,
        ..direct
    };
    let batched = Variant {
        combination: Combination::Integers,
        batch_compression: true,
        ..direct
    };
    let chosen = Variant {
        additive_blinding: true,
        ..batched
    };
    [
        ("direct", direct),
        (
            "only cached coefficients",
            with_combination(Combination::CachedMultiscalar),
        ),
        (
            "only merged unblinding",
            with_combination(Combination::MergedWithUnblinding),
        ),
        (
            "only integer coefficients",
            with_combination(Combination::Integers),
        ),
        (
            "only coefficients at servers",
            with_combination(Combination::AtServers),
        ),
        (
            "only batch inversion",
            Variant {
                batch_inversion: true,
                ..direct
            },
        ),
        (
            "only batch compression",
            Variant {
                batch_compression: true,
                ..direct
            },
        ),
        (
            "only additive blinding",
            Variant {
                additive_blinding: true,
                ..direct
            },
        ),
        (
            "best multiplicative",
            Variant {
                batch_inversion: true,
                ..batched
            },
        ),
        ("chosen", chosen),
        (
            "chosen, without batch compression",
            Variant {
                batch_compression: false,
                ..chosen
            },
        ),
        (
            "chosen, coefficients at servers",
            Variant {
                combination: Combination::AtServers,
                ..chosen
            },
        ),
    ]
}

fn main() {
    let key = generate_scalar();
    let variants = list_variants();
    let pipelines = variants.map(|(_, variant)| Pipeline::new(variant, key));
    let input_counts = [1, 2, 8, 32];
    // Variants alternate within each sample, so that other load affects all of them equally.
    let medians = input_counts.map(|input_count| {
        let mut samples = variants.map(|_| Vec::new());
        for _ in 0..SAMPLE_COUNT {
            let hashes: Vec<[u8; 64]> = (0..input_count).map(|_| rand::rng().random()).collect();
            let expected: Vec<_> = hashes
                .iter()
                .map(|hash| (RistrettoPoint::from_uniform_bytes(hash) * key).compress())
                .collect();
            for (pipeline, durations) in pipelines.iter().zip(&mut samples) {
                let start = Instant::now();
                let actual = pipeline.run(&hashes);
                durations.push(start.elapsed() / input_count);
                assert_eq!(actual, expected);
            }
        }
        samples.map(|mut durations| *durations.select_nth_unstable(SAMPLE_COUNT / 2).1)
    });
    println!(
        "median us per identifier on {}, for {input_counts:?} per request",
        nilhaven_crypto::get_backend_name()
    );
    for (index, (name, _)) in variants.iter().enumerate() {
        println!(
            "{name:<36} {:>6.1?}",
            medians.each_ref().map(|row| row[index].as_secs_f64() * 1e6)
        );
    }
}
