# A retired shard without its metadata generated keys of other shards

- **Found by:** a model that tested the operator's tools (dropped-metadata-misplaces-new-accounts).
- **Symptom:** After the runbook's `DROP SCHEMA META CASCADE`, half of the new accounts on a shard belonged to the other one.
- **Cause:** The trigger that draws a key again, and the one that refuses a wrong key, both had their functions in that schema.
- **Fix:** `retire` gives each table that generates its shard key a function in the table's own schema that does both.
- **Cost:** After `retire`, one more trigger call for each row that is inserted into such a table.
- **Test:** `TestRetiredShardGeneratesItsOwnKeysWithoutTheMetadata`.
