# Unit tests of alerts.yml: promtool test rules alerts_test.yml
rule_files: [alerts.yml]

tests:
  - name: a healthy node raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="nilhaven"}', values: 1x20}
      - {series: nilhaven_node_ready, values: 1x20}
      - {series: nilhaven_standby_enabled, values: 1x20}
      - {series: nilhaven_standby_covered, values: 0x3 1x16}
      - {series: nilhaven_manifest_version, values: 2x20}
      - {series: nilhaven_manifest_unapproved, values: 0x20}
      - {series: nilhaven_oprf_budget_used_ratio, values: 0.5x20}
      - {series: nilhaven_manifest_members, values: 40x20}
      - {series: nilhaven_manifest_min_responders, values: 20x20}
      - {series: nilhaven_link_voting, values: 1x20}
      - {series: nilhaven_link_key_share_wrong, values: 0x20}
      - {series: nilhaven_http_connections_refused_total, values: 3x20}
      - {series: nilhaven_scoring_service_errors_total, values: 0+1x20}
      - {series: 'nilhaven_http_problems_total{code="unauthorized"}', values: 0+1x20}
      - {series: 'nilhaven_http_problems_total{code="quota_exceeded"}', values: 0x10 1x9}
      - {series: 'nilhaven_http_problems_total{code="not_saved"}', values: 0x10 50x9}
      - {series: 'nilhaven_queries_total{outcome="verdict"}', values: 0+10000x20}
      - {series: 'nilhaven_queries_total{outcome="overloaded"}', values: 0+5x20}
      - {series: 'nilhaven_query_duration_seconds_bucket{le="0.2"}', values: 0+10000x20}
      - {series: nilhaven_query_duration_seconds_count, values: 0+10005x20}
      - {series: nilhaven_query_responders_sum, values: 0+340000x20}
      - {series: nilhaven_query_responders_count, values: 0+10000x20}
      - {series: nilhaven_replica_connected_nodes, values: 3x20}
      - {series: nilhaven_replica_restore_unfinished, values: 0x15 1x2 0x1}
      - {series: nilhaven_store_time_known, values: 0x2 1x17}
      - {series: nilhaven_time_confirmation_needed, values: 1 0x19}
      - {series: nilhaven_transport_rejected_connections_total, values: 0x20}
      - {series: nilhaven_store_storage_failures_total, values: 0x20}
      - {series: nilhaven_acceptor_disk_errors_total, values: 0x20}
      - {series: nilhaven_sums_out_of_range_total, values: 0x20}
      - {series: nilhaven_member_absent_seconds, values: 0x10 60 120 0x7}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[20m])
        eval_time: 20m
        exp_samples: []

  - name: an absent identity provider raises an alert after 5 minutes
    interval: 1m
    input_series:
      - {series: nilhaven_node_ready, values: 1x10}
      - {series: 'nilhaven_oidc_provider_down{instance="absent"}', values: 1x10}
      - {series: 'nilhaven_oidc_provider_down{instance="restarted"}', values: 0x4 1x2 0x3}
    promql_expr_test:
      - expr: sum by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="NilhavenIdentityProviderDown", instance="absent"}', value: 1}

  - name: a node certificate raises a warning 30 days before its expiry, and a critical alert 7 days before
    interval: 1m
    input_series:
      - {series: nilhaven_node_ready, values: 1x5}
      - {series: 'nilhaven_node_certificate_expiry_timestamp_seconds{instance="31-days"}', values: 2678400x5}
      - {series: 'nilhaven_node_certificate_expiry_timestamp_seconds{instance="29-days"}', values: 2505600x5}
      - {series: 'nilhaven_node_certificate_expiry_timestamp_seconds{instance="6-days"}', values: 518400x5}
    promql_expr_test:
      - expr: sum by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NilhavenNodeCertificateExpiring", instance="29-days"}', value: 1}
          - {labels: '{alertname="NilhavenNodeCertificateExpiring", instance="6-days"}', value: 1}
          - {labels: '{alertname="NilhavenNodeCertificateNotRenewed", instance="6-days"}', value: 1}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="nilhaven"}', values: 0x20}
      - {series: nilhaven_node_ready, values: 0x20}
      - {series: nilhaven_standby_enabled, values: 1x20}
      - {series: nilhaven_standby_covered, values: 0x20}
      - {series: nilhaven_standby_disk_failing, values: 1x20}
      - {series: nilhaven_standby_declined_owners, values: 1x20}
      - {series: 'nilhaven_manifest_version{instance="a"}', values: 1x20}
      - {series: 'nilhaven_manifest_version{instance="b"}', values: 2x20}
      - {series: nilhaven_manifest_unapproved, values: 1x20}
      - {series: nilhaven_oprf_budget_used_ratio, values: 0.8x20}
      - {series: nilhaven_manifest_members, values: 40x20}
      - {series: nilhaven_manifest_min_responders, values: 20x20}
      - {series: nilhaven_link_voting, values: 0x20}
      - {series: nilhaven_link_key_share_wrong, values: 1x20}
      - {series: nilhaven_http_connections_refused_total, values: 0+1x20}
      - {series: 'nilhaven_http_problems_total{code="unauthorized"}', values: 0+60x20}
      - {series: 'nilhaven_http_problems_total{code="quota_exceeded"}', values: 0+1x20}
      - {series: 'nilhaven_http_problems_total{code="not_saved"}', values: 0+1x20}
      - {series: 'nilhaven_queries_total{outcome="verdict"}', values: 0+10000x20}
      - {series: 'nilhaven_queries_total{outcome="overloaded"}', values: 0+20x20}
      - {series: 'nilhaven_query_duration_seconds_bucket{le="0.2"}', values: 0+10000x20}
      - {series: nilhaven_query_duration_seconds_count, values: 0+10020x20}
      - {series: nilhaven_query_responders_sum, values: 0+240000x20}
      - {series: nilhaven_query_responders_count, values: 0+10000x20}
      - {series: nilhaven_scoring_service_errors_total, values: 0+5x20}
      - {series: nilhaven_replica_connected_nodes, values: 2x20}
      - {series: nilhaven_replica_restore_unfinished, values: 1x20}
      - {series: nilhaven_store_time_known, values: 0x20}
      - {series: nilhaven_time_confirmation_needed, values: 1x20}
      - {series: nilhaven_transport_rejected_connections_total, values: 0+1x20}
      - {series: nilhaven_store_storage_failures_total, values: 0+1x20}
      - {series: nilhaven_acceptor_disk_errors_total, values: 0+1x20}
      - {series: nilhaven_standby_mismatches_total, values: 0x15 1x4}
      - {series: nilhaven_acceptor_watermark_ahead, values: 1x20}
      - {series: nilhaven_sums_out_of_range_total, values: 0x15 1x4}
      - {series: nilhaven_member_absent_seconds, values: 0+60x20}
      - {series: nilhaven_member_refused, values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="NilhavenNodeDown"}', value: 1}
          - {labels: '{alertname="NilhavenNodeNotReady"}', value: 1}
          - {labels: '{alertname="NilhavenNoNodeReady"}', value: 1}
          - {labels: '{alertname="NilhavenManifestVersionsDiffer"}', value: 1}
          - {labels: '{alertname="NilhavenManifestNotApproved"}', value: 1}
          - {labels: '{alertname="NilhavenOprfBudgetLow"}', value: 1}
          - {labels: '{alertname="NilhavenAggregatorNotVoting"}', value: 1}
          - {labels: '{alertname="NilhavenConnectionsRefused"}', value: 1}
          - {labels: '{alertname="NilhavenAuthenticationFailures"}', value: 1}
          - {labels: '{alertname="NilhavenRefusalRateHigh"}', value: 1}
          - {labels: '{alertname="NilhavenAnswersLate"}', value: 1}
          - {labels: '{alertname="NilhavenRespondersNearThreshold"}', value: 1}
          - {labels: '{alertname="NilhavenQuotaExceeded"}', value: 1}
          - {labels: '{alertname="NilhavenReportsNotSaved"}', value: 1}
          - {labels: '{alertname="NilhavenScorerFailing"}', value: 1}
          - {labels: '{alertname="NilhavenTimeUnknown"}', value: 1}
          - {labels: '{alertname="NilhavenTimeUnconfirmed"}', value: 1}
          - {labels: '{alertname="NilhavenTooFewReplicas"}', value: 1}
          - {labels: '{alertname="NilhavenRestoreUnfinished"}', value: 1}
          - {labels: '{alertname="NilhavenWrongKeyShare"}', value: 1}
          - {labels: '{alertname="NilhavenSumOutOfRange"}', value: 1}
          - {labels: '{alertname="NilhavenMemberAbsent"}', value: 1}
          - {labels: '{alertname="NilhavenMemberRefused"}', value: 1}
          - {labels: '{alertname="NilhavenMemberUncovered"}', value: 1}
          - {labels: '{alertname="NilhavenTablesNotOnDisk"}', value: 1}
          - {labels: '{alertname="NilhavenTablesDeclined"}', value: 1}
          - {labels: '{alertname="NilhavenPeersRejected"}', value: 1}
          - {labels: '{alertname="NilhavenStorageFailure"}', value: 1}
          - {labels: '{alertname="NilhavenHoldersDisagree"}', value: 1}
          - {labels: '{alertname="NilhavenWatermarkAhead"}', value: 1}
          - {labels: '{alertname="NilhavenDecisionDiskFailure"}', value: 1}

  - name: an excluded OPRF server that reconnects between two scrapes raises an alert
    interval: 1m
    input_series:
      - {series: 'nilhaven_link_key_share_wrong{aggregator="a1"}', values: 0x20}
      - {series: 'nilhaven_oprf_server_exclusions_total{aggregator="a0"}', values: 2x20}
      - {series: 'nilhaven_oprf_server_exclusions_total{aggregator="a1"}', values: 0x15 1x4}
    promql_expr_test:
      - expr: count by (alertname, aggregator) (ALERTS{alertstate="firing", aggregator!=""})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="NilhavenWrongKeyShare", aggregator="a1"}', value: 1}

  - name: a certificate raises a warning 14 days before its expiry, and a critical alert after it
    interval: 1m
    input_series:
      - {series: 'nilhaven_http_certificate_expiry_timestamp_seconds{instance="no-tls"}', values: 0x20}
      - {series: 'nilhaven_http_certificate_expiry_timestamp_seconds{instance="expired"}', values: 600x20}
      - {series: 'nilhaven_http_certificate_expiry_timestamp_seconds{instance="13-days"}', values: 1123200x20}
      - {series: 'nilhaven_http_certificate_expiry_timestamp_seconds{instance="15-days"}', values: 1296000x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", instance!=""})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="NilhavenCertificateExpired", instance="expired"}', value: 1}
          - {labels: '{alertname="NilhavenCertificateExpiring", instance="13-days"}', value: 1}

  - name: each fault raises its alert at the first scrape that has it
    interval: 15s
    input_series:
      - {series: nilhaven_node_ready, values: 1x20}
      - {series: 'nilhaven_fault{cause="own_links_slow"}', values: 0x7 1x3 0x8}
      - {series: 'nilhaven_fault{cause="aggregators_slow"}', values: 0x7 1x3 0x8}
      - {series: 'nilhaven_fault{cause="own_answers_late"}', values: 0x7 1x3 0x8}
      - {series: 'nilhaven_fault{cause="votes_slow"}', values: 0x7 1x3 0x8}
      - {series: 'nilhaven_fault{cause="queries_timing_out"}', values: 0x7 1x3 0x8}
      - {series: 'nilhaven_fault{cause="verdicts_incomplete"}', values: 0x7 1x3 0x8}
      - {series: 'nilhaven_fault{cause="migration_stalled"}', values: 0x7 1x3 0x8}
      - {series: 'nilhaven_fault{cause="wrong_protocol"}', values: 0x7 1x3 0x8}
      - {series: 'nilhaven_fault{cause="duplicate_node"}', values: 0x7 1x3 0x8}
      - {series: 'nilhaven_fault{cause="disk_slow"}', values: 0x7 1x3 0x8}
      - {series: 'nilhaven_fault{cause="member_missing",member="m03"}', values: 0x7 1x3 0x8}
      - {series: 'nilhaven_fault{cause="member_links_slow",member="m03"}', values: 0x7 1x3 0x8}
      - {series: 'nilhaven_fault{cause="member_late",member="m03"}', values: 0x7 1x3 0x8}
      - {series: 'nilhaven_fault{cause="member_late",member="m04"}', values: 0x20}
      - {series: 'nilhaven_link_round_trip_seconds{aggregator="a0"}', values: 0.02x20}
      - {series: 'nilhaven_link_round_trip_seconds{aggregator="a2"}', values: 0.12x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 115s, exp_samples: []}
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname, aggregator, member) (ALERTS{alertstate="firing"})
        eval_time: 125s
        exp_samples:
          - {labels: '{alertname="NilhavenOwnLinksSlow"}', value: 1}
          - {labels: '{alertname="NilhavenAggregatorsSlow", aggregator="a2"}', value: 1}
          - {labels: '{alertname="NilhavenOwnAnswersLate"}', value: 1}
          - {labels: '{alertname="NilhavenVotesSlow"}', value: 1}
          - {labels: '{alertname="NilhavenQueriesTimingOut"}', value: 1}
          - {labels: '{alertname="NilhavenVerdictsIncomplete"}', value: 1}
          - {labels: '{alertname="NilhavenMigrationStalled"}', value: 1}
          - {labels: '{alertname="NilhavenPeerMisconfigured"}', value: 2}
          - {labels: '{alertname="NilhavenDecisionDiskSlow"}', value: 1}
          - {labels: '{alertname="NilhavenMemberMissing", member="m03"}', value: 1}
          - {labels: '{alertname="NilhavenMemberLinksSlow", member="m03"}', value: 1}
          - {labels: '{alertname="NilhavenMemberLate", member="m03"}', value: 1}

  - name: rejected client certificates and TLS files
    interval: 1m
    input_series:
      - {series: 'nilhaven_http_client_certificates_rejected_total{instance="often"}', values: 0+1x20}
      - {series: 'nilhaven_http_client_certificates_rejected_total{instance="once"}', values: 0x10 1x9}
      - {series: 'nilhaven_http_tls_reload_failed{instance="invalid"}', values: 1x20}
      - {series: 'nilhaven_node_certificate_reload_failed{instance="renewed"}', values: 1x20}
      - {series: 'nilhaven_http_tls_reload_failed{instance="corrected"}', values: 1x10 0x9}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", instance!=""})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="NilhavenClientCertificatesRejected", instance="often"}', value: 1}
          - {labels: '{alertname="NilhavenTlsReloadFailed", instance="invalid"}', value: 1}
          - {labels: '{alertname="NilhavenTlsReloadFailed", instance="renewed"}', value: 1}

  - name: a few refusals at a low rate raise no alert
    interval: 1m
    input_series:
      - {series: 'nilhaven_queries_total{outcome="verdict"}', values: 0+360x20}
      - {series: 'nilhaven_queries_total{outcome="quorum_unreachable"}', values: 0+1x20}
    alert_rule_test:
      - {eval_time: 15m, alertname: NilhavenRefusalRateHigh, exp_alerts: []}

  - name: a member whose few queries are all refused gets an alert
    interval: 1m
    input_series:
      - {series: 'nilhaven_queries_total{outcome="quorum_unreachable"}', values: 0+1x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: NilhavenRefusalRateHigh
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: 100% of queries are refused}
