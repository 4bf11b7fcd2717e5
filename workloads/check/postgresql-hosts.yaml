# Plain SQL clients with outdated routes during about five minutes of handoffs, for bench --config on separate machines.
# The faults are injected from outside: see scripts/postgresql-server.sh.
seed: 9301
rows: 200000
shards: 8
row_bytes: {mean: 600, max: 8192}
accounts: {count: 5000, zipf: 1.1}
clients: 100
writes_per_second: 1000
mix: {insert: 0.1, update: 0.6, delete: 0.17, reinsert: 0.13}
row_selection: {recent_share: 0.5, hot_rows: 100, hot_row_share: 0.1}
reads_per_second: 400
searches_per_second: 10
sql_clients: {connections: 40, direct_share: 0.4, stale_share: 0.1}
client_timeout: 3s
step_timeout: 3m
external_faults: 330s
steps:
  - {throttle: 8000}
  - copy
  - {throttle: 0}
  - repeat:
      count: 14
      steps:
        - catch-up
        - verify
        - {cutover: {random_shards: true}}
        - cutover
        - {wait: 3s}
        - {rollback: {random_shards: true}}
        - {wait: 8s}
        - rollback
  - catch-up
  - verify
  - cutover
