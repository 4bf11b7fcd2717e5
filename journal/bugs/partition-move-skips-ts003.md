# A shard key changed on a shard when the row moved to another partition

- **Found by:** a model that tested the clients.
- **Symptom:** The update committed, or got `TS001`, instead of `TS003`.
- **Cause:** A moved row fires AFTER DELETE and AFTER INSERT, so no trigger saw both keys.
- **Fix:** A partitioned shard has a BEFORE UPDATE trigger that compares them.
- **Test:** `TestShardKeyCannotChangeWithThePartition`.
- **Cost:** A trigger call and a row lock per updated row of a partitioned shard.
