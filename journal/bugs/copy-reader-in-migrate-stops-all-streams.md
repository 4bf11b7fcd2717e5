# A report on a combined copy let a migration stop every stream

- **Found by:** two models that tested the clients and the request histories.
- **Symptom:** With a long query on a combined copy, or a view on a dropped column, `migrate` altered the source and then
  waited. No stream ran, and a rollback was refused.
- **Cause:** The streams wait for the migration's decision, and that waited for every table.
- **Fix:** Before the decision a combined copy gets 2 s. Otherwise step 4 alters it first, and only its own stream waits.
  A view on a shard refuses the drop of its column in step 1.
- **A long query on a shard** delayed step 2, and so the streams. A shard that is a sink is now left to step 4 as well
  (`TestOnlyItsOwnStreamWaitsForALongQueryOnAShardThatIsASink`). A write side cannot be: its row API needs the new columns. So
  step 1 first waits for the transactions that hold its table, and is refused after 20 s (`TestStreamsContinueWhileAMigrationWaitsForALongQueryOnAShard`).
- **Left:** A long query that begins between that wait and step 2. Closing that gap would need the shards' exclusive locks
  before the source commits, which stalls every write side at once.
- **Tests:** `TestCombinedCopyDoesNotDelayTheDecisionOfAMigration`, `TestMigrationDropsNoColumnThatAViewOfAShardUses`.
- **Cost:** The migration's indexes wait for such a copy.
