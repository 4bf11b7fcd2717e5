# A replica of each kind returns with an empty disk and with an old one, on both sides of a cutover.
rows: 50000
shards: 8
clients: 20
writes_per_second: 1000
reads_per_second: 500
searches_per_second: 10
baseline: 1s
steps: [copy, {wait: 4s}, verify, cutover, {wait: 5s}, verify, rollback]
faults:
  - {during: wait, after: 200ms, action: wipe, target: source-leader, duration: 1s}
  - {during: wait, after: 200ms, action: restore, target: shard-node, duration: 500ms}
  - {during: wait, after: 200ms, action: wipe, target: search-node, duration: 1s}
  - {during: wait, after: 200ms, action: wipe, target: controller, duration: 1s}
  - {during: wait, after: 200ms, action: wipe, target: reader, duration: 1s}
  - {during: wait, occurrence: 2, after: 200ms, action: restore, target: source-leader, duration: 500ms}
  - {during: wait, occurrence: 2, after: 200ms, action: wipe, target: shard-node, duration: 1s}
  - {during: wait, occurrence: 2, after: 200ms, action: restore, target: search-node, duration: 500ms}
  - {during: wait, occurrence: 2, after: 200ms, action: restore, target: controller, duration: 500ms}
