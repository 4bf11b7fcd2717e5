# The Python router repeated the body after psycopg.Rollback

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** The body ran 66 times, past the timeout, and its update was committed in the end.
- **Cause:** `connection.transaction()` suppresses `Rollback`, so control reached the end of the retry loop.
- **Fix:** Only the side check is in the loop. The body runs once after it, and `Rollback` is raised again.
- **Test:** `TestRoutersReportRollbacksAndLeaveASilentSource`, case `test_rollback_is_not_retried`.
- **Cost:** None.
