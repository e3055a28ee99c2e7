//! A client certificate that expires, or whose expiry is in doubt, while its connection is open.

use std::sync::Arc;

use nilhaven_api::{QueryRequest, QueryResponse, TimeRange};
use nilhaven_client::{Client, ClientConfig};
use nilhaven_http::{ClientVerifier, ServerOptions, TlsIdentity};
use nilhaven_transport::ClientTrust;
use nilhaven_transport::certificates::{
    generate_ca, issue_server_certificate, parse_certificate_chain, parse_private_key,
};
use rcgen::{CertificateParams, Issuer, KeyPair};

use crate::backend::MockBackend;
use crate::client::{TOKEN, TestNode};

#[tokio::test]
async fn each_request_checks_the_certificate_by_the_nodes_time_range() {
    let ca = generate_ca("bank").unwrap();
    let server = issue_server_certificate(&ca, &["127.0.0.1".to_owned()]).unwrap();
    let identity = TlsIdentity {
        certificate_chain: parse_certificate_chain(&server.certificate_pem).unwrap(),
        private_key: parse_private_key(&server.private_key_pem).unwrap(),
    };
    let anchors = parse_certificate_chain(&ca.certificate_pem).unwrap();
    let trust = ClientTrust::new(&anchors, &[]).unwrap();
    let options = ServerOptions {
        client_verifier: Some(Arc::new(ClientVerifier::new(trust))),
        ..ServerOptions::new(TOKEN)
    };
    let node = TestNode::start_member_with(MockBackend::default(), Some(identity), options).await;

    let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    parameters.not_after = rcgen::date_time_ymd(2200, 1, 1);
    let expiry_ms = parameters.not_after.unix_timestamp() * 1000;
    let issuer = Issuer::from_ca_cert_pem(
        &ca.certificate_pem,
        KeyPair::from_pem(&ca.private_key_pem).unwrap(),
    )
    .unwrap();
    let pem = parameters.signed_by(&key, &issuer).unwrap().pem() + &key.serialize_pem();
    let mut config = ClientConfig::new(
        [format!("https://{}", node.server.get_local_address())],
        TOKEN,
    );
    (config.ca_certificates_pem, config.client_identity_pem) =
        (Some(ca.certificate_pem.into()), Some(pem.into()));
    let client = Client::new(config).unwrap().nodes()[0].clone();

    let query: QueryRequest =
        serde_json::from_str(r#"{"identifiers": [{"type": "device", "value": "d-1"}]}"#).unwrap();
    for (earliest_ms, latest_ms, has_status, has_verdict) in [
        (expiry_ms - 2, expiry_ms - 1, true, true),
        (expiry_ms - 1, expiry_ms, true, false),
        (expiry_ms, i64::MAX, false, false),
        (0, 0, false, false),
    ] {
        *node.backend.time_range.lock() = Some(TimeRange::between(earliest_ms, latest_ms));
        let response = client.query(&query).await;
        let actual = (
            client.get_status().await.is_ok(),
            matches!(response, Ok(QueryResponse::Verdict(_))),
            response.is_ok(),
        );
        assert_eq!(
            actual,
            (has_status, has_verdict, has_status),
            "{earliest_ms}..={latest_ms}"
        );
    }
}
