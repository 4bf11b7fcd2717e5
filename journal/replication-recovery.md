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
