# Rows up to the schema's limit of 1 MiB pass through the copy and both streams, while leaders fail.
rows: 300
shards: 8
row_bytes: {mean: 500000, max: 1040000}
clients: 10
writes_per_second: 20
reads_per_second: 20
searches_per_second: 5
steps: [copy, verify, {wait: 5s}, cutover, {wait: 5s}, rollback, verify]
faults:
  - {during: wait, after: 1s, action: kill, target: source-leader, duration: 2s}
  - {during: wait, occurrence: 2, after: 1s, action: kill, target: shard-node, duration: 2s}
