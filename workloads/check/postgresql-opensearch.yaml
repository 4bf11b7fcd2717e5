# Sinks are rebuilt and verified between handoffs, while servers and splitters are killed and paused. Run it with --store postgresql --search opensearch.
seed: 9104
rows: 60000
shards: 8
accounts: {count: 2000, zipf: 1.2}
key_distribution: sparse
clients: 40
writes_per_second: 2000
mix: {insert: 0.08, update: 0.52, delete: 0.22, reinsert: 0.18}
row_selection: {recent_share: 0.2, hot_rows: 40, hot_row_share: 0.15}
reads_per_second: 600
searches_per_second: 20
resend_share: 0.05
baseline: 1s
client_timeout: 3s
step_timeout: 4m
steps:
  - copy
  - verify
  - repeat: {count: 2, steps: [{cutover: {random_shards: true}}, {wait: 2s}, cutover, {rebuild: search}, verify, rollback, {rebuild: shard/1}, {wait: 2s}, verify]}
  - cutover
random_faults:
  mean_gap: 3s
  max_duration: 5s
  max_count: 18
  actions: [kill, pause]
  targets: [source-leader, shard-node, reader, reader, copier, controller, all-splitters]
