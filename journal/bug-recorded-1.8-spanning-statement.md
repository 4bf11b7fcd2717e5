# An unrouted statement that spans shards after a partial cutover

- **Verdict:** Narrowed, and still open.
- **Found by:** a model that reviewed the code.
- **Symptom:** The statement succeeds on the source, and misses a row that matches only on a moved shard.
- **Cause:** `TS004` was raised only if no row changed.
- **Fix:** It is also raised if the statement updates or deletes rows of two shard keys.
- **Test:** `TestStatementThatSpansShardKeysFailsAfterAPartialCutover`.
- **Cost:** Such statements, including an upsert that updates rows of several keys, have to be split by key between the
  first and the last cutover.
- **Open:** A trigger sees rows, not the statement's condition. So a spanning statement that finds rows of one key looks
  like the documented single statement, and refusing both would stop every unrouted writer at the canary. No trigger
  fires for a read.
