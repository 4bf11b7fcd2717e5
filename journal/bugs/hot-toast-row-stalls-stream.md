# A frequently updated row with a TOAST value reached no sink

- **Found by:** a model that tested PostgreSQL's capture.
- **Symptom:** While a dump prevented `REPLICA IDENTITY FULL`, the row was 20 s old on its shard, and `status` showed
  0.1 s.
- **Cause:** Each update cost a lookup and a synchronous commit. Once the reader was behind, every lookup found a newer
  row, and the update was dropped.
- **Fix:** `lookupCache` keeps the newer row for all the updates that its snapshot shows, the last of which is
  delivered. [The lag](dead-primary-stops-stream.md) now includes the backlog in the WAL.
- **Test:** `TestBacklogOfUpdatesToOneTOASTRowCostsOneLookup`.
- **Cost:** Up to 16 MiB per reader.
