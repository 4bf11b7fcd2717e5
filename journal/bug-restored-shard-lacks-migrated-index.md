# A restored shard lacked a migration's unique index

- **Found by:** a model that tested the operator's commands.
- **Symptom:** A write side was restored from before the migration. `verify` passed, `status` had no problem, and a
  duplicate got 201 and then blocked the rollback.
- **Cause:** A migration that changes no column left nothing that a recovery compares.
- **Fix:** The coordinator compares each write side's count of migrations with the source's every 3 s, and runs `migrate`
  without a file if one is lower.
- **Test:** `TestShardThatLostAMigrationGetsItsIndexAgain`.
- **Cost:** One query of the source every 3 s, and after a migration a few of each shard.
- **Limits:** The shard takes writes until its index is built. A duplicate from that time prevents the index, which the
  splitter logs and `check` reports. Keeping the shard closed would stop its writes for the whole build.
  `restored-shard-takes-duplicate.py` in `test/knownbugs` shows it.
