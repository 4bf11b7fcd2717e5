# Every kind of sink is rebuilt under load, and a split is aborted and started again.
rows: 50000
shards: 8
clients: 20
writes_per_second: 1000
mix: {insert: 0.2, update: 0.55, delete: 0.2, reinsert: 0.05}
reads_per_second: 1000
searches_per_second: 10
baseline: 1s
steps:
  - copy
  - {rebuild: shard/3}
  - {rebuild: search}
  - verify
  - abort
  - {wait: 1s}
  - copy
  - repair
  - cutover
  - {rebuild: total}
  - {rebuild: search}
  - verify
  - rollback
  - {wait: 1s}
