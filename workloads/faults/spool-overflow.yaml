# The index is down until its spool overflows and the log moves on. The writes go to 1% of the rows.
rows: 1000000
clients: 30
writes_per_second: 10000
mix: {insert: 0, update: 0.9, delete: 0.1}
row_selection: {recent_share: 0, hot_rows: 10000, hot_row_share: 1}
reads_per_second: 200
searches_per_second: 20
source_log_retention: 2s
client_timeout: 2s
cluster: {log_limit: 16MiB, spool_limit: 8MiB, memory: 512MiB}
steps: [copy, {wait: 45s}, catch-up, verify, cutover]
faults:
  - {during: wait, after: 1s, action: kill, target: all-search-nodes, duration: 40s}
expect: {repair: true, max_recopied_share: 0.05, max_source_log_bytes: 32MiB}
