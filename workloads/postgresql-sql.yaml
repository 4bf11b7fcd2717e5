# The main job for --store postgresql with an unchanged application behind the proxy, with every server on one 32-core
# machine. Keys left out take the values in reference.yaml.
rows: 2000000
writes_per_second: 40000
sql_clients:
  proxy: true
  batches: true
  indexes: [[account_id, created_at], [tracking_number], [status, updated_at]]
steps: [copy, verify, {wait: 5s}, cutover, {wait: 5s}, rollback, verify, cutover]
