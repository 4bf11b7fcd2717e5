# An import that was interrupted early named no range of lines

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** 1,040 rows were saved, and the message had only "outcome unknown".
- **Cause:** The advice was added only after an acknowledged batch.
- **Fix:** It is added once any row has been sent.
- **Test:** `TestImportInterruptedBeforeAnyAcknowledgementNamesTheSentLines`.
- **Cost:** None.
