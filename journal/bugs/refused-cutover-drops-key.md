# A refused cutover dropped foreign keys

- **Found by:** a model that tested the end of a split.
- **Symptom:** No shard moved, one of two keys was gone, and nothing said so.
- **Cause:** Each key had its own transaction, and no failure was undone.
- **Fix:** All keys are dropped in one transaction. A cutover that then moves no shard adds them again, or names those
  that it could not add. If the splitter dies in between, `check` lists them.
- **Test:** `TestCutoverThatMovesNoShardKeepsTheForeignKeys`.
- **Cost:** The drop needs the locks of all the keys' tables at once, which is harder under load.
