# A REVOKE that changed nothing on the source skipped the shards

- **Found by:** a model that reviewed the fix of [revoked-grant-stays-on-shards](revoked-grant-stays-on-shards.md).
- **Symptom:** `migrate` exited with 0, and the write sides kept the grant, if the source already lacked it.
- **Cause:** A migration's revocations were the difference between the source's grants before and after the SQL.
- **Fix:** If the file has the word `REVOKE` and a shard has grants that the source lacks, the statements are first run in
  a savepoint in which the source has those too. Those that are gone afterwards count as revoked.
- **Rejected:** Parsing `REVOKE`, which would miss `DO` blocks and repeat the server's rules for `ALL` and columns.
- **Test:** `TestMigrationRevokesAGrantThatTheSourceAlreadyLacks`.
- **Cost:** Such a file's statements run twice, the first time without effect.
