# Deltas over copied rows lose power before and after their flush, across an abort and a second copy.
# It needs a binary built with -tags mutation.
seed: 42001
rows: 20000
shards: 5
row_bytes: {mean: 3000, max: 16000}
accounts: {count: 200, zipf: 1.2, hot_share: 0.3}
key_distribution: sparse
clients: 120
writes_per_second: 1200
mix: {insert: 0.02, update: 0.8, delete: 0.1, reinsert: 0.08}
row_selection: {recent_share: 0.1, hot_rows: 50, hot_row_share: 0.2}
reads_per_second: 900
searches_per_second: 30
resend_share: 0.05
baseline: 1s
client_timeout: 3s
step_timeout: 3m
source_log_retention: 2s
cluster: {nodes: {shard: 3, search: 3, splitter: 2, gateway: 0}, search_partitions: 3, tombstone_age: 1s, memory: 256MiB}
steps:
  - {throttle: 6000}
  - copy
  - verify
  - cutover
  - {wait: 3s}
  - {rebuild: total}
  - rollback
  - abort
  - copy
  - verify
  - {cutover: {random_shards: true}}
  - {wait: 3s}
  - repair
  - cutover
random_faults:
  mean_gap: 2s
  max_duration: 2s
  max_count: 14
  actions: [power-loss, power-loss, power-loss, partition]
  targets: [all, all-shard-nodes, all-search-nodes, source-leader, source-follower, shard-node, search-node, copier, controller]
