//! Runs TLS handshakes on a thread of their own, because anybody can cause their signatures.

use std::io;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::{Builder, Runtime};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::task::AbortOnDropHandle;

pub(crate) const REJECTIONS_METRIC: &str = "nilhaven_http_client_certificates_rejected_total";
const THREAD_NAME: &str = "http-handshake";
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// On the background threads, a batch or a busy machine would delay new connections.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name(THREAD_NAME)
        .enable_io()
        .build()
        .expect("the process can start threads")
});

static LAST_WARNING: Mutex<Option<Instant>> = Mutex::new(None);

/// Dropping the future closes `stream`.
pub(crate) async fn accept_tls<S>(acceptor: &TlsAcceptor, stream: S) -> io::Result<TlsStream<S>>
where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
{
    let task = AbortOnDropHandle::new(RUNTIME.spawn(acceptor.accept(stream)));
    task.await?.inspect_err(report_rejection)
}

/// A client whose certificate is rejected sends no request, so no 401 shows it.
fn report_rejection(error: &io::Error) {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    let Some(rustls::Error::InvalidCertificate(cause)) = cause else {
        return;
    };
    metrics::counter!(REJECTIONS_METRIC).increment(1);
    let mut last_warning = LAST_WARNING.lock();
    if last_warning.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
        *last_warning = Some(Instant::now());
        tracing::warn!(%cause, "rejected the certificate of an HTTP client");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rustls::server::{ClientHello, ResolvesServerCert};
    use rustls::sign::CertifiedKey;
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[derive(Debug, Default)]
    struct ThreadRecorder(Mutex<Option<String>>);

    impl ResolvesServerCert for ThreadRecorder {
        fn resolve(&self, _hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
            *self.0.lock() = std::thread::current().name().map(str::to_owned);
            None
        }
    }

    #[tokio::test]
    async fn handshake_leaves_the_connections_thread() {
        let (provider, recorder) = (
            nilhaven_transport::get_crypto_provider(),
            Arc::new(ThreadRecorder::default()),
        );
        let server = rustls::ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions();
        let server = server
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(recorder.clone());
        let client = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions();
        let client = client
            .unwrap()
            .with_root_certificates(rustls::RootCertStore::empty())
            .with_no_client_auth();
        let mut client =
            rustls::ClientConnection::new(Arc::new(client), "node.example".try_into().unwrap())
                .unwrap();
        let (mut hello, (mut client_stream, server_stream)) =
            (Vec::new(), tokio::io::duplex(1 << 16));
        client.write_tls(&mut hello).unwrap();
        client_stream.write_all(&hello).await.unwrap();
        let result = accept_tls(&TlsAcceptor::from(Arc::new(server)), server_stream).await;
        assert!(result.is_err());
        assert_eq!(recorder.0.lock().as_deref(), Some(THREAD_NAME));
    }
}
