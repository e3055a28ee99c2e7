//! The aggregator node as its HTTP server sees it.

use crate::clock::{convert_to_ms, read_monotonic};
use bytes::Bytes;
use futures::Stream;
use nilhaven_api::{
    AggregatorLink, DecisionRecord, Injection, ManifestReceipt, MemberHealth, Month, NodeStatus,
    QueryForecast, ServiceReport, StagedMember, TimeRange,
};
use nilhaven_attestation::{AttestationError, RecoveryWait};
use nilhaven_decisions::format::StoredProposal;
use nilhaven_http::{
    AggregatorBackend, InjectionDisabled, ManifestError, NodeBackend, Unavailable,
};
use nilhaven_manifest::AggregatorSecrets;
use nilhaven_protocol::aggregator::Resource;
use nilhaven_protocol::consortium::{Consortium, Versions};
use nilhaven_protocol::time::MILLISECOND;
use nilhaven_protocol::value::Proposal;
use nilhaven_publishing::Readiness;
use uuid::Uuid;

use crate::aggregator::node::Node;
use crate::aggregator::service_samples::read_current_month;
use crate::attestation::describe_wait;

/// The most records between the reading thread and the HTTP response.
const EXPORT_QUEUE_CAPACITY: usize = 256;

pub(super) const FULL_DISK_REASON: &str = "No space left on the device of the decision log, so the acceptor \
    votes again only once decisions have expired or the disk has 1 MiB free";
pub(super) const STALLED_DISK_REASON: &str =
    "the disk is stalled: a sync of the decision log takes over 2 s, so the acceptor does not vote";
pub(super) const SUPERSEDED_REASON: &str = "another process may have voted as this node, so the acceptor \
    recovers again; if this node runs on two machines, stop it on the replaced one";

pub(super) fn describe_future_watermark(watermark_ms: u64) -> String {
    let time =
        jiff::Timestamp::from_millisecond(watermark_ms as i64).unwrap_or(jiff::Timestamp::MAX);
    format!(
        "the watermark is ahead of the committee's clock: query IDs before {time} are expired, \
         so the acceptor does not vote until then; check the aggregators' clocks"
    )
}

impl Node {
    pub fn describe_recovery_wait(&self) -> Option<String> {
        let acceptor = self
            .driver
            .lock_node()
            .get_coordinator()
            .get_acceptor_state();
        let (subject, wait) = match acceptor.wait {
            Some(wait) => ("the acceptor", wait),
            None if !acceptor.is_voting => return None,
            None => (
                "the standby relay",
                self.standby.attestation.lock().get_wait()?,
            ),
        };
        let versions = self.manifests.get_versions();
        let aggregators = &versions.get_newest().manifest.aggregators;
        let get_name = |aggregator| aggregators[usize::from(aggregator)].name.clone();
        Some(describe_wait(
            subject,
            wait,
            self.position.get_threshold(),
            get_name,
        ))
    }

    fn describe_standby_fault(&self) -> Option<String> {
        let readiness = self.standby.attestation.lock().get_readiness();
        match readiness {
            Readiness::Ready => None,
            Readiness::Isolated => Some(
                "no majority of recovered standby relays is reachable, so no member is covered"
                    .to_owned(),
            ),
            Readiness::Recovering | Readiness::Waiting { .. } => Some(
                (self.describe_recovery_wait())
                    .unwrap_or_else(|| "the standby relay is recovering from its peers".to_owned()),
            ),
        }
    }

    fn list_peer_links(&self, consortium: &Consortium) -> Vec<AggregatorLink> {
        let peers = (0..).zip(&consortium.manifest.aggregators);
        peers
            .filter(|(aggregator, _)| *aggregator != self.position.aggregator)
            .map(|(aggregator, entry)| {
                let peer = self
                    .driver
                    .lock_node()
                    .get_coordinator()
                    .get_peer_health(aggregator, read_monotonic());
                let endpoint = self.driver.network.get_endpoint();
                let node = self.position.get_node(aggregator);
                AggregatorLink {
                    name: entry.name.clone(),
                    committee: self.position.committee,
                    connected: endpoint.is_connected(node),
                    dial_error: endpoint.get_dial_error(node),
                    voting: peer.is_some_and(|(_, is_voting)| is_voting),
                    round_trip_ms: peer.map(|(round_trip, _)| convert_to_ms(round_trip)),
                    key_share_verified: None,
                }
            })
            .collect()
    }

    fn list_member_health(&self, consortium: &Consortium) -> Vec<MemberHealth> {
        let members = consortium
            .manifest
            .members
            .iter()
            .zip(&consortium.cohort_indices);
        let counts = self.read_availability(consortium).count_members(consortium);
        members
            .zip(counts)
            .filter_map(|((member, &cohort_index), count)| Some((member, cohort_index?, count)))
            .map(|(member, cohort_index, count)| {
                let forecast = match count.map(usize::from) {
                    None => QueryForecast::Refused,
                    Some(count) if count < consortium.counted_member_count => {
                        QueryForecast::Incomplete
                    }
                    Some(_) => QueryForecast::Complete,
                };
                let state = self.driver.lock_node();
                let coordinator = state.get_coordinator();
                let health = coordinator.get_member_health(member.id, read_monotonic());
                MemberHealth {
                    id: member.id.0,
                    name: member.name.clone(),
                    cohort: cohort_index as u16,
                    connected_nodes: health.linked_node_count as u8,
                    answering: health.is_answering(),
                    queries: (health.linked_node_count > 0).then_some(forecast),
                    members_counted: count.filter(|_| health.linked_node_count > 0),
                    covered: self.standby.is_covered(member.id),
                    absent_for_ms: health.outage.map(|outage| outage / MILLISECOND),
                    query_count: coordinator
                        .quotas
                        .get_granted_count(member.id, Resource::Queries),
                }
            })
            .collect()
    }

    fn list_staged_members(&self, consortium: &Consortium) -> Vec<StagedMember> {
        let staged = (consortium.manifest.members.iter()).filter(|member| member.is_staged);
        staged
            .map(|member| {
                let state = self.driver.lock_node();
                let coordinator = state.get_coordinator();
                let health = coordinator.get_member_health(member.id, read_monotonic());
                StagedMember {
                    id: member.id.0,
                    name: member.name.clone(),
                    connected_nodes: health.linked_node_count as u8,
                    ready: health.is_answering(),
                    covered: self.standby.is_covered(member.id),
                    query_count: (coordinator.quotas)
                        .get_granted_count(member.id, Resource::Queries),
                }
            })
            .collect()
    }
}

impl NodeBackend for Node {
    fn list_not_ready_reasons(&self) -> Vec<String> {
        let mut reasons = Vec::new();
        let versions = self.manifests.get_versions();
        // A committee that no routing entry uses yet only serves the OPRF.
        let is_routed = self
            .position
            .find_routing_entry(&versions.get_newest().manifest)
            .is_some();
        let acceptor = self
            .driver
            .lock_node()
            .get_coordinator()
            .get_acceptor_state();
        let disk_error = self.disk.lock().error.clone();
        if acceptor.is_disk_full {
            reasons.push(FULL_DISK_REASON.to_owned());
        } else if let Some(error) = disk_error {
            reasons.push(format!("the decision store failed: {error}"));
            // The store may have been reopened since, and then only the wait has a remedy.
            reasons.extend(self.describe_recovery_wait());
        } else if let Some(watermark_ms) = acceptor.future_watermark_ms {
            reasons.push(describe_future_watermark(watermark_ms));
        } else if acceptor.is_disk_stalled {
            reasons.push(STALLED_DISK_REASON.to_owned());
        } else if acceptor.is_in_handover {
            reasons.push("the acceptor waits for the handover from older committees".to_owned());
        } else if is_routed && !acceptor.is_voting {
            let wait = self.describe_recovery_wait();
            reasons.push(
                wait.unwrap_or_else(|| "the acceptor is recovering from its peers".to_owned()),
            );
            reasons.extend(acceptor.is_superseded.then(|| SUPERSEDED_REASON.to_owned()));
        }
        if is_routed
            && !self
                .driver
                .lock_node()
                .get_coordinator()
                .is_coordinating(read_monotonic())
        {
            reasons.push("no quorum of voting aggregators is reachable".to_owned());
        }
        // Each fault above also explains one of the relay.
        if reasons.is_empty() {
            reasons.extend(self.describe_standby_fault());
        }
        if !self
            .is_key_share_correct
            .load(std::sync::atomic::Ordering::Relaxed)
        {
            reasons.push("the OPRF key share does not match the manifest".to_owned());
        }
        reasons.extend(self.manifests.describe_unsaved_version());
        let newest = versions.get(versions.get_newest().manifest.version);
        if newest.is_some_and(|version| version.secrets.seeds.is_empty()) {
            reasons.push(
                "a member's mask seeds do not decrypt; the log names it, and a version with \
                 --rotate-seeds replaces them"
                    .to_owned(),
            );
        }
        self.driver.network.explain_not_ready_reasons(reasons)
    }

    async fn get_status(&self) -> NodeStatus {
        let versions = self.manifests.get_versions();
        let consortium = versions.get_newest();
        let organization =
            &consortium.manifest.aggregators[usize::from(self.position.aggregator)].name;
        let endpoints = [self.driver.network.get_endpoint(), &self.standby.endpoint];
        let faults = self.faults.lock().list_faults(read_monotonic());
        NodeStatus {
            name: match self.position.committee {
                0 => organization.clone(),
                committee => format!("{organization}-{committee}"),
            },
            aggregators: self.list_peer_links(consortium),
            members: self.list_member_health(consortium),
            staged_members: self.list_staged_members(consortium),
            faults,
            ..self
                .manifests
                .create_status(endpoints, self.list_not_ready_reasons())
        }
    }

    /// Returns the range between the node's wall clock and the time that the members have observed.
    fn get_time_range(&self) -> TimeRange {
        let now = crate::clock::read_clocks();
        let members_ms = self.driver.lock_node().compute_members_time(now.monotonic);
        members_ms.map_or(TimeRange::UNKNOWN, |members_ms| {
            let convert_time = |time_ms| i64::try_from(time_ms).unwrap_or(i64::MAX);
            TimeRange::between(convert_time(members_ms), convert_time(now.unix_ms))
        })
    }

    async fn get_manifest(&self) -> Bytes {
        self.manifests.get_latest_file()
    }

    async fn submit_manifest(&self, file: Bytes) -> Result<ManifestReceipt, ManifestError> {
        self.manifests.install(file).await
    }

    fn attest_disk(&self, incarnation: u64) -> Result<(), AttestationError> {
        let result = self.driver.lock_node().attest_disk(incarnation);
        let mut relay = self.standby.attestation.lock();
        match result {
            Err(AttestationError::NotWaiting) => {
                RecoveryWait::check_attestation(relay.get_wait(), incarnation)?
            }
            result => result?,
        }
        relay.accept_attestation();
        Ok(())
    }

    fn start_trace(&self, request: nilhaven_api::TraceRequest) {
        self.tracer.start_recording(request);
    }

    fn get_trace(&self) -> Result<Bytes, nilhaven_http::TraceError> {
        self.tracer.get_recording()
    }

    fn set_variant(
        &self,
        variant: &nilhaven_api::Variant,
    ) -> Result<nilhaven_api::VariantReceipt, nilhaven_http::VariantError> {
        self.variant_base.apply_variant(variant, |tuning| {
            self.driver.update_node(|state| state.set_tuning(tuning));
            Ok(())
        })
    }

    fn set_injection(&self, injection: Injection) -> Result<(), InjectionDisabled> {
        self.driver.network.set_injection(&injection)?;
        let delay_ms = injection.sync_delay_ms.unwrap_or_default();
        self.sync_delay_ms
            .store(delay_ms, std::sync::atomic::Ordering::Relaxed);
        Ok(())
    }
}

impl AggregatorBackend for Node {
    async fn read_service_report(
        &self,
        month: Option<Month>,
    ) -> Result<ServiceReport, Unavailable> {
        let month = month.unwrap_or_else(read_current_month);
        (self
            .use_service_history(move |history| history.read_report(month))
            .await)
            .map_err(|error| Unavailable(error.to_string()))
    }

    fn export_decisions(
        &self,
        from_ms: u64,
        to_ms: u64,
    ) -> impl Stream<Item = Result<DecisionRecord, Unavailable>> + Send + 'static {
        let (sender, mut receiver) = tokio::sync::mpsc::channel(EXPORT_QUEUE_CAPACITY);
        let reader = self.disk.lock().reader.clone();
        let versions = self.manifests.get_versions();
        tokio::task::spawn_blocking(move || {
            // Sending fails only if the client has disconnected.
            let send_record = |record| sender.blocking_send(record).ok();
            let Some(reader) = reader else {
                return send_record(Err(Unavailable("the decision store is not open".into())));
            };
            reader.read_range(from_ms..to_ms).try_for_each(|proposal| {
                let proposal = proposal.map_err(|error| Unavailable(error.to_string()));
                send_record(proposal.and_then(|proposal| create_record(&proposal, &versions)))
            })
        });
        futures::stream::poll_fn(move |context| receiver.poll_recv(context))
    }
}

fn create_record(
    stored: &StoredProposal,
    versions: &Versions<AggregatorSecrets>,
) -> Result<DecisionRecord, Unavailable> {
    let Proposal {
        ballot,
        basis,
        entries,
    } = &stored.proposal;
    let manifest_version = basis.manifest_version;
    let version = versions.get(manifest_version).ok_or_else(|| {
        Unavailable(format!(
            "manifest version {manifest_version} is not installed yet"
        ))
    })?;
    let members = &version.consortium.manifest.members;
    let answered = basis
        .scoring
        .iter()
        .flat_map(|scoring| scoring.answered.iter());
    let covers = basis.scoring.iter().flat_map(|scoring| &scoring.covers);
    let get_id = |index: u16| Some(members.get(usize::from(index))?.id.0);
    Ok(DecisionRecord {
        copied: stored.is_copy,
        ballot: [ballot.epoch.into(), ballot.round, ballot.incarnation],
        manifest_version,
        digest: basis
            .scoring
            .as_ref()
            .map(|scoring| hex::encode(scoring.digest)),
        answered: answered
            .filter_map(|index| Some(members.get(index)?.id.0))
            .collect(),
        covered: covers
            .filter_map(|cover| {
                Some(nilhaven_api::Cover {
                    owner: get_id(cover.owner_index)?,
                    key_holder: get_id(cover.key_holder_index)?,
                })
            })
            .collect(),
        queries: entries
            .iter()
            .map(|entry| (entry.key.member.0, Uuid::from_bytes(entry.key.query_id.0)))
            .collect(),
    })
}
