# Dropping a unique index made the source refuse updates

- **Found by:** a model that tested PostgreSQL's capture.
- **Symptom:** Updates and deletes failed for as long as the nodes were down or a report was running.
- **Cause:** `start` had made the user's index the replica identity, and a table whose identity index is dropped has
  none.
- **Fix:** A table whose primary key lacks the shard key gets `FULL`. The reader converts a running split. Only a table
  that cannot have `FULL` still uses such an index.
- **Rejected:** An object that depends on the index. In a trial it refused `DROP INDEX`, but also `DROP TABLE` and a
  change of a key column's type.
- **Test:** `TestUserCanReplaceAUniqueIndexWhileNoReaderRuns`.
- **Cost:** Updates and deletes of such a table log the old row.
- **Review:** A model that reviewed the fix found that `FULL` made updates fail once the user's tool added a virtual
  column, for as long as the reader was halted. An index that the user has chosen now stays, and a halted reader replaces
  an identity that no longer fits. Either identity can still fail updates after the user's DDL while no reader runs.
  `TestIdentityIndexThatTheUserHasChosenStays`, `TestHaltedReaderGivesUpAnIdentityUnderWhichUpdatesFail`.
