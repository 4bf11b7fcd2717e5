# Transactions over five tables and a reference table, through the proxy. Run it with --store postgresql.
rows: 500000
clients: 100
writes_per_second: 2000
reads_per_second: 1000
searches_per_second: 20
sql_clients: {proxy: true, group: true}
steps: [copy, verify, {cutover: {shards: [0, 1]}}, {wait: 5s}, cutover, {wait: 10s}, rollback, verify, cutover]
