# random.yaml with power losses, of single nodes and of all, in place of lost disks. It needs a binary built with -tags mutation.
rows: 20000
shards: 8
row_bytes: {mean: 400, max: 4096}
accounts: {count: 1000}
clients: 20
writes_per_second: 600
mix: {insert: 0.15, update: 0.6, delete: 0.15, reinsert: 0.1}
row_selection: {recent_share: 0.5, hot_rows: 20, hot_row_share: 0.1}
reads_per_second: 400
searches_per_second: 10
resend_share: 0.05
baseline: 500ms
client_timeout: 2s
step_timeout: 3m
source_log_retention: 1s
cluster: {nodes: {shard: 3, splitter: 2, gateway: 0}, search_partitions: 2, tombstone_age: 1s}
steps:
  - {throttle: 6000}
  - copy
  - {throttle: 0}
  - verify
  - repeat:
      count: 3
      steps: [{cutover: {random_shards: true}}, {wait: 700ms}, cutover, {wait: 1s}, {rollback: {random_shards: true}}, {wait: 700ms}, rollback]
  - verify
  - cutover
random_faults:
  mean_gap: 1s
  max_duration: 3s
  max_count: 20
  actions: [power-loss, power-loss, kill, pause, partition]
  targets: [all, source-leader, source-follower, shard-node, search-node, reader, copier, controller]
