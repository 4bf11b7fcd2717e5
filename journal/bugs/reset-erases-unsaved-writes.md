# `rebuild` and a repeated `abort` erase the last copy of lost writes

- **Found by:** a model that tested the operator's commands.
- **Symptom:** After a restore of the source, `rebuild` of a paused shard erased writes that only it had. With the controller and
  the source restored to either side of an `abort`, the cluster repeated that `abort`, and emptied the shards of the next split.
- **Cause:** Only a running stream saved a sink's later writes. `FindLostCommand` ignored stores of a later split in one case.
- **Fix:** Every step that empties a sink first saves its writes with lost positions, in the command's driver, so that it also
  covers `abort`, the index, and a terminal that dies. That case of `FindLostCommand` starts the later split, and waits for every table.
- **Cost:** Such a step waits until the write sides that the sink follows answer, and scans a sink with a lost cursor.
- **Left:** Deletes whose tombstones the sink has collected are saved only by a repair. The step does not cover PostgreSQL's logs.
- **Tests:** `TestCommandsSaveTheLostWritesOfAPausedSink`, `TestRestoreFromAroundAnAbortContinuesTheSecondSplit`.
