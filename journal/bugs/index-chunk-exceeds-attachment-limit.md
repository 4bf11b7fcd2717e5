# The copy repeats a range whose index chunk is too large

- **Found by:** a model that tested the built-in store.
- **Symptom:** With 630 MiB of `match` text in four accounts, `check` passed and the copy never completed:
  `the attachment has N bytes; the limit is 268435456`. The splitter used over twice its `memory`.
- **Cause:** A task's range was bounded by the bytes of its rows. Their segments can be several times as large, and nothing divided
  a refused chunk. A table's chunk of very small rows, or one that ends with a row of 16 MiB, could exceed the limit too.
- **Fix:** The writers report their size after each row. The task ends its range at the row where one chunk is full, or all together
  have 1.5 times the bytes that it may scan. Retrying with half the range after `TooLarge` would not have bounded the memory.
- **Cost:** The scan continues to its end, which has its snapshots, so the rest of a range that ends early is read again.
- **Test:** `TestRangeEndsWhereItsChunksAreFull`, `TestChunkOfDistinctWordsIsFullBeforeItExceedsAnAttachment`.
