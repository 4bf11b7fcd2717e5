# A restored controller started an aborted split again

- **Found by:** a model that tested the operator's commands.
- **Symptom:** On PostgreSQL, slots and shard tables came back and the table was copied.
- **Cause:** Only the index remembered the abort, and any store that was ahead led to a start.
- **Fix:** If every store that is ahead is stopped, and no table knows of a moved shard, the abort is repeated.
- **Test:** `TestRestoredControllerDoesNotUndoAnAbortOnPostgreSQL`.
- **Cost:** None.
