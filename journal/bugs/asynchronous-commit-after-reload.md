# A reload made commits asynchronous

- **Found by:** a model that tested handoffs on PostgreSQL.
- **Symptom:** After `synchronous_commit = off` and a reload, a crash lost acknowledged writes.
- **Cause:** A session overrode the setting only if it was off when it connected.
- **Fix:** Every session sets it, and follows the configured level, except `off`, at most once a second.
- **Rejected:** Always `on`, which would weaken `remote_apply` and ignore the documented `local`.
- **Test:** `TestSessionsFollowAReloadedCommitLevelExceptOff`.
- **Cost:** One round trip per busy connection and second.
