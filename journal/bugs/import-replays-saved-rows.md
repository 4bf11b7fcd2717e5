# Import wrote saved rows again

**Found by** a model that tested the clients. After a cutover, one rejected row made 48 of 99 new rows fire an update trigger.
With an append-only trigger, import blamed a valid line and saved 74 of 99 valid rows.

**Cause.** Each shard commits its part of a batch alone, but import bisected and resent the whole batch.

**Fix.** The batch's error names the shards that have acknowledged their part, and import resends only the other rows.
A run with `--from-line` still writes the later rows again that other shards had saved.

**Test:** `TestImportWritesNoRowTwiceAfterAnotherShardRejectsOne`. **Cost:** a map update per row of a batch, not measured.
