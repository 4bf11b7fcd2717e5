# Running on separate machines

All runs are on 8-core VMs whose traffic passes through a tunnel in user space. [docs/scaling.md](../docs/scaling.md) has the hardware and the current figures.
Each figure here is one run, and the hosts' neighbours changed write p99 by a factor of five between equal runs, so these rank causes and prove no small gain.

## One history from several client machines

| Option | Outcome |
|---|---|
| Every machine uses every key, and all intervals are widened by the clock error | Rejected: the error is 4 to 10 ms, as long as a request, so most stale reads would pass |
| Each machine checks its own history | Rejected: a search hit shows any machine's key, and epoch order spans a shard |
| Each machine owns every Nth key; only hits, epochs and handoffs get the tolerance | Chosen. It gives up contention on one key between machines |

- The further machines listen and the coordinator calls them, because the transport has calls in one direction only. Every call is idempotent and is repeated, since the transport fails a call after 0.7 s of silence.
- Client machines have no certificate from the cluster's authority. Deriving one key from the admin token needs no new files.
- The final comparison reads nine copies of each row. The machines reduce a row to its key, write ids and version, so the coordinator receives about a fortieth of the bytes.
- The generator took 120 µs per write with TLS: 33% scheduler, 18% system calls, and 16% in goroutines that the client started to flush each request. Its own code was under 10%, so nothing was changed there. With inline writes in the client it takes about 90 µs.

## The network's roofline

Measured with a bare TCP program between the same VMs.

| Quantity | Result |
|---|---|
| Idle round trip | 2.1 to 3.7 ms; p99 5 to 8 ms |
| One connection | 35 to 240 MB/s, mostly near 55 or 160 depending on the pair. BBR and CUBIC are equal |
| One host to many | About 400 MB/s |
| Echo of 400 B over 300 connections to one host, p99 | 11 to 15 ms at 45,000/s; 51 to 84 ms at 90,000/s; 183 to 356 ms at 210,000/s |

The tunnel is one thread, at 0.85 of a core on the source's leader at 40,000 writes/s. Read p99 follows write p99 within a few ms in every run, which is how its queue shows.

## Bottlenecks, in order

| Commit and size | Evidence | Change | Result |
|---|---|---|---|
| 427ed48, 25 hosts, 8 million rows | The copy took 180 s with the workers at 1.6 of 8 cores. The pacer was at one task, whose scan was one uncompressed connection. The preload stopped at 50 MB/s, one Raft connection | Compression between machines, with other changes | Preload 66,000 to 120,000 rows/s on another source trio, so not alone. The copy stayed at one task |
| 427ed48, 80,000 writes/s | Goodput fell to 38,000/s for good, while the clients sent 135 MB/s for 37 offered | Backoff after `Overloaded`, and a send window per shard | See the rates in the docs |
| 004dd72, 9 hosts, 4 million rows | 33,000 rows/s at one task, with write p99 309 ms. With the limit fixed at 24: 164,000 rows/s and 172 ms, and 252 ms with no job at all. One low sample had lowered the baseline for good | The pacer probes after 2.5 s at one task, takes the highest of four samples, and keeps that baseline | Copy 58 s to 14 s. In the test's noisy latency, 1 task to over 16 |
| bff4c90 and 3752d63 | Verify stood at one percentage for a minute. In a hot range 24% of the leader's CPU read scattered values; the code discards an attempt after 10 s and retries with 20 and 40 | 64 replicas are read at a time, and the pacer cuts its limit when writes stall | Did not recur on 2 million rows. The leader is still the reference for a third of the ranges |
| 3752d63, power loss | The failover cost 1 s. Thirty seconds later leadership returned to the restarted node, whose cache was cold, and retries took 100 MB/s for 20 offered until the run was stopped | The same backoff | The run passes; its hosts were also quieter |
| f042602, 25 hosts, 12 million rows | That pacer change went too far. In verify a probe measured 147 ms, whose allowance hid the job's effect; the limit reached 78 and 236,000 writes timed out. A collapse in the first run of the change had the same sequence, and was blamed on retries alone | At most 4 tasks while a probed baseline is above 50 ms | On 9 hosts, 12 million rows: no write over 1.1 s. Not repeated on 16 or 25, where the uncapped pacer caused timeouts |

A backoff that grew with the number of waiting calls was written for the power loss and passed one run. The fixed backoff and the send window landed first, and it was dropped.

## Verify and the source's leader

Verify ran at 130,000 to 215,000 rows/s on any number of hosts, and stalled writes for seconds. Every replica has to be read back, so the leader must scan each row once.
That costs about 1.1 µs: a third is decompression, and the rest the read, the checksum, the hash and Pebble's iterator. It took 4.5 µs. The aim was that floor, at a bounded concurrency.

| Option | Outcome |
|---|---|
| A follower is the reference and serves the rechecks | Chosen |
| The leader compares only a few ranges at a time | Chosen: one per four cores, while it takes writes |
| Move the leadership to a verified replica while the former leader is read | Not built. It needs a second pass with a second reference scan, and two transfers under 40,000 writes/s. With the bound, the leader was no longer what broke the guard |
| The leader compares hashes that were stored with the rows | Rejected: it would not read the values back |
| Read the source's replicas at one log position | Not built. A task's rechecks take 30 to 50 ms at the median, of about 2 s |
| Verify ranges while the copy continues | Rejected: `verify` must read what is stored when it is called |

### The scan alone

One replica with 10 million rows after 3 million writes of the reference mix, on an 8-core VM, three rounds each. `BenchmarkSource`'s `compare` is a smaller form of it.
Values are in blob files, one or more per flush, and a hot range has values in dozens. Pebble's iterator keeps five open, so it reopened a file for most rows. A comparison now collects a batch of handles and fetches them file by file.

| Rows per batch | µs per row in the costliest range | Whole table |
|---|---|---|
| 1, as before | 6.9, 9.8, 9.8 | 16.9, 16.2, 14.9 s |
| 256 | 4.3, 4.3, 5.3 | 13.8, 12.9, 14.1 s |
| 2,048 | 2.6, 2.7, 2.8 | 12.3, 12.7, 10.4 s |
| 16,384 (chosen, since a longer run scatters every range) | 3.4, 3.2, 2.9 | 11.9, 11.6, 11.4 s |

Each block also passed through the block cache: two `calloc` calls, an insertion and an eviction. Pebble's compactions read into a pool of buffers instead, but its iterators have no such option,
so `setBlobBuffers` sets an unexported field. It does nothing if a new version lacks the field, and a test then fails. The shards' chunks are sstables and still pass through the cache.

| 5 million rows after 4 million writes | Through the cache | Past it |
|---|---|---|
| Four scans at a time, µs per row and scan | 1.92, 1.64, 1.86 | 1.28, 1.30, 1.30 |
| One scan | 1.13 | 1.13 |

### One setting at a time, on 9 hosts

Two runs with 12 million rows and 40,000 writes/s repeated verify with a fixed number of tasks, and changed one setting each time. **The table ages from row to row**, by 1 to 4 million writes,
which slows a scan by itself, so only large differences between neighboring rows mean anything. The first run was interrupted, which lost its latencies.

| Run | Setting, in order | Verify | Write p99 |
|---|---|---|---|
| 1 | 6 tasks, 1 at a time on the leader; the followers' page cache was partly cold | 43 s | |
| 1 | 8 tasks, 2 on the leader | 24 s | |
| 1 | 3 tasks, 1 on the leader | 47 s | |
| 1 | 8 tasks, no bound on the leader | 20 s | |
| 1 | 16 tasks, 2 on the leader | 26 s | |
| 1 | 8 tasks from here on. Ranges in key order | 37 s | |
| 1 | Interleaved again, with values fetched row by row | 76 s | |
| 1 | Batches again, with the leader as the reference for a third of the ranges | 95 s, 30 s of it without progress | |
| 1 | A follower again | A quarter in 20 s, when the run was stopped | |
| 2 | 12 tasks, 2 on the leader | 21 s | 42 ms; 39 before the split |
| 2 | 1 on the leader | 27 s | 48 ms |
| 2 | 4 on the leader | 35 s | 64 ms |
| 2 | 2 on the leader, and 64 replicas read at a time instead of 256 | 30 s | 49 ms |
| 2 | 24 tasks, 256 replicas at a time | 24 s | 35 ms |
| 2 | 12 tasks, with the leader as the reference for a third of the ranges | 41 s | 178 ms |

- The follower as reference is the clearest gain: in run 2, a p99 of 178 ms against 35 to 49.
- Wrong guess: that rechecks were the main cost in hot ranges. In a profile at 12,000 writes/s they were under 1% of the source's verify CPU; the scattered values were the cost.
- Four scans on the leader were slower than one, at 1.3 s per range against 0.26. Run 2 had glibc limited to two arenas, for the memory budget, and each block's `calloc` waited for their locks.
  In the benchmark that limit took four scans from 1.5 to between 1.7 and 2.1 µs per row. The limit is gone, so run 2 overstates the gain of the leader's bound.
- Not measured by themselves: sending fingerprints from another goroutine, the cap of 16 tasks, and the check for a new leader. Interleaving has only the one pair of run 1.

## The pacer on noisy hosts

| Evidence | Change | Result |
|---|---|---|
| On 9 hosts the copy took 73 s. The baseline had fallen to the lowest sample, 41 ms, while p99 moved between 57 and 123 ms at any number of tasks, and the cap of 4 then held. With 24 fixed tasks, on other hosts and with more memory, it took 32 s at a p99 of 36 ms, against 39 before it | The baseline is the store's median p99 of 10 s. The cap under noise and the threshold for a probe follow the initial limit. Made together | 44 s on a third set of hosts, where the sinks' lag caused three of four decreases |
| A probe paused a verify for 4 of its 18 s, with 5% left | No probe for the last ranges | Not measured |
| On 16 hosts the limit went from 24 to 52 before any task had reached a sink, and lag rose to 4.5 s | At most one more task per finished task | Lag 0.47 and 1.7 s on 25 hosts. It is not enough: on 9 hosts the limit still reached 21, one worker's Raft messages were delayed by over 0.5 s, and lag reached 10 s |
| On 25 hosts one follower sent nothing for 4 s, because every splitter chose the other first. The workers were nearly idle for a third of the copy | A random first follower, and up to 48 initial tasks instead of 24 | The copy went from 650,000 to 900,000 rows/s, but with 24 million rows instead of 12 |

A further run on 9 hosts ended before the split, when a client VM was lost.

The final comparison of `bench` read one replica after the other, so one host's bandwidth bounded it. Interleaving the exports took it from 194 s on 9 hosts to 145 s, with other source hosts and four client machines instead of six.

## The hot-account collapse

`hot-account.yaml` had once collapsed on eight hosts, and the guesses were row-cache misses and the heap limit. Both were wrong for the case reproduced here.

| Client machines, at fd9e816 | Longest write | The busiest client's tunnel after the cutover |
|---|---|---|
| 3 | 0.33 s | 0.57 of a core |
| 1 | 25 s | 1.0 of a core; 249,000 packets dropped |

After a cutover each client's requests spread over more connections, and the one host's tunnel saturated. The transport then closed every connection that was silent for 0.7 s:
23,000 connections were opened, and the handshakes and resends kept the tunnel full until the rollback. The transport now keeps such a connection.
At c25ecb9 one client machine still collapsed after the cutover, with 2 million packets dropped, so the load needs several.

## Left open

- **A running copy task does not yield.** On 9 hosts a task lasts 10 s or more, so a lower limit takes that long to relieve a saturated worker. Untried: a bound on the chunk bytes in flight to each worker.
- **Writes of 0.3 s during verify**, twice with 24 million rows and once on 9 hosts, also at few tasks. No profile was taken then. Disk reads and steal time on the source's hosts are guesses.
- **Copy and verify run one after the other**, and each is near a limit of the source's hosts or of the slowest worker. 1,000,000 rows/s to ready needs about 2 million in each.
- **A copy task commits two chunks at a time**, so it lasts 7 s or more, and a copy of 12 million rows is mostly its start and its end.
- **Fewer bytes per copied row.** A row crosses the network about four times: to the splitter, to the shard's leader and to two followers.
- A follower's lag in a bulk load, a slow disk on the leader and a cold leader were left open here. [liveness.md](liveness.md) has their fixes.
