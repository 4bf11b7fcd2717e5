# Where the time of a PostgreSQL split goes

```sh
sed 's/^rows:.*/rows: 1000000/; s/^writes_per_second:.*/writes_per_second: 10000/' workloads/postgresql-sql.yaml >cycle.yaml
scripts/profile-postgresql-cycle.py cycle.yaml
```

This is the largest load that the cycle serves on one machine, and not the user's size. Everything runs on one 32-core AMD
EPYC VM with one virtual disk, which writes 1.8 to 2.3 GB/s and takes 0.12 to 0.21 ms for a synchronous write when it is
idle. There are 64 shards on 8 servers. Four times a second the script reads `/proc`, each server's `pg_stat_activity` and
the shards' catalogs. Row counts come from the servers' statistics, which are up to a second old.

## Beside f9125fb

The commits alternated, each with its own workload file: f9125fb has a database per shard and PgBouncer, and 14ffe96e has
schemas and the proxy. In the runs marked *, the VM's cores waited 520 to 840 s for the host, against 6 to 11 s in the others.
No run had an anomaly, and none was valid.

| | f9125fb | 14ffe96e |
|---|---|---|
| Unserved writes | 1,002,498*; 877,682*; 167,310 | 34,551*; 0; 0 |
| Time until ready, s | 49*; 65*; 59 | 42*; 27; 26 |
| Write p99 before the split, ms | 393*; 5.7*; 6.2 | 1,139*; 4.2; 2.9 |
| Write p99 until ready, ms | 19,792*; 10,486*; 199 | 122*; 27; 20 |
| Write p99 in the 5 s after the cutover, ms | Over 10,000 in each | 25*; 25; 111 |
| Longest write in the first cutover, s | 11.3*; 10.5*; 6.9 | 0.49*; 0.48; 0.62 |
| In the rollback, s | 10.8*; 17.8*; 10.6 | 1.03*; 0.31; 0.55 |

The present commit's first run collapsed in the second verify, while the host withheld 9 cores. That is how little slack
10,000 writes/s leave.

## The table

These are the two undisturbed runs of 14ffe96e, before the changes below.

| Phase | Took, s | Limit, s | Half, 90% and all of the shards were done, s after `start` | Write p50; p99, ms |
|---|---|---|---|---|
| Installation | 6.0, 5.9 | 0.5 | 3.2, 5.4, 6.0 and 3.1, 5.3, 5.9 | For all three: 1.6; 19 and 1.8; 21 |
| Streams start, and rows load | About 8 | 1.1 | Each range has rows of every shard. 1% of the rows were in at 8, and half at 11.6 | |
| End of the load | About 11, 9 | 0.2 | 19.4, 24.2, 25.2 and 18.0, 22.0, 23.2 | |
| Rest of the verify | 1.8, 2.1 | In the load's | | 1.5; 111 and 1.8; 16 |
| **Until ready** | **27.2, 25.5** | **1.8** | | |
| Streams only | | | | 1.3; 18 and 1.6; 9 |
| Cutover | 1.5, 1.4 | 0.01 | Not measured by shard | 2.8; 254 and 2.8; 367 |
| After it | | | | 2.0; 25 and 2.6; 111 |
| Rollback | 0.9, 1.1 | 0.01 | Not measured by shard | 3.2; 210 and 4.3; 313 |
| Second verify | 6.3, 6.0 | 0.3 | | 2.3; 38 and 3.0; 70 |

The limits divide the least known CPU time by the 25 cores that are idle before the split:

- The installation takes the shards' servers 180 ms for each shard, which is 11.5 s.
- A row takes 26 µs: 9 for the prototype's copy without indexes, 2.8 for a hash on each side, and 11 in the search index,
  for which no better figure is known. The four index builds take 3.3 more, and a verify alone 8. The disk would take the
  heap and its WAL, 1.7 GB, in 0.8 s.
- A handoff is a few commits in sequence, and a write takes 1.2 ms without a split.

So the time until ready is 14 times the limit. The product's own 48 µs for a row, from `perf` over 800,000 rows and 8
shards without writes, would allow 2.4 s with the installation.

| Cores, in the two runs | Before | Copy | Streams only | After the cutover | Second verify |
|---|---|---|---|---|---|
| The application's sessions | 3.2, 3.1 | 3.7, 4.0 | 3.4, 4.0 | 4.3, 5.1 | 4.5, 5.1 |
| The proxy and the load generator | 2.9, 2.6 | 3.4, 3.6 | 3.4, 3.8 | 4.1, 4.6 | 4.0, 4.1 |
| tablesplit's sessions on the source | 0 | 1.2, 1.3 | 0.7, 0.8 | 1.9, 2.3 | 2.4, 2.6 |
| On the shards | 0.2, 0.1 | 4.1, 4.5 | 2.4, 3.1 | 2.1, 2.7 | 5.1, 5.1 |
| WAL senders | 0 | 0.2, 0.2 | 0.3, 0.3 | 0.5, 0.6 | 0.3, 0.3 |
| Splitters | 0.1, 0.1 | 1.3, 1.5 | 0.7, 1.0 | 1.0, 1.2 | 2.0, 2.3 |
| Index and gateway | 0.1, 0.1 | 1.6, 1.7 | 1.8, 2.1 | 2.3, 2.6 | 2.4, 2.5 |
| **Idle** | 25, 25 | **15, 13** | 18, 15 | 14, 11 | 10, 9 |
| Disk: MB/s written | 61, 62 | 178, 184 | 109, 80 | 128, 128 | 106, 97 |
| Disk: busy, % | 52, 52 | 53, 57 | 61, 61 | 88, 89 | 58, 61 |

Sending is part of each process's CPU time, because all traffic is on loopback. The shards' sessions and the gateway also
serve bench's 2,000 reads a second from the sinks. The mean numbers of active sessions during the copy, by wait event:

| Sessions | Computing | Waiting for their client | Waiting for the WAL |
|---|---|---|---|
| The application's | 1.0, 1.3 | 5.7, 6.5 | 2.8, 5.6 |
| tablesplit's on the source | 0.6, 0.7 | 1.0, 1.4 | Less than those |
| On the shards | 3.7, 4.0 | 0.6, 0.7 | 0.3, 0.3 |

**The copy mostly waits, and for tablesplit's own limits.** Nearly half of the cores are idle, the disk writes a tenth of
what it can, and only four of the shards' sessions compute at a time, of which the streams keep two or three busy. Rows load
for about a quarter of the time. The rest is work for each shard, whatever its size. The last shards were last because they
waited for others: all have about the same work, and they finished at even intervals of 170 ms.
