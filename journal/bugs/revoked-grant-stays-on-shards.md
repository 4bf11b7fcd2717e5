# A revoked grant stayed on the shards

- **Found by:** a model that tested the operator's commands.
- **Symptom:** After `migrate` of a `REVOKE`, the cutover gave the role its access back.
- **Cause:** Only missing grants were copied and compared.
- **Fix:** The source records each grant that a shard may get. One that it has lost since refuses a cutover, and
  `migrate` or `start` revokes it.
- **Rejected:** Revoking whatever the source lacks, which would take a backup role's grant from a shard.
- **Review:** A model that reviewed the fix made the old source read-only, and the next migration took the application's
  grants from the live shards. A write side then followed only a `REVOKE` in a migration's file, until
  [that proved to be a leak](direct-revoke-skips-shards.md).
- **Left:** Grants on functions and sequences stay. One that was revoked before the upgrade stays until a
  [migration revokes it](repeated-revoke-skips-shards.md).
- **Test:** `TestShardsLoseOnlyTheGrantsThatTheSourceHasRevoked`.
- **Cost:** Three catalog queries per read of the source's definition.
