# Servers and splitters are killed and paused at random through repeated handoffs. Run it with --store postgresql.
seed: 7006
rows: 40000
shards: 8
accounts: {count: 2000}
clients: 30
writes_per_second: 1200
mix: {insert: 0.1, update: 0.55, delete: 0.2, reinsert: 0.15}
row_selection: {recent_share: 0.3, hot_rows: 30, hot_row_share: 0.1}
reads_per_second: 600
searches_per_second: 10
resend_share: 0.05
baseline: 1s
client_timeout: 3s
step_timeout: 4m
steps:
  - {throttle: 10000}
  - copy
  - {throttle: 0}
  - verify
  - repeat: {count: 4, steps: [{cutover: {random_shards: true}}, {wait: 1s}, cutover, {wait: 2s}, {rollback: {random_shards: true}}, {wait: 1s}, rollback, {wait: 1s}]}
  - verify
  - cutover
random_faults:
  mean_gap: 2500ms
  max_duration: 3s
  max_count: 16
  actions: [kill, kill, pause]
  targets: [source-leader, shard-node, search-node, reader, copier, controller, all-splitters]
