# A deleted row blocked an insert

- **Found by:** a model that checked request histories on PostgreSQL.
- **Symptom:** After a partial cutover, an insert on the source conflicted with a row that its shard had just deleted.
  `ON CONFLICT DO NOTHING` dropped the new row.
- **Cause:** The source's unique indexes also cover the lagging copies of other write sides' rows.
- **Fix:** A `BEFORE` trigger finds such a conflict first, and waits until the row is gone or a splitter confirms that
  the source has caught up. They communicate through two sequences, because those are not transactional. After 5 s it
  raises `TS002`.
- **Rejected:** `TS002` at once, which makes a real conflict fail in that way for ever, and a wait in the routers, which
  misses other clients.
- **Test:** `TestRowThatItsShardHasDeletedBlocksNoWrite`.
- **Cost:** From the first cutover on, a trigger call per inserted or updated row of a source with a unique constraint
  that lacks the shard key. While the shards are divided, also a lookup per such constraint, and a real conflict waits
  for a splitter.
- **Defects of the first fix:** It ran before the user's triggers, which can change the value. And with a deferrable
  constraint the stream waited for the writer that waited for it, which failed seed 3 of the generated tables. The stream
  now passes a waiter that has written nothing, as `TestWriterAndStreamDoNotWaitForEachOther` shows.
  [Other waiters](deferrable-conflict-always-deadlocks.md), [their queues](queued-writer-blocks-stream.md) and
  [serializable transactions](wait-trigger-aborts-serializable.md) needed further fixes.
