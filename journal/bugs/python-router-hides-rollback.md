# The Python router returned success for a rolled back transaction

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** The body caught a `UniqueViolation` and returned. `run_transaction` returned its result, and its update
  was gone.
- **Cause:** psycopg raises nothing for the `COMMIT` of a failed transaction, and sends none on a lost connection.
- **Fix:** After the body, the router raises if the transaction has failed or its connection is lost.
- **Test:** `TestRoutersReportRollbacksAndLeaveASilentSource`, case `test_caught_error_is_reported`.
- **Cost:** None.
