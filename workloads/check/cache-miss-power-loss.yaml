# cache-miss.yaml with power losses in place of lost disks. It needs a binary built with -tags mutation.
seed: 7002
rows: 60000
shards: 4
row_bytes: {mean: 2500, max: 12000}
accounts: {count: 500, zipf: 0.6}
key_distribution: random
clients: 60
writes_per_second: 2500
mix: {insert: 0.04, update: 0.5, delete: 0.25, reinsert: 0.21}
row_selection: {recent_share: 0.1, hot_rows: 300, hot_row_share: 0.2}
reads_per_second: 1500
searches_per_second: 10
resend_share: 0.08
baseline: 2s
client_timeout: 3s
step_timeout: 4m
source_log_retention: 2s
cluster: {nodes: {shard: 3, splitter: 2, gateway: 0}, search_partitions: 2, tombstone_age: 1s, memory: 256MiB}
steps:
  - copy
  - verify
  - repeat:
      count: 2
      steps: [{rebuild: shard/1}, verify, cutover, {wait: 3s}, {rebuild: total}, verify, {rollback: {random_shards: true}}, {wait: 2s}, rollback, {wait: 2s}, repair]
  - cutover
random_faults:
  mean_gap: 2500ms
  max_duration: 3s
  max_count: 20
  actions: [power-loss, power-loss, power-loss, pause, partition]
  targets: [all, all-shard-nodes, source-leader, source-follower, shard-node, search-node, reader, copier]
