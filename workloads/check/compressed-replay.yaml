# Wide rows make nearly every batch of the streams large enough to be compressed in the Raft log. Replicas replay those entries
# after power losses, and receive snapshots after lost disks. It needs a binary built with -tags mutation.
seed: 9401
rows: 50000
shards: 4
row_bytes: {mean: 3000, max: 30000}
accounts: {count: 1000, zipf: 1.1, hot_share: 0.3}
key_distribution: sparse
clients: 120
writes_per_second: 5000
mix: {insert: 0.04, update: 0.62, delete: 0.18, reinsert: 0.16}
row_selection: {recent_share: 0.3, hot_rows: 100, hot_row_share: 0.1}
reads_per_second: 1000
searches_per_second: 10
resend_share: 0.1
baseline: 2s
client_timeout: 4s
step_timeout: 4m
cluster: {nodes: {shard: 3, splitter: 2, gateway: 0}, search_partitions: 2, tombstone_age: 2s, memory: 256MiB, log_limit: 1GiB, spool_limit: 256MiB}
steps:
  - {wait: 10s}
  - copy
  - verify
  - repeat: {count: 2, steps: [cutover, {wait: 10s}, verify, rollback, {wait: 5s}]}
  - verify
random_faults:
  mean_gap: 3500ms
  max_duration: 4s
  max_count: 20
  actions: [power-loss, power-loss, kill, pause, wipe, restore]
  targets: [source-leader, source-follower, source-follower, shard-node, shard-node]
