# An unrouted statement that spans shards after a partial cutover

- **Verdict:** Narrowed, and still open.
- **Found by:** a model that reviewed the code.
- **Symptom:** The statement succeeds on the source, and misses a row that matches only on a moved shard.
- **Cause:** `TS004` was raised only if no row changed.
- **Fix:** It is also raised if the statement updates or deletes rows of two shard keys, or if its text names neither the
  shard key nor a column of a unique index. A model that reviewed this found that comments and literals misled it.
- **Tests:** `TestStatementThatSpansShardKeysFailsAfterAPartialCutover`, `TestStatementThatNamesNoKeyFailsAfterAPartialCutover`.
- **Cost:** Such statements, including an upsert that updates rows of several keys, have to be split by key between the
  first and the last cutover. An unrouted one without the shard key's name reads the catalog in that time.
- **Open:** A statement that finds rows of one key, and names a key but spans several, starts with another word such as
  `WITH`, or runs in a view or function. A trigger sees rows and text, not the parsed condition. No trigger fires for a read.
- **Failed attempt:** `TS004` for every unrouted update or delete after a partial cutover. It refuses the documented
  single statement on its own write side, so a canary of one shard stops such writers on all of them.
  `TestStatementWithoutRowsSucceedsOnTheWriteSide` and two other tests of plain use failed.
