# What a split costs PostgreSQL

docs/postgresql-performance.md has the commands and the present figures. Capture from the WAL had not been timed. Its first measurement gave the source
0.84 of its rate while streaming, 0.49 with the fence, and a server of 8 shards 0.45. On the same VM it is now 0.85, 0.67 and 0.65.
Each version alternated with its own clone, and the two versions ran one after the other.

## Measuring
Runs of 4 s gave ratios from 0.21 to 1.03 for one version, because the VMs' speed drifts. Slices of 2 s narrowed that. For parts of the fence, one database
per variant ran at the same time at a fixed rate, and the backends' CPU time was compared. A run lasts until the WAL is decoded, or a starved sender would look cheap.

## The fence
Microseconds of CPU for a prepared update, one run of 6 s each:

| No trigger | One empty trigger | Three empty | Only the row check | The fence without its first trigger | The fence | Only `check_key` | Both |
|---|---|---|---|---|---|---|---|
| 144 | 152 | 159 | 189 | 194 | 198 | 188 | 211 |

The guess that the number of triggers matters was wrong, so the source keeps its three. The cost was the two queries, which a proof in a session setting replaces.
Of what remains, SHA-256 takes about a third, the two locks a sixth and the token a ninth. Taking one byte of the hash instead of parsing its hex saved 6 of its 21.
The shard's `WHEN` clauses cost 7 for an update and 31 for an insert; `UPDATE OF` is free, but misses a key that a user's trigger changes.

The roofline is the slot's 0.85 times three empty triggers' 0.92, or 0.78. One statement trigger with a table-wide lock would come near 0.75. It was not built:
a handoff of one shard would wait for every transaction, and every unrouted statement would fail after a partial cutover.

## tablesplit's own queries
Its sessions added 25 to 29% to the source's CPU time, twice the decoder's share (counted over the clone's slices too). The resolver and each idle stream called `GetState`,
55 times a second, and each call committed a probe and polled for its answer. They need no head. With `PollState` the figure is 3%. The rate did not rise measurably.

## WAL senders
A write position of MaxInt64 would stop the keepalives, but each flush would still wake every sender. A sender that has half a message sleeps, so the reader splits its status.
`TCP_CORK` makes the kernel send the rest if the reader is stopped. A stop between the two writes still makes a fast shutdown wait for that process, or for the next reader.
The first idea, to pause at every keepalive, would starve the sender, which sends one as soon as it resumes.

| Share of the application's CPU time, this change alone | Before | After |
|---|---|---|
| Source, saturated | 11.4% | 9.7% |
| Source with idle cores | 10.0, 11.1% | 7.9, 8.6% |
| 8 shards, saturated | 23.4% | 17.7% |
| 8 shards with idle cores | 20.3, 17.7% | 14.2, 15.4% |

Of the rest, 41% is a `send` per message and 12% a `recv` per WAL record, which no client controls. A slot belongs to one database, so shards in databases cannot share
a decoder. Shards in schemas could; that is not built. The reverse stream's lag stayed under 1.3 s in every plain SQL run, at up to 12,500 writes/s.

## TOAST
`FULL` costs 1.58 times the WAL. Lookups for every table were rejected: a reader that is far behind cannot tell a savepoint's write from a later transaction's without
holding the log, and a hot row starves. So a table with few TOAST values uses lookups until they exceed a budget. The first such update under a savepoint still costs a repair
if the reader meets it over 128 MB behind.

## Routing
A routed write took five round trips, and now takes four, or one in a batch. After a cutover, 300 routers caused 51,000 errors on the source, one or more per shard each.
Now one refusal reads all routes. That has a test but no clean timing. A first `RunBatch` fell back to a transaction after any refusal, which made a backlog permanent.

A request costs the source 460 µs without prepared statements, so 40,000 writes/s and their reads need 20 cores before the split. The largest separate machine had 8,
and on the 32-core one the clients, poolers, shards and index need about as much again.

## Scans
Rows/s of one scan, with a quarter of the table in memory, three ranges each:

| Heap | Index order | Bitmap and sort | Physical order |
|---|---|---|---|
| In key order | 61k to 128k | 67k to 102k | 153k to 165k |
| Random | 9.6k to 10.5k | 10k to 15k | 114k to 145k |

Physical order wins 13 times on a random heap, and is not built. A sink's progress, the rule for absent rows and verify's digests are all by key range, so it needs either
a protocol by block range or a sorted spool of the table's size, with tombstones kept for the whole copy. The bitmap's gain did not justify sorting each range on the source.

A text key needed a scan per range. Bounds under the linguistic collation are not exact, and verify would share the miss, so tablesplit keeps a sorted list of the keys.
It and the standby scans are tested, not timed. The shards built their indexes two at a time at the end of the copy; starting all at once gave 47k for 45k rows/s on 8 cores, one run each, which is noise.

## Pacing
The signal is the time of a small commit, taken on the server. `pg_stat_activity` would need a grant, and shows a queue only once it is long.

| Two runs each | Without | With |
|---|---|---|
| One 8-core VM, copy, rows/s | 82k, 86k | 59k, 28k |
| 11 VMs at 3,000 writes/s, ready, rows/s | 72k, 81k | 64k, 96k |
| There, write p99 before the split and until ready, ms | 25 to 53, 9 to 65 | 18 to 35, 6 to 51 |

It costs much where all servers share cores, and its gain in p99 is within these VMs' noise. It stays because nothing else stops a copy that saturates the source.

## A rollback without the controller
It was recorded late, so a restored shard could reopen. The only other parties that could know of it are the source, which is down in that case, a splitter's disk, and the
search index, which would then be needed for every restart. The rollback now waits for the controller.

## The second release's figures
Shares of a clone's peak rate and WAL on 2 cores of an 8-core VM, with a database per shard, as the median and range of three runs.

| Server | Setting | Rate | Aim | WAL |
|---|---|---|---|---|
| Source, streaming | | 0.85 (0.76 to 0.86) | 0.9 | 1.00 |
| With a TOAST value in 0.05% of the rows | `TOAST_RATE=5` | 0.88 (0.75 to 0.92) | 0.9 | 1.00 |
| With one in 3%, and so `REPLICA IDENTITY FULL` | `TOAST_RATE=300` | 0.79 (0.78 to 0.80) | 0.9 | 1.58 |
| Source, after the cutover of one shard, with `check_key` | | 0.56 (0.47 to 0.57) | 0.75 | 0.99 |
| 8 shards on one server | | 0.65 (0.61 to 0.65) | 0.75 | 1.01 |
| 2 shards on one server | `SHARDS_PER_SERVER=2` | 0.78 (0.75 to 0.81) | 0.75 | 1.00 |

| Clients | Setting | Streaming | 8 shards |
|---|---|---|---|
| Send `check_key` with each statement | `ROUTED=1` | 0.64 (0.63 to 0.64) | 0.53 (0.48 to 0.55) |
| 32 without a pooler, with prepared statements | `PREPARED=1` | 0.82 (0.72 to 0.83) | 0.48 (0.46 to 0.49) |
