# Any role could pass the fence with a setting

- **Found by:** a model that read the fence's code.
- **Symptom:** After `SET tablesplit.writer = on`, a write on the wrong side committed.
- **Cause:** The setting alone identified tablesplit's sessions.
- **Fix:** The session's user must also be allowed to update the ownership.
- **Test:** `TestApplicationCannotPassTheFenceAsTablesplit`.
- **Cost:** A privilege check per trigger call in tablesplit's own sessions.

A model that tested the fix found that the fence then refused tablesplit itself, if it logs in with a `NOINHERIT` role
whose default role has the grants. The session's role now counts too (`TestLoginRoleThatSetsTheOwnersRolePassesTheFence`).

The `WHEN` clauses of a shard's row triggers, and of a group's key check for replicas, still tested only the setting, so a
role could insert another shard's row. They now call `is_own_session()`, which costs a privilege check for each copied row.
An upgrade replaces them in the background (`TestWriterSettingDoesNotAdmitARowOfAnotherShard`). The fence's other settings,
such as `routed_key`, are caches that a role with write access can still forge on purpose.
