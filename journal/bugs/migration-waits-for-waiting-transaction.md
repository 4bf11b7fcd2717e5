# A migration and a transaction waited for each other

- **Found by:** a model that ran an ORM's statements during `migrate`.
- **Symptom:** A transaction had written on a shard, and then missed a row by its id. During an `ADD COLUMN` it got
  `TS002` after 60 s, every stream stood still, and `migrate` exited with 1.
- **Cause:** The miss waited for the total table, its streams for the migration, and that for the transaction's lock on
  the shard's table. No server sees this cycle.
- **Fix:** A session that holds a shard's connection and has waited 50 ms for a stream asks that server whom tablesplit's
  `ALTER TABLE` waits for. If it is among them, its lookups and checks of unique values query each write side for the rest
  of the transaction. Any other statement gets `40P01`.
- **Rejected:** Querying every shard after a fixed delay. Whenever the total table lags, each miss would then cost 64
  queries, and add to the load that causes the lag.
- **Test:** `go test ./test/proxy -run DifferentSides/migration`.
- **Cost:** At most one read of `pg_locks` at a time per proxy and database, while such a wait lasts.

## Through the source

The same model then closed the cycle through the source. One transaction holds an advisory lock and reads across shards. A
second has written on a shard and waits for that lock, and the migration waits for the second. The first holds no shard, so
this lasted until `wait_timeout`.

- **Fix:** Once a second, a session that holds any lock and waits for a stream adds itself to the deadlock detector's graph,
  with an edge to each backend that blocks the migration. It also asks the source whether DDL on the group waits for it,
  as does one that waits for a paused shard. In a cycle it gets `40P01`.
- **Test:** the case on a session that a migration needs, in `TestDDLChangesEveryWriteSideOrNone`.
- **Cost:** One read of `pg_locks` in each database, for each second of such a wait.
