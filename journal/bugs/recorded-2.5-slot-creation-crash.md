# A slot's creation could crash PostgreSQL 18

- **Found by:** a model that listed the open faults in the journal.
- **Verdict:** Fixed.
- **Symptom:** The server restarted if a transaction with a savepoint and over 1 GB of changes aborted during the
  creation.
- **Cause:** At `logical_decoding_work_mem` the server discards a transaction that it knows to be aborted, and calls a
  null callback. Raising that limit only moved the threshold.
- **Fix:** The creation sets `debug_logical_replication_streaming = immediate`, under which the server skips that check
  and spills. Any role may set it.
- **Test:** `TestSlotCreationSpillsAnAbortedTransaction`. With `-aborted-megabytes 1100` the previous code crashes the
  server.
- **Cost:** The changes that are decoded during a creation are written to disk one at a time, instead of taking up to 1
  GB of memory.
