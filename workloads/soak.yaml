# Over two hours of handoffs and random faults on a table of constant size. The limits are small, so that
# each is reached in the first minutes. scripts/soak.sh runs it and samples the nodes. It needs 8 cores.
rows: 300000
shards: 64
row_bytes: {mean: 750, max: 4096}
accounts: {count: 10000}
clients: 100
writes_per_second: 2000
mix: {insert: 0.02, update: 0.8, delete: 0.1, reinsert: 0.08}
row_selection: {recent_share: 0.1, hot_rows: 20, hot_row_share: 0.02}
reads_per_second: 500
searches_per_second: 10
resend_share: 0.01
step_timeout: 10m
source_log_retention: 1m
cluster: {nodes: {shard: 4, splitter: 2, gateway: 0}, search_partitions: 4, memory: 512MiB, log_limit: 64MiB, spool_limit: 32MiB, tombstone_age: 30s}
steps:
  - copy
  - verify
  - repeat:
      count: 20
      steps:
        - repeat:
            count: 6
            steps: [{cutover: {random_shards: true}}, {wait: 10s}, cutover, {wait: 15s}, {rollback: {random_shards: true}}, {wait: 10s}, rollback, {wait: 10s}]
        # The paused index fills the spool of the shards' readers, and then that of the source's reader.
        - cutover
        - {pause: search}
        - {wait: 20s}
        - {resume: search}
        - catch-up
        - rollback
        - {pause: search}
        - {wait: 60s}
        - {resume: search}
        - catch-up
        - {rebuild: shard/0}
        - verify
  - cutover
random_faults:
  mean_gap: 20s
  max_duration: 8s
  actions: [kill, pause, partition, wipe, restore]
