# One Apply call exceeds 4 GiB, and loses writes or crashes

- **Found by:** a model that tested the built-in store, with `replay-of-wide-row-updates-loses-writes`,
  `wide-row-updates-crash-followers` and `catch-up-of-compressible-rows-panics`.
- **Symptom:** After 4,300 small updates of 990 KB rows and a `SIGKILL`, the replica lacked 99 acknowledged writes, and logged
  nothing. Followers that fell behind under such updates grew to 12 GiB and exited. A shard node that caught up on padded rows
  panicked with `pebble: batch too large` at every start.
- **Cause:** Raft bounds an Apply call by its encoded size, and the write buffer was committed only between calls. Each patch
  appended its whole row, and a stream's batch was compressed without a limit on the ratio. The buffer's 32-bit offsets wrapped.
  `d7954b1`, `f9125fb` and `d8dd9733` have those offsets.
- **Fix:** [Apply runs in steps](../apply-steps.md) that are bounded by their effect, and the offsets have 64 bits. The upgrade
  [checks each replica](../checking-replicas-after-an-upgrade.md).
- **Cost:** No change of format. The replay in the first script peaks at 778 MiB instead of about 10 GiB.
- **Test:** `TestWriteBuffersAreBoundedByTheEffectOfCommands`, `TestWorkingSetIsBoundedInBytes`,
  `TestReplayDoesNotDependOnStepLimits`, `TestEntryIsClosedByItsDecompressedSize`.
