# Backpressure on the copy

## Problem
In the first split of 1.2 billion rows a worker was destroyed. Verification could not proceed, so the copy ran at 4.4 million rows/s.
Three restores shared one donor and got 11 MB/s together, against 18 MB/s of new chunks. They had not ended after 290 s, and two workers filled their disks.

On slow hosts the opposite happened. Admission held a commit for over 10 s, or a task for over 30 s, and the range was read again. Both timeouts grew after a failure, but any success reset them.

## Design
Only the choices were built. The others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Who can refuse a chunk | Every live member, asked by the leader before the transfer | Failing a follower's transfer: a majority commits without it, and it must then fetch the file anyway. Learners get no offer at all |
| Chunks during a restore | One byte per three restored bytes, so they add at most half to it | None at all: every commit would time out, and the shard would need a second scan of the source. A fixed rate: it fits one donor |
| The cost of asking | A node's answer holds for 250 ms, unless its replica is restoring | A round trip per chunk |
| A slow commit | Up to four timeouts, while the sink answers and its stream has passed the snapshot | No limit: one hung sink would stop all. Subtracting the time in admission: most of it is on other nodes |
| A task's timeout | It also has the second for which each target can hold a slot | |

## Results
In virtual time, with commits of 35 s, a table of 400 rows took 1,200 scanned rows before and takes 400 now.
A local split of 300,000 rows with random keys, throttled to 25,000 rows/s, lost a shard node's disk after 5 s. It recopied no row and had no anomaly.
**The failure at 1.2 billion rows was not run again.**

**`shapes/random-keys.yaml` is still slow.** With 3 million rows at full rate, on a shared 32-core machine with a load average near 90, the run was stopped after 230 s with its copy unfinished.
So the timeouts were not its only cause. [write-cost.md](write-cost.md#the-block-caches-locks) has another.

Left open:
- A sink that fails repeatedly still gets one gap in its copied set per failure, until the next pass.
- Restores, compactions and the index's merges do not respect the disk's reserve. PostgreSQL and OpenSearch get none from tablesplit.
- A node with a full disk waits for space before it opens the index, so it cannot delete its own unlisted segments.

## The stall after killing all nodes
[failover.md](failover.md) found it about a second longer than at 16ef26f. The guess was a new fixed wait, and reading found none: the layout check returns at once when peers refuse connections,
and a confirmation starts within 20 ms and is retried within 250 ms.
With 64 shards, 500 writes/s and all nodes down for 1 s, the longest stall was 1.4 and 1.6 s at 16ef26f, and 1.9, 1.5 and 1.5 s now, on an overloaded 32-core machine.
So the difference probably comes with the load, such as the wait for the other side's replay. That was not measured.
