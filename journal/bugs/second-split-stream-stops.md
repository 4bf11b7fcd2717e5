# The stream stopped in a second split

- **Found by:** a model that tested the lifecycle commands.
- **Symptom:** After another process ran `abort` and `start`, the reader ignored the new markers.
- **Cause:** Each process cached the table's column types and the message prefix until a statement failed.
- **Fix:** See [altered-type-read-as-old-type](altered-type-read-as-old-type.md).
- **Test:** `TestOtherProcessesFollowASecondSplit`.
