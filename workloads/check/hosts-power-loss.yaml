# A total power loss at the production write rate on separate hosts, for bench --config. It is injected from outside:
# of the source's hosts when the second verify starts, and of the workers when the last wait starts.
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
steps: [copy, verify, {wait: 15s}, verify, verify, {wait: 25s}, cutover, {wait: 15s}, {wait: 61s}]
