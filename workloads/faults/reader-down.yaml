# Every reader is down until the log is truncated under it. 1% of the rows change meanwhile, a fifth of them by deletes.
rows: 1000000
clients: 30
writes_per_second: 500
mix: {insert: 0.2, update: 0.6, delete: 0.2}
row_selection: {recent_share: 0}
reads_per_second: 200
searches_per_second: 20
source_log_retention: 2s
cluster: {log_limit: 2MiB}
steps: [copy, {wait: 25s}, catch-up, verify, cutover]
faults:
  - {during: wait, after: 1s, action: kill, target: all-splitters, duration: 20s}
expect: {repair: true, max_recopied_share: 0.05, max_source_log_bytes: 4MiB}
