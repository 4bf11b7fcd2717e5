# Random faults with logs that hold under a second of writes, so that repairs and rebuilds overlap with handoffs and with each other.
rows: 3000
shards: 2
row_bytes: {mean: 6000, max: 20000}
accounts: {count: 1000, zipf: 0}
clients: 20
writes_per_second: 500
mix: {insert: 0.1, update: 0.55, delete: 0.25, reinsert: 0.1}
row_selection: {recent_share: 0.3}
reads_per_second: 600
searches_per_second: 10
resend_share: 0.1
baseline: 500ms
client_timeout: 2s
step_timeout: 3m
source_log_retention: 1s
cluster: {nodes: {shard: 3, splitter: 2, gateway: 0}, search_partitions: 2, tombstone_age: 1s, log_limit: 1MiB, spool_limit: 1MiB, memory: 256MiB}
steps:
  - copy
  - verify
  - repeat:
      count: 2
      steps: [{rebuild: shard/0}, verify, {cutover: {random_shards: true}}, {wait: 2s}, cutover, {wait: 2s}, {rebuild: search}, {rebuild: total}, rollback, {wait: 2s}]
  - verify
  - cutover
random_faults:
  mean_gap: 1500ms
  max_duration: 4s
  max_count: 16
  targets: [all-splitters, all-splitters, all-search-nodes, source-leader, shard-node, search-node, reader, copier, controller]
