# The CPU cost of replication

All figures: one 32-core AMD EPYC virtual machine with ext4, shared with other work; three hosts in one process with state machines that do nothing;
750-byte commands; CPU summed over the three replicas and the load generator. One run per cell, and repeated runs differ by about 15%.

    GOGC=800 go test ./internal/replication -run '^$' -bench Writes -benchtime 600000x

## Problem
The budget is about 230 us per write for three replicated stores and the client. The first version spent 176 us per write on the shards' replication alone
at 40,000 writes/s, and *less* at higher rates. So the cost is per round (a sync, four sends, a dozen thread wake-ups) and per entry (about 150 allocations in Raft), not per byte.
A fast disk makes it worse, because natural batching only collects what arrives during one sync.

## Changes, each on top of the previous one
CPU us per write, and median latency in ms:

| Change | 1 group, 40k/s | 1 group, 120k/s | 64 groups, 40k/s | 64 groups, 120k/s |
|---|---|---|---|---|
| Natural batching only | 63, 2.0 | 24, 1.8 | 176, 1.8 | 62, 3.5 |
| Rounds paced at up to 3 ms | 25, 3.2 | 11, 3.0 | 79, 3.8 | 32, 3.9 |
| Followers apply once per tick | 23, 3.1 | 15, 3.3 | 67, 3.7 | 26, 4.2 |
| No wake-up after a sync unless needed (dropped) | 27, 3.5 | not measured | 72, 3.8 | 27, 3.8 |

Pacing trades 1.5 to 2 ms for more than half the CPU. The interval follows the request rate, so a lone client pays nothing.
The last change was a wrong guess: the thread that it avoids waking is usually still spinning.

In from the start, and not measured by themselves: appends that carry only a commit index are dropped unless the follower serves reads;
a change of the commit index alone is not written; acknowledgements go from the log writer straight to the socket; segment files are recycled.

## Zeroed segments
A log recycles files only after its first 256 MiB. Until then each sync appends, which needs a file system journal commit (0.6 to 1.4 ms here against 0.2 ms for an overwrite)
and shares that commit with the copy's attachments. A growing log now zeroes its next file in the background. That writes those 256 MiB twice; the gain has not been measured by itself.

## Failover
`-bench Failover -benchtime 6x`, 64 groups, from the fault until every group has acknowledged a write elsewhere (mean, maximum), with pings every 50 ms:
leader stopped 235, 248 ms; isolated 557, 578 ms; its outgoing links cut 567, 592 ms; its incoming links cut 597, 612 ms.
`tablesplit bench` with pings every 100 ms, on six contended cores of a machine at load 90 to 150, saw write stalls of 0.90 s (kill), 0.82 s (pause), 0.83 s (outbound cut) and 1.31 s (inbound cut).
The last one misses the 1 s target. A leader that steps down now says so at once instead of in its next ping; that run was not repeated.
Fifteen nodes on two cores, offered more than ten times what they could serve for two minutes, had no election.

## Idle groups
Raft is never ticked. One ping per peer lists each shared group's role and term, and a real heartbeat goes out only to a member that is behind. Unlike
quiescing, that has no wake-up protocol that could lose a message, at the price of 6 bytes per group and ping. On an idle shard node with 32 replicas, `perf` puts 4% of
the process's CPU in the Raft loop and 75% in the Go runtime's sleeping and waking, so the ping interval matters (it went from 50 to 100 ms) and the group count does not.

## In a real cluster
In CPU profiles of the reference workload, the Raft loop, the senders and the log writer together take 4% of a source node, 19% of a shard node and 14% of a search node,
not counting the receiving side of the sockets or the scheduler.

## Limits
- One loop per node handles about 100,000 entries/s. With 1,024 groups on only three nodes at 120,000 writes/s it saturated, with a median of 27 ms (measured before pacing).
- Two of four early runs of the 1 group, 120k/s case ended with a proposal error whose text was not kept. Four later runs had none. A disk stall of 0.6 s would overflow the proposal queue at that rate, but that is a guess.
- Attachments ran at 490 to 570 MB/s (`-bench Attachments`), and 62% of their CPU is the kernel's copy into fresh page cache.
