# A failed read of the session's state dropped its role on the shards

- **Found by:** a model that tested the proxy as a pooler (`denied-probe-drops-role`, `probe-timeout-drops-role`).
- **Symptom:** With `set_config` revoked, or when the probe met `statement_timeout`, `SET ROLE` had no effect on shards, and
  the session updated another tenant's rows.
- **Cause:** The probe's empty result replaced the known settings, and the pin protected only the source's connection.
- **Fix:** A failed probe changes nothing. Its connection stays with the session, the next statement repeats the probe, and
  no other connection is used until that succeeds. A role without `set_config` gets a probe that does not call it.
- **Cost:** While the probe keeps failing after a cutover, statements on tables get `TS005`.
- **Test:** `TestStatementsRunWithTheirSessionsState`, "the probe fails" and "the role may not call set_config".
