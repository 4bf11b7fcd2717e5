# A late conversion to format 2 undid `finish`

- **Found by:** a model that tested upgrades and restores.
- **Symptom:** A retired shard refused every write after its next restart.
- **Cause:** The conversion overwrote the shard's `has_fence`, which `finish` had cleared.
- **Fix:** Neither the conversion nor `install_fence()` sets it in a shard. `retire` clears it again, in case the
  previous release has set it.
- **Test:** `TestConversionKeepsAShardFinished`.
- **Cost:** None.
