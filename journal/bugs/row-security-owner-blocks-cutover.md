# A shard's table did not get its owner

- **Found by:** a model that tested the end of a split.
- **Symptom:** The cutover was refused after the whole copy, with the advice to grant `BYPASSRLS`.
- **Cause:** `OWNER TO` needs `CREATE` on the schema for the new owner, and the documented set-up grants that only to
  tablesplit's role. `check` skipped the roles after that warning.
- **Fix:** The table changes its owner in a temporary schema of tablesplit's, within one transaction. `check` compares
  the roles despite warnings, and names missing ownership as such.
- **Test:** `TestShardHasTheOwnerThatRowSecurityExempts`.
- **Cost:** None.
- **Failed attempt:** At first `check` only failed and named the grant, which left the documented set-up broken.
