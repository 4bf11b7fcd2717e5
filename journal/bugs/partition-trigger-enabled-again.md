# A trigger that was disabled on one partition fired on the shards

- **Found by:** a model that replayed public bug reports of similar tools.
- **Symptom:** After the cutover, updates of that partition's rows stored other values.
- **Cause:** Only the root's `tgenabled` was read. Likewise a trigger that was enabled on one partition alone was
  missing, as were a partition's own defaults and `NOT NULL` constraints.
- **Fix:** A trigger's definition includes its disabled clones, and it counts as disabled only if all are. A partition's
  column properties are objects of the blueprint. So are a domain's default and `NOT NULL`, whose change could not be
  copied.
- **Test:** `TestShardsGetTheTriggerStatesAndColumnPropertiesOfEachPartition`, `TestShardsFollowTheDefaultOfADomain`.
- **Cost:** A longer catalog query per comparison.
