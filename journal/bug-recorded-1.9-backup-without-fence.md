# A backup from before the first cutover has no fence

- **Verdict:** Open.
- **Found by:** a model that reviewed the code.
- **Symptom:** The restored source takes plain SQL writes beside the shards until a splitter adds the triggers.
- **Fix:** Only the case in which the triggers were never added: see
  [restored-source-joins-without-fence](bug-restored-source-joins-without-fence.md).
- **Open:** The restored server has the same files as one that restarted before the cutover, which must serve without
  tablesplit. It cannot refuse in one case and serve in the other. Triggers from `start` would break that promise, and
  still miss a backup from before `start`. The runbook says to keep plain SQL away until the triggers exist.
