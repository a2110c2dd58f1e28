# Each input is healthy for 10 minutes and then faulty.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'bivane_unavailable_splits{job="bivane", instance="a"}', values: "0x9 3x60" }
      - { series: 'bivane_isolated{job="bivane", instance="a"}', values: "0x70" }
      - { series: 'bivane_unavailable_splits{job="bivane", instance="b"}', values: "50x70" }
      - { series: 'bivane_isolated{job="bivane", instance="b"}', values: "1x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneSplitsUnavailable"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneSplitsUnavailable
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, severity: critical }
            exp_annotations:
              summary: "3 splits have no quorum."
              runbook: docs/operations/runbooks.md#bivanesplitsunavailable

  - interval: 1m
    input_series:
      - { series: 'bivane_unreachable_documents{job="bivane", instance="a"}', values: "0x9 3x60" }
      - { series: 'bivane_unreachable_documents{job="bivane", instance="b"}', values: "0x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneDocumentsUnreachable"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneDocumentsUnreachable
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, severity: critical }
            exp_annotations:
              summary: "3 documents have no reachable replica."
              runbook: docs/operations/runbooks.md#bivanedocumentsunreachable

  - interval: 1m
    input_series:
      - { series: 'bivane_lost_documents{job="bivane", instance="a"}', values: "0x9 3x60" }
      - { series: 'bivane_lost_documents{job="bivane", instance="b"}', values: "0x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneDocumentsLost"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneDocumentsLost
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, severity: critical }
            exp_annotations:
              summary: "3 documents have lost all their replicas."
              runbook: docs/operations/runbooks.md#bivanedocumentslost

  - interval: 1m
    input_series:
      - { series: 'bivane_unavailable_home_shards{job="bivane", instance="a"}', values: "0x9 3x60" }
      - { series: 'bivane_unavailable_home_shards{job="bivane", instance="b"}', values: "0x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneHomeShardsUnavailable"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneHomeShardsUnavailable
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, severity: critical }
            exp_annotations:
              summary: "3 home shards have no quorum."
              runbook: docs/operations/runbooks.md#bivanehomeshardsunavailable

  - interval: 1m
    input_series:
      - { series: 'bivane_missing_failure_domains{job="bivane", instance="a"}', values: "0x9 3x60" }
      - { series: 'bivane_missing_failure_domains{job="bivane", instance="b"}', values: "0x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneTooFewFailureDomains"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneTooFewFailureDomains
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, severity: critical }
            exp_annotations:
              summary: "3 more failure domains are needed to create documents."
              runbook: docs/operations/runbooks.md#bivanetoofewfailuredomains

  - interval: 1m
    input_series:
      - { series: 'bivane_cluster_reporter{job="bivane", instance="a"}', values: "1x9 0x60" }
      - { series: 'bivane_cluster_reporter{job="bivane", instance="b"}', values: "0x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneClusterReportMissing"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneClusterReportMissing
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, severity: warning }
            exp_annotations:
              summary: "No scraped node reports what the home shards register."
              runbook: docs/operations/runbooks.md#bivaneclusterreportmissing

  - interval: 1m
    input_series:
      - { series: 'bivane_blocked_replicas{job="bivane", instance="a"}', values: "0x9 3x60" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneRecoveryBlocked"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneRecoveryBlocked
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: critical }
            exp_annotations:
              summary: "3 restarted replicas wait for a node that is down."
              runbook: docs/operations/runbooks.md#bivanerecoveryblocked

  - interval: 1m
    input_series:
      - { series: 'bivane_under_replicated_splits{job="bivane", instance="a"}', values: "0x9 3x60" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneSplitsUnderReplicated"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneSplitsUnderReplicated
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, severity: warning }
            exp_annotations:
              summary: "3 splits lack a replica."
              runbook: docs/operations/runbooks.md#bivanesplitsunderreplicated

  - interval: 1m
    input_series:
      - { series: 'bivane_request_timeouts_total{job="bivane", instance="a"}', values: "0x9 0+20x60" }
      - { series: 'bivane_requests_total{job="bivane", instance="a"}', values: "0+6000x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneRequestsTimingOut"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneRequestsTimingOut
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, severity: critical }
            exp_annotations:
              summary: "More than 0.1% of requests time out."
              runbook: docs/operations/runbooks.md#bivanerequeststimingout

  - interval: 1m
    input_series:
      - { series: 'bivane_ack_duration_seconds_bucket{job="bivane", instance="a", le="0.5"}', values: "0+1000x9 9900+900x60" }
      - { series: 'bivane_ack_duration_seconds_count{job="bivane", instance="a"}', values: "0+1000x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneAcksSlow"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneAcksSlow
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "More than 1% of acknowledgements take over 500 ms."
              runbook: docs/operations/runbooks.md#bivaneacksslow

  - interval: 1m
    input_series:
      - { series: 'bivane_requests_total{job="bivane", instance="a", forwards="0"}', values: "0+1000x70" }
      - { series: 'bivane_requests_total{job="bivane", instance="a", forwards="2"}', values: "0x9 0+50x60" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneRoutesStale"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneRoutesStale
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, severity: warning }
            exp_annotations:
              summary: "More than 1% of requests are forwarded twice or more."
              runbook: docs/operations/runbooks.md#bivaneroutesstale

  - interval: 1m
    input_series:
      - { series: 'up{job="bivane", instance="a"}', values: "1x9 0x60" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneNodeDown"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneNodeDown
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "The node does not answer scrapes."
              runbook: docs/operations/runbooks.md#bivanenodedown

  - interval: 1m
    input_series:
      - { series: 'bivane_ready{job="bivane", instance="a"}', values: "1x9 0x60" }
      - { series: 'bivane_ready{job="bivane", instance="b"}', values: "0x70" }
      - { series: 'bivane_isolated{job="bivane", instance="b"}', values: "1x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneNodeNotReady"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneNodeNotReady
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "The node runs but is not ready."
              runbook: docs/operations/runbooks.md#bivanenodenotready

  - interval: 1m
    input_series:
      - { series: 'bivane_overloaded{job="bivane", instance="a"}', values: "0x9 1 0 1 1 0 1 0 1 1 0 1" }
      - { series: 'bivane_memory_used_bytes{job="bivane", instance="b"}', values: "80x9 90x20" }
      - { series: 'bivane_memory_capacity_bytes{job="bivane", instance="b"}', values: "100x30" }
      - { series: 'bivane_overloaded{job="bivane", instance="c"}', values: "0x16 1 0x9" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneNodeOverloaded"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneNodeOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "The node is short of CPU or memory."
              runbook: docs/operations/runbooks.md#bivanenodeoverloaded
          - exp_labels: { job: bivane, instance: b, severity: warning }
            exp_annotations:
              summary: "The node is short of CPU or memory."
              runbook: docs/operations/runbooks.md#bivanenodeoverloaded

  - interval: 1m
    input_series:
      - { series: 'bivane_isolated{job="bivane", instance="a"}', values: "0x9 1x60" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneNodeIsolated"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneNodeIsolated
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "The node reaches no other failure domain."
              runbook: docs/operations/runbooks.md#bivanenodeisolated

  - interval: 1m
    input_series:
      - { series: 'bivane_link_suspicions_total{job="bivane", instance="a"}', values: "0+2x9 20+30x60" }
      - { series: 'bivane_links{job="bivane", instance="a", state="healthy"}', values: "100x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneLinksFlapping"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneLinksFlapping
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "The node keeps suspecting its peers."
              runbook: docs/operations/runbooks.md#bivanelinksflapping

  - interval: 1m
    input_series:
      - { series: 'bivane_sync_duration_seconds_bucket{job="bivane", instance="a", le="0.064"}', values: "0+100x9 950+50x60" }
      - { series: 'bivane_sync_duration_seconds_bucket{job="bivane", instance="a", le="0.256"}', values: "0+100x70" }
      - { series: 'bivane_sync_duration_seconds_bucket{job="bivane", instance="a", le="+Inf"}', values: "0+100x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneDiskSlow"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneDiskSlow
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "Syncs hang, or 1% of them take over 100 ms."
              runbook: docs/operations/runbooks.md#bivanediskslow

  - interval: 1m
    input_series:
      - { series: 'bivane_disk_free_bytes{job="bivane", instance="a"}', values: "50x9 10x60" }
      - { series: 'bivane_disk_size_bytes{job="bivane", instance="a"}', values: "100x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneNodeNearlyFull"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneNodeNearlyFull
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "The node is full, or less than 15% of its disk is free."
              runbook: docs/operations/runbooks.md#bivanenodenearlyfull

  - interval: 1m
    input_series:
      - { series: 'bivane_admission_queue_length{job="bivane", instance="a"}', values: "5x9 500x60" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneTransfersQueued"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneTransfersQueued
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "Moves and repairs wait for this node."
              runbook: docs/operations/runbooks.md#bivanetransfersqueued

  - interval: 1m
    input_series:
      - { series: 'bivane_move_reversals_total{job="bivane", instance="a"}', values: "0+1x9 10+90x60" }
      - { series: 'bivane_moves_total{job="bivane", instance="a"}', values: "0+100x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneMovesReversing"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneMovesReversing
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, severity: warning }
            exp_annotations:
              summary: "More than a quarter of the moves undo an earlier one."
              runbook: docs/operations/runbooks.md#bivanemovesreversing

  - interval: 1m
    input_series:
      - { series: 'bivane_coordinate_error_ratio{job="bivane", instance="a"}', values: "0.1x9 0.8x60" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneCoordinateInaccurate"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneCoordinateInaccurate
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "The node's predicted RTTs are more than 60% off."
              runbook: docs/operations/runbooks.md#bivanecoordinateinaccurate

  - interval: 1m
    input_series:
      - { series: 'bivane_certificate_expiry_timestamp_seconds{job="bivane", instance="a"}', values: "2592600x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneCertificateExpiring"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneCertificateExpiring
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "The node's certificate expires within 30 days."
              runbook: docs/operations/runbooks.md#bivanecertificateexpiring

  - interval: 1m
    input_series:
      - { series: 'bivane_disk_read_errors_total{job="bivane", instance="a"}', values: "0x9 3x60" }
      - { series: 'bivane_quarantined_replicas{job="bivane", instance="b"}', values: "0x9 2x60" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="BivaneDiskDamaged"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneDiskDamaged
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "The disk has returned damaged data."
              runbook: docs/operations/runbooks.md#bivanediskdamaged
          - exp_labels: { job: bivane, instance: b, severity: warning }
            exp_annotations:
              summary: "The disk has returned damaged data."
              runbook: docs/operations/runbooks.md#bivanediskdamaged

  - interval: 1m
    input_series:
      - { series: 'bivane_archive_oldest_unarchived_age_seconds{job="bivane", instance="a"}', values: "0+60x70" }
      - { series: 'bivane_archive_interval_seconds{job="bivane", instance="a"}', values: "300x70" }
      - { series: 'bivane_archive_gaps_total{job="bivane", instance="a"}', values: "0x30 1x40" }
      - { series: 'bivane_archivers{job="bivane", instance="a"}', values: "2x50 0x20" }
      - { series: 'bivane_archivers{job="bivane", instance="without-archive"}', values: "0x70" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname=~"BivaneArchive.*"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneArchiveBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "The archive lacks edits that it should have by now."
              runbook: docs/operations/runbooks.md#bivanearchivebehind
      - alertname: BivaneArchiveGap
        eval_time: 40m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "The history of a document has lost edits during an outage of the archive."
              runbook: docs/operations/runbooks.md#bivanearchivegap
      - alertname: BivaneArchiveStopped
        eval_time: 60m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "An archive has no archiver left, so nothing is added to it."
              runbook: docs/operations/runbooks.md#bivanearchivestopped

  - interval: 1m
    input_series:
      - { series: 'bivane_residency_archivers{job="bivane", instance="a", residency="europe"}', values: "1x10 0x20" }
      - { series: 'bivane_residency_archivers{job="bivane", instance="a", residency="india"}', values: "0x30" }
    alert_rule_test:
      - alertname: BivaneArchiveStopped
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, residency: europe, severity: warning }
            exp_annotations:
              summary: "An archive has no archiver left, so nothing is added to it."
              runbook: docs/operations/runbooks.md#bivanearchivestopped

  - interval: 1m
    input_series:
      - { series: 'bivane_residency_short_labels{job="bivane", instance="a"}', values: "0x10 1x20" }
      - { series: 'bivane_residency_short_labels{job="bivane", instance="b"}', values: "0x10 1x20" }
      - { series: 'bivane_archive_wrong_buckets{job="bivane", instance="a"}', values: "0x10 1x20" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname=~"BivaneResidency.*|BivaneArchive.*"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: BivaneResidencyShortage
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: bivane, severity: warning }
            exp_annotations:
              summary: "Too few sites with a residency label take replicas, so repairs of its documents wait."
              runbook: docs/operations/runbooks.md#bivaneresidencyshortage
      - alertname: BivaneArchiveWrongBucket
        eval_time: 25m
        exp_alerts:
          - exp_labels: { job: bivane, instance: a, severity: warning }
            exp_annotations:
              summary: "An archiver has another bucket than the others, and does not use it."
              runbook: docs/operations/runbooks.md#bivanearchivewrongbucket
