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

- **Verify loads the source's leader.** Untried: a follower as the only reference, and hot ranges spread among the cold ones.
- A follower's lag in a bulk load, a slow disk on the leader and a cold leader were left open here. [liveness.md](liveness.md) has their fixes.
