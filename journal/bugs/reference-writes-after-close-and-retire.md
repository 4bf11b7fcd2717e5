# Reference rows were lost by a move and by `retire`

- **Found by:** models that tested the operator's tools (closed-source-accepts-reference-writes, retire-drops-undelivered-reference-rows).
- **Symptom:** The source acknowledged writes of reference tables after `close_database()`, and before and after `retire`. No shard got them.
- **Cause:** Their guard checked only referenced keys, and `retire` compared nothing.
- **Fix:** The guard checks the database under a shared lock, which both commands take exclusively. `retire` compares each shard's reference
  tables under it, is refused if one differs, and otherwise closes the source's and opens the shards'. Without the source they stay read-only.
- **Rejected:** The fence's drain lock, because each handoff would wait for the reference writers. A table lock, because a transaction
  that holds the drain lock could deadlock with it. Writers only try the new lock, and get `TS002`.
- **Cost:** An advisory lock and two small queries per inserting statement, and per updated or deleted row, of a fenced source's reference tables.
- **Left:** A trigger that an earlier release created does not check `TRUNCATE`.
- **Tests:** `TestClosedSourceRefusesReferenceWrites`, `TestRetireNeedsCurrentReferenceTablesAndMovesTheirWrites`.
