//! What each party observed, reconstructed from the nodes' captured frames.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use nilhaven_client::NodeClient;
use nilhaven_cluster::{ClusterFile, NodeInfo};
use nilhaven_crypto::oprf::Element;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::message::{
    AggregatorMessage, Batch, BatchReply, BatchRequest, MemberMessage, Message, Submit,
    WIRE_PROTOCOL,
};
use nilhaven_transport::Organization;
use nilhaven_transport::capture::{CapturedFrame, Direction, read_capture};
use uuid::Uuid;

fn read_frames(node: &NodeInfo, direction: Direction) -> anyhow::Result<Vec<CapturedFrame>> {
    let path = node.capture_file.as_ref().context("frame capture is off")?;
    let mut frames =
        read_capture(path).with_context(|| format!("cannot read {}", path.display()))?;
    frames.retain(|frame| frame.direction == direction);
    Ok(frames)
}

/// Returns the query protocol messages that `node` sent or received, each with the peer.
fn read_messages(node: &NodeInfo, direction: Direction) -> anyhow::Result<Vec<(NodeId, Message)>> {
    let decode_frame = |frame: CapturedFrame| {
        let (sender, receiver) = match direction {
            Direction::Sent => (node.node_id, frame.peer),
            Direction::Received => (frame.peer, node.node_id),
        };
        let messages = Message::decode_frame(sender, receiver, &frame.payload);
        Vec::from_iter(messages.map(|message| Ok((frame.peer, message?))))
    };
    let frames = read_frames(node, direction)?.into_iter();
    frames
        .filter(|frame| frame.protocol == WIRE_PROTOCOL)
        .flat_map(decode_frame)
        .collect()
}

fn get_organization_name(file: &ClusterFile, node_id: NodeId) -> &str {
    match node_id {
        NodeId::Member { member, .. } => &file.members[usize::from(member.0)].id,
        NodeId::Aggregator { aggregator, .. } => {
            &file.aggregators[usize::from(aggregator)].node.name
        }
    }
}

/// Returns the one of `nodes` that submitted the query. A slow node passes its queries to a sibling.
fn find_gateway(nodes: &[NodeInfo], query_id: Uuid) -> anyhow::Result<&NodeInfo> {
    let is_submission = |(_, message): &(NodeId, Message)| match message {
        Message::Member(MemberMessage::Submit(submit)) => submit.query_id.0 == *query_id.as_bytes(),
        _ => false,
    };
    for node in nodes {
        if (read_messages(node, Direction::Sent)?.iter()).any(is_submission) {
            return Ok(node);
        }
    }
    anyhow::bail!("no captured frame submits query {query_id}")
}

/// Prints the view of the aggregators, a responder and the querier for one answered query.
pub async fn print_views(
    file: &ClusterFile,
    querier_nodes: &[NodeInfo],
    query_id: Uuid,
) -> anyhow::Result<()> {
    let gateway = find_gateway(querier_nodes, query_id)?;
    println!("   Aggregators see who asks, but only random-looking values:");
    print_blinded_identifier(file, gateway)?;

    let mut found = None;
    for (peer, message) in read_messages(gateway, Direction::Sent)? {
        if let Message::Member(MemberMessage::Submit(submit)) = message
            && Uuid::from_bytes(submit.query_id.0) == query_id
            && found.is_none()
        {
            found = find_batch(file, peer, &submit)?
                .map(|(responder, batch)| (peer, submit, responder, batch));
        }
    }
    let (coordinator, submit, responder, batch) =
        found.context("no captured batch holds the query")?;
    let coordinator = file.find_node(get_organization_name(file, coordinator))?;
    let messages = read_messages(coordinator, Direction::Received)?;
    let (name, sealed_token) = (&coordinator.name, submit.sealed_tokens[0]);
    println!(
        "     {name} coordinated, and got the sealed token {}",
        hex::encode(sealed_token.0)
    );

    let position = batch
        .sealed_tokens
        .iter()
        .position(|token| *token == sealed_token)
        .context("the batch lacks the token")?;
    let mut masked_scores = BTreeMap::new();
    for (sender, message) in &messages {
        if let Message::Member(MemberMessage::BatchReply {
            batch_id,
            reply: BatchReply::Scores(scores),
        }) = message
            && *batch_id == batch.batch_id
        {
            masked_scores.insert(
                get_organization_name(file, *sender),
                scores.values[position].tally.value(),
            );
        }
    }
    println!("     {name} got these masked scores; three hide a flag and three hide a zero:");
    let cells: Vec<_> = masked_scores
        .iter()
        .map(|(member, value)| format!("{member} {value:>10}"))
        .collect();
    cells
        .chunks(3)
        .for_each(|row| println!("       {}", row.join("    ")));
    print_decision(file, query_id).await?;

    println!(
        "   Responder {} got {} sealed token from {name}, with no querier and no query ID. It can\n     \
         match the token against its own reports, and never learns the verdict.",
        get_organization_name(file, responder),
        batch.sealed_tokens.len()
    );
    print_querier_view(file, gateway, query_id)
}

/// Prints the last blinded identifier that `gateway` sent. An identifier goes to a majority of the
/// aggregators, which distinguishes it from a check of one aggregator's key share.
fn print_blinded_identifier(file: &ClusterFile, gateway: &NodeInfo) -> anyhow::Result<()> {
    let mut recipients = BTreeMap::<Element, Vec<&str>>::new();
    let mut latest = None;
    for (peer, message) in read_messages(gateway, Direction::Sent)? {
        if let Message::Member(MemberMessage::Evaluate(request)) = message {
            let names = recipients.entry(request.elements[0]).or_default();
            names.push(get_organization_name(file, peer));
            if names.len() > file.aggregators.len() / 2 {
                latest = Some(request.elements[0]);
            }
        }
    }
    let element = latest.context("no blinded identifier was captured")?;
    println!(
        "     {} got the blinded identifier {}...",
        recipients[&element].join(" and "),
        hex::encode(&element[0][..16])
    );
    Ok(())
}

/// Returns a reporting member's node that got a batch with the token of `submit`, and that batch.
fn find_batch(
    file: &ClusterFile,
    coordinator: NodeId,
    submit: &Submit,
) -> anyhow::Result<Option<(NodeId, Batch)>> {
    let (reporter_index, ..) = super::REPORTS[0];
    for node in &file.members[reporter_index].nodes {
        for (sender, message) in read_messages(node, Direction::Received)? {
            if let Message::Aggregator(AggregatorMessage::Batch(BatchRequest { batch, .. })) =
                message
                && sender == coordinator
                && batch.sealed_tokens.contains(&submit.sealed_tokens[0])
            {
                return Ok(Some((node.node_id, Batch::clone(&batch))));
            }
        }
    }
    Ok(None)
}

async fn print_decision(file: &ClusterFile, query_id: Uuid) -> anyhow::Result<()> {
    let (seconds, nanoseconds) = query_id
        .get_timestamp()
        .context("the query ID has no timestamp")?
        .to_unix();
    let timestamp_ms = seconds * 1000 + u64::from(nanoseconds) / 1_000_000;
    for aggregator in &file.aggregators {
        let client = NodeClient::new(&aggregator.node.url, &aggregator.api_token)?;
        let decisions = client.get_decisions(timestamp_ms, timestamp_ms + 1).await?;
        if let Some(decision) = decisions
            .iter()
            .find(|decision| decision.queries.iter().any(|(_, id)| *id == query_id))
        {
            let names: Vec<_> = decision
                .answered
                .iter()
                .map(|&id| file.members[usize::from(id)].id.as_str())
                .collect();
            println!(
                "     {} logged that {} answered, and no verdict.",
                aggregator.node.name,
                names.join(" ")
            );
            return Ok(());
        }
    }
    anyhow::bail!("no aggregator lists query {query_id}")
}

fn print_querier_view(
    file: &ClusterFile,
    gateway: &NodeInfo,
    query_id: Uuid,
) -> anyhow::Result<()> {
    let mut shares = BTreeMap::new();
    for (sender, message) in read_messages(gateway, Direction::Received)? {
        if let Message::Aggregator(AggregatorMessage::Shares(entry)) = message
            && Uuid::from_bytes(entry.query_id.0) == query_id
            && let Some(share) = entry.shares.first().map(|share| share.tally)
        {
            shares.insert(get_organization_name(file, sender), share.value());
        }
    }
    let cells: Vec<_> = shares
        .iter()
        .map(|(name, value)| format!("{name} {value:>10}"))
        .collect();
    println!(
        "   Querier {} got shares of the sum. Any two give the totals, but not who flagged:\n       {}",
        get_organization_name(file, gateway.node_id),
        cells.join("    ")
    );
    Ok(())
}

/// Counts the frames that contain `plaintext`, and fails if one crossed between organizations.
pub fn print_plaintext_search(file: &ClusterFile, plaintext: &str) -> anyhow::Result<()> {
    let (mut internal_matches, mut external_matches) = (Vec::new(), Vec::new());
    for node in file.iter_nodes() {
        for frame in read_frames(node, Direction::Received)? {
            let is_internal = Organization::from(frame.peer) == node.node_id.into();
            let matches = if is_internal {
                &mut internal_matches
            } else {
                &mut external_matches
            };
            matches.push(
                frame
                    .payload
                    .windows(plaintext.len())
                    .any(|window| window == plaintext.as_bytes()),
            );
        }
    }
    for (scope, matches) in [
        ("Between a member's own replicas", &internal_matches),
        ("Between organizations", &external_matches),
    ] {
        let match_count = matches.iter().filter(|&&is_match| is_match).count();
        println!("   {scope}: in {match_count} of {} frames", matches.len());
    }
    ensure!(
        !external_matches.contains(&true),
        "a plaintext identifier left its member"
    );
    Ok(())
}
