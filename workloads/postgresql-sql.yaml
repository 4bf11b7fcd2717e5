# The main job for --store postgresql with an application that keeps its own SQL, with every server on one 32-core machine.
# Keys left out take the values in reference.yaml.
rows: 1000000
writes_per_second: 10000
reads_per_second: 1000
searches_per_second: 50
sql_clients: {pooler: true, stale_share: 0.01}
steps: [copy, verify, {wait: 5s}, cutover, {wait: 5s}, rollback, verify, cutover]
