# A lost gateway kept its row locks

- **Found by:** a model that checked client histories on PostgreSQL.
- **Symptom:** Plain SQL on the row, its lane of the row API and every handoff were blocked without end.
- **Cause:** As in [lost-splitter-blocks-writes](lost-splitter-blocks-writes.md). Stalled sessions were ended only
  after a lock timeout on the state table.
- **Fix:** Each splitter ends sessions that have waited 3 s in a pipeline, and block a write. Without a splitter, TCP keepalives end them
  after 10 s.
- **Test:** `TestSessionThatIsCutOffInAPipelineLosesItsLocks`. The keepalives have no test.
- **Cost:** One query of `pg_stat_activity` per second, store and splitter.
