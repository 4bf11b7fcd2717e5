# Repeated verifies and handoffs at the production write rate on separate hosts, for bench --config.
# Faults are injected from outside: slow disks on leaders, power losses and partitions, also during the preload.
seed: 9105
rows: 1000000
key_distribution: random
accounts: {count: 50000, zipf: 1.1, hot_share: 0.15}
writes_per_second: 40000
mix: {insert: 0.06, update: 0.8, delete: 0.08, reinsert: 0.06}
row_selection: {recent_share: 0.4, hot_rows: 200, hot_row_share: 0.02}
reads_per_second: 4000
searches_per_second: 50
resend_share: 0.02
step_timeout: 5m
steps:
  - copy
  - verify
  - repeat: {count: 2, steps: [{cutover: {random_shards: true}}, {wait: 5s}, cutover, {wait: 15s}, verify, rollback, {wait: 10s}]}
  - cutover
