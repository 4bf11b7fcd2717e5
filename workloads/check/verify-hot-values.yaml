# Verify runs again and again on rows whose values are spread over many blob files, while its references fail and leaders change.
seed: 9101
rows: 200000
shards: 16
row_bytes: {mean: 1500, max: 16000}
accounts: {count: 5000, zipf: 1.0}
key_distribution: sparse
clients: 100
writes_per_second: 8000
mix: {insert: 0.04, update: 0.78, delete: 0.1, reinsert: 0.08}
row_selection: {recent_share: 0.4, hot_rows: 100, hot_row_share: 0.05}
reads_per_second: 1000
searches_per_second: 10
resend_share: 0.02
baseline: 10s
step_timeout: 4m
cluster: {nodes: {shard: 3, splitter: 2, gateway: 0}, search_partitions: 2, tombstone_age: 2s, memory: 384MiB}
steps:
  - copy
  - repeat: {count: 2, steps: [verify, verify, {cutover: {random_shards: true}}, verify, cutover, {wait: 3s}, verify, repair, rollback]}
random_faults:
  mean_gap: 4s
  max_duration: 3s
  max_count: 20
  targets: [source-leader, source-follower, source-follower, shard-node, shard-node, copier]
