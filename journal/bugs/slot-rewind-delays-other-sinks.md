# A sink that has outlasted its spool delays the others on PostgreSQL

- **Found by:** a model that compared the documents' promises.
- **Verdict:** Open. No fix was built.
- **Symptom:** When that sink resumes, every sink waits for as long as its backlog takes to decode.
- **Cause:** A slot serves one tail, which rewinds to the lowest cursor.
- **Rejected:** Letting the sink rejoin instead, which would cost a repair, and block a rollback, after each restart of
  a reader with a backlog. A second tail on a temporary copy of the slot needs a slot and a WAL sender more per log than
  the documented settings give, and a decoder that reserves no positions.
- **Test:** `TestKnownBugRewindOfAnExclusiveLogDelaysTheOtherSinks`.
