# A step of PostgreSQL's clock deleted new receipts

- **Found by:** a model that tested repeats. Only the name of its find and one sentence were kept.
- **Symptom:** After a forward step of the wall clock, a repeat within five minutes is applied again.
- **Cause:** Receipts on PostgreSQL expired by the server's `now()`. The built-in store, which the note named, uses only
  the monotonic clock for them.
- **Fix:** The splitter samples the server's time at each collection. It deletes the receipts below the lowest sample of
  the last six minutes on its own monotonic clock.
- **Test:** `TestReceiptOutlivesAForwardStepOfTheServersClock`, which backdates a receipt. No real clock was stepped.
- **Cost:** Receipts stay up to a minute longer, and a splitter deletes none in its first seven minutes.
