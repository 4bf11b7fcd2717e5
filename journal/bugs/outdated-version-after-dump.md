# A restore made an outdated version valid

- **Found by:** a model that tested handoffs on PostgreSQL.
- **Symptom:** After `pg_restore --single-transaction`, `If-Match` with a version from before a plain update succeeded.
- **Cause:** An entry counted if it had the `xmin` of its row, and the restore gave all rows one.
- **Fix:** An entry with the `xmin` of the table `restore_marker`, whose row never changes, does not count.
- **Rejected:** A hash in each entry, which needs a new column and leaves the existing entries unprotected.
- **Test:** `TestRestoreInOneTransactionRevivesNoVersion`.
- **Cost:** Two one-row lookups per statement that reads versions.
