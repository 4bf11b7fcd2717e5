# A restored shard lacked a migration's unique index

- **Found by:** a model that tested the operator's commands.
- **Symptom:** A write side was restored from before the migration. `verify` passed, `status` had no problem, and a
  duplicate got 201 and then blocked the rollback.
- **Cause:** A migration that changes no column left nothing that a recovery compares.
- **Fix:** The coordinator compares each write side's count of migrations with the source's every 3 s, and runs `migrate`
  without a file if one is lower.
- **Second fix:** The shard still took writes until its index was built, and a duplicate from that time prevented the index.
  Its confirmation now compares the counts too, and then the definitions. If they differ in more than an optional object,
  the shard refuses writes until the repeated migration has ended. It is confirmed meanwhile, so its reads and its stream
  continue. It also reopens if the restored rows violate the constraint, because only a write can correct them.
- **Tests:** `TestShardThatLostAMigrationGetsItsIndexAgain`, `backend/postgres/migration_loss_test.go`.
- **Cost:** One query of the source every 3 s, and after a migration a few of each shard. One subquery for each group of row
  API writes. Such a shard takes no write for the whole build, or while another table is down.
- **Missed at first:** A backup from within a migration already has its count, so the tables now also record that one is in
  progress. A model that reviewed the fix found that a mere restart during a migration closed the shard for the whole index
  build. A migration in progress now counts as lost only if the shard has lost commits.
- **Limits:** A finished shard is promised to serve at once, and one that is confirmed while the source is down cannot be
  compared, so neither waits.
  `TestKnownBugFinishedShardThatLostAUniqueIndexTakesADuplicate` shows the first.
