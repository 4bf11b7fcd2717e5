# Disks fill up and are freed again through the whole cycle, and nodes restart on them.
rows: 5000
shards: 4
row_bytes: {mean: 400, max: 4096}
accounts: {count: 1000}
clients: 10
writes_per_second: 300
mix: {insert: 0.15, update: 0.6, delete: 0.15, reinsert: 0.1}
row_selection: {recent_share: 0.5, hot_rows: 20, hot_row_share: 0.1}
reads_per_second: 200
searches_per_second: 10
resend_share: 0.05
baseline: 500ms
client_timeout: 2s
step_timeout: 2m
source_log_retention: 1s
cluster: {nodes: {shard: 3, search: 3, splitter: 2, gateway: 0}, search_partitions: 2, tombstone_age: 1s, memory: 256MiB}
steps:
  - {throttle: 3000}
  - copy
  - {throttle: 0}
  - verify
  - repeat:
      count: 2
      steps: [{cutover: {random_shards: true}}, {wait: 700ms}, cutover, {wait: 1s}, {rollback: {random_shards: true}}, {wait: 700ms}, rollback, {wait: 1s}]
  - verify
  - cutover
random_faults: {mean_gap: 1s, max_duration: 3s, max_count: 10, actions: [full-disk, full-disk, full-disk, full-disk, kill, wipe]}
