//! Retries, hedging and failover, against scripted HTTP servers.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use axum::{
    Router,
    http::{StatusCode, Uri},
    response::{IntoResponse, Response},
};
use nilhaven_client::{
    Client, ClientConfig, ClientError, ConfigError, RetryPolicy,
    api::{
        Identifier, IdentifierType, LevelBatchRequest, LevelChange, Problem, ProblemCode,
        QueryResponse,
    },
};
use parking_lot::Mutex;
use serde_json::json;
use tokio::net::TcpListener;

/// Longer than any test runs.
const NEVER: Duration = Duration::from_secs(600);

enum Step {
    Refuse {
        is_final: bool,
    },
    Fail {
        code: ProblemCode,
        retry_after_s: u32,
    },
    SendHtml(StatusCode),
    SendNoResults,
    Hang,
}
use Step::*;

const FINAL: Step = Refuse { is_final: true };
const PROVISIONAL: Step = Refuse { is_final: false };
const NOT_READY: Step = Fail {
    code: ProblemCode::NotReady,
    retry_after_s: 0,
};

async fn run_step(step: Step) -> Response {
    match step {
        Refuse { is_final } => axum::Json(json!({
            "query_id": "01943f2e-7c00-7abc-8def-0123456789ab",
            "status": "not_enough_members",
            "final": is_final,
            "cause": if is_final { "too_few_responders" } else { "overloaded" },
            "min_responders": 2,
        }))
        .into_response(),
        Fail {
            code,
            retry_after_s,
        } => (
            StatusCode::from_u16(code.get_status()).unwrap(),
            [("retry-after", retry_after_s.to_string())],
            axum::Json(Problem::new(code, "scripted")),
        )
            .into_response(),
        SendHtml(status) => (status, [("location", "/elsewhere")], "<html>").into_response(),
        SendNoResults => axum::Json(json!({"results": []})).into_response(),
        Hang => std::future::pending().await,
    }
}

/// The node index, path and body of each request.
type RequestLog = Arc<Mutex<Vec<(usize, String, String)>>>;

/// Starts two nodes. The n-th request to either of them gets the n-th step.
async fn start_nodes(steps: impl Into<VecDeque<Step>>) -> (ClientConfig, RequestLog) {
    let (steps, log) = (Arc::new(Mutex::new(steps.into())), RequestLog::default());
    let mut urls = Vec::new();
    for node in 0..2 {
        let (steps, log) = (steps.clone(), log.clone());
        let router = Router::new().fallback(move |uri: Uri, body: String| {
            log.lock().push((node, uri.to_string(), body));
            run_step(
                steps
                    .lock()
                    .pop_front()
                    .expect("no request after the last step"),
            )
        });
        let router = router.route("/readyz", axum::routing::get(std::future::pending::<()>));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    let mut config = ClientConfig::new(urls, "token");
    config.query_policy = RetryPolicy {
        timeout: NEVER,
        hedge_delay: NEVER,
    };
    config.probe_delay = NEVER;
    (config, log)
}

async fn run_query(client: &Client) -> Result<QueryResponse, ClientError> {
    client
        .query_identifiers(vec![Identifier::new(IdentifierType::Device, "d-17")])
        .await
}

#[tokio::test]
async fn every_attempt_has_the_same_query_id() {
    let steps = [
        NOT_READY,
        SendHtml(StatusCode::BAD_GATEWAY),
        PROVISIONAL,
        FINAL,
    ];
    let (config, log) = start_nodes(steps).await;
    assert!(
        run_query(&Client::new(config).unwrap())
            .await
            .unwrap()
            .is_final()
    );
    let log = log.lock();
    assert_eq!(log.len(), 4);
    assert_ne!(log[0].0, log[1].0);
    assert!(log[0].2.contains("query_id"));
    assert!(log.iter().all(|(_, _, body)| *body == log[0].2));
}

#[tokio::test]
async fn an_unresponsive_node_is_hedged() {
    let (mut config, log) = start_nodes([Hang, FINAL]).await;
    config.query_policy.hedge_delay = Duration::from_millis(20);
    assert!(
        run_query(&Client::new(config).unwrap())
            .await
            .unwrap()
            .is_final()
    );
    let log = log.lock();
    assert_ne!(log[0].0, log[1].0);
    assert_eq!(log[0].2, log[1].2);
}

#[tokio::test]
async fn calls_alternate_between_nodes_and_avoid_one_that_failed() {
    let (config, log) = start_nodes([FINAL, FINAL, NOT_READY, FINAL, FINAL, FINAL]).await;
    let client = Client::new(config).unwrap();
    for _ in 0..5 {
        run_query(&client).await.unwrap();
    }
    let nodes: Vec<usize> = log.lock().iter().map(|(node, ..)| *node).collect();
    let (first, second) = (nodes[0], 1 - nodes[0]);
    assert_eq!(nodes, [first, second, first, second, second, second]);
}

#[tokio::test]
async fn a_provisional_refusal_is_returned_after_its_retry() {
    let (config, log) = start_nodes([PROVISIONAL, PROVISIONAL, FINAL]).await;
    assert!(
        !run_query(&Client::new(config).unwrap())
            .await
            .unwrap()
            .is_final()
    );
    assert_eq!(log.lock().len(), 2);
}

#[tokio::test]
async fn permanent_errors_are_not_retried() {
    let conflict = Fail {
        code: ProblemCode::QueryIdConflict,
        retry_after_s: 0,
    };
    let (config, log) = start_nodes([conflict, FINAL]).await;
    let client = Client::new(config).unwrap();
    let error = run_query(&client).await.unwrap_err();
    assert_eq!(error.get_problem_code(), Some(ProblemCode::QueryIdConflict));
    assert_eq!(log.lock().len(), 1);
}

#[tokio::test]
async fn an_unexpected_response_is_an_error_only_if_every_url_gives_one() {
    for expected_status in [200, 307, 403, 404] {
        let send_page = || SendHtml(StatusCode::from_u16(expected_status).unwrap());
        let (config, log) =
            start_nodes([send_page(), FINAL, send_page(), send_page(), FINAL]).await;
        let client = Client::new(config).unwrap();
        assert!(run_query(&client).await.unwrap().is_final());
        let error = run_query(&client).await.unwrap_err();
        assert!(
            matches!(error, ClientError::UnexpectedResponse { status, .. } if status == expected_status),
            "{error}"
        );
        assert_eq!(log.lock().len(), 4);
    }
}

#[tokio::test]
async fn a_retry_after_beyond_the_timeout_ends_the_call() {
    let create_step = || Fail {
        code: ProblemCode::QuotaExceeded,
        retry_after_s: 3600,
    };
    let (config, log) = start_nodes([create_step(), create_step(), FINAL]).await;
    let error = run_query(&Client::new(config).unwrap()).await.unwrap_err();
    assert_eq!(error.get_problem_code(), Some(ProblemCode::QuotaExceeded));
    assert_eq!(log.lock().len(), 2);
}

#[tokio::test]
async fn a_call_ends_at_its_timeout() {
    let (mut config, _log) = start_nodes([Hang]).await;
    config.query_policy.timeout = Duration::from_millis(50);
    let error = run_query(&Client::new(config).unwrap()).await.unwrap_err();
    assert!(matches!(error, ClientError::Timeout { .. }), "{error}");
}

#[tokio::test]
async fn a_report_id_stays_one_path_segment() {
    let (config, log) = start_nodes([Fail {
        code: ProblemCode::ReportNotFound,
        retry_after_s: 0,
    }])
    .await;
    let client = Client::new(config).unwrap();
    client.get_report("../a b?%2e#").await.unwrap_err();
    let error = client.retract_report("..").await.unwrap_err();
    assert!(matches!(error, ClientError::InvalidRequest(_)), "{error}");
    let paths: Vec<String> = log.lock().iter().map(|(_, path, _)| path.clone()).collect();
    assert_eq!(paths, ["/v1/reports/..%2Fa%20b%3F%252e%23"]);
}

#[test]
fn invalid_configurations_name_the_cause() {
    let get_error =
        |urls: &[&str], token: &str| Client::new(ClientConfig::new(urls.to_vec(), token)).err();
    assert!(matches!(get_error(&[], "t"), Some(ConfigError::NoUrls)));
    assert!(matches!(
        get_error(&["localhost:1"], "t"),
        Some(ConfigError::InvalidUrl(_))
    ));
    assert!(matches!(
        get_error(&["http://node.invalid"], "t"),
        Some(ConfigError::PlaintextUrl(_))
    ));
    assert!(matches!(
        get_error(&["http://[::1]:1"], "t\n"),
        Some(ConfigError::InvalidToken)
    ));

    let mut config = ClientConfig::new(["https://localhost:1"], "secret");
    assert!(!format!("{config:?}").contains("secret"));
    config.ca_certificates_pem = Some(b"not PEM".to_vec());
    assert!(matches!(
        Client::new(config).err(),
        Some(ConfigError::InvalidCaCertificates)
    ));
}

#[tokio::test]
async fn a_batch_without_its_results_is_not_acknowledged() {
    let (config, log) = start_nodes([SendNoResults, SendNoResults]).await;
    let levels = vec![LevelChange {
        report_id: "case-1".into(),
        revision: 2,
        level: Some(3),
    }];
    let client = Client::new(config).unwrap();
    let result = client.change_levels(&LevelBatchRequest { levels }).await;
    assert!(
        matches!(result, Err(ClientError::UnexpectedResponse { .. })),
        "{result:?}"
    );
    assert_eq!(log.lock().len(), 2);
}
