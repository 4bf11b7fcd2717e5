# A repeat after an abort was applied again

- **Found by:** a model that tested handoffs on PostgreSQL.
- **Symptom:** PUT, DELETE, `abort` and a repeat of the PUT brought the row back.
- **Cause:** `abort` dropped the receipts while the row API kept serving.
- **Fix:** `abort` moves the table of receipts to a schema of its own. The next installation takes it back, or a
  splitter drops it after 6 minutes. The new log has lower versions, so the receipts of a session are now ordered by
  their sequence.
- **Test:** `TestReceiptsOutlastAnAbortUntilTheyExpire`.
- **Cost:** After recent row API writes, one schema outlasts `abort` by up to 7 minutes.
- **Left:** `abort` was promised to remove everything: `TestKnownBugAbortLeavesRecentReceipts`. A source without any trace
  cannot tell a repeat from a first write, so the receipts must be somewhere for 5 minutes. Two designs keep both
  promises, and were rejected by reasoning. With the receipts in the controller, up to 12 million at the peak rate, writes
  would depend on the controller, which another promise excludes. An `abort` that waits for them would remove the schema
  no sooner, and would block every other command meanwhile.
