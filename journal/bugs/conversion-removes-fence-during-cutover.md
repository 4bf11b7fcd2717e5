# The conversion to format 2 removed the fence during the first cutover

- **Found by:** a model that tested upgrades and restores.
- **Symptom:** The cutover succeeded, and the source had no trigger, so it took writes beside the shard.
- **Cause:** The triggers were checked once, before up to three attempts at the fence. The conversion dropped them
  between two attempts.
- **Fix:** The fence's transaction checks the triggers under the commit lock. `resume_stream()` restores them whenever a
  shard has moved.
- **Test:** `TestFenceFailsIfTheTriggersAreRemovedWhileItWaits`, `TestResumeRestoresTheFenceOfAMovedShard`.
- **Cost:** One catalog query per fence.
