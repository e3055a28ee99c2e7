//! Hand-built traces of three aggregators and two members. Every node has its own machine, whose clock is hours from
//! the others' and drifts.

use nilhaven_api::{RefusalCause, Verdict};
use nilhaven_manifest::{MemberId, Policy};
use nilhaven_protocol::hop_trace::{
    Absence, Answer, Closing, CoverState, Event, FinishedQuery, Mark, hash_query_id,
};
use nilhaven_protocol::member::{Stage, TracedOutcome};
use nilhaven_protocol::message::Rejection;
use nilhaven_protocol::query::QueryId;

use super::*;
use crate::workload::{Arrival, load_workload};
use crate::{LoadRecord, MemberCounts, Outcome, QueryIds, QueryRecord, Rules, RunContext};

const COORDINATOR: usize = 0;
const ACCEPTOR: usize = 1;
const GATEWAY: usize = 3;
const RESPONDER: usize = 4;
const LINK_MS: u64 = 10;
const DURATION_MS: u64 = 50_000;
/// Late enough for the clocks to have drifted apart by up to 8 ms.
const START_MS: u64 = 40_000;
const QUERY_IDS: QueryIds = QueryIds {
    start_unix_ms: 1_800_000_000_000,
    nonce: 5,
};

fn get_node_id(node: usize) -> NodeId {
    match node.checked_sub(GATEWAY) {
        Some(member) => NodeId::Member {
            member: MemberId(member as u16),
            node: 0,
        },
        None => NodeId::Aggregator {
            aggregator: node as u8,
            committee: 0,
        },
    }
}

/// Returns the monotonic time of `node`, which gains 50 ppm on that of the previous node.
fn read_clock(node: usize, time_ms: u64) -> u64 {
    time_ms * 1000 + time_ms * node as u64 / 20
}

/// When a query reaches each step, in milliseconds since its arrival. `None` if it never does.
#[derive(Clone, Copy)]
struct Steps {
    tokens: Option<u64>,
    submitted: Option<u64>,
    batched: u64,
    quorum: Option<u64>,
    closed: Option<u64>,
    proposed: Option<u64>,
    has_sums: bool,
}

const CUT_OFF_MS: u64 = 150;
const PROMPT_STEPS: Steps = Steps {
    tokens: Some(30),
    submitted: Some(43),
    batched: 50,
    quorum: Some(70),
    closed: Some(95),
    proposed: Some(96),
    has_sums: true,
};

#[derive(Default)]
struct Scenario {
    events: [Vec<(u64, Event)>; 5],
    load: LoadRecord,
}

impl Scenario {
    /// One message in four takes only its link's delay. The others wait for longer in one direction.
    fn new() -> Self {
        let mut scenario = Self::default();
        for (from, to) in (0..5).flat_map(|from| (0..5).map(move |to| (from, to))) {
            for index in (0..DURATION_MS / 250).filter(|_| from != to) {
                let wait_ms = index % 4 * if from < to { 7 } else { 1 };
                let sent_ms = 250 * index;
                scenario.add_message(
                    Mark::Clock(index),
                    [from, to],
                    [sent_ms, sent_ms + LINK_MS + wait_ms],
                );
            }
        }
        scenario
    }

    fn add_event(&mut self, node: usize, time_ms: u64, event: Event) {
        self.events[node].push((read_clock(node, time_ms), event));
    }

    fn add_message(
        &mut self,
        mark: Mark,
        [from, to]: [usize; 2],
        [sent_ms, received_ms]: [u64; 2],
    ) {
        self.add_event(from, sent_ms, Event::Sent(get_node_id(to), mark));
        self.add_event(to, received_ms, Event::Received(get_node_id(from), mark));
    }

    /// Adds the client's record of a query that arrives at [`START_MS`], and returns its hash.
    fn add_record(&mut self, latency_ms: u32, outcome: Outcome) -> u64 {
        let sequence = self.load.queries.len() as u32;
        let arrival = Arrival {
            time_us: START_MS * 1000 + u64::from(sequence),
            sequence,
            stream: 0,
            member: 0,
        };
        self.load.queries.push(QueryRecord {
            arrival,
            is_first: true,
            first_node: 0,
            latency_us: latency_ms * 1000,
            lag_us: 0,
            body_checksum: 0,
            outcome,
        });
        hash_query_id(QueryId(QUERY_IDS.encode_id(arrival).into_bytes()))
    }

    /// Adds what the gateway and the coordinator record of `query`, which ends after `total_ms`.
    fn add_steps(&mut self, query: u64, steps: Steps, total_ms: u64, timed_out_in: Option<Stage>) {
        let read_coordinator_clock = |time_ms| read_clock(COORDINATOR, START_MS + time_ms);
        let finished = FinishedQuery {
            query,
            ticket: query,
            is_forwarded: false,
            coordinator: steps.tokens.map(|_| get_node_id(COORDINATOR)),
            submission_count: 1,
            received_at: read_clock(GATEWAY, START_MS),
            evaluation_time: steps.tokens.map(|time_ms| time_ms * 1000),
            total_time: total_ms * 1000,
            timed_out_in,
            outcome: match timed_out_in {
                Some(_) => TracedOutcome::Refused(Rejection::Unavailable),
                None => TracedOutcome::Verdict { omitted_count: 1 },
            },
        };
        self.add_event(GATEWAY, START_MS + total_ms, Event::Finished(finished));
        let Some(submitted_ms) = steps.submitted else {
            return;
        };
        let time_to_cut_off = (CUT_OFF_MS as i64 - submitted_ms as i64) * 1000;
        self.add_event(
            COORDINATOR,
            START_MS + submitted_ms,
            Event::Submitted {
                query,
                time_to_cut_off,
            },
        );
        let answer = Answer {
            arrived_at: read_coordinator_clock(91),
            member: MemberId(1),
            owner: None,
            asked_node_count: 1,
        };
        let closing = Closing {
            batch_id: 7,
            queries: vec![query],
            has_sums: steps.has_sums,
            created_at: read_coordinator_clock(steps.batched),
            quorum_at: steps.quorum.map(read_coordinator_clock),
            last_answer: Some(answer),
            absent_count: 1,
            absent_members: vec![(
                MemberId(9),
                Absence {
                    asked_node_count: 3,
                    cover: CoverState::AwaitsHolders,
                },
            )],
        };
        for (time_ms, event) in [
            (steps.closed, Event::Closed(closing)),
            (steps.proposed, Event::Proposed(vec![query])),
        ] {
            if let Some(time_ms) = time_ms {
                self.add_event(COORDINATOR, START_MS + time_ms, event);
            }
        }
    }

    fn create_trace(&self) -> RunTrace {
        let create_node = |(node, events): (usize, &Vec<(u64, Event)>)| {
            let mut recording = Recording {
                clock_origin: (node as u64 * 3 % 5) * 3_600_000_000,
                duration: DURATION_MS * 1000,
                ..Recording::default()
            };
            let mut events = Vec::from_iter(events);
            events.sort_by_key(|event| event.0);
            (events.iter()).for_each(|(time, event)| recording.events.push_event(*time, event));
            TracedNode {
                node_id: get_node_id(node),
                name: format!("node{node}"),
                host: format!("host{node}"),
                recording: Some(recording),
            }
        };
        RunTrace {
            nonce: QUERY_IDS.nonce,
            has_injected_links: false,
            nodes: self.events.iter().enumerate().map(create_node).collect(),
        }
    }

    fn create_table(&self, sample_period: u32) -> TimeTable {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/smoke.toml");
        let overrides = [
            "warmup_s=0",
            "duration_s=50",
            "events=[]",
            "consortium.members=2",
            "scoring.sigma=0",
        ];
        let mut workload = load_workload(&path, &overrides.map(String::from)).unwrap();
        workload.trace.sample_period = sample_period;
        let rules = Rules {
            cohorts: Vec::new(),
            min_responders: 2,
            aggregator_count: 3,
            policy: Policy::default(),
            scorers: Vec::new(),
            reference_unix_day: 0,
            key_holders: Vec::new(),
            has_fresh_lane: false,
            imported_reports: Vec::new(),
        };
        let context = RunContext {
            run_index: 0,
            query_ids: QUERY_IDS,
            rules,
            workload,
        };
        TimeTable::new(&self.create_trace(), &context, &self.load)
    }
}

fn create_incomplete_verdict() -> Outcome {
    Outcome::Verdict {
        verdict: Verdict::Clear,
        counts: MemberCounts::new(2, 2, 2, 3),
        identifier_count: 1,
        sums: Box::default(),
    }
}

#[test]
fn every_hop_is_measured_across_clocks_that_differ_and_drift() {
    let mut scenario = Scenario::new();
    let query = scenario.add_record(142, create_incomplete_verdict());
    scenario.add_steps(query, PROMPT_STEPS, 140, None);
    scenario.add_event(GATEWAY, START_MS, Event::JoinedRequest(query, 3));
    // The second reply and the second share complete their quorums.
    for (mark, nodes, times_ms) in [
        (Mark::Evaluate(3), [GATEWAY, COORDINATOR], [4, 14]),
        (Mark::Evaluated(3), [COORDINATOR, GATEWAY], [14, 24]),
        (Mark::Evaluate(3), [GATEWAY, ACCEPTOR], [4, 15]),
        (Mark::Evaluated(3), [ACCEPTOR, GATEWAY], [17, 29]),
        (Mark::Evaluate(3), [GATEWAY, 2], [4, 50]),
        (Mark::Evaluated(3), [2, GATEWAY], [50, 60]),
        (Mark::Submit(query), [GATEWAY, COORDINATOR], [30, 43]),
        (Mark::Batch(7), [COORDINATOR, GATEWAY], [50, 60]),
        (Mark::Reply(7, None), [GATEWAY, COORDINATOR], [60, 70]),
        (Mark::Batch(7), [COORDINATOR, RESPONDER], [53, 67]),
        (Mark::Reply(7, None), [RESPONDER, COORDINATOR], [76, 91]),
        (Mark::Accept(query), [COORDINATOR, COORDINATOR], [96, 96]),
        (Mark::Shares(query), [COORDINATOR, GATEWAY], [99, 109]),
        (Mark::Shares(query), [COORDINATOR, GATEWAY], [100, 110]),
        (Mark::Accept(query), [COORDINATOR, ACCEPTOR], [96, 112]),
        (Mark::Shares(query), [ACCEPTOR, GATEWAY], [123, 140]),
    ] {
        scenario.add_message(mark, nodes, times_ms.map(|time_ms| START_MS + time_ms));
    }
    let table = scenario.create_table(1);
    let expected_ms = [
        &[142, 2, 0][..],
        &[30, 4, 10, 1, 2, 10, 2, 1],
        &[65, 0, 10, 3, 7, 41, 3, 10, 4, 9, 10, 5, 4],
        &[45, 1, 10, 6, 11, 10, 7],
        &[20, 100, 0, 0, 0, 0],
    ];
    assert_eq!(table.segments.len(), expected_ms.concat().len());
    for (row, expected_ms) in table.segments.iter().zip(expected_ms.concat()) {
        let error_ms = row.means[0].unwrap() - f64::from(expected_ms);
        assert!(error_ms.abs() < 0.6, "{row:?}, expected {expected_ms}");
    }
    let limit_ms = table.segments[0].limit.unwrap();
    assert!(
        (limit_ms - (7.0 * LINK_MS as f64 + 3.0)).abs() < 3.0,
        "{limit_ms}"
    );
    let [cause] = &table.incomplete_causes[..] else {
        panic!("{:?}", table.incomplete_causes);
    };
    assert_eq!(
        cause.cause,
        "member is late at several nodes; its holders have not answered"
    );
    assert_eq!(cause.members, [("m09".to_owned(), 100.0)]);
    assert!(table.to_string().contains("| opening "));
}

#[test]
fn each_lost_query_has_its_last_step_although_none_is_sampled() {
    let change_steps = |change: fn(&mut Steps)| {
        let mut steps = PROMPT_STEPS;
        change(&mut steps);
        steps
    };
    let (collection, opening) = (Some(Stage::Collection), Some(Stage::Opening));
    let cases = [
        (
            change_steps(|steps| (steps.tokens, steps.submitted) = (None, None)),
            Some(Stage::Evaluation),
            "waited for OPRF servers",
        ),
        (
            change_steps(|steps| steps.submitted = None),
            collection,
            "submission did not reach its coordinator",
        ),
        (
            change_steps(|steps| (steps.submitted, steps.batched) = (Some(160), 161)),
            collection,
            "submission arrived after its cut-off",
        ),
        (
            change_steps(|steps| (steps.closed, steps.proposed) = (None, None)),
            collection,
            "never left its batch",
        ),
        (
            change_steps(|steps| steps.batched = 160),
            collection,
            "batch was built after the cut-off",
        ),
        (
            change_steps(|steps| steps.quorum = None),
            collection,
            "batch waited for k members",
        ),
        (
            change_steps(|steps| steps.quorum = Some(170)),
            collection,
            "batch waited for k members",
        ),
        (
            change_steps(|steps| (steps.has_sums, steps.proposed) = (false, None)),
            collection,
            "batch had k members, but too few in whole cohorts",
        ),
        (
            change_steps(|steps| steps.closed = Some(170)),
            collection,
            "batch had k members, but closed late",
        ),
        (
            change_steps(|steps| steps.proposed = None),
            collection,
            "waited for promises, and was never proposed",
        ),
        (
            change_steps(|steps| steps.proposed = Some(170)),
            collection,
            "waited for promises",
        ),
        (
            PROMPT_STEPS,
            collection,
            "proposed in time; no share arrived in time",
        ),
        (
            PROMPT_STEPS,
            opening,
            "proposed in time; fewer than t shares arrived in time",
        ),
    ];
    let create_refusal = |cause| Outcome::Refusal {
        is_final: false,
        cause,
    };
    let mut scenario = Scenario::new();
    for (steps, stage, _) in cases {
        let query = scenario.add_record(190, create_refusal(RefusalCause::QuorumUnreachable));
        scenario.add_steps(query, steps, 189, stage);
    }
    let query = scenario.add_record(1, create_refusal(RefusalCause::Overloaded));
    scenario.add_event(GATEWAY, START_MS, Event::Shed(query));
    scenario.add_record(201, create_incomplete_verdict());
    scenario.add_record(200, create_incomplete_verdict());

    let table = scenario.create_table(u32::MAX);
    let steps = Vec::from_iter(table.lost_queries.iter().map(|loss| loss.last_step));
    let expected = [
        &cases.map(|case| case.2)[..],
        &[
            "refused by admission",
            "verdict left its gateway, but arrived late",
        ],
    ];
    assert_eq!(steps, expected.concat());
    let loss = &table.lost_queries[10];
    assert_eq!(
        (loss.gateway.as_str(), loss.coordinator.as_deref()),
        ("node3", Some("node0"))
    );
    assert_eq!(
        loss.step_times_ms,
        [30.0, -107.0, -100.0, -80.0, -55.0, 20.0].map(Some)
    );
    assert_eq!(
        (table.last_steps[0].last_step, table.last_steps[0].queries),
        ("batch waited for k members", 2)
    );
}

#[test]
fn a_successors_steps_count_from_the_cut_off_at_the_first_coordinator() {
    let mut scenario = Scenario::new();
    let outcome = Outcome::Refusal {
        is_final: false,
        cause: RefusalCause::QuorumUnreachable,
    };
    let query = scenario.add_record(190, outcome);
    let steps = Steps {
        closed: None,
        proposed: None,
        ..PROMPT_STEPS
    };
    scenario.add_steps(query, steps, 189, Some(Stage::Collection));
    scenario.add_event(
        ACCEPTOR,
        START_MS + CUT_OFF_MS + 25,
        Event::Proposed(vec![query]),
    );
    let loss = &scenario.create_table(u32::MAX).lost_queries[0];
    assert_eq!(
        loss.last_step,
        "taken over by a successor, and proposed too late"
    );
    assert_eq!(loss.coordinator.as_deref(), Some("node1"));
    assert!(
        (loss.step_times_ms[5].unwrap() - 25.0).abs() < 0.6,
        "{loss:?}"
    );
}

#[test]
fn a_trace_file_is_read_only_whole_and_for_its_own_run() {
    let (trace, directory) = (Scenario::new().create_trace(), tempfile::tempdir().unwrap());
    let path = directory.path().join("run.trace");
    trace.write_file(&path).unwrap();
    assert_eq!(RunTrace::read_file(&path, QUERY_IDS).unwrap(), trace);
    let read_error = |query_ids| {
        RunTrace::read_file(&path, query_ids)
            .unwrap_err()
            .to_string()
    };
    assert!(
        read_error(QueryIds {
            nonce: 6,
            ..QUERY_IDS
        })
        .contains("another run")
    );
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    assert!(read_error(QUERY_IDS).contains("not a whole trace file"));
}
