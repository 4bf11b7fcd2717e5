# Nothing named what blocked a confirmation

- **Found by:** a model that checked client histories.
- **Symptom:** A restored source stayed unconfirmed, and the runbook's advice did not help.
- **Cause:** A prepared transaction from the backup had the drain lock, and the confirmation's error was only logged.
- **Fix:** The error of an unconfirmed store, and so `status`, has the cause of the last attempt's failure. The
  transaction is the application's, so tablesplit does not end it.
- **Test:** `TestShardBackupOfAnAbortedSplitIsRemoved/new_cluster` shows that the cause is reported, with another cause.
- **Cost:** None.
