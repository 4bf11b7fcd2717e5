# A rebuild's TRUNCATE halted the stream

- **Found by:** a seed of `test/generated`.
- **Symptom:** After a rebuild, a shard's table was reported as rewritten by `ALTER TABLE`.
- **Cause:** The truncation gives the table a new file, and the repeated column grants change its columns' catalog rows.
  Together they look like a rewrite.
- **Fix:** The truncating transaction records the new files.
- **Test:** `TestRebuildIsNotTakenForARewrite`.
- **Cost:** None.
