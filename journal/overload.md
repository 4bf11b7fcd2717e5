# Why overload fed itself

## Problem
After a stall of a second or so, the total table could stay at 32,000 writes/s of 40,000 offered, with latencies of 10 s, for the rest of the run.
Each cause below made a write dearer while there was a backlog. They were found in profiles of collapsed runs, one after the other.

| Cause | Evidence | Change |
|---|---|---|
| A client opened a session per waiting write, and each session then left a receipt in all 64 shards. They overflowed to disk, and every later write looked one up | 1.5 of the source nodes' 9.8 cores | Sessions belong to one shard |
| After the stall a client kept using its newest sessions, whose receipts were on disk | 0.6 cores on the shard nodes | It uses its oldest idle session |
| A hint is checked against a table of recent changes, which a backlog overwrote. The leader then read each row twice, and the followers too | Reasoned from the sizes, not profiled | The table is larger than the backlog can be |
| `Overloaded` was retried every 50 ms with the whole row | 3.5 times the offered bytes arrived | Backoff with jitter |
| A connection was replaced after 700 ms of silence | 23,260 TLS handshakes | See [transport.md](transport.md) |
| The generator's clients shared one cancelable context, and queued on its mutex | The generator stalled at 57,000 writes/s while the server's p99 was under 60 ms | Requests have no parent to lock |

With all of them, 80,000 writes/s on 2 million rows went from 57,000 served, with writes of 30 s, to all served, with a longest write of 0.7 s. These are single runs.

That was not the end. At 100,000 writes/s one disk stall of 0.74 s still caused a collapse, and so did pausing the leader at 90,000: the generator used 13 cores and the leader 7, mostly on refusals.
Backoff alone cannot help, because the retries grow with the number of waiting writes. A client now has a window per shard, which a failed attempt halves and each answer widens,
so that new writes wait in the client. The store's queue also holds about 50,000 small writes instead of 160,000.

## Wrong guess
Skipping the receipt lookup for a first attempt would make the overflow nearly free. But a first attempt can arrive after its own retry, so it must be checked too.
