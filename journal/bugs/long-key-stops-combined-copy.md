# One large row stopped a combined copy

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** After a row with a key of 3,400 bytes, no later row reached the copy.
- **Cause:** The server's limits on a row and on an index entry halted the stream.
- **Fix:** They count as constraints, so the row is held and the others flow. On a combined copy, a held row's long key
  goes to an overflow table, as [those of versions](long-key-stops-stream.md) do.
- **Left:** A decimal with over 16,383 fractional digits cannot be sent at all, and still halts the copy's stream.
- **Test:** `TestCombinedCopyHoldsARowThatIsTooLargeForAnIndex`.
- **Cost:** An index lookup per held row.
