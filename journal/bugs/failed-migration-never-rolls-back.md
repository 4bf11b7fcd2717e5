# The rollback of a failed migration never returned

- **Found by:** models that tested ORMs and the operator's commands (failed-migration-never-rolls-back,
  disconnect-after-ddl-commit-stops-streams).
- **Symptom:** After `ADD COLUMN` and a failed read by key, `ROLLBACK` hung, and the source's table stayed locked even
  without the client. A client that left right after `COMMIT` left the streams stopped.
- **Cause:** The relay of replies started the migration when any of the session's connections became idle. For a shard's,
  it then waited for the session's own lock. Without a reply to relay, nothing started it.
- **Fix:** The session commits and then migrates, in its own goroutine. It first records a request, for which the
  coordinator starts the migration if the proxy dies.
- **Cost:** The coordinator reads one table every 3 s.
- **Tests:** the first and the last case of `TestDDLChangesEveryWriteSideOrNone`.
