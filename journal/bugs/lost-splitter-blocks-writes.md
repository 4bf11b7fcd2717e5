# A splitter that was lost during a fence blocked every write

- **Found by:** a model that checked client histories on PostgreSQL.
- **Symptom:** Writes were held for over 50 s.
- **Cause:** The idle timeout does not run between a pipeline's first message and its Sync, and the session had the
  drain lock.
- **Fix:** The drain sets `transaction_timeout` to 1 s. PostgreSQL 16 lacks it, so each splitter also ends such a
  session, and the server has short TCP keepalives. Version 16 was not run.
- **Test:** `TestFenceOfALostProcessReleasesTheWriters`.
- **Cost:** A handoff step that takes over 1 s after its drain fails.
