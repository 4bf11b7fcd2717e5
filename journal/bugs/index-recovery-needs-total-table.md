# The index could not recover from a restart while the total table was down

- **Found by:** a model that tested recovery.
- **Symptom:** After `finish`, with the source stopped, a restarted index answered 503 without end.
- **Cause:** `readOwner` read the total table first, and failed without it.
- **Fix:** It starts with the owner that the sink knows, and needs the other table only if that one is not the confirmed
  write side.
- **Test:** `TestIndexRecoversWithoutTheTotalTable`.
- **Cost:** None.
