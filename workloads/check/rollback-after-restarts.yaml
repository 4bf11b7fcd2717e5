# Each rollback comes 28 s after a source node restarts and 4 s after all splitters do. A follower then loses its inbound links.
seed: 44001
rows: 1000000
key_distribution: sparse
accounts: {count: 70000, zipf: 1.1, hot_share: 0.05}
writes_per_second: 10000
mix: {insert: 0.08, update: 0.82, delete: 0.06, reinsert: 0.04}
row_selection: {recent_share: 0.8, hot_rows: 300, hot_row_share: 0.02}
reads_per_second: 1000
searches_per_second: 25
baseline: 5s
step_timeout: 6m
cluster: {memory: 256MiB}
steps:
  - copy
  - verify
  - repeat: {count: 2, steps: [cutover, {wait: 32s}, rollback, {wait: 25s}]}
  - verify
  - cutover
faults:
  - {during: wait, after: 2s, action: kill, target: source-leader, duration: 2s}
  - {during: wait, after: 26s, action: kill, target: all-splitters, duration: 2s}
  - {during: wait, occurrence: 2, after: 12s, action: partition, direction: inbound, target: source-follower, duration: 5s}
  - {during: wait, occurrence: 3, after: 2s, action: kill, target: source-follower, duration: 2s}
  - {during: wait, occurrence: 3, after: 26s, action: kill, target: all-splitters, duration: 2s}
  - {during: wait, occurrence: 4, after: 12s, action: partition, direction: inbound, target: source-follower, duration: 5s}
