# A throttled copy never overtook ascending inserts

- **Found by:** a sweep of random faults.
- **Symptom:** The copy did not end, although its throttle was above the insert rate.
- **Cause:** A throttled task got half a second of rows. One range's tasks run one after another, so with slow commits
  the copy stayed far below its limit.
- **Fix:** A task gets the rows of as long as the previous task took.
- **Test:** `TestThrottledCopyWithSlowCommitsOvertakesAscendingInserts`.
- **Cost:** The rate is less even while commits are slow.
