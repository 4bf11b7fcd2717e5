# One ordered history per shard, and one state machine for every store

## Problem
Five kinds of store (row store, index, PostgreSQL, OpenSearch, the in-memory test store) must enforce the same guard, floor, gap and fence rules.
The prior measurements put a read-then-write guard at 32 to 59 µs per change and a blind write at 18 µs. A change is applied on six sink replicas,
and the budget at 120,000 writes/s on 32 cores is 266 µs per write for everything.

## Options
These were compared by reasoning and by the prior measurements. Only the chosen one was built.

| Option | Guard cost | Tombstone collection | Outcome |
|---|---|---|---|
| Logs unordered against each other; compare versions per row | A read per change | Needs a low-water mark over up to 65 logs | Rejected: 6 reads per write |
| Pebble MERGE records that keep the higher version | None at write, paid at read and compaction | The same, and an ingested MERGE revives a deleted key | Rejected: specific to Pebble |
| Order each shard's epochs at the sink, and hold a chunk until the stream has passed its snapshot | None: the checkpoint bounds every stored version | Anything at or below the checkpoint | Chosen |

The cost of the choice: a chunk waits for its sink's stream, so a paused sink cannot be filled, and an index partition that lags across a handoff
waits for the old log before it takes the new one. Neither delays writes or other sinks.

## Smaller decisions
- **Progress lives in the sinks.** `State.Copied` is committed with the rows, so the coordinator has nothing to save and a failover is the ordinary path.
  Keeping it in the controller would have put the controller on the copy's path, and left a window between the two commits.
- **Replicated changes are not logged by default.** Readers discard them (R6), and logging them adds one 750 B record per write on three more replicas.
  `log_replicated_changes` turns it on; the test of a loop without the origin filter needs it.
- **Request ids are (session, sequence).** A table of every id for 5 minutes is 12 million entries at 40,000 writes/s. One receipt per session and shard is
  about 300 clients x a few sessions x 64. Failed writes leave a receipt too: otherwise a delayed duplicate could succeed after its client was told 412.
  Receipts from before a sink joined are copied as the last step of its copy, or a retry could be applied twice across a quick first cutover.
- **`Release` is redelivered by splitters, not by clients.** A client that carried the old owner's answer to the new owner would be the fastest route,
  but any holder of a write token could then open a second write side.
- **Leases are not a safety mechanism.** Cursors and floors make a stale reader or copier harmless. The reader's term only stops it sooner.
