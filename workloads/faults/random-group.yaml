# Transactions over a table group go through the proxy, while servers and nodes fail. Run it with --store postgresql.
rows: 2000
shards: 4
row_bytes: {mean: 600, max: 8192}
accounts: {count: 200}
clients: 20
writes_per_second: 100
mix: {insert: 0.15, update: 0.5, delete: 0.2, reinsert: 0.15}
row_selection: {recent_share: 0.5, hot_rows: 10, hot_row_share: 0.2}
reads_per_second: 100
searches_per_second: 10
sql_clients: {proxy: true, group: true}
baseline: 500ms
client_timeout: 3s
step_timeout: 3m
cluster: {nodes: {shard: 2, splitter: 2}, search_partitions: 2, tombstone_age: 1s, memory: 256MiB}
steps:
  - {throttle: 5000}
  - copy
  - {throttle: 0}
  - verify
  - repeat:
      count: 2
      steps: [{cutover: {random_shards: true}}, {wait: 2s}, cutover, {wait: 2s}, {rollback: {random_shards: true}}, {wait: 2s}, rollback]
  - verify
  - cutover
random_faults: {mean_gap: 4s, max_duration: 2s, max_count: 12, actions: [kill, pause]}
