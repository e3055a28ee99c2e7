# Alert rules for the nodes of one organization. README.md says how to respond to each.
groups:
  - name: nilhaven-nodes
    rules:
      - alert: NilhavenNodeDown
        expr: up{job="nilhaven"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"

      - alert: NilhavenNodeNotReady
        expr: nilhaven_node_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not been ready for 5 minutes"

      - alert: NilhavenNoNodeReady
        expr: absent(nilhaven_node_ready == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node of this organization is ready

      - alert: NilhavenManifestVersionsDiffer
        expr: max(nilhaven_manifest_version) != min(nilhaven_manifest_version)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some nodes have not installed manifest version {{ $value }}

      - alert: NilhavenManifestNotApproved
        expr: nilhaven_manifest_unapproved == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not score, because a manifest weakens this member's privacy"

      - alert: NilhavenAggregatorNotVoting
        expr: max by (aggregator, committee) (nilhaven_link_voting) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Aggregator {{ $labels.aggregator }} is unreachable or still recovering"

      - alert: NilhavenConnectionsRefused
        expr: increase(nilhaven_http_connections_refused_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has reached its HTTP connection limit"

      # The expiry time is 0 on a node without TLS.
      - alert: NilhavenCertificateExpiring
        expr: (nilhaven_http_certificate_expiry_timestamp_seconds > time()) < time() + 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The HTTP certificate of {{ $labels.instance }} expires at {{ $value | humanizeTimestamp }}"

      - alert: NilhavenCertificateExpired
        expr: (nilhaven_http_certificate_expiry_timestamp_seconds > 0) <= time()
        labels: {severity: critical}
        annotations:
          summary: "The HTTP certificate of {{ $labels.instance }} has expired, so clients cannot connect"

      - alert: NilhavenNodeCertificateExpiring
        expr: nilhaven_node_certificate_expiry_timestamp_seconds < time() + 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The node certificate of {{ $labels.instance }} is valid until {{ $value | humanizeTimestamp }}"

      - alert: NilhavenNodeCertificateNotRenewed
        expr: nilhaven_node_certificate_expiry_timestamp_seconds < time() + 7 * 86400
        labels: {severity: critical}
        annotations:
          summary: "Peers refuse new links of {{ $labels.instance }} from {{ $value | humanizeTimestamp }}"

      - alert: NilhavenIdentityProviderDown
        expr: nilhaven_oidc_provider_down == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot fetch the keys of its OpenID Connect provider"

      - alert: NilhavenAuthenticationFailures
        expr: rate(nilhaven_http_problems_total{code="unauthorized"}[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps receiving a missing or wrong token"

      - alert: NilhavenClientCertificatesRejected
        expr: increase(nilhaven_http_client_certificates_rejected_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps rejecting the certificate of an HTTP client"

      - alert: NilhavenTlsReloadFailed
        expr: nilhaven_http_tls_reload_failed == 1 or nilhaven_node_certificate_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use a changed certificate, CA or revocation list"

      - alert: NilhavenPeersRejected
        expr: increase(nilhaven_transport_rejected_connections_total[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps rejecting the certificate, role or protocol version of a peer"

  - name: nilhaven-member
    rules:
      - alert: NilhavenRefusalRateHigh
        expr: >-
          sum(rate(nilhaven_queries_total{outcome!="verdict"}[5m]))
          / sum(rate(nilhaven_queries_total[5m])) > 0.001
          and (sum(increase(nilhaven_queries_total{outcome!="verdict"}[5m])) >= 20
          or sum(rate(nilhaven_queries_total{outcome!="verdict"}[5m]))
          / sum(rate(nilhaven_queries_total[5m])) > 0.05)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of queries are refused"

      - alert: NilhavenAnswersLate
        expr: >-
          1 - sum(rate(nilhaven_query_duration_seconds_bucket{le="0.2"}[5m]))
          / sum(rate(nilhaven_query_duration_seconds_count[5m])) > 0.001
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of answers take more than 200 ms"

      # Fires when less than a quarter of the margin between k and the member count is left.
      - alert: NilhavenRespondersNearThreshold
        expr: >-
          sum(rate(nilhaven_query_responders_sum[5m])) / sum(rate(nilhaven_query_responders_count[5m]))
          < 0.75 * max(nilhaven_manifest_min_responders) + 0.25 * max(nilhaven_manifest_members)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Verdicts count only {{ $value | humanize }} members on average"

      - alert: NilhavenOprfBudgetLow
        expr: max by (member, budget) (nilhaven_oprf_budget_used_ratio) >= 0.75
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the {{ $labels.budget }} OPRF budget is used"

      - alert: NilhavenQuotaExceeded
        expr: sum(rate(nilhaven_http_problems_total{code="quota_exceeded"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Requests are rejected because a quota in the manifest is exhausted

      - alert: NilhavenReportsNotSaved
        expr: sum(rate(nilhaven_http_problems_total{code="not_saved"}[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Reports or retractions have been getting 503 for 5 minutes

      - alert: NilhavenScorerFailing
        expr: sum(rate(nilhaven_scoring_service_errors_total[2m])) > 0.03
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The scoring service fails, so levels are outdated or provisional

      - alert: NilhavenTimeUnknown
        expr: nilhaven_store_time_known == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node has no agreed time, without which reports neither expire nor decay

      - alert: NilhavenTimeUnconfirmed
        expr: nilhaven_time_confirmation_needed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The wall clocks differ from the observed time, as after a power cut; check them, and run confirm-time

      - alert: NilhavenTooFewReplicas
        expr: max(nilhaven_replica_connected_nodes) < 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} replicas are connected, and saving a report needs 3"

      - alert: NilhavenRestoreUnfinished
        expr: max(nilhaven_replica_restore_unfinished) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Verdicts omit the member, because a restore is running or was interrupted

      - alert: NilhavenStorageFailure
        expr: increase(nilhaven_store_storage_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The report storage of {{ $labels.instance }} failed"

      - alert: NilhavenWrongKeyShare
        expr: >-
          max by (aggregator) (nilhaven_link_key_share_wrong) == 1
          or max by (aggregator) (increase(nilhaven_oprf_server_exclusions_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Aggregator {{ $labels.aggregator }} evaluates the OPRF with a wrong key share"

      - alert: NilhavenSumOutOfRange
        expr: increase(nilhaven_sums_out_of_range_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} opened a sum that honest members cannot produce"

  - name: nilhaven-aggregator
    rules:
      - alert: NilhavenMemberUncovered
        expr: nilhaven_standby_covered == 0 and nilhaven_standby_enabled == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}: an outage of this member would leave its cohort out of verdicts"

      - alert: NilhavenTablesDeclined
        expr: nilhaven_standby_declined_owners > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no memory for the standby tables of {{ $value }} members"

      - alert: NilhavenTablesNotOnDisk
        expr: nilhaven_standby_disk_failing > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write other members' standby tables to its disk"

      - alert: NilhavenMemberAbsent
        expr: min by (member) (nilhaven_member_absent_seconds) > 300
        labels: {severity: warning}
        annotations:
          summary: "Member {{ $labels.member }} has been absent for {{ $value | humanizeDuration }}"

      - alert: NilhavenMemberRefused
        expr: min by (member) (nilhaven_member_refused) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The queries of member {{ $labels.member }} are refused, because too many others are absent"

      - alert: NilhavenHoldersDisagree
        expr: increase(nilhaven_standby_mismatches_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} got different standby answers from holders of one member"

      - alert: NilhavenWatermarkAhead
        expr: nilhaven_acceptor_watermark_ahead == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not vote, because its watermark is ahead of the committee's clock"

      - alert: NilhavenDecisionDiskFailure
        expr: increase(nilhaven_acceptor_disk_errors_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write decisions to disk"

  # A node reports a fault only once it has lasted, so these rules have no `for`.
  - name: nilhaven-faults
    interval: 5s
    rules:
      - alert: NilhavenOwnLinksSlow
        expr: nilhaven_fault{cause="own_links_slow"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The round trips of {{ $labels.instance }} to other organizations exceed 80 ms"

      - alert: NilhavenAggregatorsSlow
        expr: >-
          nilhaven_link_round_trip_seconds > 0.08
          and on (instance) nilhaven_fault{cause="aggregators_slow"} == 1
        labels: {severity: critical}
        annotations:
          summary: "Aggregator {{ $labels.aggregator }} is {{ $value | humanizeDuration }} from {{ $labels.instance }}, and no majority is nearer than 80 ms"

      - alert: NilhavenOwnAnswersLate
        expr: nilhaven_fault{cause="own_answers_late"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} takes more than 50 ms to answer a batch"

      - alert: NilhavenVotesSlow
        expr: nilhaven_fault{cause="votes_slow"} == 1
        labels: {severity: critical}
        annotations:
          summary: "Aggregators' votes reach {{ $labels.instance }} late, because their disk syncs are slow or they lack CPU"

      - alert: NilhavenQueriesTimingOut
        expr: nilhaven_fault{cause="queries_timing_out"} == 1
        labels: {severity: critical}
        annotations:
          summary: "Most queries of {{ $labels.instance }} time out"

      - alert: NilhavenVerdictsIncomplete
        expr: nilhaven_fault{cause="verdicts_incomplete"} == 1
        labels: {severity: warning}
        annotations:
          summary: "Most verdicts of {{ $labels.instance }} are incomplete, because a member has not started, or is down or late without holders"

      - alert: NilhavenMigrationStalled
        expr: nilhaven_fault{cause="migration_stalled"} == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks the OPRF budget to update its saved reports, so verdicts omit its member"

      - alert: NilhavenPeerMisconfigured
        expr: nilhaven_fault{cause=~"wrong_protocol|duplicate_node"} == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has the fault {{ $labels.cause }}; nilhaven status names the node"

      - alert: NilhavenDecisionDiskSlow
        expr: nilhaven_fault{cause="disk_slow"} == 1
        labels: {severity: critical}
        annotations:
          summary: "A sync of the decision log of {{ $labels.instance }} takes more than 25 ms"

      - alert: NilhavenMemberMissing
        expr: max by (member) (nilhaven_fault{cause="member_missing"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "Member {{ $labels.member }} has not started or is down, and is not covered, so every verdict is incomplete"

      - alert: NilhavenMemberLinksSlow
        expr: max by (member) (nilhaven_fault{cause="member_links_slow"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "The round trip to member {{ $labels.member }} exceeds 80 ms"

      - alert: NilhavenMemberLate
        expr: max by (member) (nilhaven_fault{cause="member_late"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "Member {{ $labels.member }} answers batches more than 50 ms later than the others"
