# A slow verify was cancelled while it advanced (fixed)

- **Found by:** the sweep `random-recover`, seed 6090.
- **Symptom:** `verify` got no answer for 90 s on a starved machine. The test shows the same in virtual time; the seed
  was not rerun.
- **Cause:** A hot key is confirmed in up to 16 rounds, and the timeout covered the whole task.
- **Fix:** The timeout applies to each step, and a worker reports its steps to the coordinator. A stream's batch
  likewise starts with twice the time that its predecessor took, so a slow sink does not lose its first attempts at
  every batch.
- **Test:** `TestVerifyFinishesWhileEveryReadIsSlow`, `TestSlowIndexTimesOutOnlyOnce`.
- **Cost:** A task's call now has empty progress items, which earlier releases ignore.
