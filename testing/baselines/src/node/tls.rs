//! Mutual TLS 1.3 with the cluster's node certificates and Nilhaven's cipher provider.

use std::sync::Arc;

use nilhaven_config::TlsIdentity;
use nilhaven_manifest::Manifest;
use nilhaven_transport::{CertificateDer, get_crypto_provider};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub fn create_tls_endpoints(
    identity: TlsIdentity,
    manifest: &Manifest,
) -> anyhow::Result<(TlsConnector, TlsAcceptor)> {
    let mut roots = RootCertStore::empty();
    for certificate in manifest
        .members
        .iter()
        .flat_map(|member| &member.ca_certificates)
    {
        roots.add(CertificateDer::from_slice(certificate))?;
    }
    let roots = Arc::new(roots);
    let mut client = ClientConfig::builder_with_provider(get_crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(
            identity.certificate_chain.clone(),
            identity.private_key.clone_key(),
        )?;
    let mut server = ServerConfig::builder_with_provider(get_crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(
            WebPkiClientVerifier::builder_with_provider(roots, get_crypto_provider()).build()?,
        )
        .with_single_cert(identity.certificate_chain, identity.private_key)?;
    client.alpn_protocols = vec![b"h2".to_vec()];
    server.alpn_protocols.clone_from(&client.alpn_protocols);
    Ok((Arc::new(client).into(), Arc::new(server).into()))
}
