# `migrate` dropped a column that only a restored source lacked

- **Found by:** a model that tested the operator's commands.
- **Symptom:** After a cutover the source was restored from before `start`. `migrate` then dropped a later column from
  the write sides.
- **Cause:** Without its metadata the source cannot tell a lost column from a dropped one, and the check was skipped.
- **Fix:** While a shard is a write side, `migrate` refuses a source without metadata, and says to repeat the lost SQL
  there.
- **Test:** `TestWriteSidesKeepAColumnThatASourceWithoutMetadataLacks`.
- **Cost:** None.
