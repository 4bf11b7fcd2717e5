# A splitter is paused inside an abort, and returns with its request during the next split.
rows: 5000
shards: 4
row_bytes: {mean: 400, max: 4096}
accounts: {count: 1000}
clients: 10
writes_per_second: 300
mix: {insert: 0.15, update: 0.6, delete: 0.15, reinsert: 0.1}
row_selection: {recent_share: 0.5, hot_rows: 20, hot_row_share: 0.1}
reads_per_second: 200
searches_per_second: 10
resend_share: 0.05
baseline: 500ms
client_timeout: 2s
step_timeout: 2m
source_log_retention: 1s
cluster: {nodes: {shard: 3, search: 3, splitter: 3, gateway: 0}, search_partitions: 2, tombstone_age: 1s, memory: 256MiB}
steps: [copy, abort, copy, verify, {wait: 12s}, verify, abort, copy, verify, cutover, {wait: 12s}, verify, rollback]
faults:
  - {during: abort, at: before-command, action: pause, target: caller, duration: 10s}
  - {during: abort, occurrence: 2, at: before-reset, action: pause, target: caller, duration: 10s}
