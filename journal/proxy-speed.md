# The proxy's cost per statement, and what it costs the servers

A routed statement cost the proxy 52 to 89 µs alone, and about 140 µs inside `bench`, against PgBouncer's 24 to 37. The
application's backends used 6.0 cores in the seconds after a cutover, and 3.3 before it. The routed proxy had never been
timed beside PgBouncer. `scripts/compare-proxy.sh` now does that in each phase of a split.

## The roofline

A round trip needs two reads and two writes, and at most one `epoll_wait` for each read. PgBouncer makes the same calls, so
its cost is the floor. A write to loopback also runs the receiver's TCP path and wakes it. In a profile with one processor,
system calls took 54% of the proxy, of which 33 points were the two writes. Routing took 22%: planning 0.7, `queries`
accounting 3.6, the side check's messages 4.8. So planning, accounting and locks were left alone. Wake-ups came first,
of which the floor has at most two per transaction.

## The proxy

| Cause | Change |
|---|---|
| The proxy ran with a processor for each of the machine's 32 cores. Go wakes a thread for an idle processor whenever a goroutine becomes runnable, and that thread spins before it sleeps again | The proxy uses the controller of [the other roles](priority.md): `GOMAXPROCS` starts at 2, and grows above 80% use. Its threads also get the short time slice |
| The session's goroutine waited for each statement that might be sent again, so the reply's goroutine had to wake it | `suspension.go`: it returns to the poller, and the reply's goroutine completes a keyed statement. A failure wakes the session by a read deadline |
| From the first handoff on, each statement on an undivided source waited for a shared read of the ownership, and a write also ran a side check | `fence.go`: the check alone guards a write and the rest of its transaction. A write that is a transaction of its own leaves it to the trigger. One read per connection excludes a source that was restored from before its fence |

| Option | Verdict |
|---|---|
| An epoll loop per core, with sessions as coroutines | No wake-up between goroutines, but any wait for a lock, a login or a lookup would stop the loop. Not built |
| Resending from the reply's goroutine | It has to keep reading its own connection. Only the path without I/O runs there |
| Suspending a lookup by `id` too | A wrong hint would be tried twice, or the lookup's state would have to be stored. Not built |
| One processor at the least | Cheapest, but a TLS handshake or a large statement's plan then delays every session |
| A side check instead of the ownership read for keyed reads of the fenced source | A slow read would then block the next cutover. Not built |

## The servers

CPU time of a new backend of a shards' database, from `/proc/PID/schedstat`, the second lowest of seven on a busy machine:

| µs | First schema | A further schema | Warm |
|---|---|---|---|
| The side check | 9,100 | 2,900 | 150 |
| The epoch's check | 1,100 | 750 | None |
| The first update; insert; read | 3,300; 2,000; 900 | 2,300; 1,500; 560 | 370; 470; 160 |

So each pair of a connection and a schema costs 8 to 16 ms, or 20 to 40 warm writes. With 600 connections of 8 schemas
each, that is up to 43 s of CPU, and it falls into the seconds after the cutover.

| Cause | Change |
|---|---|
| A slot remembered only its last shard. A burst on one shard took its neighbors' connections, which then counted as cold for them | A slot has a bit for each shard that it has served |
| Spare connections were open before the cutover, but had run nothing | Each gets one shard, and compiles its check and loads its tables' catalog entries. Firing the triggers would need a write that no client has asked for |
| A shards' pool ended at its spare connections, and the hot shard's database built a backlog | It can grow to twice that |
| One extension with C functions, even `pg_stat_statements`, made each change of owners on a shard a full reset with its `DO` block. `RESET ALL` also removes the fence's proof, so the next check ran its queries | Only a statement that reaches such a function by name, or through a trigger, default, view or policy, causes that |
| With more clients than connections, nearly each transaction on the source had a full reset | After statements that a shard could have run, the reset has 3 commands instead of 11 |
| The triggers of `prepare` use dynamic SQL and local settings. So after each write of a table with a derived shard key, or of its parent, the transaction's next statement first read `pg_settings`, and the connection's next owner got a full reset | The analysis ignores those two things in these functions |

The two changes of the reset rely on the analysis where the reset did not. At first that missed a function that only a
constraint, an operator or a cast calls, and its setting reached the next client. Now one such function that can leave state
makes every reset a full one.

Waiting briefly for a busy warm connection, instead of warming another, would add that wait to statements for good. It was
not built. `DISCARD SEQUENCES` still precedes a write on a connection that has changed owners.

## Result

On a quiet 32-core VM, with 4 cores for the proxy. The first three columns are one run each, and each adds to the one before.
The host withheld 20, 0 and 4 CPU seconds from them. The last has three runs, and also later changes outside the proxy.

| | ac284f3b | `GOMAXPROCS` | Suspension and the fence | Pools, warm-up and resets |
|---|---|---|---|---|
| Cut over: prepared reads/s | 48,100 | 58,500 | 51,500 | 54,900 to 62,700 |
| Cut over: the proxy's µs per write at 10,000/s | 148 | 110 | 121 | 108 to 111 |
| Rolled back: the same | 174 | 146 | 109 | 100 to 109 |
| Rolled back: median write, ms | 2.37 | 2.23 | 1.71 | 1.53 to 1.69 |
| A cutover under load: the backends' CPU s; longest write, s | 44; 1.23 | 24; 0.81 | 28; 0.69 | 21 to 22; 0.36 to 0.49 |

The fence's change affects only the rolled-back rows. Suspension shows no gain beyond the noise, and the
first column is inflated by the host. The pool's changes were not timed apart, and no case has resets or `prepare`'s triggers.

| Target | Result |
|---|---|
| Twice PgBouncer's best rate | Missed: 1.86 times with prepared statements, 1.5 with its own protocol |
| 1.3 times its CPU | Missed: 2.1 and 2.6 times. Four saturated processors cost twice PgBouncer's one, for a reason that was not profiled |
| 0.25 ms more at the median, and 1 ms at p99, by key or `id` | Met after a cutover, barely: 0.24 to 0.25 and 0.65. Missed after a rollback, where a read waits for the ownership: 0.6 and 1.4 |
| 20 ms more across shards | Met under light load: 8.4. Not measured at 40,000 writes/s |
| 10,000 idle clients in 500 MB | Met: 412 |

## Wrong guesses

- Removing the wake-up between the goroutines was expected to gain the most.
- The read deadline as a wake-up first also hid a client's write timeout, which is the same error.
- The test of the short reset compared `pg_backend_pid()`. That function needs the source, so each session had a full
  reset, and the test passed against a broken short one. When it still passed, that showed the cost of `prepare`'s triggers.
