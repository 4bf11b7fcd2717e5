# A default with a sequence did not reach the shards

- **Found by:** a model that tested change capture on PostgreSQL.
- **Symptom:** After a migration changed the prefix of such a default, the shards kept the old one.
- **Cause:** Defaults with `nextval` were neither compared nor set.
- **Fix:** They are, with the sequence's name mapped to the shard's. So is the increment.
- **Test:** `TestShardsFollowAChangedSequenceDefault`.
- **Cost:** None.
