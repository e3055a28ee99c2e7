//! `token create` does not lose the secret of a token that may exist.

use std::sync::{Arc, Mutex};

use axum::http::StatusCode;
use axum::{Json, Router, routing::post};
use serde_json::Value;

use crate::harness::build_command;

#[tokio::test]
async fn token_creation_with_an_unknown_outcome_prints_the_secret() {
    let received = Arc::new(Mutex::new(Value::Null));
    let record_request = {
        let received = received.clone();
        async move |Json(body): Json<Value>| {
            *received.lock().unwrap() = body;
            StatusCode::SERVICE_UNAVAILABLE
        }
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = Router::new().route("/v1/tokens", post(record_request));
    tokio::spawn(axum::serve(listener, router).into_future());

    let arguments = format!("token create operations --scope admin --token any --url {url}");
    let command = build_command(&Vec::from_iter(arguments.split(' ')));
    let output = (tokio::process::Command::from(command).output().await).unwrap();
    assert!(!output.status.success());
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert_eq!(received.lock().unwrap()["token"], stdout.trim_end());
}
