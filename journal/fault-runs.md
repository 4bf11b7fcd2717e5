# Fault runs of the first release

These results were in the manual of the first release (16ef26f). They were measured on that commit or earlier ones,
before admission, restores in rounds and verification behind the copy. [independent-check.md](independent-check.md) has
the runs in detail.

On virtual machines with 8 AMD EPYC cores each, whose speeds differ by up to a factor of 2. Each figure is from one run
unless it says otherwise. No run had an anomaly. The rows marked * ran at 40,000 writes/s on seven to nine hosts with
TLS, and `bench --config` on further ones; the others ran on one host.

| Run | Result |
|---|---|
| The workloads of `scripts/random-faults.sh` | 64 runs, 1,185 faults, 4.2 million operations |
| `scripts/fault-suite.sh phases` | 36 runs, 144 faults. The longest write stall was 1.53 s |
| `hundred-handoffs.yaml` | Longest stall 0.76 s. 8,804 resends crossed a handoff |
| `long-copy.yaml` | The copy took 95 s with a retention of 5 s, and no row was copied twice |
| `reader-down.yaml` | 1.1% of the rows were transferred again. The source's log stayed under its 2 MiB |
| `spool-overflow.yaml` | 0.1% of the rows were transferred again. Log and spool stayed under their 4 MiB |
| `check/cache-miss.yaml`, `check/cache-miss-power-loss.yaml` | 6 runs, 123 faults, 2.1 million operations |
| `postgresql-faults.yaml`, `check/postgresql-random.yaml` | 8 runs, 120 faults, 1.2 million operations |
| `check/postgresql-opensearch.yaml` | 4 runs, 72 faults, 2.2 million operations. It overloads the machine, and lag exceeds 5 s |
| `check/peak-faults.yaml`: 40,000 writes/s on 32 cores | 16 faults, 7.1 million operations. Writes timed out for 26 s when one source replica restarted while another was being rebuilt |
| `test/httpcheck`, on both stores | 8 runs, 72 faults, 0.9 million operations |
| `check/full-load.yaml`: 12,000 writes/s | 2 runs. Longest write 0.47 s, largest lag 0.39 s |
| `check/full-load-faults.yaml`, seed 88002 | 14 faults, and no repair. On that machine every fault ended before the first cutover |
| `check/hot-shard-outage.yaml` | 3 runs. The total table was back 1.8 to 4.1 s after a pause of 15 s, without a repair |
| `paused-index.yaml` * | The shards lagged by at most 0.22 s. The index was within 5 s again 7.9 s after its resume |
| `paused-shard.yaml` * | The index lagged by at most 0.39 s. The shard was within 5 s again 4.1 s after its resume |
| `hot-account.yaml` * | Longest write 0.43 s, largest lag 0.40 s |
| `check/hosts.yaml` *, without faults | Longest write 0.49 s, largest lag 0.79 s |
| The same, with 10 kills, pauses and restarts of whole hosts | Longest write 1.9 s, largest lag 2.8 s |
| `check/hosts-slow-disks.yaml` *, with slow disks, power losses and cut links | 2 runs, 28 faults. Longest write 1.6 s |
| `check/hosts-power-loss.yaml` *, with five workers | 2 runs, with power losses of 5 s. Writes took over 2 s for 14 and 17 s after that of all source hosts, and for 17 and 10 s after that of all workers. 128,509 and 193,334 were not served. With three workers, one of them saturated, it was up to 58 s |

On these machines most of these workloads miss the p99 rule for copy and verify, so `bench` does not call them valid
unless it ignores the time bounds.

## Soak

`ACTIONS='pause, partition' scripts/soak.sh` runs [soak.yaml](../workloads/soak.yaml) for two hours at 2,000 writes/s on
one such machine, without the restarts that would hide a leak. A run had 27 million operations, 354 faults, 521 handoffs
and no anomaly. The table has the highest sample of any node. [The journal](soak.md) has each run's commit, and the runs
with restarts.

| Quantity | Limit | First hour | Second hour |
|---|---|---|---|
| Memory | 512 MiB | 406 MiB | 411 MiB. A 78-minute run with the current allocator settings was level at 450 MiB, with a peak of 495 |
| Raft log | [Stated per node](../docs/replication.md#writes-and-reads) | 87 MiB | 87 MiB |
| Change log | 64 MiB | 54 MiB | 50 MiB |
| Spool | 32 MiB | 32 MiB | 32 MiB |
| Tombstones | Collected after 30 s | 17,766 | 17,361 |
| Request ids | Ten minutes of writes: 1.2 million | 20,638 | 20,013 |
| A node's log files | 64 MiB | 0.2 MiB | 0.4 MiB in total |
