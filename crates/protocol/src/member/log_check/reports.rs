//! Makes a gateway wait, after a restart, for the losses that other member nodes find in it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::log_history::RestartId;
use crate::message::LogStatus;
use crate::time::{Micros, SECOND};

/// The age of a run from which gateways no longer wait for the loss reports of member nodes that may be down.
const LOSS_REPORT_TIMEOUT: Micros = 2 * SECOND;

/// The wait of one member node for the reports about one committee.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ReportWait {
    /// Whether each acceptor may still relay a loss that precedes its run. Its shares do not count meanwhile.
    #[serde(skip)]
    is_awaited: BTreeMap<u8, bool>,
    /// Until k members have checked the newest restart: the aggregators whose runs follow it. It has no timeout.
    relays: Option<BTreeSet<u8>>,
    /// The aggregators whose admitted runs k members have checked.
    #[serde(skip)]
    checked_runs: BTreeSet<u8>,
    /// Whether `checked_runs` is a majority. It then serves without the `relays`, which may be one stopped aggregator.
    #[serde(skip)]
    has_checked_majority: bool,
}

impl ReportWait {
    /// Takes the `status` of `aggregator`. `anchor` is the last settled restart, and `is_new_anchor` is set if
    /// `status` has introduced it.
    pub fn observe_status(
        &mut self,
        aggregator: u8,
        status: &LogStatus,
        anchor: Option<RestartId>,
        is_new_anchor: bool,
    ) {
        // Without a new restart, earlier reports suffice, so a rolling restart never waits.
        let may_lack_reports = is_new_anchor
            || !self.is_awaited.contains_key(&aggregator)
            || self.is_awaited.values().any(|&is_awaited| is_awaited);
        let is_awaited =
            may_lack_reports && !status.has_all_reports && status.run_age < LOSS_REPORT_TIMEOUT;
        self.is_awaited.insert(aggregator, is_awaited);

        if is_new_anchor {
            self.relays = Some(BTreeSet::new());
        }
        if let Some(relays) = &mut self.relays {
            let mut restarts = (status.history.iter()).flat_map(|history| history.list_restarts());
            if restarts.any(|restart| Some(restart.id) == anchor) {
                relays.insert(aggregator);
            }
            if status.has_min_reports && relays.contains(&aggregator) {
                self.relays = None;
            }
        }
    }

    /// Takes the `status` of the admitted run of `aggregator`.
    pub fn observe_admitted_run(
        &mut self,
        aggregator: u8,
        status: &LogStatus,
        aggregator_count: usize,
    ) {
        if status.has_min_reports {
            self.checked_runs.insert(aggregator);
        } else {
            self.checked_runs.remove(&aggregator);
        }
        self.has_checked_majority = 2 * self.checked_runs.len() > aggregator_count;
    }

    /// Forgets the runs that an earlier process has heard.
    pub fn clear_runs(&mut self) {
        self.is_awaited.clear();
        self.checked_runs.clear();
        self.has_checked_majority = false;
    }

    /// Returns how many acceptors this process has heard after their recovery.
    pub fn count_runs(&self) -> usize {
        self.is_awaited.len()
    }

    pub fn is_awaited(&self, aggregator: u8) -> bool {
        // A checked majority says nothing of the restarts that only another run's history has.
        let is_unchecked = self.relays.is_some()
            && self.has_checked_majority
            && !self.checked_runs.contains(&aggregator);
        is_unchecked || self.is_awaited.get(&aggregator) == Some(&true)
    }

    /// Returns whether fewer than k members have checked the newest restart, or else the runs of a majority.
    pub fn lacks_min_reports(&self) -> bool {
        self.relays.is_some() && !self.has_checked_majority
    }
}
