# A new partition cleared the halt after a rewrite

- **Found by:** a model that tested PostgreSQL's capture.
- **Symptom:** After `ALTER COLUMN TYPE ... USING` on a partitioned source the stream halted. Creating a partition
  resumed it without a repair, and the cutover made the old values current.
- **Cause:** `find_alteration` watched the file of one partition, and `accept_partitions` forgot that file.
- **Fix:** `accepted_storage.file_nodes` has each partition's file by OID, and only an accepted definition resets it. A
  running split takes over its one recorded file.
- **Test:** `TestNewPartitionDoesNotHideARewrite`.
- **Cost:** One more table in the metadata schema.
