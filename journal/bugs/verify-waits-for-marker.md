# `verify` waits for a marker when it finds differences under plain SQL writes

- **Found by:** The [final check](../final-check-postgresql.md). `verify --repair` had given no result in 70 s across a crash of
  the source. The crash was a wrong guess: 16 runs with crashes and no differences took 9 to 45 s.
- **Symptom:** With 400,000 rows and about 275 planted differences, it took 68 to 69 s under `pgbench`, with zero, one or two
  crashes. It took 4 s without the load, and 5 s without the differences. No result was wrong.
- **Cause**, from a stack dump and the code: `readOwnerKeys` asks the owner for a snapshot after the sink's cursor, which counts
  plain SQL changes beyond the last marker. `WaitUntilPassed` compares that with the last marker, so each round waits until
  something else appends one. With `wait --until caught-up` in a loop beside it, the repair took 27 s.
- **Open.** Untried: skip that wait on an owner, since `readOwnerKeys` already repeats a read whose snapshot is too old.
