# A row that was too large for the index stopped its stream for good

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** Plain SQL inserted 35 MB into an indexed column. The stream to that partition was still stopped after the
  row was deleted.
- **Cause:** The follower repeated a record that no replicated command can hold.
- **Fix:** After `TooLarge`, a sink that is never a write side rejoins at the head, as after a truncation. The repair
  reads the present rows.
- **Test:** `TestIndexRejoinsAfterARecordThatIsTooLargeForIt`.
- **Cost:** A repair of the partition. While the row exists it does not complete: `status` shows the limit, and the
  index is incomplete.

**Open:** the built-in index still cannot hold the row (`TestKnownBugIndexCannotHoldAVeryLargeRow`). No fix was built.
Shortening or omitting the value would give wrong hits. A higher limit on commands only moves the threshold, because a
PostgreSQL value can have 1 GB, and a search result can have 64 MiB. A fix needs rows that span commands and replies.
