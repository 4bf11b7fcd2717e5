# 300 clients and 64 shards at the highest rate that an 8-core machine holds, without faults, so every time bound applies.
seed: 7004
rows: 600000
key_distribution: sparse
accounts: {count: 20000, zipf: 1.2, hot_share: 0.2}
writes_per_second: 12000
mix: {insert: 0.15, update: 0.7, delete: 0.1, reinsert: 0.05}
row_selection: {recent_share: 0.3, hot_rows: 50, hot_row_share: 0.05}
reads_per_second: 1500
searches_per_second: 30
resend_share: 0.02
step_timeout: 5m
cluster: {memory: 512MiB, tombstone_age: 5s}
steps:
  - copy
  - verify
  - repeat: {count: 4, steps: [{cutover: {random_shards: true}}, {wait: 2s}, cutover, {wait: 4s}, {rollback: {random_shards: true}}, {wait: 2s}, rollback, {wait: 2s}]}
  - verify
  - cutover
