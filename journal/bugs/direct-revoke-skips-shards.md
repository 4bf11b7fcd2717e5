# A `REVOKE` on the source itself never reached the write sides

- **Found by:** a model that tested the operator's commands. It was a documented limit.
- **Symptom:** The role kept its access by the shard key.
- **Cause:** A write side followed only a file's `REVOKE`, so that an operator could make the old source read-only.
- **Fix:** Every migration passes on each known grant that the source has lost, and the coordinator starts one when it
  finds such a grant, or one that is back. The fence already keeps the source read-only.
- **Cost:** A digest of the catalog every 3 s after a cutover. A privilege that was revoked on the source before the
  upgrade is revoked on the shards right after it.
- **Left:** A membership or an attribute that is changed directly on one server. tablesplit never changes roles.
- **Tests:** `TestShardsFollowAMigrationOfTheGrantsOnUsedObjects`, `TestDDLChangesEveryWriteSideOrNone`. Four tests had
  asserted that the shards keep such a grant, and now assert that they lose it.
