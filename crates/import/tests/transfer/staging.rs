//! Staged batches at the in-memory member, and the commit that ends an import.

use super::*;

#[derive(Default)]
pub struct Staging {
    last_index: u64,
    commit_request_count: usize,
    committed_index: u64,
    commit_error: Option<ProblemCode>,
}

pub async fn stage_batch(
    State(member): State<SharedMember>,
    Json(batch): Json<StagedBatchRequest>,
) -> Response {
    let batch = ReportBatchRequest {
        reports: batch.reports,
        allowance: Allowance::Import,
        restore: false,
        token_proofs: Vec::new(),
        partial: None,
    };
    let response = save_batch(State(member.clone()), Json(batch)).await;
    if !response.status().is_success() {
        return response;
    }
    let body = axum::body::to_bytes(response.into_body(), usize::MAX).await;
    let ReportBatchResponse { results } = serde_json::from_slice(&body.unwrap()).unwrap();
    let staging = &mut member.lock().staging;
    staging.last_index += 1;
    let positions = vec![StagedPosition {
        log: "log".to_owned(),
        index: staging.last_index,
    }];
    (
        StatusCode::ACCEPTED,
        Json(StagedBatchResponse { results, positions }),
    )
        .into_response()
}

/// Commits at every second request.
pub async fn commit_batches(
    State(member): State<SharedMember>,
    Json(commit): Json<StagedCommitRequest>,
) -> Response {
    let staging = &mut member.lock().staging;
    if let Some(code) = staging.commit_error.take() {
        let status = StatusCode::from_u16(code.get_status()).unwrap();
        return (status, Json(Problem::new(code, ""))).into_response();
    }
    staging.commit_request_count += 1;
    if staging.commit_request_count % 2 == 1 {
        return (
            StatusCode::ACCEPTED,
            Json(StagedCommitResponse { committed: false }),
        )
            .into_response();
    }
    staging.committed_index = commit.positions[0].index;
    Json(StagedCommitResponse { committed: true }).into_response()
}

#[tokio::test]
async fn an_interrupted_commit_is_resumed_without_sending_any_row_again() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let job = create_job(&directory);
    member.lock().staging.commit_error = Some(ProblemCode::Forbidden);
    run_job(&client, &job).await.unwrap_err();
    let summary = run_job(&client, &job).await.unwrap();
    assert_eq!((summary.reports.created, summary.rejected_rows), (2498, 2));
    let member = member.lock();
    assert_eq!(
        (member.received_count, member.staging.committed_index),
        (2498, 3)
    );
}

#[tokio::test]
async fn an_import_whose_staged_batches_are_lost_fails_and_starts_over() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let job = create_job(&directory);
    member.lock().staging.commit_error = Some(ProblemCode::StagedBatchesLost);
    let error = run_job(&client, &job).await.unwrap_err();
    assert!(matches!(error, ImportError::StoreReplaced), "{error}");
    let summary = run_job(&client, &job).await.unwrap();
    assert_eq!(summary.resumed_after_line, None);
}
