# A co-located table's write that waited for a standby during `start` never reached its shard

Found by a model that tested the core under faults (`start-loses-child-write-awaiting-standby`). The commit preceded the
log's start in the WAL, and was invisible to the copy and to `verify`. The cutover succeeded without it.

**Cause.** `joinSlot` waited only for the writers of the main table.

**Fix.** It waits for those of every table that the log publishes, reference tables included. It also waits for an
exclusive lock, which is all that a transaction shows that writes only to a partition that it has created. Every new
position in a slot takes this path, so a failover and `resume_stream()` are covered.

**Cost.** A new log waits for more transactions. **Test.** `TestLogStartsAfterTheWritersOfEveryTable`.
