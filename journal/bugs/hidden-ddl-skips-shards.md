# DDL that did not name a table of the group never reached the shards

- **Found by:** models that tested the operator's commands and several ORMs (dynamic-ddl-skips-shards,
  drop-owned-keeps-shard-grants, revoke-in-block-skips-shards, grant-on-all-tables-skips-shards).
- **Symptom:** After `DROP OWNED`, or a `REVOKE` or `ENABLE ROW LEVEL SECURITY` in a block, the role still read rows by
  their key.
- **Cause:** The proxy recognized DDL by its text.
- **Fix:** It compares digests of the catalog before the commit. A `REVOKE` is no longer refused. A membership or an
  attribute that a role loses is refused while the server of a write side still has it.
- **Cost:** One round trip for a transaction with DDL or dynamic SQL on the source, and two digests if it wrote to a catalog.
- **Tests:** the cases on privileges and roles in `TestDDLChangesEveryWriteSideOrNone`, and the seeded test beside it.
