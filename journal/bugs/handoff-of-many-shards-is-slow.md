# Handoffs of 64 PostgreSQL shards are slower than at d7954b1

- **Verdict:** Narrowed, and still open on a saturated machine.
- **Found by:** a model that compared the releases.
- **Measurement:** 64 shard databases, their server and all nodes on 3 cores of a shared machine, with 8 routed writers at
  10 writes/s each. The idle cluster alone uses over half of those cores. Every failed rollback left the shards serving.

| Build | Runs | First cutover | Longest write in a cutover | Longest write in a rollback | First rollbacks that completed |
|---|---|---|---|---|---|
| d7954b1 | 6 | 2.2 to 3.3 s | 1.27 s | 1.58 s | 2 |
| 7587f9d | 2 | 6.8 and 18.0 s | 2.19 s | 1.17 s | 0 |
| With both fixes | 3 | 6.4 to 18.6 s | 1.72 s | 1.49 s | 0 |

One run in each of the first two rows had `pg_stat_statements`. The last row alternated with three runs of the first, whose
rollbacks all failed too. With 16 shards, which do not saturate the cores, a rollback took 0.6 s at d7954b1 and 0.7 s with
the fixes, and the longest write 0.32 and 0.27 s (one run each).

- **First cause:** Each splitter read `pg_stat_activity` once a second for each shard, which took about one core. It now
  [does so once for each server](migrate-times-out-on-many-shards.md).
- **Second cause:** Each step of a handoff that took over 150 ms did the same on a second connection, and closed that by
  cancelling the query. It now does so only while it waits for the state's lock, and keeps the connection. The gain from this
  alone is within the variation between runs.
- **Wrong guess:** That the functions under the fence had become slower. In a warm session they take about as long as before,
  1.2 ms for `find_alteration`. In a new session that one takes 15 ms instead of 9.
- **Open:** A cutover still starts 80 to 250 sessions, and 13 to 44 at d7954b1. The guess is that an attempt that misses its
  800 ms cancels its queries, so that the next one has new sessions. That was not tested.
- **Tests:** `TestHandoffThatWaitsForAWriterSeeksNoStalledSession` and `TestStoppingTheStateLockWatchCancelsNoQuery` for the
  second cause. Only a wall-clock limit on a saturated machine shows the rest.

## A shared read of `pg_stat_activity`

In a failed attempt, the slow steps of all shards shared one read per server. With the same set-up the first cutover took 5.7
and 4.9 s, against 4.7 and 6.6 s at 8c2580d, and 2.9 s at d7954b1 (one run). Only the rollback of d7954b1 completed.
