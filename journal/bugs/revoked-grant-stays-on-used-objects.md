# A revoked grant on a sequence, function, type or schema stayed on the shards

- **Found by:** a model that reviewed [the fix for the table's grants](revoked-grant-stays-on-shards.md).
- **Symptom:** `migrate` of such a `REVOKE` exited with 0, and the role kept its access on the shards. A role with a grant on
  the table and no `USAGE` on its schema could read the shards, and not the source.
- **Cause:** The source recorded only the grants on the table. Every grantee of the table got the schema's `USAGE`, and
  the grants on types were not copied.
- **Fix:** The record covers the table's schema and whatever the table uses (`pgddl/grants.sql`). A role gets the schema's
  `USAGE` only if it has it on the source. A `REVOKE` that has no effect on a write side, as with another grantor, fails the
  migration.
- **Kept on purpose:** The grants on an object that the table no longer uses, and a schema's `USAGE` that a role still
  inherits on the source. Another table of the shard's database may need them. `PUBLIC` gets the `USAGE` of a shard's
  schema only if it has a grant on the table.
- **Inherited grants:** A role that inherits the schema's `USAGE` on the source has it directly on a shard. If the source had
  lost the group's grant outside a migration, repeating that `REVOKE` in one left it on the write sides. The record now marks
  such a role, and the SQL is also rehearsed with the source's former direct grants
  (`TestRepeatedRevokeEndsAnInheritedSchemaGrant`). A first version read the record after the other rehearsal had marked the
  group as revoked, and so worked only for `PUBLIC`.
- **Tests:** `TestShardsFollowAMigrationOfTheGrantsOnUsedObjects`, `TestMigrationFailsIfAWriteSideKeepsARevokedGrant`,
  `TestShardsKeepTheGrantsThatTheSourceStillHas`.
- **Cost:** A migration reads the table's dependencies two to four times more on the source, once or twice with the
  table's lock held.
