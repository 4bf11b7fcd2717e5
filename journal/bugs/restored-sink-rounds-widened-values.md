# A source from before a widening rounded the shards' values

- **Found by:** a model that tested the operator's tools (restored-source-rounds-widened-values).
- **Symptom:** The restored total table stored `12:00:00.75` as `12:00:01`, and a rollback made that final.
- **Cause:** Only a flag in the source kept wide values from a narrow table, and the backup lacked it.
- **Fix:** Every PostgreSQL sink compares its columns' type modifiers with those of a log's table, at each Join and once for each binding.
  It takes nothing from that log while one is narrower. That also covers a restored shard or combined copy.
- **Rejected:** A flag that the confirmation sets, because a sink applies batches before it is confirmed.
- **Cost:** One catalog query at those moments, and one of the write side if the table has such a column. That side must then answer.
- **Test:** `TestRestoredSinkDoesNotRoundWidenedValues`.
