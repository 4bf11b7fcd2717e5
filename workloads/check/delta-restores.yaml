# Updates of wide rows are stored as deltas while replicas are restored, sinks are repaired and the copy is verified.
seed: 41001
rows: 30000
shards: 3
row_bytes: {mean: 2000, max: 9000}
accounts: {count: 300, zipf: 0.8}
key_distribution: random
clients: 40
writes_per_second: 1200
mix: {insert: 0.03, update: 0.81, delete: 0.09, reinsert: 0.07}
row_selection: {recent_share: 0.2, hot_rows: 100, hot_row_share: 0.25}
reads_per_second: 900
searches_per_second: 30
resend_share: 0.05
baseline: 1s
client_timeout: 3s
step_timeout: 3m
source_log_retention: 1s
cluster: {nodes: {shard: 3, search: 3, splitter: 2, gateway: 0}, search_partitions: 2, tombstone_age: 1s, log_limit: 2MiB, spool_limit: 2MiB, memory: 256MiB}
steps:
  - {throttle: 5000}
  - copy
  - {throttle: 0}
  - verify
  - {pause: shard/1}
  - {wait: 4s}
  - {resume: shard/1}
  - catch-up
  - verify
  - cutover
  - {pause: total}
  - {wait: 4s}
  - {resume: total}
  - catch-up
  - {rollback: {random_shards: true}}
  - {rebuild: search}
  - rollback
  - {rebuild: shard/2}
  - verify
  - cutover
random_faults:
  mean_gap: 2s
  max_duration: 3s
  max_count: 14
  actions: [wipe, wipe, restore, kill, kill, pause, partition, full-disk]
