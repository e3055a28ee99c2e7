//! A whole consortium in memory, for tests and simulations.

use nilhaven_crypto::{dkg::run_local_ceremony, oprf::KeyShare};
use rand::CryptoRng;

use crate::{
    AggregatorEntry, AggregatorSecrets, Blob, Declaration, Enrolment, Manifest, MemberSecrets,
    Role, SecretKeys, Signed, SignedManifest, Statement, Terms,
};

const CONSORTIUM_NAME: &str = "test";

/// A genesis manifest and the secrets of every party. Member `i` has `MemberId(i)`.
#[derive(Clone, Debug)]
pub struct Consortium {
    /// The manifest. Its CA certificates and addresses are placeholders.
    pub manifest: Manifest,
    /// Each member's long-term keys.
    pub member_keys: Vec<SecretKeys>,
    /// Each member's opened secrets.
    pub member_secrets: Vec<MemberSecrets>,
    /// Each aggregator's long-term keys.
    pub aggregator_keys: Vec<SecretKeys>,
    /// Each aggregator's opened secrets.
    pub aggregator_secrets: Vec<AggregatorSecrets>,
    /// Each aggregator's OPRF key share.
    pub key_shares: Vec<KeyShare>,
}

/// Signs an enrolment with a placeholder CA certificate and, for an aggregator, address.
pub fn create_enrolment(role: Role, name: &str, keys: &SecretKeys) -> Signed<Enrolment> {
    let enrolment = Enrolment {
        consortium: CONSORTIUM_NAME.to_owned(),
        role,
        name: name.to_owned(),
        serial: 1,
        declaration: Declaration::default(),
        keys: keys.derive_public_keys(),
        ca_certificates: vec![Blob(name.as_bytes().to_vec())],
        addresses: match role {
            Role::Member => Vec::new(),
            Role::Aggregator => vec![format!("{name}.invalid:7400")],
        },
    };
    enrolment.sign_with(&keys.signing)
}

/// Generates a consortium with one committee. The result is a function of `rng`.
///
/// # Panics
///
/// If the parameters do not describe a valid manifest.
pub fn generate_consortium(
    member_count: u16,
    aggregator_count: u8,
    cohort_size: u16,
    min_responders: u16,
    rng: &mut impl CryptoRng,
) -> Consortium {
    let member_keys: Vec<_> = (0..member_count)
        .map(|_| SecretKeys::generate(rng))
        .collect();
    let aggregator_keys: Vec<_> = (0..aggregator_count)
        .map(|_| SecretKeys::generate(rng))
        .collect();
    let (public_keys, key_shares) =
        run_local_ceremony(aggregator_count, rng).expect("aggregator_count is supported");
    let aggregators = (aggregator_keys.iter().enumerate())
        .map(|(index, keys)| create_enrolment(Role::Aggregator, &format!("a{index}"), keys));
    let members = (member_keys.iter().enumerate())
        .map(|(index, keys)| create_enrolment(Role::Member, &format!("m{index:02}"), keys));
    let terms = Terms {
        min_responders,
        cohort_size,
        ..Terms::for_member_count(member_count)
    };
    let aggregators = aggregators.map(AggregatorEntry::new).collect();
    let mut manifest = Manifest::draft_genesis(CONSORTIUM_NAME, aggregators, public_keys, terms);
    for enrolment in members {
        manifest.add_member(enrolment, terms.quotas);
    }
    manifest.reassign_cohorts();
    manifest.validate_draft().expect("the parameters are valid");
    fill_missing_secrets(&mut manifest, &member_keys, rng);

    let member_secrets = (manifest.members.iter().zip(&member_keys))
        .map(|(entry, keys)| manifest.open_member_secrets(entry.id, &keys.encryption))
        .collect::<Result<_, _>>()
        .expect("the secrets were sealed to these keys");
    let aggregator_secrets = ((0..).zip(&aggregator_keys))
        .map(|(aggregator, keys)| manifest.open_aggregator_secrets(aggregator, &keys.encryption))
        .collect::<Result<_, _>>()
        .expect("the secrets were sealed to these keys");
    Consortium {
        manifest,
        member_keys,
        member_secrets,
        aggregator_keys,
        aggregator_secrets,
        key_shares,
    }
}

/// Generates each secret that `manifest` lacks. `member_keys` is indexed by member ID.
pub fn fill_missing_secrets(
    manifest: &mut Manifest,
    member_keys: &[SecretKeys],
    rng: &mut impl CryptoRng,
) {
    for index in 0..manifest.members.len() {
        let member = manifest.members[index].id;
        let key = &member_keys[usize::from(member.0)].signing;
        if manifest.members[index].seeds.is_none() {
            let seeds = manifest.generate_seeds(member, key, rng);
            manifest.members[index].seeds = Some(seeds.expect("the member is listed"));
        }
        if manifest.sealing_key.is_none() {
            let sealing_key = manifest.generate_sealing_key(member, key, rng);
            manifest.sealing_key = Some(sealing_key.expect("the member is listed"));
        }
    }
}

impl Consortium {
    /// Signs `manifest` as every aggregator, without checking it.
    pub fn sign_manifest(&self, manifest: Manifest) -> SignedManifest {
        let aggregator_count = manifest.aggregator_count();
        let mut signed = SignedManifest::new(manifest);
        for (aggregator, keys) in (0..aggregator_count).zip(&self.aggregator_keys) {
            let signature = signed.create_signature(aggregator, &keys.signing);
            signed
                .add_signature(signature)
                .expect("the manifest lists this aggregator's key");
        }
        signed
    }
}
