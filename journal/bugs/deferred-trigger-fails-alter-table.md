# `ALTER TABLE` after a write got `55006`

- **Found by:** a model that tested the operator's commands.
- **Symptom:** After a rollback, a backfill and `SET NOT NULL` in one transaction failed with "pending trigger events".
- **Cause:** The deferred triggers that check a group's shard keys.
- **Fix:** The proxy runs their events before such DDL. A file or a direct connection still needs `SET CONSTRAINTS ALL IMMEDIATE`.
- **Cost:** One round trip.
- **Test:** the case on a write before DDL in `TestDDLChangesEveryWriteSideOrNone`.
