# A crash directly after `cluster recover` forgot the accepted loss

- **Found by:** a model that reviewed [the fix of restored write sides](recorded-1.18-restored-write-side.md).
- **Symptom:** The survivor was killed as soon as the command had succeeded, and the other table took the shards.
- **Cause:** The command returned once the new membership was durable. Only the restart command, which follows the
  election, records the acceptance.
- **Fix:** The command returns once that is committed.
- **Test:** `TestForcedRecoveryOutlivesAnImmediateRestart`.
- **Cost:** The command takes one election longer.
