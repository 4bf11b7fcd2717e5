# The production write rate on one 32-core machine, under random faults of every kind. It needs a binary built with -tags mutation.
seed: 9106
rows: 1500000
key_distribution: sparse
accounts: {count: 50000, zipf: 1.1, hot_share: 0.1}
writes_per_second: 40000
mix: {insert: 0.08, update: 0.8, delete: 0.07, reinsert: 0.05}
row_selection: {recent_share: 0.5, hot_rows: 200, hot_row_share: 0.02}
reads_per_second: 4000
searches_per_second: 50
resend_share: 0.02
step_timeout: 3m
cluster: {log_limit: 1GiB, spool_limit: 1GiB, tombstone_age: 10s}
steps:
  - copy
  - verify
  - repeat: {count: 2, steps: [{cutover: {random_shards: true}}, {wait: 3s}, cutover, {wait: 5s}, verify, rollback, {wait: 3s}]}
  - cutover
random_faults:
  mean_gap: 4s
  max_duration: 3s
  max_count: 16
  actions: [power-loss, kill, pause, partition, wipe]
