# The reference load on a small table, for the cost of a write before and after a cutover.
seed: 1
rows: 500000
shards: 64
row_bytes: {mean: 750, max: 4096}
accounts: {count: 100000, zipf: 1.1, hot_share: 0.0}
key_distribution: sequential
clients: 300
writes_per_second: 40000
mix: {insert: 0.20, update: 0.75, delete: 0.05, reinsert: 0.0}
row_selection: {recent_share: 0.8, hot_rows: 0, hot_row_share: 0.0}
burst: {factor: 1, every: 0s, length: 0s}
reads_per_second: 4000
searches_per_second: 200
source_log_retention: 6h
steps: [copy, verify, {wait: 12s}, cutover, {wait: 12s}]
