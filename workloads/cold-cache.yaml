# For scripts/cold-cache.sh: about 11 GiB on disk over all replicas, at an eighth of the reference's rates. It needs 8 cores.
rows: 3000000
writes_per_second: 5000
reads_per_second: 500
searches_per_second: 25
baseline: 15s
step_timeout: 5m
steps: [copy, verify]
