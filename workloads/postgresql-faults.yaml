# The whole cycle while the splitters and the servers are killed. Run it with --store postgresql,
# where source-leader is the source's server and shard-node is a server of the shards.
rows: 200000
clients: 30
writes_per_second: 2000
mix: {insert: 0.20, update: 0.65, delete: 0.10, reinsert: 0.05}
reads_per_second: 400
searches_per_second: 20
baseline: 1s
steps: [copy, {wait: 6s}, verify, cutover, {wait: 12s}, rollback, {wait: 5s}, verify, cutover]
faults:
  - {during: copy, after: 800ms, action: kill, target: copier, duration: 1s}
  - {during: copy, after: 1s, action: kill, target: shard-node, duration: 1s}
  - {during: copy, after: 1200ms, action: kill, target: source-leader, duration: 1s}
  - {during: wait, after: 1s, action: kill, target: all-splitters, duration: 2s}
  - {during: wait, occurrence: 2, after: 500ms, action: kill, target: shard-node, duration: 1s}
  - {during: wait, occurrence: 2, after: 3s, action: kill, target: source-leader, duration: 1s}
  - {during: wait, occurrence: 2, after: 6s, action: pause, target: reader, duration: 3s}
  - {during: rollback, after: 20ms, action: kill, target: reader, duration: 1s}
  - {during: wait, occurrence: 3, after: 500ms, action: pause, target: source-leader, duration: 2s}
