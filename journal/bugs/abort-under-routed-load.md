# `abort` did not complete under routed transactions

- **Found by:** a model that tested PostgreSQL's handoffs.
- **Symptom:** It timed out for as long as the load lasted.
- **Cause:** It locked the table and then the metadata, and a routed transaction locks them in the other order.
- **Fix:** It restores the sequences, then the table, and then drops the schema under the drain lock, each in its own
  transaction. It also no longer fails for ever if the index of the original replica identity is gone.
- **Test:** `TestStartAndAbortSucceedWhateverTheLockOrderOfTheWriters`,
  `TestAbortSucceedsWithoutTheIndexOfTheOriginalIdentity`.
- **Cost:** None.
