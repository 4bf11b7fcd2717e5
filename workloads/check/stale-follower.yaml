# A replica misses a rebuild, the collection of tombstones, a handoff and the first writes, and then applies them together.
seed: 7003
rows: 4000
shards: 2
row_bytes: {mean: 300, max: 1000}
accounts: {count: 200, zipf: 0}
key_distribution: sparse
clients: 20
writes_per_second: 400
mix: {insert: 0.05, update: 0.3, delete: 0.35, reinsert: 0.3}
row_selection: {recent_share: 0}
reads_per_second: 400
searches_per_second: 5
resend_share: 0.1
baseline: 1s
client_timeout: 3s
step_timeout: 3m
cluster: {nodes: {shard: 3, splitter: 2, gateway: 0}, search_partitions: 1, tombstone_age: 1s, memory: 256MiB}
steps:
  - copy
  - verify
  - repeat:
      count: 3
      steps: [{rebuild: shard/0}, {rebuild: shard/1}, verify, cutover, {wait: 1s}, {rebuild: total}, {wait: 2s}, rollback, {wait: 1s}]
  - verify
random_faults:
  mean_gap: 3s
  max_duration: 9s
  max_count: 14
  actions: [kill, pause, partition]
  targets: [source-follower, shard-node]
