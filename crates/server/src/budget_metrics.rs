//! The metric of OPRF budget use, which both node types export.

use nilhaven_protocol::message::BudgetPercents;

/// `peer_label` names the member on an aggregator node, and the aggregator node on a member node.
pub(crate) fn record_budget_use(peer_label: (&'static str, String), percents: BudgetPercents) {
    for (budget, percent) in [("daily", percents.daily), ("import", percents.import)] {
        let labels = [peer_label.clone(), ("budget", budget.to_owned())];
        metrics::gauge!("nilhaven_oprf_budget_used_ratio", &labels).set(f64::from(percent) / 100.0);
    }
}
