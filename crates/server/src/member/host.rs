//! Passes a member node's inputs to its steps, and handles their events.

use std::sync::Arc;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::member::{MemberEvent, MemberNode};
use nilhaven_protocol::time::Now;
use nilhaven_standby::Holdings;
use tokio::sync::watch;

use super::node::{Node, get_exclusion_counter};
use super::query_queue::QueryTable;
use crate::budget_metrics::record_budget_use;
use crate::clock::read_monotonic;
use crate::driver::Host;
use crate::query_metrics::{GatewayMetrics, record_dropped_work};

pub struct MemberHost {
    node: Arc<Node>,
    /// A change wakes no thread.
    holdings: watch::Receiver<Holdings>,
    queries: QueryTable,
    metrics: GatewayMetrics,
}

impl MemberHost {
    pub fn new(node: Arc<Node>) -> Self {
        let mut holdings = node.standby.holdings.clone();
        holdings.mark_changed();
        Self {
            node,
            holdings,
            queries: QueryTable::default(),
            metrics: GatewayMetrics::register(),
        }
    }
}

impl Host<MemberNode> for MemberHost {
    fn pass_inputs(&mut self, state: &mut MemberNode, now: Now) {
        if self.holdings.has_changed().unwrap_or(false) {
            state.set_holdings(self.holdings.borrow_and_update().clone());
        }
        self.queries.start_queries(&self.node.queries, state, now);
        if self.queries.has_backlog() {
            self.node.driver.request_step();
        }
    }

    fn finish_step(&mut self) {
        self.queries.finish_step();
    }

    fn handle_event(&mut self, event: MemberEvent) {
        let node = &self.node;
        match event {
            MemberEvent::QueryFinished(ticket, outcome) => {
                self.queries.finish_query(ticket, outcome)
            }
            MemberEvent::QueryTraced(trace) => {
                self.metrics.record_trace(&trace);
                nilhaven_protocol::hop_trace::record_finished_query(&trace);
                node.faults.record_trace(&trace);
                node.queries.log.record_trace(trace);
            }
            MemberEvent::TokenizationFinished(ticket, tokens) => {
                node.tokenizations.complete_ticket(ticket, tokens)
            }
            MemberEvent::BatchDeclined(coordinator, cause) => {
                node.declines
                    .lock()
                    .record_decline(coordinator, cause, read_monotonic())
            }
            MemberEvent::Fence(event) => node.handle_fence_event(event),
            MemberEvent::WorkDropped(work) => record_dropped_work(work),
            MemberEvent::LogRecordChanged => node.log_record_change.notify_one(),
            MemberEvent::ValuesLost(committee) => tracing::error!(
                committee,
                "most aggregators have started with empty or old disks, so earlier query IDs keep only the answers that remain"
            ),
            MemberEvent::LogUnverified(committee) => tracing::warn!(
                committee,
                "this node cannot verify the aggregators' restart, so its earlier query IDs get no new answers"
            ),
            MemberEvent::ServerExcluded(server) => {
                tracing::error!(server = %NodeId::from(server), "excluding an OPRF server with a wrong key share");
                let versions = node.manifests.get_versions();
                let aggregators = &versions.get_newest().manifest.aggregators;
                get_exclusion_counter(&aggregators[usize::from(server.aggregator)].name)
                    .increment(1);
            }
            MemberEvent::BudgetUseChanged(server, percents) => {
                record_budget_use(("server", NodeId::from(server).to_string()), percents)
            }
            MemberEvent::Manifest(event) => {
                node.manifests.handle_event(&node.driver.network, event)
            }
        }
    }
}
