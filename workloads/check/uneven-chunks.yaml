# Chunks of very different sizes share pooled buffers, and are abandoned and sent again, through repeated rebuilds under random faults.
seed: 9103
rows: 120000
shards: 32
row_bytes: {mean: 1000, max: 30000}
accounts: {count: 3000, zipf: 1.4, hot_share: 0.2}
key_distribution: random
clients: 100
writes_per_second: 5000
mix: {insert: 0.1, update: 0.6, delete: 0.17, reinsert: 0.13}
row_selection: {recent_share: 0.1}
reads_per_second: 1000
searches_per_second: 10
resend_share: 0.05
baseline: 1s
client_timeout: 3s
step_timeout: 4m
cluster: {nodes: {shard: 4, splitter: 2, gateway: 0}, search_partitions: 4, tombstone_age: 3s, memory: 256MiB}
steps:
  - repeat: {count: 2, steps: [copy, abort]}
  - copy
  - verify
  - cutover
  - repeat: {count: 2, steps: [{rebuild: total}, {rebuild: search}, verify]}
  - rollback
random_faults: {mean_gap: 3s, max_duration: 4s, max_count: 20}
