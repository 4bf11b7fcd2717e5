# The total table gets no changes while a hot shard writes many times its 64th of log_limit.
# The shard's log uses the space of its node's other shards, so the report's rejoin_count is 0.
seed: 7011
rows: 300000
accounts: {count: 20000, zipf: 1.2, hot_share: 0.3}
writes_per_second: 8000
reads_per_second: 500
searches_per_second: 10
step_timeout: 3m
cluster: {memory: 512MiB, log_limit: 256MiB, spool_limit: 16MiB, tombstone_age: 5s}
steps: [copy, verify, cutover, {pause: total}, {wait: 15s}, {resume: total}, catch-up, rollback]
