# Every node loses power while the source's newest writes exist only in its Raft log. It needs a binary built with -tags mutation.
rows: 1000
shards: 4
clients: 20
writes_per_second: 500
reads_per_second: 500
searches_per_second: 10
baseline: 1s
client_timeout: 1s
steps: [{wait: 4s}, copy, verify]
faults:
  - {during: wait, after: 1s, action: power-loss, target: all, duration: 1s}
