# The production write rate on separate hosts, for bench --config. Faults are injected from outside.
seed: 7007
rows: 1500000
key_distribution: sparse
accounts: {count: 50000, zipf: 1.1, hot_share: 0.1}
writes_per_second: 40000
mix: {insert: 0.1, update: 0.8, delete: 0.06, reinsert: 0.04}
row_selection: {recent_share: 0.5, hot_rows: 200, hot_row_share: 0.02}
reads_per_second: 4000
searches_per_second: 50
resend_share: 0.01
step_timeout: 6m
steps:
  - copy
  - verify
  - repeat: {count: 4, steps: [{cutover: {random_shards: true}}, {wait: 5s}, cutover, {wait: 12s}, {rollback: {random_shards: true}}, {wait: 5s}, rollback, {wait: 8s}]}
  - verify
  - cutover
