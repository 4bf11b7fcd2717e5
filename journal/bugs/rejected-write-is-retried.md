# A rejected write was retried

- **Found by:** a model that tested the clients.
- **Symptom:** A malformed `ltree`, or a trigger's own SQLSTATE, took 10 s and got 503 or 504.
- **Cause:** Only a list of SQLSTATE classes counted as errors of the row.
- **Fix:** Any error of a row's statement is the row's own, unless it is known to be transient.
- **Test:** `TestAnyErrorOfARowFailsOnlyItsWrite`.
- **Cost:** None.
