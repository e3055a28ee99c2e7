//! `nilhaven demo`: a narrated run of a small real cluster.

mod views;

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use nilhaven_client::api::{
    Category, Identifier, IdentifierType, QueryRequest, QueryResponse, ReportRequest,
    VerdictResponse,
};
use nilhaven_client::{Client, ClientConfig, NodeClient, create_query_id};
use nilhaven_cluster::{ClusterFile, ClusterSpec, LocalCluster};
use tokio::signal::unix::{SignalKind, signal};

const MEMBER_COUNT: u16 = 6;
const MIN_RESPONDERS: u16 = 4;
const QUERIER: usize = 0;
const READY_TIMEOUT: Duration = Duration::from_secs(45);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);

const MULE_IBAN: &str = "GB82WEST12345698765432";
/// The account number that all spellings of the mule's account contain.
const MULE_ACCOUNT_NUMBER: &str = "98765432";
const UNREPORTED_IBAN: &str = "DE89370400440532013000";
/// Each reporting member's index, and how it spells the mule's account.
const REPORTS: [(usize, IdentifierType, &str); 3] = [
    (1, IdentifierType::Iban, "GB82 WEST 1234 5698 7654 32"),
    (2, IdentifierType::UkAccount, "12-34-56 98765432"),
    (3, IdentifierType::Iban, "gb82west12345698765432"),
];

pub fn run_demo() -> anyhow::Result<()> {
    let start = Instant::now();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let directory = tempfile::Builder::new()
            .prefix("nilhaven-demo-")
            .tempdir()?;
        let cluster = start_cluster(ClusterSpec::new(&directory, std::env::current_exe()?))?;
        tokio::select! {
            result = run_steps(&cluster) => result,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    })?;
    println!(
        "\nStopped all nodes and deleted their files. The demo took {:.1?}.\n\
         For a cluster that keeps running: nilhaven cluster up --dir /tmp/nilhaven --members 6",
        start.elapsed()
    );
    Ok(())
}

fn start_cluster(defaults: ClusterSpec) -> anyhow::Result<LocalCluster> {
    let mut spec = ClusterSpec {
        members: MEMBER_COUNT,
        nodes_per_member: 3,
        aggregators: 3,
        min_responders: MIN_RESPONDERS,
        capture_frames: true,
        ..defaults
    };
    spec.link_delays.rtt_ms = [10.0, 20.0];
    println!(
        "Nilhaven tells a bank whether other banks have flagged an account, and no bank\n\
         learns who asked or who flagged it.\n\n\
         1. Start a consortium\n   \
         {MEMBER_COUNT} members (m00 to m05) with {} nodes each, and {} aggregators. Every node is a process,\n   \
         with mutual TLS and 10 to 20 ms of simulated round-trip time between organizations.\n   \
         A verdict needs answers from at least {MIN_RESPONDERS} members.",
        spec.nodes_per_member, spec.aggregators
    );
    let start = Instant::now();
    let cluster = nilhaven_cluster::prepare(&spec)?.start()?;
    cluster.wait_until_ready(READY_TIMEOUT)?;
    let node_count = cluster.get_file().iter_nodes().count();
    println!(
        "   Generated the keys and started {node_count} processes in {:.1?}.",
        start.elapsed()
    );
    Ok(cluster)
}

async fn run_steps(cluster: &LocalCluster) -> anyhow::Result<()> {
    let file = cluster.get_file();
    report_mule(&file).await?;
    let querier = &file.members[QUERIER];
    let gateway = NodeClient::new(&querier.nodes[0].url, &querier.api_token)?;

    println!("\n3. {} asks about two payees", querier.id);
    let is_complete = |verdict: &VerdictResponse| verdict.responders == MEMBER_COUNT;
    query_until(&gateway, UNREPORTED_IBAN, |response| {
        get_verdict(response).is_some_and(is_complete)
    })
    .await?;
    let (request, response) = query_until(&gateway, MULE_IBAN, |response| {
        get_verdict(response).is_some_and(|verdict| {
            is_complete(verdict)
                && verdict.identifiers[0]
                    .get_result()
                    .map_or(0, |result| result.flagged_by) as usize
                    == REPORTS.len()
        })
    })
    .await?;

    println!("\n4. What each party saw of the second query, from the captured, decrypted frames");
    views::print_views(
        &file,
        &file.members[QUERIER].nodes[0],
        response.get_query_id(),
    )
    .await?;

    println!("\n5. Kill aggregator a0 and all nodes of m05");
    println!(
        "   m04 is left out with m05, so that subtracting two sums cannot isolate one member."
    );
    cluster.kill_node("a0")?;
    kill_member(cluster, 5)?;
    query_until(&gateway, MULE_IBAN, |response| {
        get_verdict(response).is_some()
    })
    .await?;

    println!("\n6. Kill all nodes of m03 too");
    println!("   Fewer than {MIN_RESPONDERS} members count now, so no sum is opened.");
    kill_member(cluster, 3)?;
    query_until(&gateway, MULE_IBAN, |response| {
        response.is_final() && get_verdict(response).is_none()
    })
    .await?;

    println!(
        "\n7. Retry the query ID of step 3 at another node of {}",
        querier.id
    );
    let other_nodes = querier.nodes[1..].iter().map(|node| node.url.clone());
    let retried = Client::new(ClientConfig::new(other_nodes, &querier.api_token))?
        .query(&request)
        .await?;
    println!("   {}", describe_response(&retried));
    ensure!(
        retried == response,
        "the retry did not return the first answer"
    );
    println!("   This is the stored answer: a query ID is opened only once.");

    println!("\n8. Search every decrypted frame for the account number {MULE_ACCOUNT_NUMBER}");
    views::print_plaintext_search(&file, MULE_ACCOUNT_NUMBER)
}

async fn report_mule(file: &ClusterFile) -> anyhow::Result<()> {
    println!("\n2. Three members report one mule account, each in its own spelling");
    for (member_index, identifier_type, value) in REPORTS {
        let member = &file.members[member_index];
        let urls = member.nodes.iter().map(|node| node.url.clone());
        let report = ReportRequest {
            report_id: "case-1".into(),
            identifiers: vec![Identifier::new(identifier_type, value)],
            category: Category::MuleAccount,
            confirmed_at: jiff::Timestamp::now(),
            amount_minor: Some(480_000),
            currency: Some("GBP".into()),
            expires_at: None,
        };
        Client::new(ClientConfig::new(urls, &member.api_token))?
            .save_report(&report)
            .await?;
        println!(
            "   {} saved {:<10} {value}",
            member.id,
            identifier_type.as_str()
        );
    }
    Ok(())
}

fn kill_member(cluster: &LocalCluster, member_index: usize) -> anyhow::Result<()> {
    let nodes = &cluster.get_prepared().file.members[member_index].nodes;
    Ok(nodes
        .iter()
        .try_for_each(|node| cluster.kill_node(&node.name))?)
}

/// Queries `iban` under new IDs until `is_expected` holds, and prints that answer and how many
/// preceded it. A report may take seconds to become visible, and a busy machine makes members late.
async fn query_until(
    gateway: &NodeClient,
    iban: &str,
    is_expected: impl Fn(&QueryResponse) -> bool,
) -> anyhow::Result<(QueryRequest, QueryResponse)> {
    let deadline = Instant::now() + ANSWER_TIMEOUT;
    let mut attempt = 1;
    loop {
        let request = QueryRequest {
            query_id: Some(create_query_id()),
            identifiers: vec![Identifier::new(IdentifierType::Iban, iban)],
            ..QueryRequest::default()
        };
        let start = Instant::now();
        let response = gateway.query(&request).await.context("the query failed")?;
        let (description, latency_ms) = (describe_response(&response), start.elapsed().as_millis());
        if is_expected(&response) {
            let attempt_note = if attempt > 1 {
                format!(", attempt {attempt}")
            } else {
                String::new()
            };
            println!("   {iban}: {description} ({latency_ms} ms{attempt_note})");
            return Ok((request, response));
        }
        ensure!(
            Instant::now() < deadline,
            "unexpected answer after {attempt} attempts: {description}"
        );
        attempt += 1;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

fn get_verdict(response: &QueryResponse) -> Option<&VerdictResponse> {
    match response {
        QueryResponse::Verdict(verdict) => Some(verdict),
        QueryResponse::NotEnoughMembers(_) => None,
    }
}

fn describe_response(response: &QueryResponse) -> String {
    match response {
        QueryResponse::Verdict(verdict) => {
            let result = verdict.identifiers[0]
                .get_result()
                .expect("the query has no skip_invalid");
            format!(
                "{}, flagged by {} of {} responders, score sum {}",
                serde_json::json!(verdict.verdict)
                    .as_str()
                    .unwrap_or_default(),
                result.flagged_by,
                verdict.responders,
                result.score_sum
            )
        }
        QueryResponse::NotEnoughMembers(refusal) => {
            format!("refused, not_enough_members: {}", refusal.cause.as_str())
        }
    }
}
