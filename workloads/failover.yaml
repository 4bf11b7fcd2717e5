# The longest write when the leader of the total table, and later a node that leads shards, is killed at the reference rate.
rows: 2000000
steps: [copy, verify, {wait: 10s}, cutover, {wait: 10s}]
faults:
  - {during: wait, after: 2s, action: kill, target: source-leader, duration: 3s}
  - {during: wait, occurrence: 2, after: 2s, action: kill, target: shard-node, duration: 3s}
