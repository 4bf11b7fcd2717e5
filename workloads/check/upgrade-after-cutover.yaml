# The previous release copies and cuts over. The upgrade then overlaps with repairs and lost disks. Run it with --old-binary.
seed: 43001
rows: 15000
shards: 4
row_bytes: {mean: 1500, max: 8000}
accounts: {count: 300}
key_distribution: random
clients: 30
writes_per_second: 800
mix: {insert: 0.05, update: 0.75, delete: 0.11, reinsert: 0.09}
row_selection: {recent_share: 0.2, hot_rows: 50, hot_row_share: 0.2}
reads_per_second: 600
searches_per_second: 30
resend_share: 0.05
baseline: 1s
client_timeout: 3s
step_timeout: 3m
source_log_retention: 1s
cluster: {nodes: {shard: 3, search: 3, splitter: 2, gateway: 0}, search_partitions: 2, tombstone_age: 1s, log_limit: 2MiB, spool_limit: 2MiB, memory: 256MiB}
steps:
  - copy
  - verify
  - {cutover: {shards: [0, 2]}}
  - {pause: total}
  - {pause: shard/1}
  - {wait: 20s}
  - {resume: total}
  - {resume: shard/1}
  - {wait: 6s}
  - catch-up
  - verify
  - cutover
  - {wait: 2s}
  - rollback
  - verify
faults:
  - {during: wait, action: upgrade, target: all, duration: 2s}
  - {during: wait, occurrence: 2, after: 1s, action: wipe, target: shard-node, duration: 1s}
  - {during: wait, occurrence: 2, after: 2s, action: wipe, target: search-node, duration: 1s}
  - {during: wait, occurrence: 2, after: 3s, action: wipe, target: source-leader, duration: 1s}
