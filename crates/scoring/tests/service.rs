//! The gRPC scorer, against a service on loopback.

use std::fs;
use std::future::{pending, ready};
use std::sync::mpsc;

use nilhaven_crypto::Token;
use nilhaven_identifier::{IdentifierType, normalize};
use nilhaven_index::Features;
use nilhaven_scoring::messages::{Item, ScoreBatchRequest};
use nilhaven_scoring::testing::{
    Certificate, Code, Identity, ServerTlsConfig, Status, TestService,
};
use nilhaven_scoring::{ScorerConfig, ScoringError, ServiceClient, ServiceConfig};
use prost::Message;

const UNIX_MS: u64 = 1_800_000_000_000;

fn create_request() -> ScoreBatchRequest {
    let features = [
        Features::from_parts(1, 0b10, 3, 20_000),
        Features::from_parts(2, 0b100_0001, 6, 20_830),
        Features::from_parts(1, 0b1_0000, 0, 19_000),
    ];
    let create_item = |(number, features): (u8, Features)| {
        let identifier = normalize(IdentifierType::Device, &format!("d-{number}"), None).unwrap();
        let report_ids = (0..features.report_count()).map(|index| format!("case-{number}{index}"));
        Item::new(
            Token([number; 16]),
            features,
            &identifier,
            report_ids.collect(),
        )
    };
    ScoreBatchRequest {
        items: (1..).zip(features).map(create_item).collect(),
        unix_ms: UNIX_MS,
    }
}

fn create_client(config: ServiceConfig) -> ServiceClient {
    ServiceClient::new(&config).unwrap()
}

async fn score_once(client: &ServiceClient) -> Result<Vec<u8>, ScoringError> {
    let levels = client.score_batch(create_request()).await?;
    Ok(levels.iter().map(|level| level.value()).collect())
}

#[tokio::test]
async fn service_receives_the_pinned_request_and_cannot_hide_a_live_report() {
    let (sender, requests) = mpsc::channel();
    let service = TestService::start(move |request| {
        sender.send(request).unwrap();
        ready(Ok(vec![2, 4, 0]))
    });
    let client = create_client(ServiceConfig::new(service.get_url()));
    assert_eq!(score_once(&client).await, Ok(vec![2, 4, 1]));
    assert_eq!(
        requests.recv().unwrap().encode_to_vec(),
        include_bytes!("fixtures/request-v1-identifiers.bin")
    );
}

#[test]
fn version_1_fixture_is_readable() {
    let request =
        ScoreBatchRequest::decode(include_bytes!("fixtures/request-v1.bin").as_slice()).unwrap();
    assert_eq!((request.items.len(), request.unix_ms), (3, UNIX_MS));
    for (item, expected) in request.items.iter().zip(create_request().items).skip(1) {
        assert!(item.token == expected.token && item.features == expected.features);
    }
}

#[tokio::test]
async fn error_of_the_client_library_keeps_its_cause() {
    let service = TestService::start(|_| ready(Ok(vec![1; 5 << 20])));
    let result = score_once(&create_client(ServiceConfig::new(service.get_url()))).await;
    assert!(
        matches!(&result, Err(ScoringError::InvalidReply { cause }) if cause.contains("too large")),
        "{result:?}"
    );
}

#[test]
fn response_time_is_accepted_and_is_not_the_timeout() {
    let text = "kind = 'grpc'\nurl = 'http://127.0.0.1:50051'\nresponse_time_ms = 15";
    let config: ScorerConfig = toml::from_str(text).unwrap();
    config.validate().unwrap();
    assert!(matches!(
        config,
        ScorerConfig::Grpc(ServiceConfig {
            timeout_ms: 10_000,
            ..
        })
    ));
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
        let client = create_client(ServiceConfig::new(service.get_url()));
        assert_eq!(score_once(&client).await, Err(expected));
    }
}

#[tokio::test]
async fn slow_service_is_an_error() {
    let service = TestService::start(|_| pending());
    let client = create_client(ServiceConfig {
        timeout_ms: 50,
        ..ServiceConfig::new(service.get_url())
    });
    assert_eq!(
        score_once(&client).await,
        Err(ScoringError::Timeout { timeout_ms: 50 })
    );
}

#[tokio::test]
async fn silent_connection_gets_no_ping_and_is_replaced_after_a_timeout() {
    use std::io::{Read, Write};

    const PREFACE_BYTES: usize = 24;
    const EMPTY_SETTINGS: [u8; 9] = [0, 0, 0, 4, 0, 0, 0, 0, 0];
    const PING_TYPE: u8 = 6;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let client = create_client(ServiceConfig {
        timeout_ms: 3_000,
        ..ServiceConfig::new(format!("http://{}", listener.local_addr().unwrap()))
    });
    // It ends when the client closes the connection.
    let server = tokio::task::spawn_blocking(move || {
        let (mut stream, _) = listener.accept().unwrap();
        stream
            .set_read_timeout(Some(std::time::Duration::from_secs(60)))
            .unwrap();
        stream.write_all(&EMPTY_SETTINGS).unwrap();
        let mut bytes = Vec::new();
        stream.read_to_end(&mut bytes).unwrap();
        bytes
    });
    assert_eq!(
        score_once(&client).await,
        Err(ScoringError::Timeout { timeout_ms: 3_000 })
    );
    let bytes = server.await.unwrap();
    let mut frames = &bytes[PREFACE_BYTES..];
    while let [first, second, third, frame_type, ..] = *frames {
        assert_ne!(frame_type, PING_TYPE);
        frames = &frames[9 + u32::from_be_bytes([0, first, second, third]) as usize..];
    }
}

#[tokio::test]
async fn stopped_service_is_an_error_until_it_restarts() {
    let service = TestService::start(|_| ready(Ok(vec![1, 2, 2])));
    let port = service.get_port();
    let client = create_client(ServiceConfig::new(service.get_url()));
    assert_eq!(score_once(&client).await, Ok(vec![1, 2, 2]));
    drop(service);
    for _ in 0..2 {
        let result = score_once(&client).await;
        assert!(
            matches!(result, Err(ScoringError::Unreachable { .. })),
            "{result:?}"
        );
    }
    let _service = TestService::start_with(port, None, |_| ready(Ok(vec![1, 3, 3])));
    assert_eq!(score_once(&client).await, Ok(vec![1, 3, 3]));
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
    let service = TestService::start_with(0, Some(tls), |_| ready(Ok(vec![1, 2, 3])));
    let create_tls_client = |ca_name: &str, client_name: &str| {
        let mut config = ScorerConfig::Grpc(ServiceConfig {
            ca_certificate: Some(format!("{ca_name}.pem").into()),
            client_certificate: Some(format!("{client_name}.pem").into()),
            client_private_key: Some(format!("{client_name}.key").into()),
            ..ServiceConfig::new(format!("https://127.0.0.1:{}", service.get_port()))
        });
        config.resolve_paths(directory.path());
        ServiceClient::new(config.get_service().unwrap())
    };
    assert_eq!(
        score_once(&create_tls_client("server", "client").unwrap()).await,
        Ok(vec![1, 2, 3])
    );
    for (ca_name, client_name) in [("client", "client"), ("server", "server")] {
        assert!(
            score_once(&create_tls_client(ca_name, client_name).unwrap())
                .await
                .is_err()
        );
    }
    assert_eq!(
        create_tls_client("absent", "client").err().unwrap().key,
        "scorer.ca_certificate"
    );
    fs::write(directory.path().join("client.key"), "not PEM").unwrap();
    assert_eq!(
        create_tls_client("server", "client").err().unwrap().key,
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
        timeout_ms: 0,
        ..ServiceConfig::new("http://localhost:50051")
    };
    assert_eq!(validate_config(config), Err("scorer.timeout_ms"));
}
