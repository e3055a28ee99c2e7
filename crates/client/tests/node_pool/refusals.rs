//! A provisional refusal that is not retried, while another attempt is in flight.

use super::*;

const HEDGE_DELAY: Duration = Duration::from_millis(50);

/// Sends one query to `first_node`, hedges it at a node that refuses at once, and returns the result and the latency.
async fn run_hedged_query(first_node: Behavior, refusal: Disposition) -> (Disposition, Duration) {
    let refusing = Behavior {
        query_ms: 1,
        disposition: refusal,
        ..HEALTHY
    };
    let (start, record) = (Instant::now(), Arc::<Mutex<RunRecord>>::default());
    let pool = create_pool(&[first_node, refusing, HEALTHY], &record);
    let options = CallOptions {
        policy: RetryPolicy {
            hedge_delay: HEDGE_DELAY,
            ..QUERY.policy
        },
        provisional_retries: 0,
        preferred_node: Some(0),
        ..QUERY
    };
    let mut node_indexes = Vec::new();
    let call = pool.execute_call(options, |index, node| {
        node_indexes.push(index);
        async move {
            let disposition = node.answer_query().await;
            (disposition, disposition)
        }
    });
    let result = call.await.result.expect("the call timed out");
    assert_eq!(node_indexes, [0, 1]);
    (result, start.elapsed())
}

#[tokio::test(start_paused = true)]
async fn refusal_of_a_hedge_waits_for_the_first_attempt() {
    for refusal in [Disposition::Overloaded, Disposition::Provisional] {
        for (disposition, expected) in [
            (Disposition::Final, Disposition::Final),
            (Disposition::NoResponse, refusal),
            (refusal, refusal),
        ] {
            let first_node = Behavior {
                disposition,
                ..HEALTHY
            };
            let latency = Duration::from_millis(HEALTHY.query_ms);
            assert_eq!(
                run_hedged_query(first_node, refusal).await,
                (expected, latency)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refusal_waits_neither_for_a_silent_node_nor_past_the_deadline() {
    let pause_at = |start_ms| Behavior {
        pause_ms: [start_ms, 9000],
        ..HEALTHY
    };
    let slow = Behavior {
        query_ms: 700,
        ..HEALTHY
    };
    for (first_node, expected_ms) in [
        (pause_at(0), 40..45),
        (pause_at(60), 80..105),
        (slow, 196..200),
    ] {
        let (result, latency) = run_hedged_query(first_node, Disposition::Overloaded).await;
        assert_eq!(result, Disposition::Overloaded);
        assert!(expected_ms.contains(&latency.as_millis()), "{latency:?}");
    }
}
