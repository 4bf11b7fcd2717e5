# The last probe of a transaction replaced the others' settings

- **Found by:** a model that tested the proxy as a pooler (`shard-setting-reverts-at-commit`,
  `pinned-connection-ignores-reset`).
- **Symptom:** A tenant that a keyed query had set reverted at `COMMIT` if the transaction held an advisory lock. A `RESET`
  that committed on a shard missed a pinned connection, so a row went to another table.
- **Cause:** Each probe replaced all settings. A pinned connection got the remaining settings, and no reset of the others.
- **Fix:** A probe contributes only what its connection has changed, ranked by the order in which the changes were observed.
  A pinned connection gets the difference. See [the design](../proxy-session-state.md).
- **Cost:** One more read of `pg_settings` if a transaction has both a `SET` for the session and a routine that may change
  it.
- **Test:** `TestStatementsRunWithTheirSessionsState`. Its random sessions found two mistakes in the first version of the
  ranks.
- **Open:** If code on two sides changes one setting in one transaction, and one side assigns the value that its connection
  had before, the wrong change can win. No query shows before the commit whether a change is local. The subtest "known bug"
  shows it.
