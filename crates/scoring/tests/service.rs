//! The gRPC scorer, against a service on loopback.

use std::fs;
use std::future::{pending, ready};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use nilhaven_crypto::Token;
use nilhaven_index::Features;
use nilhaven_scoring::messages::ScoreBatchRequest;
use nilhaven_scoring::testing::{
    Certificate, Code, Identity, ServerTlsConfig, Status, TestService,
};
use nilhaven_scoring::{Scorer, ScorerConfig, ScoringError, ServiceConfig};
use prost::Message;

const RESPONSE_TIME_MS: u64 = 150;
const UNIX_MS: u64 = 1_800_000_000_000;
const TOKENS: [Token; 3] = [Token([1; 16]), Token([2; 16]), Token([3; 16])];

fn create_features() -> [Option<Features>; 3] {
    [
        None,
        Some(Features::from_parts(2, 0b100_0001, 6, 20_830)),
        Some(Features::from_parts(1, 0b1_0000, 0, 19_000)),
    ]
}

fn create_scorer(config: ServiceConfig) -> Scorer {
    Scorer::new(
        &ScorerConfig::Grpc(ServiceConfig {
            response_time_ms: RESPONSE_TIME_MS,
            ..config
        }),
        None,
    )
    .unwrap()
}

/// Scores the test batch, and asserts that no result is released early.
async fn score_once(scorer: &Scorer) -> Result<Vec<u8>, ScoringError> {
    let started_at = Instant::now();
    let result = scorer
        .score_batch(&TOKENS, &create_features(), UNIX_MS)
        .await;
    assert!(started_at.elapsed() >= Duration::from_millis(RESPONSE_TIME_MS));
    Ok(result?.iter().map(|level| level.value()).collect())
}

/// Repeats a batch that times out, which a loaded machine can cause.
async fn score_without_timeout(scorer: &Scorer) -> Result<Vec<u8>, ScoringError> {
    for _ in 0..100 {
        match score_once(scorer).await {
            Err(ScoringError::Timeout { .. }) => {}
            result => return result,
        }
    }
    panic!("every attempt timed out");
}

#[tokio::test]
async fn service_receives_misses_too_and_cannot_hide_a_live_report() {
    let (sender, requests) = mpsc::channel();
    let service = TestService::start(move |request| {
        sender.send(request).unwrap();
        ready(Ok(vec![0, 4, 0]))
    });
    let scorer = create_scorer(ServiceConfig::new(service.get_url()));
    assert_eq!(score_without_timeout(&scorer).await, Ok(vec![0, 4, 1]));
    assert_eq!(
        requests.recv().unwrap().encode_to_vec(),
        include_bytes!("fixtures/request-v1.bin")
    );
}

#[test]
fn version_1_fixture_is_readable() {
    let request =
        ScoreBatchRequest::decode(include_bytes!("fixtures/request-v1.bin").as_slice()).unwrap();
    assert!(request == ScoreBatchRequest::new(&TOKENS, &create_features(), UNIX_MS));
}

#[tokio::test]
async fn invalid_reply_is_an_error() {
    for (reply, expected) in [
        (
            Ok(vec![0, 1]),
            ScoringError::WrongLevelCount {
                level_count: 2,
                item_count: 3,
            },
        ),
        (Ok(vec![0, 5, 1]), ScoringError::LevelOutOfRange),
        (Ok(vec![0, 257, 1]), ScoringError::LevelOutOfRange),
        (
            Err(Status::internal("token 0202")),
            ScoringError::Rejected {
                code: Code::Internal,
            },
        ),
    ] {
        let service = TestService::start(move |_| ready(reply.clone()));
        let scorer = create_scorer(ServiceConfig::new(service.get_url()));
        assert_eq!(score_without_timeout(&scorer).await, Err(expected));
    }
}

#[tokio::test]
async fn slow_service_is_an_error() {
    let service = TestService::start(|_| pending());
    let scorer = create_scorer(ServiceConfig::new(service.get_url()));
    assert_eq!(
        score_once(&scorer).await,
        Err(ScoringError::Timeout {
            response_time_ms: RESPONSE_TIME_MS
        })
    );
}

#[tokio::test]
async fn stopped_service_is_an_error_until_it_restarts() {
    let service = TestService::start(|_| ready(Ok(vec![0, 2, 2])));
    let port = service.get_port();
    let scorer = create_scorer(ServiceConfig::new(service.get_url()));
    assert_eq!(score_without_timeout(&scorer).await, Ok(vec![0, 2, 2]));
    drop(service);
    for _ in 0..2 {
        let result = score_without_timeout(&scorer).await;
        assert!(
            matches!(result, Err(ScoringError::Unreachable { .. })),
            "{result:?}"
        );
    }
    let _service = TestService::start_with(port, None, |_| ready(Ok(vec![0, 3, 3])));
    assert_eq!(score_without_timeout(&scorer).await, Ok(vec![0, 3, 3]));
}

#[tokio::test]
async fn mutual_tls_authenticates_both_sides() {
    let directory = tempfile::tempdir().unwrap();
    let [server, client] = ["server", "client"].map(|name| {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let (certificate, key) = (identity.cert.pem(), identity.signing_key.serialize_pem());
        fs::write(directory.path().join(format!("{name}.pem")), &certificate).unwrap();
        fs::write(directory.path().join(format!("{name}.key")), &key).unwrap();
        (certificate, key)
    });
    let tls = ServerTlsConfig::new()
        .identity(Identity::from_pem(server.0, server.1))
        .client_ca_root(Certificate::from_pem(client.0));
    let service = TestService::start_with(0, Some(tls), |_| ready(Ok(vec![0, 2, 3])));
    let create_tls_scorer = |ca_name: &str, client_name: &str| {
        let mut config = ScorerConfig::Grpc(ServiceConfig {
            response_time_ms: RESPONSE_TIME_MS,
            ca_certificate: Some(format!("{ca_name}.pem").into()),
            client_certificate: Some(format!("{client_name}.pem").into()),
            client_private_key: Some(format!("{client_name}.key").into()),
            url: format!("https://127.0.0.1:{}", service.get_port()),
        });
        config.resolve_paths(directory.path());
        Scorer::new(&config, None)
    };
    assert_eq!(
        score_without_timeout(&create_tls_scorer("server", "client").unwrap()).await,
        Ok(vec![0, 2, 3])
    );
    for (ca_name, client_name) in [("client", "client"), ("server", "server")] {
        assert!(
            score_without_timeout(&create_tls_scorer(ca_name, client_name).unwrap())
                .await
                .is_err()
        );
    }
    assert_eq!(
        create_tls_scorer("absent", "client").err().unwrap().key,
        "scorer.ca_certificate"
    );
    fs::write(directory.path().join("client.key"), "not PEM").unwrap();
    assert_eq!(
        create_tls_scorer("server", "client").err().unwrap().key,
        "scorer.client_private_key"
    );
}

#[test]
fn invalid_settings_name_the_key() {
    let validate_config = |config| {
        ScorerConfig::Grpc(config)
            .validate()
            .map_err(|error| error.key)
    };
    for (url, expected) in [
        ("http://localhost:50051", Ok(())),
        ("http://[::1]:50051/", Ok(())),
        ("http://scorer.invalid:50051", Err("scorer.url")),
        ("127.0.0.1:50051", Err("scorer.url")),
        ("http://127.0.0.1:50051/score", Err("scorer.url")),
        ("", Err("scorer.url")),
        ("https://127.0.0.1:50051", Err("scorer.ca_certificate")),
    ] {
        assert_eq!(validate_config(ServiceConfig::new(url)), expected, "{url}");
    }
    let config = ServiceConfig {
        response_time_ms: 0,
        ..ServiceConfig::new("http://localhost:50051")
    };
    assert_eq!(validate_config(config), Err("scorer.response_time_ms"));
}
