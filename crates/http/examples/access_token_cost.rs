//! Measures the CPU time of checking an OpenID Connect access token. A query checks its token twice.
//!
//! `cargo run --release -p nilhaven-http --example access_token_cost`

#[path = "../tests/server/mock_provider.rs"]
mod mock_provider;

use nilhaven_api::TimeRange;
use nilhaven_http::{OidcVerifier, TokenContext};
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;

use self::mock_provider::{MockProvider, ProviderState, SigningKey};

const TOKEN_COUNT: usize = 1000;
const CACHED_PASS_COUNT: usize = 200;

/// Returns the mean CPU time of one check, in nanoseconds.
async fn measure_checks(verifier: &OidcVerifier, tokens: &[String], pass_count: usize) -> i64 {
    let read_cpu_time_ns = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec * 1_000_000_000 + time.tv_nsec
    };
    let context = TokenContext {
        time_range: TimeRange::UNKNOWN,
        allows_time_in_doubt: false,
        certificate_hash: None,
        is_connection_authenticated: true,
    };
    let (start_ns, check_count) = (read_cpu_time_ns(), tokens.len() * pass_count);
    for token in tokens.iter().cycle().take(check_count) {
        verifier
            .find_user(token.as_bytes(), &context)
            .await
            .expect("the token is valid");
    }
    (read_cpu_time_ns() - start_ns) / check_count as i64
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let key = SigningKey::generate("first");
    let state = ProviderState {
        keys: vec![key.to_jwk()],
        ..ProviderState::default()
    };
    let provider = MockProvider::start(state).await;
    let verifier = OidcVerifier::start(provider.create_settings()).expect("the settings are valid");
    for padding_bytes in [0, 500, 1250, 2750] {
        let create_token = |index| {
            let mut claims = provider.create_claims();
            claims["jti"] = json!(format!("{index:04}{}", "x".repeat(padding_bytes)));
            key.sign_claims(&claims)
        };
        let tokens = Vec::from_iter((0..TOKEN_COUNT).map(create_token));
        let first_ns = measure_checks(&verifier, &tokens, 1).await;
        let cached_ns = measure_checks(&verifier, &tokens, CACHED_PASS_COUNT).await;
        println!(
            "{} bytes: first check {first_ns} ns, later checks {cached_ns} ns",
            tokens[0].len()
        );
    }
}
