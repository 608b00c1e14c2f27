# Prometheus alert rules. docs/monitoring.md has the setup, and the steps for each alert.
groups:
  - name: epochstream
    rules:
      - alert: EpochstreamShardsUnavailable
        expr: max by (job) (epochstream_unavailable_shards) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "At least {{ $value }} shards have no reachable leader."
      - alert: EpochstreamStorageFull
        expr: sum by (job) (epochstream_storage_full_shards) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards refuse records for lack of disk space."
      - alert: EpochstreamOutcomeConflict
        expr: increase(epochstream_outcome_conflicts_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} received an outcome that contradicts a known one."
      - alert: EpochstreamNodeDown
        expr: up{job="epochstream"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: EpochstreamNodeNotReady
        expr: epochstream_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready; its /readyz gives the reason."
      - alert: EpochstreamDiskFull
        expr: epochstream_disk_full == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is below its minimum of free disk space."
      - alert: EpochstreamRecordsDamaged
        expr: epochstream_damaged_rows > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has damaged records that no other replica has repaired."
      - alert: EpochstreamDiskFilling
        expr: epochstream_disk_free_bytes / epochstream_disk_capacity_bytes < 0.15
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."
      - alert: EpochstreamRequestsUnavailable
        expr: rate(epochstream_http_refusals_total{code="UNAVAILABLE"}[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing HTTP requests with UNAVAILABLE."
      - alert: EpochstreamOverloaded
        expr: rate(epochstream_backpressure_refusals_total[1m]) > 0 or rate(epochstream_http_refusals_total{code="OVERLOADED"}[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing new work."
      - alert: EpochstreamAttemptUndecided
        expr: epochstream_oldest_undecided_attempt_idle_seconds > 3900
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "An attempt on {{ $labels.instance }} has had no outcome for {{ $value | humanizeDuration }}."
      - alert: EpochstreamCommitsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(epochstream_commit_visibility_seconds_bucket[5m]))) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of commit visibility is {{ $value | humanizeDuration }}."
      - alert: EpochstreamFrequentElections
        # A term jumps by 64 or more after a restart of all voters, a restore or a rebuild.
        expr: max by (job) (sum_over_time((((epochstream_shard_term - (epochstream_shard_term offset 1m > 0)) >= 0) < 64)[15m:1m])) > 10
        labels: { severity: warning }
        annotations:
          summary: "A shard had {{ $value }} elections in 15 minutes."
      - alert: EpochstreamBackupLagging
        expr: epochstream_backup_lag_seconds > 10
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A restore would lack {{ $value | humanizeDuration }} of the commits of {{ $labels.instance }}."
      - alert: EpochstreamBackupNotConfigured
        expr: (epochstream_ready unless on (job, instance) epochstream_backup_lag_seconds) and on (job) epochstream_backup_lag_seconds
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks the --object-store of its peers, so the shards that it leads have no backup."
      - alert: EpochstreamTieringFailing
        expr: increase(epochstream_object_read_failures_total[5m]) > 0 or increase(epochstream_object_upload_failures_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot read or write offloaded records, or delete expired objects."
      - alert: EpochstreamClockOffset
        expr: abs(epochstream_clock_offset_seconds) > 2
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from its peers by {{ $value }} s."
