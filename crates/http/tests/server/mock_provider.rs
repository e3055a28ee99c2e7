//! An OpenID Connect provider whose clock, keys and availability a test controls.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use jiff::{SignedDuration, Timestamp};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use nilhaven_config::OidcSection;
use nilhaven_transport::certificates::{generate_ca, parse_private_key};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;

pub struct SigningKey {
    id: &'static str,
    key: EncodingKey,
}

impl SigningKey {
    pub fn generate(id: &'static str) -> Self {
        let pem = generate_ca(id).unwrap().private_key_pem;
        let key = EncodingKey::from_ec_der(parse_private_key(&pem).unwrap().secret_der());
        Self { id, key }
    }

    pub fn to_jwk(&self) -> Value {
        let mut jwk = json!(Jwk::from_encoding_key(&self.key, Algorithm::ES256).unwrap());
        jwk["kid"] = json!(self.id);
        jwk
    }

    pub fn sign_claims(&self, claims: &Value) -> String {
        let mut header = Header::new(Algorithm::ES256);
        header.kid = Some(self.id.to_owned());
        jsonwebtoken::encode(&header, claims, &self.key).unwrap()
    }
}

#[derive(Default)]
pub struct ProviderState {
    pub keys: Vec<Value>,
    pub clock_offset: SignedDuration,
    pub is_down: bool,
}

#[derive(Clone)]
pub struct MockProvider {
    issuer: String,
    pub state: Arc<Mutex<ProviderState>>,
}

impl MockProvider {
    pub async fn start(state: ProviderState) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let provider = Self {
            issuer: format!("http://{}", listener.local_addr().unwrap()),
            state: Arc::new(Mutex::new(state)),
        };
        let server = provider.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let response = server.create_response();
                let service =
                    service_fn(move |_| std::future::ready(Ok::<_, Infallible>(response.clone())));
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
            }
        });
        provider
    }

    /// Returns one document that is both the metadata and the key set.
    fn create_response(&self) -> hyper::Response<Full<Bytes>> {
        let state = self.state.lock();
        let date = jiff::fmt::rfc2822::DateTimePrinter::new()
            .timestamp_to_rfc9110_string(&(Timestamp::now() + state.clock_offset));
        let body = json!({"issuer": self.issuer, "jwks_uri": self.issuer, "keys": state.keys});
        hyper::Response::builder()
            .status(if state.is_down { 503 } else { 200 })
            .header("date", date.unwrap())
            .body(body.to_string().into())
            .unwrap()
    }

    pub fn create_settings(&self) -> OidcSection {
        let text = format!(
            "issuer = '{}'\naudience = 'api'\nroles.payments = ['query']",
            self.issuer
        );
        toml::from_str(&text).unwrap()
    }

    /// Returns the claims of a token that expires in an hour by the provider's clock.
    pub fn create_claims(&self) -> Value {
        let now_s = (Timestamp::now() + self.state.lock().clock_offset).as_second();
        json!({"iss": self.issuer, "aud": "api", "sub": "user-1", "roles": ["other", "payments"], "exp": now_s + 3600})
    }
}
