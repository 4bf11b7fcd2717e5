# A command just after a server's restart used a session that had ended

- **Found by:** the set-up of the script `restored-empty-shard-has-no-write-side`, once
  [the polls of each shard](migrate-times-out-on-many-shards.md) were gone. They had probably hidden it.
- **Symptom:** `start` exited with "terminating connection due to administrator command".
- **Cause:** The pool pings only a connection that was idle for a second, and the checks of `start` are not retried.
- **Fix:** On Linux, the pool discards a connection whose socket the server has closed.
- **Test:** `TestStoreUsesNoSessionThatTheServerHasEnded`. A first version called `GetState`, and passed without the fix.
- **Cost:** One `poll` system call for each use of a connection, also in the row API.
