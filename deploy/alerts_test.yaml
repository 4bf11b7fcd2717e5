# Run with `promtool test rules deploy/alerts_test.yaml`. Samples are a minute apart, and a case without exp_alerts expects silence.
rule_files: [alerts.yaml]
evaluation_interval: 30s
tests:
  - name: a node is down
    interval: 1m
    input_series:
      - {series: 'tablesplit_node_up{node="a"}', values: 1 1 0x9}
      - {series: 'tablesplit_node_up{node="b"}', values: 1x11}
    alert_rule_test:
      - {alertname: TablesplitNodeDown, eval_time: 2m}
      - alertname: TablesplitNodeDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, node: a}
            exp_annotations: {summary: "Node a is down, and its groups run with one replica fewer.", runbook: "docs/runbook.md#a-node-is-down"}
  - name: a scrape of this job fails
    interval: 1m
    input_series:
      - {series: 'up{job="tablesplit",instance="a"}', values: 1 0x9}
      - {series: 'up{job="other",instance="b"}', values: 0x10}
    alert_rule_test:
      - {alertname: TablesplitScrapeFailing, eval_time: 2m}
      - alertname: TablesplitScrapeFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, job: tablesplit, instance: a}
            exp_annotations: {summary: "a does not serve its metrics.", runbook: "docs/runbook.md#a-node-is-down"}
  - name: a sink fails
    interval: 1m
    input_series:
      - {series: 'tablesplit_sink_failing{sink="shard/1"}', values: 0 1x9}
      - {series: 'tablesplit_sink_failing{sink="total"}', values: 0x10}
    alert_rule_test:
      - {alertname: TablesplitStoreFailing, eval_time: 1m}
      - alertname: TablesplitStoreFailing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, sink: shard/1}
            exp_annotations: {summary: "shard/1 is unreachable, or its stream fails.", runbook: "docs/runbook.md#a-store-is-unreachable-or-a-group-has-no-leader"}
  - name: the lag passes its bound
    interval: 1m
    input_series:
      - {series: 'tablesplit_sink_lag_seconds{sink="search/0"}', values: 5 5 5 90x9}
    alert_rule_test:
      - {alertname: TablesplitSinkLagging, eval_time: 3m}
      - alertname: TablesplitSinkLagging
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, sink: search/0}
            exp_annotations: {summary: "search/0 lags by 1m 30s; the bound is 5 s.", runbook: "docs/runbook.md#a-sink-lags"}
  - name: a short margin counts once a sink lags
    interval: 1m
    input_series:
      - {series: 'tablesplit_retention_margin_seconds{log="total"}', values: 300x9}
      - {series: 'tablesplit_retention_margin_seconds{log="shard/0"}', values: 900x9}
      - {series: 'tablesplit_sink_lag_seconds{sink="search/0"}', values: 0 0 0 60x6}
    alert_rule_test:
      - {alertname: TablesplitRetentionMarginLow, eval_time: 2m}
      - alertname: TablesplitRetentionMarginLow
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, log: total}
            exp_annotations: {summary: "Log total drops records that a sink needs in 5m 0s.", runbook: "docs/runbook.md#the-retention-margin-is-low"}
  - name: no reader before the start, both readers, and then one
    interval: 1m
    input_series:
      - {series: 'tablesplit_phase{phase="idle"}', values: 1 1 1 stale}
      - {series: 'tablesplit_phase{phase="ready"}', values: _ _ _ 1x9}
      - {series: 'tablesplit_shard_cut_over{shard="0"}', values: 0x12}
      - {series: 'tablesplit_stream_head_position{log="total"}', values: _ _ _ 7x9}
      - {series: 'tablesplit_stream_head_position{log="shard/0"}', values: _ _ _ 7 7 7 stale}
    alert_rule_test:
      - {alertname: TablesplitLogWithoutReader, eval_time: 2m}
      - {alertname: TablesplitLogWithoutReader, eval_time: 5m}
      - alertname: TablesplitLogWithoutReader
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Only 1 logs have a reader.", runbook: "docs/runbook.md#a-log-has-no-reader"}
  - name: no reader at all after the start
    interval: 1m
    input_series:
      - {series: 'tablesplit_phase{phase="ready"}', values: 1x9}
      - {series: 'tablesplit_shard_cut_over{shard="0"}', values: 0x9}
    alert_rule_test:
      - alertname: TablesplitLogWithoutReader
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Only 0 logs have a reader.", runbook: "docs/runbook.md#a-log-has-no-reader"}
  - name: the status disappears
    interval: 1m
    input_series:
      - {series: 'tablesplit_phase{phase="ready"}', values: 1 1 1 stale}
    alert_rule_test:
      - {alertname: TablesplitStatusMissing, eval_time: 3m}
      - alertname: TablesplitStatusMissing
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No splitter reports the status, so most other alerts cannot fire.", runbook: "docs/runbook.md#the-controller-does-not-answer"}
  - name: problems persist
    interval: 1m
    input_series:
      - {series: 'tablesplit_problems', values: 0 2x9}
    alert_rule_test:
      - {alertname: TablesplitProblemReported, eval_time: 5m}
      - alertname: TablesplitProblemReported
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "`tablesplit status` lists 2 problems.", runbook: "docs/runbook.md#problems-and-alerts"}
  - name: the copy stands still after a pause
    interval: 1m
    input_series:
      - {series: 'tablesplit_phase{phase="copying"}', values: 1x30}
      - {series: 'tablesplit_copy_rows_per_second', values: 900 0x29}
      - {series: 'tablesplit_copy_paused', values: 0 1x13 0x15}
    alert_rule_test:
      - {alertname: TablesplitCopyStalled, eval_time: 14m}
      - {alertname: TablesplitCopyStalled, eval_time: 19m}
      - alertname: TablesplitCopyStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The copy is not paused, and has copied no row for 5 minutes.", runbook: "docs/runbook.md#the-copy-makes-no-progress"}
  - name: no verify, one that passes, and one that fails
    interval: 1m
    input_series:
      - {series: 'tablesplit_verify_passed', values: _ 1 0}
    alert_rule_test:
      - {alertname: TablesplitVerifyFailed, eval_time: 0m}
      - {alertname: TablesplitVerifyFailed, eval_time: 1m}
      - alertname: TablesplitVerifyFailed
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The last verify found differences.", runbook: "docs/runbook.md#verify-failed"}
  - name: changes echo
    interval: 1m
    input_series:
      - {series: 'tablesplit_echoed_changes', values: 0 3}
    alert_rule_test:
      - {alertname: TablesplitChangesEcho, eval_time: 0m}
      - alertname: TablesplitChangesEcho
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "3 changes came back to the store that made them.", runbook: "docs/runbook.md#changes-echo"}
  - name: a refused rollback counts once a shard is cut over
    interval: 1m
    input_series:
      - {series: 'tablesplit_rollback_safe', values: 0x20}
      - {series: 'tablesplit_shards_cut_over', values: 0x9 4x10}
    alert_rule_test:
      - {alertname: TablesplitRollbackUnsafe, eval_time: 9m}
      - alertname: TablesplitRollbackUnsafe
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Shards are cut over, and a rollback would be refused.", runbook: "docs/runbook.md#rollback"}
  - name: conflicts and failed reads do not count, and failed writes do
    interval: 1m
    input_series:
      - {series: 'tablesplit_http_requests_total{operation="putRow",code="200"}', values: 0+80x20}
      - {series: 'tablesplit_http_requests_total{operation="putRow",code="412"}', values: 0+10x20}
      - {series: 'tablesplit_http_requests_total{operation="getRow",code="503"}', values: 0+50x20}
      - {series: 'tablesplit_http_requests_total{operation="deleteRow",code="504"}', values: 0x9 10+10x10}
    alert_rule_test:
      - {alertname: TablesplitWritesFailing, eval_time: 9m}
      - alertname: TablesplitWritesFailing
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "10% of HTTP writes fail.", runbook: "docs/runbook.md#writes-are-slow-or-refused"}
  - name: one node syncs slowly
    interval: 1m
    input_series:
      - {series: 'tablesplit_replication_sync_seconds_bucket{instance="a",le="0.032"}', values: 0x15}
      - {series: 'tablesplit_replication_sync_seconds_bucket{instance="a",le="0.064"}', values: 0+100x15}
      - {series: 'tablesplit_replication_sync_seconds_bucket{instance="a",le="+Inf"}', values: 0+100x15}
      - {series: 'tablesplit_replication_sync_seconds_bucket{instance="b",le="0.032"}', values: 0+100x15}
      - {series: 'tablesplit_replication_sync_seconds_bucket{instance="b",le="+Inf"}', values: 0+100x15}
    alert_rule_test:
      - {alertname: TablesplitLogSyncSlow, eval_time: 5m}
      - alertname: TablesplitLogSyncSlow
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The p99 of log syncs on a is 63.68ms.", runbook: "docs/runbook.md#writes-are-slow-or-refused"}
