# Clients without a router send SQL to the proxy, while servers and nodes fail. Run it with --store postgresql.
rows: 5000
shards: 4
row_bytes: {mean: 600, max: 8192}
accounts: {count: 1000}
clients: 20
writes_per_second: 400
mix: {insert: 0.15, update: 0.5, delete: 0.2, reinsert: 0.15}
row_selection: {recent_share: 0.5, hot_rows: 10, hot_row_share: 0.2}
reads_per_second: 200
searches_per_second: 10
sql_clients: {proxy: true}
baseline: 500ms
client_timeout: 3s
step_timeout: 3m
cluster: {nodes: {shard: 2, splitter: 2}, search_partitions: 2, tombstone_age: 1s, memory: 256MiB}
steps:
  - {throttle: 3000}
  - copy
  - {throttle: 0}
  - verify
  - repeat:
      count: 2
      steps: [{cutover: {random_shards: true}}, {wait: 1s}, cutover, {wait: 1s}, {rollback: {random_shards: true}}, {wait: 1s}, rollback]
  - verify
  - cutover
random_faults: {mean_gap: 2s, max_duration: 2s, max_count: 6, actions: [kill, pause]}
