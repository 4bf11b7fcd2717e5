# A paused sink made the others miss changes

- **Found by:** a model that checked request histories on PostgreSQL.
- **Symptom:** During a long pause of the index, the total table needed a repair and a rollback was refused.
- **Cause:** The slot stayed at the lowest cursor until the server invalidated it for every sink.
- **Fix:** The reader retains at most two thirds of `max_slot_wal_keep_size` for a sink. That sink continues from its
  spool, or rejoins alone.
- **Test:** `TestPausedSinkDoesNotCostTheOthersTheSlot`.
- **Cost:** A sink that has outlasted its spool needs a repair a third earlier.
