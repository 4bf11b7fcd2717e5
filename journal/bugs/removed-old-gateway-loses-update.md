# A removed gateway of the first release kept writing after the conversion

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Its `If-Match` missed a plain SQL update, and overwrote it.
- **Cause:** The cluster version is enforced between nodes, and a PostgreSQL gateway needs no other node.
- **Fix:** From cluster version 3, `append_marker`, which each write calls, refuses the sessions of an earlier release.
- **Test:** `TestProcessOfAnEarlierReleaseCannotWriteAfterTheUpgrade`.
- **Cost:** One read of a setting per group of writes.
