# A sink that is not compared after both servers lose a handoff

- **Verdict:** Fixed for a slow sink, and otherwise open.
- **Found by:** a model that reviewed the code.
- **Symptom:** The sink keeps the lost epoch, and skips later changes until `verify`.
- **Cause:** The comparison gave each sink 2 s.
- **Fix:** After a timeout, a second comparison in the background waits a minute.
- **Test:** `TestSlowSinkIsRepairedAfterBothServersLoseAHandoff`.
- **Open:** A sink that answers no comparison until the handoff is repeated. The controller's record does not help: it
  is raised before each attempt, so it cannot tell a lost handoff from a failed one, and each failed attempt would cost
  a full repair. Refusing a handoff while a sink is down would let the search index block a rollback.
