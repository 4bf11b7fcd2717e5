# Restoring a replica at any size (R17)

## Problem
A snapshot was one stream, staged beside the old state, and useless unless the log still continued from it. At 56 MB/s the user's source takes
3 hours, and the log holds 6 minutes. 100 s of downtime forced one. And since a follower acknowledged nothing before it had the whole log,
a failover waited for its backlog: 8.9 s after a pause of 60 s.

## Options
Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Spool the log on the receiver during one long snapshot | 3 hours of log is 250 GB, the donor pins 3 hours of garbage, and its restart loses everything |
| Apply the log to the copied ranges, as R3 does | A command is a patch or a condition, not a row. Its outcome, and every later position, depend on rows that are not there yet |
| Stream the donor's change log | A sink logs none of the changes that it receives |
| Copy Pebble's files in passes | A node's groups share their files. The index does it this way |
| Select rows by version, and compare digests for the deletes | Both ends scan the whole table after any absence |
| Log every changed key | A cost on every write, for a rare event |
| Rounds, with the changed keys read from the Raft log | Chosen |

A command names its keys, so the log says *which* rows to fetch again, and a fresh snapshot says what they are. The receiver's whole progress is
a set of ranges and two indexes, and any complete replica can continue it. A log that must drop entries for an absent member first reduces them
to their keys, so a healthy group pays nothing.

## Acknowledging with a gap
No transfer rate bounds a failover, so the follower skips its backlog. That weakens what its acknowledgement means, and each rule closes one way to lose a write:

| Rule | Without it |
|---|---|
| It skips only to an entry that the other following voters have | Its log does not continue the third replica's, so only the leader's disk has a usable copy |
| It compacts only what a majority of complete replicas has | The same, while the third replica is down |
| It may win an election, and then only passes its log on | With the longest log it blocks every other candidate |
| It is complete only once its state is durable at the base | It lets another replica skip, crashes, and nobody has the gap |
| A second voter with a state waits for the first, and writes are refused meanwhile | Two absences and one lost disk lose everything |

The price is that a partial replica cannot be the survivor of a forced recovery. That follows from restoring in place.

## Results
Three 8-core AMD EPYC VMs and a client machine, TLS, 40,000 writes/s, every answer checked. Their network carries 60 to 180 MB/s, which is the limit here.
For the wipes the log was scaled down to 128 MiB, 6 to 10 s of writes.

| Run | Result |
|---|---|
| 8 million rows, before admission existed; the other follower restarts | 3.9 GB in 37 s, 107 MB/s. Longest write 0.36 s. Valid |
| 14 million rows; the other follower, and then the receiver, is killed and restarted | 7.0 GB in 89 s, 78 MB/s, which is 9 times the log's duration. Ready after 95 s. Longest write 0.19 s. Valid |
| A follower is paused for 60 s, and the leader is killed as it resumes | Longest write 1.26 and 1.17 s in two runs. The gap took 18 and 14 s to replay |
| The same at 16ef26f | 7.2 s, and 176,391 writes not served |

The first of the two runs with a pause has no verdict: the script removed the cluster before the load had ended.

A range is built as an sstable on the donor, so the receiver only writes a file: it used 0.7 cores at 135 MB/s, and the donor about 0.9 more than before.
So a restore gains little unless it gets several cores and the network for them. `scripts/rebuild-speed.sh` puts all nodes on one machine, where admission gives each few slots:

| Machine, three runs each, alternately | 16ef26f | Now |
|---|---|---|
| 32 cores, 0.9 GB | 141 MB/s (138 to 156) | 187 MB/s (174 to 202) |
| 8 cores, 1.8 GB | 199 MB/s (111 to 239) | 189 MB/s (154 to 192) |

Not measured: a fast network, a table larger than memory, and the rate of a search partition's restore.

## What went wrong
- **A range was deleted while the durable checkpoint still listed it.** The seeded power-loss test found it in its first run.
- **Two checksum mismatches in 7 GB, over TLS.** The first guess was the frame codec, which then passed 532,000 round trips. Pebble's sstable writer
  calls `Write` on a goroutine of its own, and its items raced with the others.
- **The leader was the donor in both wipes.** For the first 100 ms no follower has reported the base, and the choice was sticky.
- **A fixed round length does not converge on a starved machine.** In 2 of 280 random-fault runs, with a log of 4 MiB and rounds of 30 ms on a host
  with a load of 110 on 8 cores, a restore took 300 rounds and ended only with the writes. No run had an anomaly. Rounds now lengthen when overhead dominates
  or the backlog grows, and the replica keeps the entries after its current round.
  Those two seeds were then run on two cores of a loaded machine. The longest restore took 142 rounds and 141 s before the change, and 9 rounds and 25 s after it.
  One run after the change still timed out, with no restore running: its streams kept falling behind the change log.
- Admission's floor of half a core can be below the cost of the changed rows, so a growing backlog bypasses it. That was found by reading, not in a run.
