# The index is down until its spool overflows and the log moves on. The writes go to 1% of the rows.
rows: 300000
clients: 30
writes_per_second: 3000
mix: {insert: 0, update: 0.9, delete: 0.1}
row_selection: {recent_share: 0, hot_rows: 3000, hot_row_share: 1}
reads_per_second: 200
searches_per_second: 20
source_log_retention: 2s
client_timeout: 2s
cluster: {log_limit: 4MiB, spool_limit: 4MiB, memory: 256MiB}
steps: [copy, {wait: 35s}, catch-up, verify, cutover]
faults:
  - {during: wait, after: 1s, action: kill, target: all-search-nodes, duration: 30s}
expect: {repair: true, max_recopied_share: 0.05, max_source_log_bytes: 8MiB}
