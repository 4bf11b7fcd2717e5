# A sink that is not compared after both servers lose a handoff

- **Verdict:** Fixed for a slow sink, and not reproduced for one that is down.
- **Found by:** a model that reviewed the code.
- **Symptom:** The sink keeps the lost epoch, and skips later changes until `verify`.
- **Cause:** The comparison gave each sink 2 s.
- **Fix:** After a timeout, a second comparison in the background waits a minute.
- **Test:** `TestSlowSinkIsRepairedAfterBothServersLoseAHandoff`.
- **Tried:** The index was stopped after a cutover, both tables were restored from before it, rows were deleted, and the
  cutover was repeated. The index then started, and had the right rows within 15 s (one run).
- **Rejected:** The controller's record is raised before each attempt, so it cannot tell a lost handoff from a failed
  one. Refusing a handoff while a sink is down would let the search index block a rollback.
