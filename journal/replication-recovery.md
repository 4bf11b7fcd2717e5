# Recovering from an empty or old disk (R12)

## Problem
Raft assumes that a replica remembers its term, its vote and what it has acknowledged. A restored disk breaks all
three, and looks exactly like an intact one. etcd raft also never lowers a follower's match index, and trusts the
commit index in a heartbeat: an empty disk makes it panic, and an old disk with a divergent suffix makes it commit
the wrong entries without any error.

## Options
| Option | Result |
|---|---|
| A clean-shutdown marker | An old copy of a cleanly stopped node has the marker too. |
| A new Raft ID at each start | Every restart is two membership changes, and a full restart has no quorum to make them. |
| Follow any leader, vote only after catching up | Unsafe. A is deposed by C with B's vote; B forgets, and follows A; A and B commit over C's writes. `TestLostDiskDoesNotFollowADeposedLeader`. |
| Ask the other members first (chosen) | One round trip per start, no snapshot, no clock in a group of three. |

The third option was the first reading of "caught up from a leader". The leader has to be shown current by a quorum
*without* the restarted replica, and in a group of three that is everybody else. So both halves of R12 collapse into
one protocol (`recovery.go`), and the price is in the manual: no restart completes while another replica is down.

Larger groups exist while a replica is replaced, usually with a dead member, so there replies from enough trusted
voters suffice. That leaves one hole: a candidate outside that set holds the forgotten vote. Vectors of incarnation
numbers in every vote would close it. Instead a vote expires after 1 s in such groups and the replica waits 2 s,
which assumes only that monotonic clocks run within a factor of two of each other.

## Details that were not obvious
- **The leader's match index.** The follower limits a heartbeat's commit index to what this process has acknowledged,
  and tells the leader when the limit applies. That needs no incarnation numbers and survives lost or late messages.
  The leader removes and re-adds the member in memory. Done naively, 4 voters become 3 for a moment and 2 acknowledgements
  commit, so a phantom voter is added first.
- **The bound is replaced, not raised.** A leader can report an entry that it then loses to a power cut before the sync. A bound that only rises would be unreachable.
- **Learners.** The first version took the bound from every reply. A learner can be ahead of all voters after a power cut and cannot campaign,
  so the group would have waited for ever. Found by reading the code; 120 random schedules had not hit it.
- **No second bootstrap.** Every initial replica starts at the same entry (term 1, index 1) that stands for the initial members. A wiped node is then just a replica with a very old disk.
- **The state machine may be ahead of the log.** A snapshot is restored before Raft hears of it, and commit indexes are not synced by themselves.
  Entries up to the applied index are skipped, so neither needs a record of intent.
- **The override.** Only releasing the vote would let the lost replica return with conflicting *committed* entries, which Raft accepts silently.
  A forced recovery therefore raises the upper 32 bits of the term, and a replica that meets a later generation erases itself.

## Evidence
`go test ./internal/replication -run Random -first-seed 10 -seed-count 120 -parallel 20`: 960 faults (partitions, one-way cuts, power loss of one or all nodes with torn
writes, empty and old disks, membership changes) and 765,574 operations, all linearizable, with equal replicas at the end.
Seeds 200 to 399 passed under the race detector with 385,428 operations, and seeds 500 to 649 after the last change, with 663,120. With the sync or the read confirmation broken (`-tags mutation`), each of the default three seeds fails.

## Writes after a total power loss

At 40,000 writes/s, writes took over 2 s for 26 to 33 s after all of a write side's hosts lost power. The recovery rule and the start were not the cause:
nodes had a leader about a second after their start, and the replay took 1 to 5 s. Killing all nodes of one machine, whose page cache stayed, cost 32 s at 30,000 writes/s too, and 12 s after the changes.
Per-second metrics and profiles showed four causes.

| Cause | Evidence | Change |
|---|---|---|
| With an empty row cache, the queue of 1,024 hint lookups overflowed, and those writes were proposed without a hint | Each replica read about 10,000 rows/s in `Apply`, which held the group at 25,000 writes/s. The leader spent three times as much CPU on hints as on those reads; inferred: mostly for writes that its full proposal queue then refused | The queue holds about 20,000 writes, and then answers `Overloaded` before the lookup |
| The page cache was empty too | Lookups read the disk at 50 to 100 MB/s. It reads the same files in order at 1.4 GB/s | A node reads its newest data files at start, in the background, up to the row store's memory budget |
| Every waiting call retried each 50 ms | The generator went from 1.1 to 2.8 cores of 4. About a third of a restarted node's CPU went to requests while it replayed, and followers lost contact with their leaders | After 2 s, each delay is up to 0.5 s longer |
| A shard checked hints against 8,192 slots, and a hot shard's backlog was larger | Reads in `Apply` rose to 9,000 a second as the clients' windows opened, and its leader stayed at 17,000 writes/s | The slots double while many hints are refused. That leader then reached 30,000 writes/s |

The figures are the seconds in which some write took over 2 s, from the power loss on. Hosts are 8-core AMD EPYC VMs with TLS. Each figure is one run, and no run had an anomaly.
*Before* is 798050d for five workers, and c25b4da or its parent otherwise. With five workers, 939,326 and 755,992 writes of a run were not served before, and 128,509 and 193,334 after.
The runs with workers use `check/hosts-power-loss.yaml` (with a wait of 40 s instead of 25 s for three workers) and three client machines.

| Setting | Code | Source hosts | Workers |
|---|---|---|---|
| Three hosts before a split, down for 2 s | Before | 29 | |
| | Hint queue | 20 | |
| | And the files read at start | 9 | |
| | And 64 lookup goroutines instead of 16, later in that run | 19, and 35 without the files read | |
| Three workers, down for 5 s | Before | 30 | Over 63: the load ended first |
| | Hint queue, files read | 23, outside a verify | 29 |
| | And the retry delay | | 26 |
| | And the row cache filled from the change log | 15 | |
| | Instead, leaders return at once | 15 | 30 |
| | And the growing slots | 15 | **58** |
| Five workers, down for 5 s, alternately | Before | 33, 31 | 42, 31 |
| | All four changes | 14, 17 | 17, 10 |

What remains is the outage, about 2 s of replay, and the backlog, which drains at the spare capacity. `bench` holds at most 150,000 waiting writes here, and counts further ones as not served.
**Without spare capacity the backlog stays.** In the run of 58 s the hot shard had recovered after 17 s, but one worker needed about 1.5 times the others' CPU per write, and was saturated by the 29 shards that the balancer had given it.

| Option | Outcome |
|---|---|
| More lookup goroutines | Worse. They take the CPU from `Apply`, and the longer proposal queue invalidates hints |
| Filling the row cache from the change log at start | Built and dropped. It cached 80 to 120 MB of 470 MB in 1.2 s, for which the start waited, and gained nothing. A mistake in it would have given wrong rows |
| Leadership returns to the preferred node at once after a joint restart, instead of after 60 s | Built and dropped: no gain shown, and it gave the slow worker its 29 shards back |
| The client sends its newest waiting write first | Not built. New writes would be fast as soon as the capacity equals the load, but old ones would time out that are now served |
| A shorter proposal queue | Not built: a short stall would then cause refusals |

Not measured: a table much larger than the memory budget, of which the start reads only the newest part, and a disk with a low bandwidth limit, which that read shares with the log.
After the changes, `power-loss.yaml`, `random-power-loss.yaml`, `cache-miss.yaml` and `cache-miss-power-loss.yaml` (seeds 94001 to 94004) had 66 faults and no anomaly.
