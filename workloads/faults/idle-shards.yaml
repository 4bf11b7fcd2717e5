# One account takes every write, so the streams to all other shards carry nothing. The source's log is still truncated.
rows: 20000
accounts: {count: 1}
clients: 30
writes_per_second: 2000
mix: {insert: 0, update: 1, delete: 0}
reads_per_second: 200
searches_per_second: 10
row_bytes: {mean: 4000, max: 16000}
source_log_retention: 2s
steps: [copy, {wait: 40s}, verify, cutover]
cluster: {log_limit: 512MiB}
expect: {max_source_log_bytes: 64MiB} # the run writes over 150 MiB
