# A fault at each phase of a handoff. TestHandoffPhases repeats it for each direction, party and action.
rows: 10000
shards: 8
clients: 20
writes_per_second: 1000
mix: {insert: 0.2, update: 0.65, delete: 0.1, reinsert: 0.05}
reads_per_second: 300
searches_per_second: 10
resend_share: 0.05
baseline: 500ms
cluster: {nodes: {shard: 3, splitter: 2, gateway: 0}, search_partitions: 2}
steps:
  - copy
  - verify
  - repeat: {count: 4, steps: [cutover, {wait: 4s}, rollback, {wait: 4s}]}
  - verify
faults:
  - {during: cutover, occurrence: 1, at: before-fence, action: kill, target: reader, duration: 2500ms}
  - {during: cutover, occurrence: 2, at: after-fence, action: kill, target: reader, duration: 2500ms}
  - {during: cutover, occurrence: 3, at: before-release, action: kill, target: reader, duration: 2500ms}
  - {during: cutover, occurrence: 4, at: after-release, action: kill, target: reader, duration: 2500ms}
