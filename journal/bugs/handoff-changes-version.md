# A handoff changed a row's version

- **Found by:** a model that checked request histories on PostgreSQL.
- **Symptom:** `If-Match` with the current version of a row that plain SQL had written got 412 after a handoff.
- **Cause:** The write side showed the hash of the contents, and the sink the log position.
- **Fix:** A sink marks the entry of a plain SQL change as not exact, also after a repair or a hold. As the write side
  it then shows the hash, and accepts either version.
- **Rejected:** Accepting the hash for every row, which would make an old version valid again after the row API restored
  the contents.
- **Test:** `TestHandoffsKeepTheVersionOfAPlainSQLRow`.
- **Cost:** One more array in each write of entries.
