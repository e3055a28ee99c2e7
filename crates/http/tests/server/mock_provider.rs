//! An OpenID Connect provider whose headers, keys and availability a test controls.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::Full;
use hyper::HeaderMap;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use jiff::Timestamp;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use nilhaven_config::OidcSection;
use nilhaven_transport::certificates::{generate_ca, parse_private_key};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;

pub struct SigningKey {
    pub id: Option<&'static str>,
    key: EncodingKey,
}

impl SigningKey {
    pub fn generate(id: &'static str) -> Self {
        let pem = generate_ca(id).unwrap().private_key_pem;
        let key = EncodingKey::from_ec_der(parse_private_key(&pem).unwrap().secret_der());
        Self { id: Some(id), key }
    }

    pub fn to_jwk(&self) -> Value {
        let mut jwk = json!(Jwk::from_encoding_key(&self.key, Algorithm::ES256).unwrap());
        jwk["kid"] = json!(self.id);
        jwk
    }

    pub fn sign_claims(&self, claims: &Value) -> String {
        let mut header = Header::new(Algorithm::ES256);
        header.kid = self.id.map(str::to_owned);
        jsonwebtoken::encode(&header, claims, &self.key).unwrap()
    }
}

#[derive(Default)]
pub struct ProviderState {
    pub keys: Vec<Value>,
    pub access_token_issuer: Option<&'static str>,
    /// What `jwks_uri` appends to the issuer.
    pub keys_path: &'static str,
    /// The only ones of a response, which has no `Date` by default.
    pub response_headers: HeaderMap,
    pub last_request_headers: HeaderMap,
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
                let server = server.clone();
                let service = service_fn(move |request: hyper::Request<_>| {
                    server.state.lock().last_request_headers = request.headers().clone();
                    std::future::ready(Ok::<_, Infallible>(server.create_response()))
                });
                let mut builder = http1::Builder::new();
                tokio::spawn(
                    builder
                        .auto_date_header(false)
                        .serve_connection(TokioIo::new(stream), service),
                );
            }
        });
        provider
    }

    /// Returns one document that is both the metadata and the key set.
    fn create_response(&self) -> hyper::Response<Full<Bytes>> {
        let state = self.state.lock();
        let body = json!({
            "issuer": self.issuer, "access_token_issuer": state.access_token_issuer,
            "jwks_uri": format!("{}{}", self.issuer, state.keys_path), "keys": state.keys,
        });
        let mut response = hyper::Response::builder()
            .status(if state.is_down { 503 } else { 200 })
            .body(body.to_string().into())
            .unwrap();
        *response.headers_mut() = state.response_headers.clone();
        response
    }

    pub fn create_settings(&self) -> OidcSection {
        let text = format!(
            "issuer = '{}'\naudience = 'api'\nroles.payments = ['query']\nroles.operators = ['admin']",
            self.issuer
        );
        toml::from_str(&text).unwrap()
    }

    /// Returns the claims of a token that expires in an hour.
    pub fn create_claims(&self) -> Value {
        let now_s = Timestamp::now().as_second();
        json!({"iss": self.issuer, "aud": "api", "sub": "user-1", "roles": ["other", "payments"], "exp": now_s + 3600})
    }
}
