# Chunks are held in the network while their rows are updated and deleted, and arrive after those tombstones were collected.
rows: 50000
shards: 2
clients: 30
writes_per_second: 1000
mix: {insert: 0.1, update: 0.5, delete: 0.35, reinsert: 0.05}
row_selection: {recent_share: 0}
reads_per_second: 1000
searches_per_second: 10
baseline: 1s
cluster: {tombstone_age: 1s, search_partitions: 2}
steps: [copy, verify, cutover]
faults:
  - {during: copy, action: partition, direction: chunks, target: all-shard-nodes, duration: 6s}
  - {during: copy, action: partition, direction: chunks, target: all-search-nodes, duration: 6s}
