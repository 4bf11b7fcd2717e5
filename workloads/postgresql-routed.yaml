# postgresql-sql.yaml with clients that route their own SQL, and connect to the servers themselves.
rows: 2000000
writes_per_second: 40000
sql_clients:
  connections: 200
  batches: true
  direct_share: 0.9
  stale_share: 0.001
  indexes: [[account_id, created_at], [tracking_number], [status, updated_at]]
steps: [copy, verify, {wait: 5s}, cutover, {wait: 5s}, rollback, verify, cutover]
