# Prometheus alert rules. Scrape every node's /metrics with a read token, under a job named "tablesplit".
# Each runbook annotation names the section that says what to do.
groups:
  - name: tablesplit
    rules:
      - alert: TablesplitNodeDown
        expr: max by (node) (tablesplit_node_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is down, and its groups run with one replica fewer."
          runbook: docs/runbook.md#a-node-is-down
      - alert: TablesplitScrapeFailing
        expr: up{job="tablesplit"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve its metrics."
          runbook: docs/runbook.md#a-node-is-down
      - alert: TablesplitStoreFailing
        expr: max by (sink) (tablesplit_sink_failing) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.sink }} is unreachable, or its stream fails."
          runbook: docs/runbook.md#a-store-is-unreachable-or-a-group-has-no-leader
      - alert: TablesplitSinkLagging
        expr: max by (sink) (tablesplit_sink_lag_seconds) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.sink }} lags by {{ $value | humanizeDuration }}; the bound is 5 s."
          runbook: docs/runbook.md#a-sink-lags
      - alert: TablesplitRetentionMarginLow
        # A short margin matters only while some sink is behind.
        expr: min by (log) (tablesplit_retention_margin_seconds) < 600 and on () max(tablesplit_sink_lag_seconds) > 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Log {{ $labels.log }} drops records that a sink needs in {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#the-retention-margin-is-low
      - alert: TablesplitLogWithoutReader
        # There is one log per shard, and one of the total table.
        expr: >-
          (count(count by (log) (tablesplit_stream_head_position)) or vector(0)) < count(count by (shard) (tablesplit_shard_cut_over)) + 1
          unless on () tablesplit_phase{phase="idle"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} logs have a reader."
          runbook: docs/runbook.md#a-log-has-no-reader
      - alert: TablesplitStatusMissing
        expr: absent(tablesplit_phase)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No splitter reports the status, so most other alerts cannot fire.
          runbook: docs/runbook.md#the-controller-does-not-answer
      - alert: TablesplitProblemReported
        expr: max(tablesplit_problems) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "`tablesplit status` lists {{ $value }} problems."
          runbook: docs/runbook.md#problems-and-alerts
      - alert: TablesplitCopyStalled
        expr: >-
          max(max_over_time(tablesplit_copy_rows_per_second[5m])) == 0
          and on () tablesplit_phase{phase="copying"} unless on () tablesplit_copy_paused == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The copy is not paused, and has copied no row for 5 minutes.
          runbook: docs/runbook.md#the-copy-makes-no-progress
      - alert: TablesplitVerifyFailed
        expr: max(tablesplit_verify_passed) == 0
        labels: {severity: critical}
        annotations:
          summary: The last verify found differences.
          runbook: docs/runbook.md#verify-failed
      - alert: TablesplitChangesEcho
        expr: max(tablesplit_echoed_changes) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} changes came back to the store that made them."
          runbook: docs/runbook.md#changes-echo
      - alert: TablesplitRollbackUnsafe
        expr: max(tablesplit_rollback_safe) == 0 and max(tablesplit_shards_cut_over) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Shards are cut over, and a rollback would be refused.
          runbook: docs/runbook.md#rollback
      - alert: TablesplitWritesFailing
        expr: >-
          sum(rate(tablesplit_http_requests_total{operation=~"putRow|updateRow|deleteRow", code=~"5.."}[2m]))
          / sum(rate(tablesplit_http_requests_total{operation=~"putRow|updateRow|deleteRow"}[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of HTTP writes fail."
          runbook: docs/runbook.md#writes-are-slow-or-refused
      - alert: TablesplitLogSyncSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(tablesplit_replication_sync_seconds_bucket[5m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of log syncs on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#writes-are-slow-or-refused
