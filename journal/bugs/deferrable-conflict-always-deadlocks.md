# A duplicate of a moved row failed as a deadlock at each retry

- **Found by:** a model that reviewed the fix of [deleted-row-blocks-insert](deleted-row-blocks-insert.md).
- **Symptom:** After a partial cutover of a table with a deferrable constraint, an insert of two rows failed with 40P01
  if the second duplicated a row of a busy shard.
- **Cause:** The writer waited for the stream, which waited for every open writer before it checked the constraint.
- **Fix:** Once a transaction has a catch-up ticket, the stream stops waiting. It applies deletes and the updates that
  keep the deferrable constraints' values, which need no check, and holds the other rows until the writers end. Only a
  conflict with a held row is still a deadlock, and its retry finds the row stored. The trigger finds a held row by a trial
  insert of its key, because a repeatable read snapshot does not show it.
- **Rejected:** Asking a splitter about each conflicting row, which costs a poll interval per duplicate of a bulk insert.
- **Test:** `TestStreamPassesAWriterThatWaitsForIt`.
- **Cost:** Rows are held for as long as such a transaction stays open. Before, the whole stream waited that long.
