//! Access tokens of a provider that is absent, changes its keys, or has another time than the node.

use jiff::{SignedDuration, Timestamp};
use jsonwebtoken::{EncodingKey, Header};
use nilhaven_config::OidcSection;
use nilhaven_http::{OidcVerifier, ServerOptions};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::backend::MockBackend;
use crate::client::{TEST_TIMEOUT, TOKEN, TestNode};
use crate::mock_provider::{MockProvider, ProviderState, SigningKey};

const QUERY: &str = r#"{"identifiers": [{"type": "email", "value": "a@example.com"}]}"#;

async fn start_provider() -> (MockProvider, SigningKey) {
    let key = SigningKey::generate("first");
    let state = ProviderState {
        keys: vec![
            json!({"kty": "future"}),
            json!({"kty": "oct", "k": "c2VjcmV0"}),
            key.to_jwk(),
        ],
        ..ProviderState::default()
    };
    (MockProvider::start(state).await, key)
}

async fn start_node(settings: OidcSection) -> TestNode {
    let options = ServerOptions {
        oidc: Some(OidcVerifier::start(settings).unwrap()),
        ..ServerOptions::new(TOKEN)
    };
    TestNode::start_member_with(MockBackend::default(), None, options).await
}

/// Returns the status code of a request for the node's status, and the problem's detail.
async fn check_token(node: &TestNode, token: &str) -> (u16, String) {
    let reply = node
        .send_with_token("GET /v1/status", Some(token), "")
        .await;
    (reply.status, reply.parse_json()["detail"].to_string())
}

/// Like [`check_token`], once the node has the result of a fetch.
async fn check_token_with_keys(node: &TestNode, token: &str) -> (u16, String) {
    let poll = async {
        loop {
            match check_token(node, token).await {
                (503, detail) if detail.contains("cannot fetch") => {}
                result => return result,
            }
        }
    };
    timeout(TEST_TIMEOUT, poll).await.unwrap()
}

#[tokio::test]
async fn token_needs_a_valid_signature_issuer_audience_lifetime_and_role() {
    let (provider, key) = start_provider().await;
    let node = start_node(provider.create_settings()).await;
    let now_s = Timestamp::now().as_second();
    for (claim, value, expected_status, expected_detail) in [
        ("aud", json!(["other", "api"]), 200, ""),
        ("roles", json!("payments"), 200, ""),
        ("nbf", json!(now_s + 10), 200, ""),
        ("aud", json!("console"), 401, "http.oidc.audience"),
        ("aud", Value::Null, 401, "`aud`"),
        ("iss", json!("https://sso.example"), 401, "http.oidc.issuer"),
        ("exp", json!(now_s - 5), 401, "has expired"),
        ("exp", Value::Null, 401, "`exp`"),
        ("nbf", json!(now_s + 1800), 401, "not valid yet"),
        ("sub", json!(""), 401, "`sub`"),
        ("roles", json!("former payments"), 403, "none of the roles"),
    ] {
        let mut claims = provider.create_claims();
        claims[claim] = value;
        let token = key.sign_claims(&claims);
        // The second check uses the cache.
        for _ in 0..2 {
            let (status, detail) = check_token_with_keys(&node, &token).await;
            assert!(
                status == expected_status && detail.contains(expected_detail),
                "{claims}: {status} {detail}"
            );
        }
    }
    let claims = provider.create_claims();
    let token = key.sign_claims(&claims);
    assert_eq!(check_token(&node, &token).await.0, 200);
    let mut other_claims = claims.clone();
    other_claims["sub"] = json!("user-2");
    let other_token = key.sign_claims(&other_claims);
    let [(other_signed_part, _), (_, cached_signature)] =
        [&other_token, &token].map(|token| token.rsplit_once('.').unwrap());
    let symmetric_key = EncodingKey::from_secret(b"secret").unwrap();
    for invalid_token in [
        SigningKey::generate("first").sign_claims(&claims),
        SigningKey::generate("unknown").sign_claims(&claims),
        jsonwebtoken::encode(&Header::default(), &claims, &symmetric_key).unwrap(),
        // The header is `{"alg":"none"}`.
        format!("eyJhbGciOiJub25lIn0.{}.", token.split('.').nth(1).unwrap()),
        format!("{other_signed_part}.{cached_signature}"),
        token[..token.len() - 4].to_owned(),
    ] {
        assert_eq!(
            check_token_with_keys(&node, &invalid_token).await.0,
            401,
            "{invalid_token}"
        );
    }
    let reply = node
        .send_with_token("POST /v1/verdicts", Some(&token), QUERY)
        .await;
    assert_eq!(reply.parse_json()["status"], "verdict");
    let reply = node
        .send_with_token("GET /v1/reports/case-1", Some(&token), "")
        .await;
    reply.assert_problem(403, "forbidden", None);
}

#[tokio::test]
async fn name_and_roles_come_from_the_configured_claims() {
    let (provider, key) = start_provider().await;
    for (roles_claim, claim, value) in [
        (
            "/realm_access/roles",
            "realm_access",
            json!({"roles": ["payments"]}),
        ),
        ("scope", "scope", json!("openid payments")),
    ] {
        let mut settings = provider.create_settings();
        (settings.roles_claim, settings.name_claim) =
            (Some(roles_claim.into()), Some("email".into()));
        let node = start_node(settings).await;
        let mut claims = provider.create_claims();
        claims["email"] = json!("analyst@bank.example");
        let (status, detail) = check_token_with_keys(&node, &key.sign_claims(&claims)).await;
        assert!(
            status == 403 && detail.contains("oidc:analyst@bank.example"),
            "{detail}"
        );
        claims[claim] = value;
        assert_eq!(check_token(&node, &key.sign_claims(&claims)).await.0, 200);
    }
}

#[tokio::test]
async fn token_that_has_expired_by_either_clock_is_not_accepted() {
    for offset_hours in [2, -2] {
        let (provider, key) = start_provider().await;
        let earlier_claims = provider.create_claims();
        provider.state.lock().clock_offset = SignedDuration::from_hours(offset_hours);
        let claims = match offset_hours > 0 {
            true => earlier_claims,
            false => provider.create_claims(),
        };
        let node = start_node(provider.create_settings()).await;
        let token = key.sign_claims(&claims);
        let (status, detail) = check_token_with_keys(&node, &token).await;
        assert!(
            status == 503 && detail.contains("which differ by"),
            "{status} {detail}"
        );
        node.send_with_token("POST /v1/verdicts", Some(&token), QUERY)
            .await;
        assert!(node.backend.queries.lock().is_empty());
    }
}

#[tokio::test]
async fn absent_provider_stops_only_tokens_with_unknown_keys_and_a_withdrawn_key_empties_the_cache()
{
    let (provider, first_key) = start_provider().await;
    provider.state.lock().is_down = true;
    let node = start_node(provider.create_settings()).await;
    let first_token = first_key.sign_claims(&provider.create_claims());
    assert_eq!(check_token(&node, &first_token).await.0, 503);
    assert_eq!(check_token(&node, TOKEN).await.0, 200);
    provider.state.lock().is_down = false;
    assert_eq!(check_token_with_keys(&node, &first_token).await.0, 200);

    provider.state.lock().is_down = true;
    let second_key = SigningKey::generate("second");
    let second_token = second_key.sign_claims(&provider.create_claims());
    assert_eq!(check_token(&node, &second_token).await.0, 503);
    assert_eq!(check_token(&node, &first_token).await.0, 200);

    *provider.state.lock() = ProviderState {
        keys: vec![second_key.to_jwk()],
        ..ProviderState::default()
    };
    assert_eq!(check_token_with_keys(&node, &second_token).await.0, 200);
    assert_eq!(check_token_with_keys(&node, &first_token).await.0, 401);
}
