# The production write rate on separate hosts whose source has less memory than data, for bench --config.
# Kills, a lost disk, partitions and power losses are injected from outside.
seed: 44001
rows: 6000000
key_distribution: sparse
accounts: {count: 70000, zipf: 1.1, hot_share: 0.05}
writes_per_second: 40000
mix: {insert: 0.08, update: 0.82, delete: 0.06, reinsert: 0.04}
row_selection: {recent_share: 0.8, hot_rows: 300, hot_row_share: 0.02}
reads_per_second: 4000
searches_per_second: 100
resend_share: 0.01
baseline: 10s
step_timeout: 6m
external_faults: 4m
steps:
  - copy
  - verify
  - repeat: {count: 3, steps: [{cutover: {random_shards: true}}, {wait: 5s}, cutover, {wait: 20s}, rollback, {wait: 10s}]}
  - verify
  - cutover
