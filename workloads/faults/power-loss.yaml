# Every node loses power at once: during the copy, at the moment of "ready", and while the shards take the writes.
# It needs a binary built with -tags mutation.
rows: 100000
shards: 16
clients: 20
writes_per_second: 1000
mix: {insert: 0.2, update: 0.65, delete: 0.1, reinsert: 0.05}
reads_per_second: 200
searches_per_second: 10
baseline: 1s
client_timeout: 1s
steps: [{throttle: 25000}, copy, {throttle: 0}, verify, {wait: 3s}, cutover, {wait: 5s}, rollback, verify]
faults:
  - {during: copy, after: 1500ms, action: power-loss, target: all, duration: 1s}
  - {during: wait, action: power-loss, target: all, duration: 1s}
  - {during: wait, occurrence: 2, after: 1s, action: power-loss, target: all, duration: 1s}
