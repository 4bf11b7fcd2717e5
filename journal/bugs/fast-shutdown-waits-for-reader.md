# A fast shutdown of PostgreSQL waited for the reader

- **Found by:** a model that reviewed the last fixes.
- **Symptom:** A shutdown within a few seconds of a restart took 20 s.
- **Cause:** After the restart's jump, the reader retried its read of the log's head inside the replication session. The
  server refused that read, and waited for the session's reply.
- **Fix:** After one failed attempt the reader ends the session, and retries outside it.
- **Test:** `TestReaderClosesItsTailWhileItCannotReadTheHead`.
- **Cost:** A new session after such a failure.
