# A sink counted as caught up just after its partition was dropped

- **Found by:** a model that tested the operator's tools.
- **Cause:** Only the reader of the sink's own log looked at its partitions, every 5 s.
- **Fix:** `GetState` does so too.
- **Test:** `TestSinkIsIncompleteAsSoonAsItsPartitionIsDropped`.
- **Cost:** Two queries per call, for a partitioned table.
