# All nodes restart again and again, with cold caches and a backlog of retries, so hint queues overflow and warm-ups are interrupted.
# It needs a binary built with -tags mutation.
seed: 9402
rows: 300000
shards: 8
accounts: {count: 5000, zipf: 1.2, hot_share: 0.3}
key_distribution: random
clients: 300
writes_per_second: 9000
mix: {insert: 0.04, update: 0.56, delete: 0.22, reinsert: 0.18}
row_selection: {recent_share: 0.2, hot_rows: 400, hot_row_share: 0.05}
reads_per_second: 1000
searches_per_second: 10
resend_share: 0.05
baseline: 2s
client_timeout: 10s
step_timeout: 4m
cluster: {nodes: {shard: 3, splitter: 2, gateway: 0}, search_partitions: 2, tombstone_age: 2s, memory: 256MiB}
steps: [copy, verify, {wait: 25s}, cutover, {wait: 26s}, verify, rollback, verify]
faults:
  - {during: copy, after: 1s, action: power-loss, target: all, duration: 2s}
  - {during: wait, after: 1s, action: power-loss, target: all, duration: 4s}
  - {during: wait, after: 9s, action: kill, target: all, duration: 1s}
  - {during: wait, after: 16s, action: power-loss, target: source-leader, duration: 1s}
  - {during: cutover, at: after-fence, action: power-loss, target: all, duration: 2s}
  - {during: wait, occurrence: 2, after: 5s, action: power-loss, target: all-shard-nodes, duration: 5s}
  - {during: wait, occurrence: 2, after: 14s, action: power-loss, target: all, duration: 1s}
  - {during: rollback, at: before-release, action: kill, target: all, duration: 2s}
