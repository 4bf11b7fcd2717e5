# The splitter fails inside each start, abort and rebuild. A paused one often returns with its command during a later split.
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
steps:
  - start
  - abort
  - copy
  - {rebuild: shard/1}
  - verify
  - cutover
  - {rebuild: total}
  - {rebuild: search}
  - rollback
  - abort
  - copy
  - verify
  - {cutover: {random_shards: true}}
  - {wait: 4s}
  - verify
  - cutover
random_faults: {mean_gap: 4s, max_duration: 2s, max_count: 4, max_interruption: 8s}
