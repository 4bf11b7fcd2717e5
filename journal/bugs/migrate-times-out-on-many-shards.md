# A migration of many shards was five times slower than at d7954b1

- **Found by:** a model that reviewed the fixes of `migrate`.
- **Symptom:** With 64 cut-over shards, their server and all nodes on 3 cores, `ADD COLUMN` took over a minute, and the
  streams waited meanwhile.
- **Causes:** Each splitter looked for stalled sessions once a second in every shard's database, and each read of
  `pg_stat_activity` copies all 900 sessions of the server. That was the most expensive statement even while idle. And a
  stale binding replaced every session of its store, as did each retry of a halted reader.
- **Fix:** One poll per server, which names the databases to examine. A halted reader keeps its binding until something
  changes. A stale binding only deallocates the sessions' prepared statements. An error of the server still replaces them.
- **Tests:** `TestStalledSessionsAreSoughtOncePerServer`, `TestStoreKeepsItsSessionsWhileItsReaderWaitsForAMigration`.
- **Wrong guess:** The row count estimate, which had 16% of the statements' time in a first profile. It was slow because
  its sessions were new.
- **Cost:** None.

One run each, with `pg_stat_statements`, on 3 cores of a shared machine:

| Build | Cutover | `migrate` | Sessions opened during `migrate` |
|---|---|---|---|
| d7954b1 | 2.5 s | 12 s | 57 |
| Before the fix | 14.7 s | 69 s | 2,533 |
| One poll per server, and no new sessions at a retry | 5.0 s | 32 s | 972 |
| Also none for a stale binding, and no new binding at a retry | 4.3 s | 15 s | 177 |
