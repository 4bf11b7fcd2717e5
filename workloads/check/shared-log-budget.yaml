# The shards' logs of a node compete for a small log_limit, and delete each other's segments, while readers stop and nodes lose power.
# It needs a binary built with -tags mutation.
seed: 9102
rows: 40000
shards: 8
row_bytes: {mean: 2000, max: 12000}
accounts: {count: 2000, zipf: 1.0, hot_share: 0.3}
clients: 60
writes_per_second: 4000
mix: {insert: 0.05, update: 0.65, delete: 0.17, reinsert: 0.13}
row_selection: {recent_share: 0.2}
reads_per_second: 1000
searches_per_second: 10
resend_share: 0.05
baseline: 1s
client_timeout: 3s
step_timeout: 4m
cluster: {nodes: {shard: 3, splitter: 2, gateway: 0}, search_partitions: 2, tombstone_age: 2s, memory: 256MiB, log_limit: 16MiB, spool_limit: 2MiB}
steps:
  - copy
  - verify
  - repeat:
      count: 3
      steps: [cutover, {wait: 2s}, {pause: total}, {wait: 2s}, {resume: total}, {pause: search}, {wait: 5s}, {resume: search}, catch-up, verify, rollback]
random_faults:
  mean_gap: 3s
  max_duration: 4s
  max_count: 20
  actions: [power-loss, power-loss, kill, pause, partition]
  targets: [all, all-shard-nodes, shard-node, shard-node, all-splitters, reader, source-leader]
