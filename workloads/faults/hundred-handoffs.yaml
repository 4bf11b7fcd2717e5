# A hundred cutovers and rollbacks, whole and partial. Each of the 300 clients writes to a
# shard less often than that shard moves, so most writes start from a stale route.
rows: 100000
writes_per_second: 4000
mix: {insert: 0.2, update: 0.65, delete: 0.1, reinsert: 0.05}
reads_per_second: 1000
searches_per_second: 20
resend_share: 0.05
steps:
  - copy
  - verify
  - repeat:
      count: 25
      steps:
        - {cutover: {random_shards: true}}
        - {wait: 100ms}
        - cutover
        - {wait: 200ms}
        - {rollback: {random_shards: true}}
        - {wait: 100ms}
        - rollback
  - verify
