# A paused sink made the others miss changes

- **Found by:** a model that checked request histories on PostgreSQL.
- **Symptom:** During a long pause of the index, the total table needed a repair and a rollback was refused.
- **Cause:** The slot stayed at the lowest cursor until the server invalidated it for every sink.
- **Fix:** Once the slot retains half of `max_slot_wal_keep_size` behind the reader, it moves close to the WAL's end.
  The sink continues from its spool, or rejoins alone.
- **Failed attempts:** Confirming the slot at a fixed distance behind the end. The server picks the next `restart_lsn`
  at the point of decoding, so that trailed by twice the distance. And a threshold of two thirds, which left a quiet log
  too few markers.
- **Test:** `TestPausedSinkDoesNotCostTheOthersTheSlot`.
- **Cost:** A sink that has outlasted its spool needs a repair after half as much WAL.
