# Batches that waited for one row blocked their shard's reads and writes

Found by a model that tested the connectors (`waiting-batches-block-shard-reads`). Each waited on one of the shard's three
connections.

**Fix.** A batch first skips locked rows, and waits at most 250 ms for another lock. One batch per store then queues for
its locks, and the others wait for that one without a connection.

**Cost.** A batch that meets a lock reads its rows twice. **Test.** `TestOneBatchAtATimeWaitsForALockedRow`.
