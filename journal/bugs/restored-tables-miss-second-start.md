# Tables restored to an aborted state never rejoined the split

- **Found by:** a model that tested the operator's commands.
- **Symptom:** The streams stayed stopped, and the index kept a deleted row.
- **Cause:** No case covered a total table that is stopped while the controller is started.
- **Fix:** That case repeats the start.
- **Test:** `TestSecondStartThatTheTablesLostIsRepeated`.
- **Cost:** None.
