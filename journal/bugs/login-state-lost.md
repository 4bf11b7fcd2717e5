# A session lost its login trigger's state, and got later defaults

- **Found by:** a model that tested the proxy as a pooler (`login-trigger-state-lost`, `role-default-changes-open-session`,
  `extension-default-blocks-shard-login`).
- **Symptom:** A second client ran without the role that a login trigger sets. `ALTER ROLE ... SET` changed an open
  session's `search_path`. A role's default for `pg_stat_statements.track` failed each of its statements on a shard.
- **Cause:** The proxy assumed that each new connection equals the session's first, and that any role can set a name with a
  dot.
- **Fix:** With a login trigger, a session first probes an unused connection, and each other new connection is reset. A new
  connection reports its defaults, and is opened again with startup parameters where they differ from the login's. A shard
  gets only defaults that the role can set.
- **Cost:** A read of `pg_settings` for each new connection. With a login trigger, each login takes a new connection, and
  the trigger also fires for the pool's.
- **Test:** `TestEachSessionKeepsWhatALoginTriggerHasSet`, `TestChangedDefaultsApplyOnlyToLaterLogins`, and
  `TestStatementsRunWithTheirSessionsState`, whose shards have other defaults.
- **Open:** A changed default that the role may not set itself applies to an open session's later connections.
