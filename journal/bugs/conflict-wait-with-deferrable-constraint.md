# Open: the wait for a conflicting row deadlocks with the stream

- **Found by:** a model that tested the fix for deleted-row-blocks-insert.
- **Symptom:** After a partial cutover of a table with a deferrable unique constraint, a two-row insert gets 40P01 at
  each retry. An update with a second writer behind it stalls the stream for 5 s. The second release has neither fault.
- **Cause:** The writer waits for the stream while it holds locks that the stream needs.
- **Fix:** None was tried for these two cases. The wait stays, because nothing is lost by them, and the bug that it
  fixes dropped rows.
- **Test:** The scripts in `test/knownbugs/testdata/conflict`, which are expected to fail.
