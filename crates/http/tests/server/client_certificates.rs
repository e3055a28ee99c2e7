//! A client certificate that expires, or whose expiry is in doubt, while its connection is open, and a token that is bound to one.

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use nilhaven_api::{QueryRequest, QueryResponse, TimeRange};
use nilhaven_client::{Client, ClientConfig, NodeClient};
use nilhaven_http::{ClientVerifier, OidcVerifier, ServerOptions, TlsIdentity};
use nilhaven_transport::ClientTrust;
use nilhaven_transport::certificates::{
    CertifiedKey, generate_ca, issue_server_certificate, parse_certificate_chain, parse_private_key,
};
use rcgen::{CertificateParams, Issuer, KeyPair};
use sha2::{Digest, Sha256};

use crate::backend::MockBackend;
use crate::client::{TOKEN, TestNode};
use crate::mock_provider::{MockProvider, ProviderState, SigningKey};

/// Returns a node that needs a client certificate, and the CA of both sides.
async fn start_node(options: ServerOptions) -> (TestNode, CertifiedKey) {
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
        ..options
    };
    let node = TestNode::start_member_with(MockBackend::default(), Some(identity), options).await;
    (node, ca)
}

/// Returns a certificate and its key.
fn issue_identity(ca: &CertifiedKey, parameters: &CertificateParams) -> String {
    let ca_key = KeyPair::from_pem(&ca.private_key_pem).unwrap();
    let issuer = Issuer::from_ca_cert_pem(&ca.certificate_pem, ca_key).unwrap();
    let key = KeyPair::generate().unwrap();
    parameters.signed_by(&key, &issuer).unwrap().pem() + &key.serialize_pem()
}

fn create_client(node: &TestNode, ca: &CertifiedKey, identity: &str, token: &str) -> NodeClient {
    let mut config = ClientConfig::new(
        [format!("https://{}", node.server.get_local_address())],
        token,
    );
    config.ca_certificates_pem = Some(ca.certificate_pem.clone().into());
    config.client_identity_pem = Some(identity.to_owned().into());
    Client::new(config).unwrap().nodes()[0].clone()
}

#[tokio::test]
async fn bound_access_token_needs_its_own_certificate() {
    let key = SigningKey::generate("first");
    let state = ProviderState {
        keys: vec![key.to_jwk()],
        ..ProviderState::default()
    };
    let provider = MockProvider::start(state).await;
    let options = ServerOptions {
        oidc: Some(OidcVerifier::start(provider.create_settings()).unwrap()),
        ..ServerOptions::new(TOKEN)
    };
    let (node, ca) = start_node(options).await;
    let [owner, other] = [(); 2].map(|()| issue_identity(&ca, &CertificateParams::default()));
    let hash = Sha256::digest(&parse_certificate_chain(&owner).unwrap()[0]);
    let mut claims = provider.create_claims();
    claims["cnf"] = serde_json::json!({"x5t#S256": URL_SAFE_NO_PAD.encode(hash)});
    let token = key.sign_claims(&claims);
    let client = create_client(&node, &ca, &owner, &token);
    while let Err(error) = client.get_status().await {
        assert!(error.is_transient(), "{error}");
    }
    let error = create_client(&node, &ca, &other, &token)
        .get_status()
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("another client certificate"),
        "{error}"
    );
}

#[tokio::test]
async fn each_request_checks_the_certificate_by_the_nodes_time_range() {
    let (node, ca) = start_node(ServerOptions::new(TOKEN)).await;
    let mut parameters = CertificateParams::default();
    parameters.not_after = rcgen::date_time_ymd(2200, 1, 1);
    let [start_ms, expiry_ms] =
        [parameters.not_before, parameters.not_after].map(|time| time.unix_timestamp() * 1000);
    let client = create_client(&node, &ca, &issue_identity(&ca, &parameters), TOKEN);

    let query: QueryRequest =
        serde_json::from_str(r#"{"identifiers": [{"type": "device", "value": "d-1"}]}"#).unwrap();
    for (earliest_ms, latest_ms, has_status, has_verdict) in [
        (expiry_ms - 2, expiry_ms - 1, true, true),
        (expiry_ms - 1, expiry_ms, true, false),
        (expiry_ms, i64::MAX, false, false),
        (0, 0, false, false),
        (start_ms - 86_400_000, start_ms, true, true),
        (start_ms - 86_400_001, start_ms, true, false),
        (start_ms - 2, start_ms - 1, false, false),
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
