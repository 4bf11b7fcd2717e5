# A virtual column made every update on the shards fail

- **Found by:** a model that tested PostgreSQL's capture.
- **Symptom:** `migrate` succeeded, and the server then refused updates and deletes under `REPLICA IDENTITY FULL`.
- **Cause:** Only `check` tested the identity, and only the reader adapted it, after the commit.
- **Fix:** `tableCheck` includes that test, so step 1 is rolled back unless a unique index can be the identity. A shard
  builds that index first, and each table sets its identity in the migration's transaction.
- **Test:** `TestVirtualColumnIsAddedOnlyWithAReplicaIdentityThatAllowsIt`.
- **Cost:** None.
