# Import outran the sinks

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** On PostgreSQL after a cutover the lag rose to 24 to 30 s, and `rollback` was refused.
- **Cause:** The writers kept eight batches in flight, whatever the lag.
- **Fix:** `lagPacer` limits the unapplied rows to what the sinks applied in the last 1.5 s. It ignores a sink that is
  paused, has an error or has not advanced for 10 s, and runs unpaced while `status` fails.
- **Test:** `TestImportRunsAtTheRateOfASlowSink`, `TestImportWaitsOnlyForSinksThatAdvance`,
  `TestImportContinuesWithoutTheLag`.
- **Cost:** Up to ten status requests a second.

The case now has a lag of 0.9 and 1.2 s, at 17,100 and 14,700 rows/s. On the built-in store with three shared cores,
alternate imports of a million rows ran at 108,000 to 135,000 rows/s before `start` (previous release: 115,000 to
126,000), and at 50,000 to 74,000 after it (55,000 to 74,000).

Two wrong first versions: one ignored every sink with a lag over 10 s, so a sink could not catch up after an outage. The
other gave a sink that applies a whole window at once the same window again, however long it had taken; the simulated
lag passed 3 s, and now stays under 2.5 s.

A model that reviewed the fix found that a silent node, with which `status` takes up to 3 s, cut the import to under a
tenth of its rate. After a slow status with a problem and a low lag, the import now runs unpaced for 30 s
(`TestSlowStatusSuspendsPacingOnlyWithAProblem`). A first repair asked only for two slow polls. An overloaded, healthy
cluster has those too, and its lag reached 4.4 s.
