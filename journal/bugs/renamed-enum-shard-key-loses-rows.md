# Renaming a value of an enum shard key made the repair delete its rows

- **Found by:** a model that tested the connectors.
- **Symptom:** After a cutover, the runbook's steps for a renamed enum value removed that value's rows from the total
  table. `verify` passed, and the rollback succeeded without them.
- **Cause:** The new label hashes to another shard, and a shard's comparison skipped the rows of other shards.
- **Fix:** `resume_stream()` refuses a renamed value of the shard key, and the stream resumes once it has its old name.
  A comparison also [fails on such a row](attached-rows-of-other-shards.md).
- **Test:** `TestRenamedValueOfTheShardKeyIsNotAccepted`.
- **Cost:** None.
