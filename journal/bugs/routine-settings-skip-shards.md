# Settings that a routine or an expression had changed reached other sides in part, or with another value

- **Found by:** a model that tested the proxy as a pooler (`routine-authorization-skips-shards`,
  `privileged-setting-skips-shards`, `long-setting-skips-shards`), and a model that tested the proxy's routing
  (`set-config-evaluated-again`).
- **Symptom:** A routine's `SET SESSION AUTHORIZATION` or `RESET`, `session_replication_role` and a value above 32 KiB had
  no effect on shards. `set_config(name, gen_random_uuid()::text, true)` had one value for each side.
- **Cause:** Two queries listed different subsets of the settings, a long row counted as state that pins, and the log
  repeated each `set_config` without tables.
- **Fix:** One query serves the probe and the transaction. It returns long values in pieces, and says whether the login's
  role or the current one may set a privileged value. Only a call with constant arguments is repeated. Dynamic SQL, volatile
  functions in other languages, aggregates, operators, cursors, SQL's `EXECUTE` and a routine of the same transaction now
  count as possible changes.
- **Cost:** Each of those statements is followed by a read of `pg_settings`, about 1 ms of the server's time. A setting that
  only a `SECURITY DEFINER` function could set keeps the session on its side.
- **Test:** `TestStatementsRunWithTheirSessionsState`.
- **Open:** A change stays unnoticed if dynamic SQL appends it to a literal command that is no query, or for up to a second
  in a definition that was replaced without the proxy. It is then lost, and reaches no other session.
