//! `nilhaven demo`: a narrated run of a small real cluster.

mod views;

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use nilhaven_client::api::{
    Category, Coverage, Identifier, IdentifierType, QueryRequest, QueryResponse, ReportRequest,
    VerdictResponse,
};
use nilhaven_client::{Client, ClientConfig, NodeClient, create_query_id};
use nilhaven_cluster::{ClusterFile, ClusterSpec, LocalCluster};
use tokio::signal::unix::{SignalKind, signal};

const MEMBER_COUNT: u16 = 6;
const MIN_RESPONDERS: u16 = 4;
const QUERIER: usize = 0;
/// The reporting member whose nodes are all killed.
const ABSENT_REPORTER: usize = REPORTS[2].0;
/// The querier is a holder, and its answer counts only if another holder of its kind confirms it.
const MIN_HOLDERS_PER_KIND: u8 = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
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
    let are_all_live = |verdict: &VerdictResponse| verdict.responders == MEMBER_COUNT;
    query_until(&gateway, UNREPORTED_IBAN, |response| {
        get_verdict(response).is_some_and(are_all_live)
    })
    .await?;
    let (request, response) = query_until(&gateway, MULE_IBAN, |response| {
        get_verdict(response).is_some_and(|verdict| {
            are_all_live(verdict)
                && verdict.identifiers[0]
                    .get_result()
                    .map_or(0, |result| result.flagged_by) as usize
                    == REPORTS.len()
        })
    })
    .await?;

    println!("\n4. What each party saw of the second query, from the captured, decrypted frames");
    views::print_views(&file, &querier.nodes, response.get_query_id()).await?;

    let first_sums = get_verdict(&response).map(|verdict| &verdict.identifiers);
    let has_same_sums = |response: &QueryResponse| {
        let complete = get_verdict(response).filter(|verdict| verdict.is_complete);
        complete.map(|verdict| &verdict.identifiers) == first_sums
    };
    let reporter = &file.members[ABSENT_REPORTER];
    println!(
        "\n5. Kill all nodes of {}, one of the three that reported the account",
        reporter.id
    );
    let coverage = wait_until_covered(&NodeClient::new(
        &reporter.nodes[0].url,
        &reporter.api_token,
    )?)
    .await?;
    println!(
        "   {} is covered: {} members hold its encrypted tables and {} hold the keys. Either alone is\n   \
         random data. Together they answer for it, so its flag still counts.",
        reporter.id, coverage.table_holders, coverage.key_holders
    );
    kill_member(cluster, ABSENT_REPORTER)?;
    query_until(&gateway, MULE_IBAN, has_same_sums).await?;

    println!("\n6. Kill aggregator a0 too");
    cluster.kill_node("a0")?;
    query_until(&gateway, MULE_IBAN, has_same_sums).await?;

    println!("\n7. Kill all nodes of m04 and m05 too");
    println!("   Fewer than {MIN_RESPONDERS} members are live now, so no sum is opened.");
    kill_member(cluster, 4)?;
    kill_member(cluster, 5)?;
    query_until(&gateway, MULE_IBAN, |response| {
        response.is_final() && get_verdict(response).is_none()
    })
    .await?;

    println!(
        "\n8. Retry the query ID of step 3 at another node of {}",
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

    println!("\n9. Search every decrypted frame for the account number {MULE_ACCOUNT_NUMBER}");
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
            level: None,
            revision: 1,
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

async fn wait_until_covered(node: &NodeClient) -> anyhow::Result<Coverage> {
    let deadline = Instant::now() + READY_TIMEOUT;
    loop {
        let status = node.get_status().await?.node;
        let coverage = status.coverage.context("the status has no coverage")?;
        if coverage.table_holders.min(coverage.key_holders) >= MIN_HOLDERS_PER_KIND {
            return Ok(coverage);
        }
        ensure!(
            Instant::now() < deadline,
            "{} reports {coverage:?} after {READY_TIMEOUT:?}",
            status.name
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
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
        tokio::time::sleep(POLL_INTERVAL).await;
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
                "{}{}, flagged by {}, score sum {}; {} of {} members counted, {} live",
                serde_json::json!(verdict.verdict)
                    .as_str()
                    .unwrap_or_default(),
                if verdict.is_complete {
                    ""
                } else {
                    " (incomplete)"
                },
                result.flagged_by,
                result.score_sum,
                verdict.members_counted,
                verdict.member_count,
                verdict.responders
            )
        }
        QueryResponse::NotEnoughMembers(refusal) => {
            format!("refused, not_enough_members: {}", refusal.cause.as_str())
        }
    }
}
