//! Verification of a node's certificate against a custom CA.

use std::sync::Arc;

use nilhaven_client::{Client, ClientConfig, ClientError};
use nilhaven_transport::certificates::{
    CertifiedKey, generate_ca, issue_server_certificate, parse_certificate_chain, parse_private_key,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};

/// Serves one request with a certificate for `host`, and checks its health with `trusted_ca`.
async fn check_health(
    issuer: &CertifiedKey,
    host: &str,
    trusted_ca: &CertifiedKey,
) -> Result<(), ClientError> {
    let identity = issue_server_certificate(issuer, &[host.to_owned()]).unwrap();
    let chain = parse_certificate_chain(&identity.certificate_pem).unwrap();
    let key = parse_private_key(&identity.private_key_pem).unwrap();
    #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut config = ClientConfig::new(
        [format!("https://{}", listener.local_addr().unwrap())],
        "token",
    );
    config.ca_certificates_pem = Some(trusted_ca.certificate_pem.clone().into_bytes());
    tokio::spawn(async move {
        let (socket, _) = listener.accept().await?;
        let stream = tokio_rustls::TlsAcceptor::from(Arc::new(tls))
            .accept(socket)
            .await?;
        let mut lines = BufReader::new(stream).lines();
        while lines
            .next_line()
            .await?
            .is_some_and(|line| !line.is_empty())
        {}
        let mut stream = lines.into_inner();
        stream
            .write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")
            .await?;
        stream.shutdown().await
    });
    Client::new(config).unwrap().nodes()[0].check_health().await
}

#[tokio::test]
async fn only_a_certificate_of_the_ca_for_the_host_is_accepted() {
    let (ca, other_ca) = (
        generate_ca("member").unwrap(),
        generate_ca("other").unwrap(),
    );
    check_health(&ca, "127.0.0.1", &ca).await.unwrap();
    for (issuer, host) in [(&other_ca, "127.0.0.1"), (&ca, "node.invalid")] {
        let error = check_health(issuer, host, &ca).await.unwrap_err();
        assert!(
            format!("{error:?}").contains("InvalidCertificate"),
            "{error:?}"
        );
    }
}
