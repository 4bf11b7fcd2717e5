# The whole cycle at a load that nodes built with the race detector can serve.
seed: 1
rows: 20000
shards: 4
clients: 80
writes_per_second: 1000
reads_per_second: 200
searches_per_second: 20
steps: [copy, verify, cutover, {wait: 3s}, rollback, verify, cutover]
