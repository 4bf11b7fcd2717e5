# After an abort, a restarted source needed the shards' server

- **Found by:** a model that tested the end of a split.
- **Symptom:** The row API failed until the empty server was started again.
- **Cause:** The controller's record kept the aborted split's epochs, which contradicted the source's epoch 1.
- **Fix:** A source without a fence is confirmed if the controller says that no split is started.
- **Test:** `TestAbortedSourceServesWithoutTheShardsServer`.
- **Cost:** None.
