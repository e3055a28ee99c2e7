//! Access tokens of a provider that is absent, changes its keys, or departs from the common formats.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use futures::FutureExt;
use jiff::Timestamp;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use nilhaven_api::TimeRange;
use nilhaven_config::OidcSection;
use nilhaven_http::{OidcVerifier, ServerOptions, TokenContext};
use rustix::time::{ClockId, clock_gettime};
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
        requires_approval: true,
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
async fn token_with_at_hash_passes_only_in_the_form_of_a_dex_access_token() {
    for (keys_path, claim, value, expected_status) in [
        ("/keys", "nonce", json!("n-1"), 200),
        ("/v1/keys", "nonce", json!("n-1"), 401),
        ("/keys", "c_hash", json!("kT8vYcLr5aWgx3Qm0b1fN2"), 401),
        ("/keys", "auth_time", json!(1_700_000_000), 401),
        ("/keys", "amr", json!(["pwd"]), 401),
        ("/keys", "azp", json!("api"), 401),
        ("/keys", "azp", Value::Null, 401),
        ("/keys", "aud", json!(["api"]), 401),
    ] {
        let (provider, key) = start_provider().await;
        provider.state.lock().keys_path = keys_path;
        let node = start_node(provider.create_settings()).await;
        let mut claims = provider.create_claims();
        claims["aud"] = json!(["api", "console"]);
        claims["azp"] = json!("console");
        claims["at_hash"] = json!("x3Qm0b1fN2kT8vYcLr5aWg");
        claims[claim] = value;
        let (status, detail) = check_token_with_keys(&node, &key.sign_claims(&claims)).await;
        assert_eq!(status, expected_status, "{keys_path} {claim}: {detail}");
    }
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
        ("typ", json!("Bearer"), 200, ""),
        ("nonce", json!("n-1"), 200, ""),
        ("typ", json!("ID"), 401, "`typ`"),
        ("token_use", json!("id"), 401, "`token_use`"),
        (
            "at_hash",
            json!("x3Qm0b1fN2kT8vYcLr5aWg"),
            401,
            "is an ID token",
        ),
        (
            "cnf",
            json!({"x5t#S256": "A".repeat(43)}),
            401,
            "http.tls.client_ca",
        ),
        ("cnf", json!({"jkt": "A".repeat(43)}), 401, "DPoP"),
        ("roles", json!("former payments"), 403, "none of the roles"),
        (
            "roles",
            json!({"payments": {}}),
            403,
            "neither a string nor an array",
        ),
        ("roles", Value::Null, 403, "lacks the claim"),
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
    const HOUR_MS: i64 = 3_600_000;
    let (provider, key) = start_provider().await;
    let node = start_node(provider.create_settings()).await;
    // The times are in hours from the wall clock's. These two stand for `TimeRange::UNKNOWN`.
    const UNKNOWN: [i64; 2] = [i64::MIN, i64::MAX];
    for (expiry, [earliest, latest], expected_status, has_verdict) in [
        (1, [2, 2], 503, false),
        (-1, [-2, -2], 503, false),
        (-1, [0, 0], 401, false),
        (1, [0, 2], 200, false),
        (1, [-720, 0], 200, true),
        (-1, UNKNOWN, 401, false),
        (1, UNKNOWN, 200, true),
    ] {
        let now_ms = Timestamp::now().as_millisecond();
        let range = match [earliest, latest] {
            UNKNOWN => TimeRange::UNKNOWN,
            _ => TimeRange::between(now_ms + earliest * HOUR_MS, now_ms + latest * HOUR_MS),
        };
        *node.backend.time_range.lock() = Some(range);
        let mut claims = provider.create_claims();
        claims["exp"] = json!((now_ms + expiry * HOUR_MS) / 1000);
        claims["nbf"] = json!((now_ms - 3 * HOUR_MS) / 1000);
        let token = key.sign_claims(&claims);
        let (status, detail) = check_token_with_keys(&node, &token).await;
        assert_eq!(status, expected_status, "{range:?}: {detail}");
        assert_eq!(
            status == 503,
            detail.contains("which differ by"),
            "{detail}"
        );
        node.send_with_token("POST /v1/verdicts", Some(&token), QUERY)
            .await;
        assert_eq!(
            node.backend.queries.lock().pop().is_some(),
            has_verdict,
            "{range:?}"
        );
    }
}

#[tokio::test]
async fn keys_are_requested_past_caches_and_their_headers_set_no_time() {
    let (provider, key) = start_provider().await;
    for headers in [
        &[][..],
        &[
            ("date", "Sat, 01 Jan 2000 00:00:00 GMT"),
            ("age", "4000000000"),
        ],
    ] {
        let headers = headers
            .iter()
            .map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        provider.state.lock().response_headers = headers.collect();
        let node = start_node(provider.create_settings()).await;
        let token = key.sign_claims(&provider.create_claims());
        assert_eq!(check_token_with_keys(&node, &token).await.0, 200);
    }
    let headers = provider.state.lock().last_request_headers.clone();
    assert_eq!(headers["cache-control"], "no-cache");
    assert!(headers["user-agent"].as_bytes().starts_with(b"nilhaven/"));
}

#[tokio::test]
async fn access_token_issuer_replaces_the_issuer_of_id_tokens() {
    const ISSUER: &str = "http://adfs.example/adfs/services/trust";
    let (provider, key) = start_provider().await;
    provider.state.lock().access_token_issuer = Some(ISSUER);
    let node = start_node(provider.create_settings()).await;
    let mut claims = provider.create_claims();
    assert_eq!(
        check_token_with_keys(&node, &key.sign_claims(&claims))
            .await
            .0,
        401
    );
    claims["iss"] = json!(ISSUER);
    assert_eq!(
        check_token_with_keys(&node, &key.sign_claims(&claims))
            .await
            .0,
        200
    );
}

#[tokio::test]
async fn ed25519_has_two_algorithm_names() {
    let (provider, _) = start_provider().await;
    let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let public_key = URL_SAFE_NO_PAD.encode(pair.public_key_raw());
    provider.state.lock().keys =
        vec![json!({"kty": "OKP", "crv": "Ed25519", "alg": "Ed25519", "x": public_key})];
    let node = start_node(provider.create_settings()).await;
    let key = EncodingKey::from_ed_der(pair.serialized_der());
    for (name, expected_status) in [("EdDSA", 200), ("Ed25519", 200), ("Ed448", 401)] {
        let parts = [json!({"alg": name}), provider.create_claims()];
        let signed_part = parts
            .map(|part| URL_SAFE_NO_PAD.encode(part.to_string()))
            .join(".");
        let signature = jsonwebtoken::crypto::sign(signed_part.as_bytes(), &key, Algorithm::EdDSA);
        let token = format!("{signed_part}.{}", signature.unwrap());
        let (status, detail) = check_token_with_keys(&node, &token).await;
        assert_eq!(
            (status, detail.contains("`alg`")),
            (expected_status, expected_status == 401),
            "{name}"
        );
    }
}

#[tokio::test]
async fn key_that_is_replaced_without_a_new_id_is_fetched_at_once() {
    for id in [None, Some("same")] {
        let (provider, _) = start_provider().await;
        let node = start_node(provider.create_settings()).await;
        for _ in 0..2 {
            let mut key = SigningKey::generate("unused");
            key.id = id;
            provider.state.lock().keys = vec![key.to_jwk()];
            let token = key.sign_claims(&provider.create_claims());
            assert_eq!(check_token_with_keys(&node, &token).await.0, 200, "{id:?}");
        }
    }
}

#[tokio::test]
async fn user_cannot_approve_their_own_request_under_another_name() {
    let (provider, key) = start_provider().await;
    let mut settings = provider.create_settings();
    settings.name_claim = Some("login".into());
    let node = start_node(settings).await;
    let now_ms = Timestamp::now().as_millisecond();
    *node.backend.time_range.lock() = Some(TimeRange::between(now_ms, now_ms));
    let create_token = |subject: &str, login: Option<&str>| {
        let mut claims = provider.create_claims();
        (claims["sub"], claims["login"], claims["roles"]) =
            (json!(subject), json!(login), json!("operators"));
        key.sign_claims(&claims)
    };
    check_token_with_keys(&node, &create_token("user-1", None)).await;
    for (approver, login, expected_status) in [
        (("user-1", None), Some("alice"), 403),
        (("user-1", Some("alice")), None, 403),
        (("user-1", Some("alice")), Some("renamed"), 403),
        (("user-2", Some("bob")), Some("alice"), 200),
    ] {
        node.backend.approvals.lock().verified.clear();
        let caller = format!("oidc:{}", login.unwrap_or("user-1"));
        let grant =
            json!({"caller": caller, "action": "export", "expires_at": "2200-01-01T00:00:00Z"});
        let token = create_token(approver.0, approver.1);
        node.send_with_token("POST /v1/approvals", Some(&token), &grant.to_string())
            .await;
        let token = create_token("user-1", login);
        let reply = node
            .send_with_token("GET /v1/reports", Some(&token), "")
            .await;
        assert_eq!(reply.status, expected_status, "{approver:?} for {caller}");
    }
    let list = node
        .send_request("GET /v1/approvals", "")
        .await
        .parse_json();
    assert_eq!(list["approvals"][0]["approver"], "oidc:bob");
}

#[tokio::test]
async fn roles_that_the_provider_has_omitted_are_named_in_the_rejection() {
    let (provider, key) = start_provider().await;
    let node = start_node(provider.create_settings()).await;
    let mut claims = provider.create_claims();
    (claims["roles"], claims["_claim_names"]) = (Value::Null, json!({"roles": "src1"}));
    let (status, detail) = check_token_with_keys(&node, &key.sign_claims(&claims)).await;
    assert!(status == 403 && detail.contains("_claim_names"), "{detail}");
}

#[tokio::test]
async fn forged_tokens_of_unauthenticated_connections_leave_the_calling_thread() {
    let (provider, key) = start_provider().await;
    let verifier = OidcVerifier::start(provider.create_settings()).unwrap();
    let mut context = TokenContext {
        time_range: TimeRange::UNKNOWN,
        allows_time_in_doubt: false,
        certificate_hash: None,
        is_connection_authenticated: true,
    };
    let create_token = |key: &SigningKey| key.sign_claims(&provider.create_claims());
    let first_token = create_token(&key);
    while verifier
        .find_user(first_token.as_bytes(), &context)
        .await
        .is_err()
    {}
    let forged_token = create_token(&SigningKey::generate("first"));
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let measure_checks = |context: &TokenContext, count| {
        let start = read_cpu_time();
        for _ in 0..count {
            let _ = verifier
                .find_user(forged_token.as_bytes(), context)
                .now_or_never();
        }
        read_cpu_time() - start
    };
    let inline_time = measure_checks(&context, 200);
    context.is_connection_authenticated = false;
    let limited_time = measure_checks(&context, 200);
    assert!(
        limited_time * 2 < inline_time,
        "{limited_time:?} and {inline_time:?}"
    );

    let mut claims = provider.create_claims();
    claims["sub"] = json!("user-2");
    let token = key.sign_claims(&claims);
    verifier
        .find_user(token.as_bytes(), &context)
        .await
        .unwrap();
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
