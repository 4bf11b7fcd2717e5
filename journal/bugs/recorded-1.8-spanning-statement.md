# An unrouted statement that spans shards after a partial cutover

- **Verdict:** Fixed for writes. [Routing every write](../routed-fence.md) has since replaced the fix below, and its tests.
  No trigger fires for a read, so one without `check_key` can still see the stream's lag.
- **Found by:** a model that reviewed the code.
- **Symptom:** The statement succeeded on the source, and missed a row that matched only on a moved shard.
- **Cause:** `TS004` was raised only if no row changed.
- **Fix:** An unrouted update or delete also gets it unless its text proves that it keeps to one shard key
  (`backend/postgres/condition.sql`). A form that the check does not know is refused. That is safe for an application that
  follows the documents, because it already repeats a statement through its router after `TS004`.
- **Tests:** `TestOnlySingleKeyStatementsRunUnroutedAfterAPartialCutover`,
  `TestStatementThatSpansShardKeysFailsAfterAPartialCutover`, `TestStatementThatNamesNoKeyFailsAfterAPartialCutover`.
- **Cost:** Between the first and the last cutover, an update in a function, trigger or cascade needs `check_key` even if it
  keeps to one key. The check adds about 0.7 ms to an unrouted update on the source in that time (1.6 to 1.9 ms for a
  transaction instead of 0.9 to 1.1 ms, three runs of 500), and one query after a rollback. Routed statements do not run it.

## Failed attempts

- **`TS004` for every unrouted update or delete.** It refuses the documented single statement on its own write side, so a
  canary of one shard stops such writers on all of them. `TestStatementWithoutRowsSucceedsOnTheWriteSide` and two other
  tests of plain use failed.
- **`TS004` only on evidence of several keys,** which was rows of two keys, or a text without a key column's name. Lists,
  ranges, `WITH`, views and functions gave no such evidence, and comments and literals at first misled the check.
- **Any unique index as proof, and any length.** A model that reviewed the fix found that a relaxed index can have the same
  value on a shard, and that the text of 16,000 rows took 1 s to parse, with the locks held. Now only the primary key counts,
  and only up to 32 KiB. A primary key that the application repeats on two shards is still taken for one row, but that
  duplicate is a held row, which `status` reports.
- **Every column of the primary key.** That refused `DELETE ... WHERE id = 70001` under the key `(id, account)`, with which
  `TestOperatorResolvesConflictBetweenShards` follows the released runbook. The shard key may now be left out unless it leads
  the key. Such a statement can still miss a new row with the same id on a moved shard:
  `TestKnownBugStatementByIDMissesTheSameIDOnAMovedShard`.
- **Any leading column as an id.** A model that reviewed that change showed the bug again with the key `(day, account)`. The
  column must now be an integer or a UUID.
