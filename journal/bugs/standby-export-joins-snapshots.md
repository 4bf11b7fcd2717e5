# A long export on a standby joined two snapshots

- **Found by:** a model that checked request histories on PostgreSQL.
- **Symptom:** An export of `total` that took over 30 s exited with 0, and its balances did not sum to 0.
- **Cause:** The standby cancelled the snapshot for a conflict with its replay, and the client resumed as after a
  failure.
- **Fix, test and cost:** Those of [standby-scan-blocks-commits](standby-scan-blocks-commits.md).
- **Left:** A conflict over a lock or a buffer pin can still cancel a scan.
