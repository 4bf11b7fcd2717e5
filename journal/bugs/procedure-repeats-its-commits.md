# A procedure that met a fence ran again from its start

- **Found by:** A model that looked for other statements that the proxy sends twice.
- **Symptom:** A procedure that had committed a write and then met a handoff was retried, and so committed that write twice. After a
  rollback, its `COMMIT` failed with 2D000.
- **Cause:** A failed statement counted as one without effect. A side check shared the procedure's transaction.
- **Fix:** A procedure or `DO` block that can commit gets neither a retry nor a side check. It gets the fence's error as `TS005`.
- **Cost:** None.
- **Test:** `go test ./test/proxy -run CommitsApply/procedure`.
