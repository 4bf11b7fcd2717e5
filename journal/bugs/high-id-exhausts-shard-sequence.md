# One high id exhausted a shard's range

- **Found by:** a model that tested the clients.
- **Symptom:** `check` promised 536,870,911 values per shard, and one shard had 645.
- **Cause:** A range started above its highest stored value, even one that the application had chosen.
- **Fix:** In a first split, a shard takes the widest gap of its range.
- **Rejected:** A warning in `check`, after which the inserts still failed.
- **Test:** `TestHighExplicitValueDoesNotExhaustAShardsSequence`.
- **Cost:** `start` reads the stored values of a range whose upper half has one.
