//! Times the crate's public operations for a 3-of-5 committee. OPRF times are per identifier.

mod timing;

use std::hint::black_box;

use nilhaven_crypto::envelope::EncryptionSecretKey;
use nilhaven_crypto::oprf::{BlindPool, Client, CombinedKey, Element, Verification};
use nilhaven_crypto::sealing::{SealedToken, SealingKey};
use nilhaven_crypto::sharing::{
    Contribution, FieldElement, FlagKeys, MemberSeeds, Nonce, add_contribution_mask_shares,
    derive_zero_share, reconstruct,
};
use nilhaven_crypto::{Label, dkg, get_backend_name};
use rand::RngExt;
use timing::print_timing;

const RESPONDER_COUNT: usize = 36;

fn time_oprf() {
    let rng = &mut rand::rng();
    let (public_keys, shares) = dkg::run_local_ceremony(5, rng).unwrap();
    let client = Client::new(&public_keys);
    let pool = BlindPool::new(client.clone());
    let combined_key = CombinedKey::from_shares(&public_keys, &shares).unwrap();
    let identifiers: Vec<[u8; 24]> = (0..1000).map(|_| rng.random()).collect();
    let all_inputs: Vec<&[u8]> = identifiers
        .iter()
        .map(|identifier| &identifier[..])
        .collect();
    let verification = Verification::Checked;
    for count in [1, 2, 8, 32, 511] {
        let inputs = &all_inputs[..count];
        let (blinds, elements) = client.blind(inputs, verification, rng);
        let evaluations = [0, 2, 3].map(|aggregator| {
            (
                aggregator,
                shares[usize::from(aggregator)].evaluate(&elements).unwrap(),
            )
        });
        let partials: Vec<(u8, &[Element])> = evaluations
            .iter()
            .map(|(aggregator, elements)| (*aggregator, &elements[..]))
            .collect();
        assert_eq!(
            client.finalize(&blinds, inputs, &partials).unwrap(),
            combined_key.tokenize(inputs)
        );
        let case = format!("{verification:?}, {count} inputs");
        // Each sample uses up whole refills of the pool.
        let request_count = 64usize.div_ceil(count);
        print_timing(&format!("blind: {case}"), request_count * count, || {
            for _ in 0..request_count {
                black_box(pool.blind(inputs, verification, rng));
            }
        });
        print_timing(&format!("evaluate (one server): {case}"), count, || {
            shares[0].evaluate(&elements)
        });
        print_timing(&format!("finalize: {case}"), count, || {
            client.finalize(&blinds, inputs, &partials)
        });
    }
    print_timing("tokenize with the combined key: 1000 inputs", 1000, || {
        combined_key.tokenize(&all_inputs)
    });
    print_timing("create a client", 1, || Client::new(&public_keys));
}

fn time_sharing() {
    let rng = &mut rand::rng();
    let member_seeds: Vec<_> = (0..RESPONDER_COUNT)
        .map(|_| MemberSeeds::generate(5, rng))
        .collect();
    let aggregator_seeds: Vec<_> = member_seeds
        .iter()
        .map(|seeds| seeds.select_for(2))
        .collect();
    let sealing_key = SealingKey::generate(rng);
    let (digest, nonce): ([u8; 32], _) = (rng.random(), Nonce::generate(rng));
    let flag_keys = FlagKeys::derive(&EncryptionSecretKey::generate(rng), &digest);
    for count in [5, 20, 50, 200] {
        let labels: Vec<Label> = (0..count).map(|_| Label(rng.random())).collect();
        let sealed_tokens: Vec<SealedToken> =
            (0..count).map(|_| SealedToken(rng.random())).collect();
        let mut values = vec![Contribution::default(); count];
        print_timing(
            &format!("add masks (one member): {count} labels"),
            1,
            || {
                member_seeds[0].mask_contributions(&digest, nonce, &labels, black_box(&mut values));
            },
        );
        print_timing(
            &format!("derive mask shares ({RESPONDER_COUNT} members): {count} labels"),
            1,
            || {
                let responses = aggregator_seeds.iter();
                let responses =
                    Vec::from_iter(responses.map(|seeds| seeds.bind_to_response(&digest, nonce)));
                add_contribution_mask_shares(&responses, &labels, black_box(&mut values));
            },
        );
        let tokens = sealing_key.unseal_all(&labels, &sealed_tokens);
        print_timing(&format!("encode values: {count} labels"), 1, || {
            let keys = sealing_key.derive_sum_keys(&labels, black_box(&tokens));
            let flags = flag_keys.derive_flags(&digest, count);
            for ((value, key), flag) in values.iter_mut().zip(keys).zip(flags) {
                *value = key.encode_contribution(value.tally, flag);
            }
        });
        print_timing(&format!("decode sums: {count} labels"), 1, || {
            let keys = sealing_key.derive_sum_keys(&labels, black_box(&tokens));
            for (value, key) in values.iter_mut().zip(keys) {
                value.tally = key.decode_sum(*value, 40);
            }
        });
        print_timing(&format!("unseal: {count} labels"), 1, || {
            sealing_key.unseal_all(&labels, &sealed_tokens)
        });
    }
    let label = Label(rng.random());
    let shares = [0, 2, 3].map(|aggregator| (aggregator, FieldElement::new(rng.random())));
    print_timing("derive a zero share", 1, || {
        derive_zero_share(&digest, black_box(&label), 2, 3)
    });
    print_timing("reconstruct", 1, || reconstruct(black_box(&shares)));
}

fn main() {
    println!("curve backend: {}", get_backend_name());
    time_oprf();
    time_sharing();
}
