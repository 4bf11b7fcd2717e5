# `check_key` passed for a statement that read old rows

- **Found by:** a model that tested PostgreSQL's handoffs, by reading.
- **Symptom:** A statement that began before a handoff and called `check_key` after it, as in a CTE, passed and used the
  new write side's rows from before the handoff. The call also passed on a hot standby of any lag, before the first
  cutover and after `finish`.
- **Cause:** A volatile function reads the ownership in a new snapshot. A standby was refused only as a restarted server,
  which those two phases admit.
- **Fix:** `check_key` is an SQL function that the planner inlines into a stable one, which also reads the ownership in
  the caller's snapshot. Both cases get TS002.
- **Rejected:** Declaring `check_key` itself stable. The planner drops such a call if its result is unused.
- **Tests:** `TestKeyCheckRefusesAStatementThatBeganBeforeTheHandoff`, `TestKeyCheckFailsOnAStandby`.
- **Cost:** A routed read on a standby now fails from `start` on, and not only from the first cutover.
