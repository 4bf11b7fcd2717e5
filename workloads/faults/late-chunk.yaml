# The copier is frozen with chunks in flight while rows are updated and deleted, and wakes after their tombstones are due for collection.
rows: 200000
shards: 8
clients: 30
writes_per_second: 3000
mix: {insert: 0.1, update: 0.5, delete: 0.35, reinsert: 0.05}
row_selection: {recent_share: 0}
reads_per_second: 1000
searches_per_second: 10
steps: [{throttle: 30000}, copy, {throttle: 0}, {wait: 10s}, verify, repair, cutover]
faults:
  - {during: copy, after: 2s, action: pause, target: copier, duration: 10s}
