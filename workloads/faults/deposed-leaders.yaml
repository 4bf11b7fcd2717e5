# Leaders are cut off from their peers while clients still reach them, and must not answer from their old state.
rows: 2000
shards: 4
clients: 100
writes_per_second: 1000
row_selection: {recent_share: 1}
reads_per_second: 2000
searches_per_second: 20
baseline: 1s
steps: [copy, verify, {wait: 5s}, cutover, {wait: 5s}, verify]
faults:
  - {during: wait, after: 500ms, action: partition, direction: peers, target: source-leader, duration: 3s}
  - {during: wait, after: 500ms, action: partition, direction: peers, target: search-node, duration: 3s}
  - {during: wait, occurrence: 2, after: 500ms, action: partition, direction: peers, target: shard-node, duration: 3s}
  - {during: wait, occurrence: 2, after: 500ms, action: pause, target: search-node, duration: 3s}
