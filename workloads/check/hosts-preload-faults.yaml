# A long preload of compressed write batches, then the production write rate on separate hosts, for bench --config.
# Power losses, lost disks and partitions are injected from outside, from the start of the preload to the last step.
seed: 9403
rows: 2000000
key_distribution: sparse
accounts: {count: 50000, zipf: 1.1, hot_share: 0.2}
writes_per_second: 40000
mix: {insert: 0.04, update: 0.78, delete: 0.1, reinsert: 0.08}
row_selection: {recent_share: 0.4, hot_rows: 200, hot_row_share: 0.02}
reads_per_second: 4000
searches_per_second: 50
resend_share: 0.02
step_timeout: 5m
steps:
  - copy
  - verify
  - repeat: {count: 2, steps: [{cutover: {random_shards: true}}, {wait: 5s}, cutover, {wait: 25s}, verify, rollback, {wait: 10s}]}
  - cutover
