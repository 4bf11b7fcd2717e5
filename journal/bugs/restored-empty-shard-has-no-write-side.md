# An empty shard database left its keys without a write side

- **Found by:** a model that tested upgrades and restores.
- **Symptom:** Each table took the other for the owner, and the rollback was refused.
- **Cause:** The shard was installed again in epoch 1, and counted as confirmed.
- **Fix:** It is installed unconfirmed if the total table has released it. The confirmation then gives the shard back.
  For a finished split, see [1.1](recorded-1.1-postgresql.md).
- **Test:** `TestTotalTableTakesOverFromAnEmptyShard`.
- **Cost:** None.
