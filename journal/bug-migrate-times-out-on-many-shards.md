# A migration of many shards is five times slower than at d7954b1

- **Found by:** a model that reviewed the fixes of `migrate`.
- **Verdict:** Open. The cause was not isolated, and no fix was built.
- **Symptom:** With 64 cut-over shards, their server and all nodes on 3 cores, `ADD COLUMN` took 15 s at d7954b1, 72 s
  at 9561f0e and 80 s at fd1030c, in one run each.
- **Profile:** With 24 shards it took 13 s, in which 863 sessions ran statements for 79 s in all. The row count estimate
  had 16% of that, the search for stalled sessions 16%, reading the columns 14%, reading the table's objects 10% and
  `find_alteration` 10%. The pools' sessions have JIT off.
- **Guess:** Each stale binding resets both pools of its store, and the new sessions have cold caches. That was not
  tested.
- **Test:** None, because only a wall-clock limit on a saturated machine shows it.
