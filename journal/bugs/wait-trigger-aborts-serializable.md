# Serializable inserts failed after a partial cutover

- **Found by:** a model that reviewed the fix of [deleted-row-blocks-insert](deleted-row-blocks-insert.md).
- **Symptom:** 20 of 20 pairs of `SERIALIZABLE` transactions that only inserted distinct rows failed with 40001.
- **Cause:** The trigger's lookup took a predicate lock on the index page into which both inserted.
- **Fix:** At that level the trigger writes the row in a subtransaction and rolls it back, because the server's own
  uniqueness check takes no predicate lock. Only a failed trial leads to the lookup. An update that keeps the constraints'
  values needs neither, at any level.
- **Rejected:** Skipping the lookup at that level, which would bring back the lost row.
- **Left:** The trial disables the user's triggers with `session_replication_role`, which disables a deferrable constraint
  too. A table with both still gets the lookup, as does an upsert of an existing row. The 40001 passes on a retry.
- **Failed attempt:** Restoring `session_replication_role` in the trial's `RETURNING` clause. The server has skipped the
  deferred check by then, and accepted a duplicate.
- **Test:** `TestSerializableWritersOfDistinctRowsCommitAfterAPartialCutover`.
- **Cost:** While the shards are divided, a subtransaction and a dead row version per serializable insert. With triggers
  on the table, the session also loses its cached plans.
