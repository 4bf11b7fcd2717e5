# The independent check of the built-in store at cluster version 4

A model that wrote none of the code read the changes since `0a39f14`, and ran the real binary under load and faults with
a checker of its own, which is not in the repository. **No run lost a write or gave a wrong answer.** One outage is open.

## Method

A run has 16 or 17 nodes on 3 shared cores, 8 shards and 200,000 rows (once 400,000), with its data in tmpfs. It copies,
verifies, cuts over and rolls back in part and in full, and finishes. Every few seconds a node is killed, restarted,
paused, cut off in one or both directions or loses its disk, or a whole role or the whole cluster is killed.

Each key has one writer, which numbers its writes and repeats each with its idempotency key until the outcome is known.
So every read names one state of the key. Four more clients increment shared counters with `If-Match`.

| Promise | Check |
|---|---|
| An acknowledged write reaches every copy once | Each status fits the key's last state, and versions rise. The final exports of all three copies equal the history |
| A repeat returns the first result | One write in 200 is repeated up to 20 s later |
| Reads of the write side are linearizable | None is older than an acknowledged write or an earlier read |
| No sink goes backward or revives a row | The same order for each sink's reads and for search hits. An absent row needs a delete |
| Values are exact | Each row's payload and version are those of its write |
| A key has one write side | No two increments succeed from one value. After a handoff, writes have the new side's epoch |
| 5 s of lag and 2 s for a write | Judged before the first fault, and in the runs without faults |
| `verify` has no false alarm, and nothing echoes | No difference is reported, also beside handoffs. `echoed_change_count` is 0 |
| The cluster recovers | No node exits, and all are ready within 120 s of a fault's end |

After each run the checker corrupts that history in 12 ways. It reported all 12 every time.

## Runs

| Build | Run | Writes | Faults | Handoff commands | Violations |
|---|---|---|---|---|---|
| `dc51790e` to `9d4b9df8` | 14 runs: those below, 1 MiB logs and spools, and replacements of dead, paused and slow replicas | 4,774,051 | 218 | 198 | Two commands timed out; see below |
| `a2b6c2f9` | Random faults, with a migration and a rebuild | 117,840 | 33 | 51 | 0 |
| `a2b6c2f9` | Rolling upgrade from `f9125fb` during the copy and handoffs, with that release's Go client, and then faults | 139,124 | 11 | 26 | 0 |
| `a2b6c2f9` | Random faults with 400 Go writers, at over 6,000 writes/s | 1,378,207 | 23 | 15 | 0 |
| `a2b6c2f9` | A shard node dies during `verify`, and is replaced | 79,481 | 5 | 13 | 0 |
| `a2b6c2f9` | No faults; the longest write took 0.1 s | 64,043 | 0 | 21 | 0 |

## Finds

- **A leader with a slow link is not replaced (open).** The [detector](bugs/recorded-3.10-slow-follower.md) looks only at
  followers. With the inbound link of the total table's leader at 1 Mbit/s and `replace_after: 20s`, writes fell from about
  1,200 to 150 to 210 a second, and `status` named no cause. After a cutover the total table fell 82 and 257 s behind in
  two runs, and every rollback was refused until `cluster drain`, which took 10 s. This is one of the two timeouts. With a
  slow follower instead, the run passed.
- **The PostgreSQL demo failed on 3 to 4 busy cores (fixed).** With 64 shards its cutover never completed in two runs, nor
  did the rollback of `f9125fb` in one. With 8 shards it passes on 2 cores in 54 s.

## Mistakes of the check

- The other timeout was the checker's. On saturated cores it required a `verify` to end while its splitter was killed
  again and again, which nothing promises. Such a `verify` now runs beside the handoffs, and may fail but not report a
  difference. The last one, without faults, must still pass.
- The first slow link was a packet policer, which probably dropped every large loopback packet. That run was stopped and is
  not counted. The others shape the link with `tc`.
- `splitAtGroup` panics on a key of under 4 bytes, and the merges of `f9125fb` wrote shortened keys. But those have at
  least 8 bytes.

Not covered: power loss, full disks, forced recovery, restores, TLS, tables larger than memory, and search beyond equality
filters. No row was corrupted on a replica, so the runs do not show that `verify` finds one.
