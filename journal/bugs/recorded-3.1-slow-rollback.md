# Slow writes after a rollback, and with little memory (3.1, 3.2)

- **Found by:** a model's [check](../fourth-check.md), at 40,000 writes/s on separate hosts.
- **Verdict:** Reproduced on one machine, and open. No fix was built.
- **Runs:** `check/rollback-after-restarts.yaml`: 15 nodes with 256 MiB each, and 10,000 writes/s, on 8 cores of a busy
  machine. No run had an anomaly.

| Rows | Result |
|---|---|
| 400,000, with only the first two faults | The longest write took 165 ms, and the largest lag was 2.4 s |
| 1 million; other tests shared the cores during the copy | After each of two rollbacks, the source served about 5,000 writes/s for 15 s or more |
| 1 million | Both rollbacks kept the rate, but one held a write for 3.2 s. In the next verify the followers did not answer in time, the rate fell to about 7,500, and no write was served for about 24 s |

**Likely cause.** The rows exceed the caches, and the total table applies its commands on one goroutine, which the leader's
metrics show busy for 210 s of the last run. Nothing slows the leader for a follower that applies more slowly
([3.10](recorded-3.10-slow-follower.md)).

**The long stop comes from `bench`'s proxy.** A write stall of Pebble was a wrong guess. A workload with a partition
sends all traffic between nodes through a proxy in the process of the 300 clients. On 5 cores, 7587f9d stopped again for
about 15 s, before any fault. The source's nodes logged lost heartbeats and reached term 34, and the controller's answers were late
too. With the generator then confined to one core, no write was served, and a goroutine dump showed 8,600 goroutines at the proxy's
mutex. Without the two partitions, and so without the proxy, the same cores saw no election in four minutes. The rate
still fell to about 2,500 writes/s, with one interval of 2 s without a write, and the copy reached only 46%.

**Test:** `knownbugs.TestOverloadedRunsFailAsExpected`, with `-tags long`.
