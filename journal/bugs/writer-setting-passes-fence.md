# Any role could pass the fence with a setting

- **Found by:** a model that read the fence's code.
- **Symptom:** After `SET tablesplit.writer = on`, a write on the wrong side committed.
- **Cause:** The setting alone identified tablesplit's sessions.
- **Fix:** The session's user must also be allowed to update the ownership.
- **Test:** `TestApplicationCannotPassTheFenceAsTablesplit`.
- **Cost:** A privilege check per trigger call in tablesplit's own sessions.
- **Open:** On an open shard the setting still skips two row triggers, so a role that may write can insert a row of
  another shard on purpose.

A model that tested the fix found that the fence then refused tablesplit itself, if it logs in with a `NOINHERIT` role
whose default role has the grants. The session's role now counts too (`TestLoginRoleThatSetsTheOwnersRolePassesTheFence`).
