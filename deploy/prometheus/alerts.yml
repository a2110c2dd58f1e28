# Alerts for one cluster that Prometheus scrapes as job="bivane". See docs/reference/status.md.
groups:
  - name: bivane
    rules:
      - alert: BivaneSplitsUnavailable
        expr: sum by (job) (bivane_unavailable_splits unless bivane_isolated == 1) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} splits have no quorum."
          runbook: docs/operations/runbooks.md#bivanesplitsunavailable

      - alert: BivaneDocumentsUnreachable
        expr: max by (job) (bivane_unreachable_documents unless bivane_isolated == 1) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} documents have no reachable replica."
          runbook: docs/operations/runbooks.md#bivanedocumentsunreachable

      - alert: BivaneDocumentsLost
        expr: max by (job) (bivane_lost_documents unless bivane_isolated == 1) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} documents have lost all their replicas."
          runbook: docs/operations/runbooks.md#bivanedocumentslost

      - alert: BivaneHomeShardsUnavailable
        expr: max by (job) (bivane_unavailable_home_shards unless bivane_isolated == 1) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} home shards have no quorum."
          runbook: docs/operations/runbooks.md#bivanehomeshardsunavailable

      - alert: BivaneTooFewFailureDomains
        expr: max by (job) (bivane_missing_failure_domains unless bivane_isolated == 1) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} more failure domains are needed to create documents."
          runbook: docs/operations/runbooks.md#bivanetoofewfailuredomains

      - alert: BivaneClusterReportMissing
        expr: max by (job) (bivane_cluster_reporter) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "No scraped node reports what the home shards register."
          runbook: docs/operations/runbooks.md#bivaneclusterreportmissing

      - alert: BivaneRecoveryBlocked
        expr: bivane_blocked_replicas > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} restarted replicas wait for a node that is down."
          runbook: docs/operations/runbooks.md#bivanerecoveryblocked

      - alert: BivaneSplitsUnderReplicated
        expr: sum by (job) (bivane_under_replicated_splits unless bivane_isolated == 1) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} splits lack a replica."
          runbook: docs/operations/runbooks.md#bivanesplitsunderreplicated

      - alert: BivaneRequestsTimingOut
        expr: sum by (job) (rate(bivane_request_timeouts_total[5m])) > 0.001 * sum by (job) (rate(bivane_requests_total[5m]))
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "More than 0.1% of requests time out."
          runbook: docs/operations/runbooks.md#bivanerequeststimingout

      - alert: BivaneAcksSlow
        expr: rate(bivane_ack_duration_seconds_bucket{le="0.5"}[5m]) < ignoring (le) 0.99 * rate(bivane_ack_duration_seconds_count[5m])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "More than 1% of acknowledgements take over 500 ms."
          runbook: docs/operations/runbooks.md#bivaneacksslow

      - alert: BivaneRoutesStale
        expr: sum by (job) (rate(bivane_requests_total{forwards=~"2|3"}[5m])) > 0.01 * sum by (job) (rate(bivane_requests_total[5m]))
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "More than 1% of requests are forwarded twice or more."
          runbook: docs/operations/runbooks.md#bivaneroutesstale

      - alert: BivaneNodeDown
        expr: up{job="bivane"} == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The node does not answer scrapes."
          runbook: docs/operations/runbooks.md#bivanenodedown

      - alert: BivaneNodeNotReady
        expr: bivane_ready == 0 unless (bivane_isolated == 1 or bivane_disk_stalled == 1 or bivane_overloaded == 1)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The node runs but is not ready."
          runbook: docs/operations/runbooks.md#bivanenodenotready

      - alert: BivaneNodeOverloaded
        expr: avg_over_time(bivane_overloaded[5m]) > 0.3 or bivane_memory_used_bytes > 0.85 * bivane_memory_capacity_bytes
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The node is short of CPU or memory."
          runbook: docs/operations/runbooks.md#bivanenodeoverloaded

      - alert: BivaneNodeIsolated
        expr: bivane_isolated == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The node reaches no other failure domain."
          runbook: docs/operations/runbooks.md#bivanenodeisolated

      - alert: BivaneLinksFlapping
        expr: increase(bivane_link_suspicions_total[5m]) > 10 + 0.5 * sum without (state) (bivane_links)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The node keeps suspecting its peers."
          runbook: docs/operations/runbooks.md#bivanelinksflapping

      - alert: BivaneDiskSlow
        expr: bivane_disk_stalled == 1 or histogram_quantile(0.99, rate(bivane_sync_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Syncs hang, or 1% of them take over 100 ms."
          runbook: docs/operations/runbooks.md#bivanediskslow

      - alert: BivaneDiskDamaged
        expr: increase(bivane_disk_read_errors_total[1h]) > 0 or bivane_quarantined_replicas > 0
        labels: { severity: warning }
        annotations:
          summary: "The disk has returned damaged data."
          runbook: docs/operations/runbooks.md#bivanediskdamaged

      - alert: BivaneNodeNearlyFull
        expr: bivane_disk_free_bytes < 0.15 * bivane_disk_size_bytes or bivane_full == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The node is full, or less than 15% of its disk is free."
          runbook: docs/operations/runbooks.md#bivanenodenearlyfull

      - alert: BivaneTransfersQueued
        expr: bivane_admission_queue_length > 100
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Moves and repairs wait for this node."
          runbook: docs/operations/runbooks.md#bivanetransfersqueued

      - alert: BivaneMovesReversing
        expr: sum by (job) (increase(bivane_move_reversals_total[15m])) > 20 + 0.25 * sum by (job) (increase(bivane_moves_total[15m]))
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "More than a quarter of the moves undo an earlier one."
          runbook: docs/operations/runbooks.md#bivanemovesreversing

      - alert: BivaneCoordinateInaccurate
        expr: bivane_coordinate_error_ratio > 0.6
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The node's predicted RTTs are more than 60% off."
          runbook: docs/operations/runbooks.md#bivanecoordinateinaccurate

      - alert: BivaneArchiveBehind
        expr: bivane_archive_oldest_unarchived_age_seconds > bivane_archive_interval_seconds + 300
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The archive lacks edits that it should have by now."
          runbook: docs/operations/runbooks.md#bivanearchivebehind

      - alert: BivaneResidencyShortage
        expr: max without (instance) (bivane_residency_short_labels) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Too few sites with a residency label take replicas, so repairs of its documents wait."
          runbook: docs/operations/runbooks.md#bivaneresidencyshortage

      - alert: BivaneArchiveWrongBucket
        expr: bivane_archive_wrong_buckets > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "An archiver has another bucket than the others, and does not use it."
          runbook: docs/operations/runbooks.md#bivanearchivewrongbucket

      - alert: BivaneArchiveGap
        expr: increase(bivane_archive_gaps_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The history of a document has lost edits during an outage of the archive."
          runbook: docs/operations/runbooks.md#bivanearchivegap

      - alert: BivaneArchiveStopped
        expr: >-
          bivane_archivers == 0 and max_over_time(bivane_archivers[1d]) > 0
          or bivane_residency_archivers == 0 and max_over_time(bivane_residency_archivers[1d]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "An archive has no archiver left, so nothing is added to it."
          runbook: docs/operations/runbooks.md#bivanearchivestopped

      - alert: BivaneCertificateExpiring
        expr: bivane_certificate_expiry_timestamp_seconds - time() < 30 * 24 * 3600
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The node's certificate expires within 30 days."
          runbook: docs/operations/runbooks.md#bivanecertificateexpiring
