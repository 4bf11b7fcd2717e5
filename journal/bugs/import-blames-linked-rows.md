# Import rejected valid rows, or the wrong one of two

- **Found by:** a model that reviewed [the bisection of rejected batches](import-row-rejected-by-postgresql.md).
- **Symptom:** Of two rows with one unique value, the later was saved and the earlier reported, in 3 of 4 runs. One bad
  row made 63 more bad, each of which referenced a row on a later line.
- **Cause:** Eight writers raced. A reference to a later line was valid only while both rows were in one batch, so a
  bisection or the end of a batch broke it.
- **Fix:** On PostgreSQL one writer saves the rows in order. The store marks a violated foreign key to the table itself,
  and such a row is retried at the end of the input, last rows first (`transfer/postponed.go`). A later row with its key
  still wins. Rows that reference each other are sent together, without those whose own error is the batch's.
- **Regressions:** A model that reviewed the fix found two. A table whose name contained this one's counted as the same
  table, so the name is now compared whole. A chain in random order took a quadratic number of requests, so all postponed
  rows are first tried in one batch. That stayed quadratic beyond 16 MiB of them, or with over 15 missing rows, so
  import now fetches the foreign keys' columns, and sorts the rows by them (`TestShuffledChainTakesALinearNumberOfRequests`).
- **Stall:** A model that tested import found that a shuffled chain of 30,000 rows saved one row in 100 s: the bisection
  found each row to postpone with two rejected transactions, at 3 to 5 ms a row. After a batch fails for a missing
  reference, import now reads the referenced keys, and postpones the rows whose key is absent without sending them
  (`transfer/absent_references.go`, `TestImportPostponesAShuffledChainWithoutBisectingIt`). Postponing every row with a
  reference was rejected, because a valid one would lose its unique value to a later line.
- **Rejected:** Postponing every rejected row: the first bad row would no longer end the import.
- **Test:** `TestImportRejectsOnlyTheRowsThatViolateAConstraint`.
- **Cost:** 300,000 short rows took 5.5 to 5.6 s instead of 3.1 to 3.3 s, in three alternating runs on three cores.
  A read for each referenced key of a rejected batch. Two writes for each bad row, and for each postponed row whose
  foreign key references other columns than the primary key.
- **Limits:** Postponed rows take at most 256 MiB. A postponed row loses a unique value to a later line. Among over 2,048
  rows that stay unresolved, a cycle can be reported as bad rows.
