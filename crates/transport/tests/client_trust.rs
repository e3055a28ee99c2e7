//! Revocation lists of the CAs of HTTP clients.

use nilhaven_transport::ClientTrust;
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer,
    CrlDistributionPoint, CrlIssuingDistributionPoint, DnType, GeneralSubtree, IsCa, KeyIdMethod,
    KeyPair, NameConstraints, RevokedCertParams, date_time_ymd,
};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use webpki::Error::{CertRevoked, UnknownRevocationStatus};

type Authority = CertifiedIssuer<'static, KeyPair>;

fn create_parameters(name: &str, serial_number: u64) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.serial_number = Some(serial_number.into());
    parameters
}

/// A higher `serial_number` gives a later start.
fn create_authority(name: &str, serial_number: u64, issuer: Option<&Authority>) -> Authority {
    let mut parameters = create_parameters(name, serial_number);
    parameters.not_before = date_time_ymd(2000 + serial_number as i32, 1, 1);
    parameters.use_authority_key_identifier_extension = true;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let key = KeyPair::generate().unwrap();
    match issuer {
        Some(issuer) => CertifiedIssuer::signed_by(parameters, key, issuer).unwrap(),
        None => CertifiedIssuer::self_signed(parameters, key).unwrap(),
    }
}

fn issue_leaf(issuer: &Authority, serial_number: u64) -> CertificateDer<'static> {
    let parameters = create_parameters("client", serial_number);
    let key = KeyPair::generate().unwrap();
    parameters.signed_by(&key, issuer).unwrap().into()
}

fn create_list(issuer: &Authority, revoked: &[u64]) -> CertificateRevocationListDer<'static> {
    let parameters = create_list_parameters(revoked.len() as u64 + 1, revoked);
    parameters.signed_by(issuer).unwrap().into()
}

fn create_list_parameters(number: u64, revoked: &[u64]) -> CertificateRevocationListParams {
    let revoke = |&serial_number: &u64| RevokedCertParams {
        serial_number: serial_number.into(),
        revocation_time: date_time_ymd(2020, 1, 1),
        reason_code: None,
        invalidity_date: None,
    };
    CertificateRevocationListParams {
        this_update: date_time_ymd(2020, 1, 1),
        next_update: date_time_ymd(2020, 1, 2),
        crl_number: number.into(),
        issuing_distribution_point: None,
        revoked_certs: revoked.iter().map(revoke).collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    }
}

fn find_fault(trust: &ClientTrust, chain: &[CertificateDer<'_>]) -> Option<webpki::Error> {
    (trust.find_path(&chain[0], &chain[1..], UnixTime::now())).err()
}

#[test]
fn any_list_of_the_issuer_revokes_whatever_its_position() {
    let ca = create_authority("ca", 1, None);
    let mut lists = [create_list(&ca, &[]), create_list(&ca, &[7])];
    for _ in 0..2 {
        let trust = ClientTrust::new(&[ca.der().clone()], &lists).unwrap();
        assert_eq!(find_fault(&trust, &[issue_leaf(&ca, 7)]), Some(CertRevoked));
        assert_eq!(find_fault(&trust, &[issue_leaf(&ca, 8)]), None);
        lists.reverse();
    }
}

#[test]
fn a_list_of_any_key_of_one_name_revokes() {
    let [old, new] = [1, 2].map(|serial_number| create_authority("ca", serial_number, None));
    let anchors = [old.der().clone(), new.der().clone()];
    let lists = [create_list(&old, &[7]), create_list(&new, &[8])];
    let trust = ClientTrust::new(&anchors, &lists).unwrap();
    for issuer in [&old, &new] {
        for (serial_number, expected) in [(7, Some(CertRevoked)), (8, Some(CertRevoked)), (9, None)]
        {
            let leaf = issue_leaf(issuer, serial_number);
            assert_eq!(find_fault(&trust, &[leaf]), expected, "{serial_number}");
        }
    }
    assert!(trust.check_usable().is_ok() && trust.list_warnings().is_empty());
    for (list, issuer_without_list) in lists.into_iter().zip([&new, &old]) {
        let trust = ClientTrust::new(&anchors, &[list]).unwrap();
        let fault = find_fault(&trust, &[issue_leaf(issuer_without_list, 9)]);
        assert_eq!(fault, Some(UnknownRevocationStatus));
        assert!(trust.check_usable().is_err());
    }
}

#[test]
fn the_list_of_a_new_key_gives_the_status_of_earlier_certificates_only_by_a_setting() {
    let root = create_authority("root", 1, None);
    let [old, new] = [2, 3].map(|serial| create_authority("ca", serial, Some(&root)));
    let chain = |serial_number| [issue_leaf(&old, serial_number), old.der().clone()];
    let previous = ClientTrust::new(&[root.der().clone()], &[create_list(&old, &[])]).unwrap();
    for (anchors, is_set, has_status) in [
        (vec![&old, &new], false, false),
        (vec![&root, &new], false, false),
        (vec![&old, &new], true, true),
        (vec![&root, &new], true, true),
        (vec![&old], true, false),
        (vec![&root], true, false),
    ] {
        let anchors = Vec::from_iter(anchors.iter().map(|ca| ca.der().clone()));
        let mut trust = ClientTrust::new(&anchors, &[create_list(&new, &[7])]).unwrap();
        trust.lists_cover_earlier_keys = is_set;
        assert_eq!(find_fault(&trust, &chain(7)), Some(CertRevoked));
        let expected = (!has_status).then_some(UnknownRevocationStatus);
        assert_eq!(find_fault(&trust, &chain(8)), expected);
        assert_eq!(trust.inherit_revocations(&previous), 1);
        assert_eq!(find_fault(&trust, &chain(7)), Some(CertRevoked));
        assert_eq!(find_fault(&trust, &chain(8)), None);
    }
    let anchors = [old.der().clone(), new.der().clone()];
    let mut trust = ClientTrust::new(&anchors, &[create_list(&new, &[7])]).unwrap();
    assert!(trust.check_usable().is_err());
    trust.lists_cover_earlier_keys = true;
    assert!(trust.check_usable().is_ok());
}

#[test]
fn a_deleted_list_stays_only_if_one_of_another_key_continues_it() {
    let [old, new] = [1, 2].map(|serial_number| create_authority("ca", serial_number, None));
    let other_ca = create_authority("other", 3, None);
    let anchors = [&old, &new, &other_ca].map(|ca| ca.der().clone());
    let create_trust = |issuer: &Authority, number, revoked: &[u64]| {
        let list = create_list_parameters(number, revoked).signed_by(issuer);
        ClientTrust::new(&anchors, &[list.unwrap().into()]).unwrap()
    };
    let previous = create_trust(&old, 5, &[7, 200]);
    for (name, issuer, number, revoked, is_continued) in [
        ("continued", &new, 6, &[7, 8, 200][..], true),
        ("own numbers", &new, 5, &[7, 8, 200], false),
        ("own entries", &new, 6, &[7, 8], false),
        ("other name", &other_ca, 6, &[7, 8, 200], false),
    ] {
        let mut trust = create_trust(issuer, number, revoked);
        let inherited_count = trust.inherit_continued_lists(&previous);
        assert_eq!(inherited_count, usize::from(is_continued), "{name}");
        let expected = (!is_continued).then_some(UnknownRevocationStatus);
        assert_eq!(
            find_fault(&trust, &[issue_leaf(&old, 9)]),
            expected,
            "{name}"
        );
        for &serial_number in revoked {
            assert!(find_fault(&trust, &[issue_leaf(&old, serial_number)]).is_some());
        }
    }
}

#[test]
fn a_revoked_successor_gives_no_status() {
    let root = create_authority("root", 1, None);
    let [old, new] = [2, 3].map(|serial| create_authority("ca", serial, Some(&root)));
    let lists = [create_list(&new, &[]), create_list(&root, &[3])];
    let mut trust = ClientTrust::new(&[old.der().clone(), new.der().clone()], &lists).unwrap();
    trust.lists_cover_earlier_keys = true;
    assert_eq!(
        find_fault(&trust, &[issue_leaf(&old, 9)]),
        Some(UnknownRevocationStatus)
    );
}

#[test]
fn files_are_unusable_exactly_if_a_ca_can_have_no_client() {
    let root = create_authority("root", 1, None);
    let [ca, new_key] = [2, 3].map(|serial| create_authority("ca", serial, Some(&root)));
    let other_ca = create_authority("other", 4, Some(&root));
    let mut parameters = create_parameters("constrained", 5);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.name_constraints = Some(NameConstraints {
        permitted_subtrees: vec![GeneralSubtree::DirectoryName(
            create_parameters("client", 0).distinguished_name,
        )],
        excluded_subtrees: Vec::new(),
    });
    let constrained =
        CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    for (anchors, signers, issuer, expected_cause) in [
        (vec![&ca], vec![], &ca, None),
        (vec![&ca, &root], vec![&ca], &ca, None),
        (vec![&root], vec![&ca], &ca, None),
        (
            vec![&ca],
            vec![&root],
            &ca,
            Some("it has no revocation list"),
        ),
        (
            vec![&ca, &other_ca],
            vec![&other_ca],
            &ca,
            Some("it has no revocation list"),
        ),
        (
            vec![&ca],
            vec![&new_key],
            &ca,
            Some("add that key's certificate"),
        ),
        (
            vec![&constrained],
            vec![],
            &constrained,
            Some("name constraint"),
        ),
    ] {
        let anchors = Vec::from_iter(anchors.iter().map(|ca| ca.der().clone()));
        let lists = Vec::from_iter(signers.iter().map(|signer| create_list(signer, &[])));
        let trust = ClientTrust::new(&anchors, &lists).unwrap();
        let fault = find_fault(&trust, &[issue_leaf(issuer, 9), issuer.der().clone()]);
        assert_eq!(
            fault.is_some(),
            expected_cause.is_some(),
            "{expected_cause:?}"
        );
        match (trust.check_usable(), expected_cause) {
            (Ok(()), None) => {}
            (Err(error), Some(cause)) if error.to_string().contains(cause) => {}
            (result, _) => panic!("{result:?}; expected {expected_cause:?}"),
        }
    }
}

#[test]
fn a_list_that_covers_one_leaf_covers_none_of_another_key_or_distribution_point() {
    let create_point = |uri: &str| CrlDistributionPoint {
        uris: vec![uri.into()],
    };
    let root = create_authority("root", 1, None);
    let [ca, other_key] = [2, 3].map(|serial| create_authority("ca", serial, Some(&root)));
    let mut parameters = create_list_parameters(1, &[7]);
    parameters.issuing_distribution_point = Some(CrlIssuingDistributionPoint {
        distribution_point: create_point("http://ca.example/1.crl"),
        scope: None,
    });
    let lists = [parameters.signed_by(&ca).unwrap().into()];
    for anchors in [vec![&ca, &other_key], vec![&root]] {
        let anchors = Vec::from_iter(anchors.iter().map(|ca| ca.der().clone()));
        let trust = ClientTrust::new(&anchors, &lists).unwrap();
        for (issuer, number, serial_number, is_trusted) in [
            (&ca, 1, 7, false),
            (&ca, 1, 8, true),
            (&ca, 1, 7, false),
            (&ca, 2, 8, false),
            (&other_key, 1, 8, false),
            (&ca, 1, 9, true),
        ] {
            let mut parameters = create_parameters("client", serial_number);
            parameters.crl_distribution_points =
                vec![create_point(&format!("http://ca.example/{number}.crl"))];
            let leaf = parameters.signed_by(&KeyPair::generate().unwrap(), issuer);
            let fault = find_fault(&trust, &[leaf.unwrap().into(), issuer.der().clone()]);
            assert_eq!(fault.is_none(), is_trusted, "{number} {serial_number}");
        }
    }
}

#[test]
fn root_revokes_an_issuing_ca_and_needs_no_list() {
    let root = create_authority("root", 1, None);
    let issuer = create_authority("issuer", 2, Some(&root));
    let chain = [issue_leaf(&issuer, 3), issuer.der().clone()];
    let issuer_list = || create_list(&issuer, &[2]);
    for (lists, expected) in [
        (vec![issuer_list()], None),
        (vec![issuer_list(), create_list(&root, &[3])], None),
        (
            vec![issuer_list(), create_list(&root, &[2])],
            Some(CertRevoked),
        ),
        (vec![create_list(&root, &[])], Some(UnknownRevocationStatus)),
    ] {
        let trust = ClientTrust::new(&[root.der().clone()], &lists).unwrap();
        assert_eq!(find_fault(&trust, &chain), expected);
    }
}

#[test]
fn revoked_ca_in_a_chain_file_is_no_anchor_and_nor_are_those_below_it() {
    let root = create_authority("root", 1, None);
    let middle = create_authority("middle", 2, Some(&root));
    let issuer = create_authority("issuer", 3, Some(&middle));
    let anchors = [&issuer, &middle, &root].map(|ca| ca.der().clone());
    for (revoked, is_trusted) in [(&[][..], true), (&[2], false)] {
        let lists = [
            create_list(&root, revoked),
            create_list(&middle, &[]),
            create_list(&issuer, &[]),
        ];
        let trust = ClientTrust::new(&anchors, &lists).unwrap();
        for ca in [&middle, &issuer] {
            assert_eq!(
                find_fault(&trust, &[issue_leaf(ca, 9)]).is_none(),
                is_trusted
            );
        }
    }
}

#[test]
fn no_prefix_of_the_files_ends_an_inherited_revocation() {
    let root = create_authority("root", 1, None);
    let middle = create_authority("middle", 2, Some(&root));
    let below_middle = create_authority("below middle", 3, Some(&middle));
    let issuer = create_authority("issuer", 4, Some(&root));
    let anchors = [&issuer, &below_middle, &middle, &root].map(|ca| ca.der().clone());
    let lists = [
        create_list(&below_middle, &[]),
        create_list(&middle, &[]),
        create_list(&issuer, &[7]),
        create_list(&issuer, &[8]),
        create_list(&root, &[2]),
    ];
    let revoked_chains = [
        vec![issue_leaf(&issuer, 7)],
        vec![issue_leaf(&issuer, 8)],
        vec![issue_leaf(&middle, 9), middle.der().clone()],
        vec![issue_leaf(&below_middle, 9)],
    ];
    let mut previous = ClientTrust::new(&anchors, &lists).unwrap();
    for anchor_count in 1..=anchors.len() {
        for list_count in 1..=lists.len() {
            let mut trust =
                ClientTrust::new(&anchors[..anchor_count], &lists[..list_count]).unwrap();
            let inherited_count = trust.inherit_revocations(&previous);
            for chain in &revoked_chains {
                assert!(
                    find_fault(&trust, chain).is_some(),
                    "{anchor_count} {list_count}"
                );
            }
            assert_eq!(find_fault(&trust, &[issue_leaf(&issuer, 9)]), None);
            assert_eq!(inherited_count, lists.len() - list_count);
            previous = trust;
        }
    }
}

#[test]
fn a_revoked_ca_does_not_revoke_the_cas_below_its_successor_with_the_same_name() {
    let root = create_authority("root", 1, None);
    let [revoked, reissued] = [2, 3].map(|serial| create_authority("middle", serial, Some(&root)));
    let [old_issuer, new_issuer] = [("old", &revoked), ("new", &reissued)]
        .map(|(name, middle)| create_authority(name, 4, Some(middle)));
    let lists = [
        create_list(&root, &[2]),
        create_list(&old_issuer, &[]),
        create_list(&new_issuer, &[]),
    ];
    let create_trust = |middles: &[&Authority]| {
        let anchors = [&[&old_issuer, &new_issuer, &root], middles].concat();
        let anchors = Vec::from_iter(anchors.iter().map(|ca| ca.der().clone()));
        ClientTrust::new(&anchors, &lists).unwrap()
    };
    let mut reloaded = create_trust(&[]);
    reloaded.inherit_revocations(&create_trust(&[&revoked]));
    for trust in [reloaded, create_trust(&[&revoked, &reissued])] {
        assert_eq!(find_fault(&trust, &[issue_leaf(&new_issuer, 9)]), None);
        assert!(find_fault(&trust, &[issue_leaf(&old_issuer, 9)]).is_some());
    }
}

#[test]
fn only_a_later_list_of_the_same_key_and_scope_ends_a_revocation() {
    let root = create_authority("root", 1, None);
    let [ca, other_key] = [2, 3].map(|serial| create_authority("ca", serial, Some(&root)));
    let chain = |serial_number| [issue_leaf(&ca, serial_number), ca.der().clone()];
    // The signature identifies the key of an anchor, and the key identifier that of any other CA.
    for anchors in [vec![&ca, &other_key], vec![&root]] {
        let anchors = Vec::from_iter(anchors.iter().map(|ca| ca.der().clone()));
        let create_trust = |issuer: &Authority, parameters: CertificateRevocationListParams| {
            ClientTrust::new(&anchors, &[parameters.signed_by(issuer).unwrap().into()]).unwrap()
        };
        let previous = create_trust(&ca, create_list_parameters(255, &[7]));
        for (name, issuer, number, has_scope, is_replaced) in [
            ("earlier", &ca, 254, false, false),
            ("same number", &ca, 255, false, false),
            ("other key", &other_key, 256, false, false),
            ("other scope", &ca, 256, true, false),
            ("later", &ca, 256, false, true),
        ] {
            let mut parameters = create_list_parameters(number, &[8]);
            parameters.issuing_distribution_point =
                has_scope.then(|| CrlIssuingDistributionPoint {
                    distribution_point: CrlDistributionPoint {
                        uris: vec!["http://ca.example/2.crl".into()],
                    },
                    scope: None,
                });
            let mut trust = create_trust(issuer, parameters);
            let inherited_count = trust.inherit_revocations(&previous);
            let expected = (!is_replaced).then_some(CertRevoked);
            assert_eq!(find_fault(&trust, &chain(7)), expected, "{name}");
            assert_eq!(find_fault(&trust, &chain(9)), None, "{name}");
            assert_eq!(inherited_count, usize::from(!is_replaced), "{name}");
            if is_replaced {
                assert_eq!(find_fault(&trust, &chain(8)), Some(CertRevoked));
            }
        }
    }
}
