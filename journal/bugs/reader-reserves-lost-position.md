# After a restore, a running reader skipped new writes

- **Found by:** a model that checked clients' histories on PostgreSQL.
- **Symptom:** A server was restored from a backup that preceded several restarts. Later writes reached no sink, nothing
  was repaired, and a rollback succeeded.
- **Cause:** The reader's position was above the end of the restored server's one jump, and only a start within a jump
  was noticed. Its first empty page reserved that position, so the log continued from there.
- **Fix:** `requireStartInLog` restarts the log above a start that exceeds its last position, before any session.
- **Test:** `TestTailFromAboveTheEndOfARestoredLogIsTruncated`.
- **Cost:** Three queries per session.
