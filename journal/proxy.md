# The proxy as a pooler

An application must be able to change its connection URL and nothing else. That rules out PgBouncer's contract, in which
session state is the application's problem, and it asks for PgBouncer's cost per transaction. This entry covers the pooler.
[Routing](proxy-routing.md) has its own. Figures are from a machine with a load average of 40 to 60 on 32 cores, so
they show only rough ratios.

## Layout

| Package | Job | I/O |
|---|---|---|
| `pgwire` | Frames, startup, and the socket | Only `Socket` and the login's reads |
| `sqltext` | A text's classification, its cache, and the effects of routines | None |
| `pool` | Slots by key, and the queue | None |
| `scram` | Both sides of SCRAM | None |
| `upstream` | A login to the primary as a client's role, and cancel | Yes |
| `source` | The proxy's own queries: ownership, roles, routines | Yes |
| `proxy` | `frontend.go` and `extended.go` take the client's messages, `backend.go` the server's; `admission.go` decides whether a statement runs, and `assignment.go` on which connection | Yes |

## Goroutines and system calls

| Option | Verdict |
|---|---|
| One goroutine per session that writes a request and then reads the reply | Deadlocks on a pipeline that fills both socket buffers, and misses notifications |
| An epoll loop per core | Fewest wake-ups, but TLS, logins and every wait become state machines. Not built |
| A reader per client and per server connection, each writing to the other socket | Chosen. No channel is on the path, and blocking writes are the backpressure |

`net.Conn.Read` tries a read before it waits, which costs two failed reads per transaction. `Socket.ReadLoop` stays inside
one `RawConn.Read`, and waits at once after a short read that ends with `Query`, `Sync` or `ReadyForQuery`. Reads and
writes are raw system calls. I built these together, and did not measure them apart.

| `scripts/compare-proxy.sh`, 32 clients, one core for the pooler, one run of 2 s | PgBouncer 1.18 | Proxy |
|---|---|---|
| CPU µs per transaction: simple; extended; prepared | 24.2; 24.5; none | 27.8; 24.2; 26.8 |
| The same, simple, later, median of three runs of 3 s: 32 clients; 256 clients on 100 connections | 21.3; 23.7 | 23.5; 38.6 |
| Median latency in µs with one client, simple (direct: 116) | 194 | 156 |

In a profile on two cores, system calls take 62%, mostly the writes to loopback, the scheduler's futexes 13%, and
classifying a new literal text 6% (0.5 µs in a benchmark, two allocations). 10,000 idle clients without TLS took 211 MB of RSS.

## Session state

| Option | Verdict |
|---|---|
| Interpret `SET` in the proxy | Needs PostgreSQL's rules for savepoints, `LOCAL`, errors and units, and misses functions |
| Ask the server after every transaction | `pg_settings` and `pg_locks` cost many times a point read |
| `DISCARD ALL` at each change of hands | Drops the prepared statements, and loses the owner's state |
| Ask after a transaction that *may* have changed state (the probe), and reset at every change of hands | Chosen |

The two halves fail differently. The lexical analysis can only lose state, and the reset needs no analysis, so no setting, role, lock,
cursor or temporary table can leak. A session prefers its last connection, so 32 busy clients caused one reset in 78,000 transactions. With more active
clients than connections nearly every transaction has one, of eleven small commands, and the server pays for that guarantee. With
64 clients on 16 connections and a saturated server, point reads fell from PgBouncer's 31,300/s to 20,300, at 36 µs of the
proxy's CPU against 27. Folding three of them into one `SELECT` gave 19,700 (profiled) and 23,600, but ran
`set_config` under the last owner's role, which may lack the right, so it was reverted. Skipping it
after plain reads would recover most of that, but makes "no leak" depend on the analysis.

The reset is `BEGIN` to `COMMIT` in the extended protocol, without `Sync`. Inside the client's transaction a rollback would
bring the last owner's state back. As a simple `Query` it would cost a packet, and the client's statement would run after a
failed `SET ROLE`.

Custom settings are in no catalog, so the probe needs their names. They come from the statement, its parameters and the
source of the routines that it can reach. Startup parameters are part of the pool's key instead, which makes `RESET` exact.

### State that the first reset left

A comparison with direct connections found these. Costs are the backend's CPU time, from three runs with two clients on one
connection at a load average near 85. A point read took 75 to 90 µs there, and 115 to 150 µs with a reset.

| State | Fix | Cost | Rejected |
|---|---|---|---|
| The seed of `random()` | Each reset calls `setseed` with a random value | Within the noise | `SET seed` adds an entry to `pg_stat_statements` per value before PostgreSQL 18, so it is only the fallback |
| A `PREPARE` in dynamic SQL | A `DO` block in the reset deallocates those with `from_sql` | 90 µs, or 290 µs with 400 cached statements | `DEALLOCATE ALL` empties the cache, so it is only for a role without PL/pgSQL. Listing the names for the proxy needs a round trip |
| Temporary buffers, after which `SET temp_buffers` fails | Each probe first tries that `SET`. After a failure the backend is replaced at its next change of hands | Within the noise of a probe's 900 µs. One login, and one error in the server's log, per such backend | `pg_my_temp_schema()` is 0 again after a rollback. Replacing only for a text that names the setting is too late after `BEGIN` |
| `application_name` after `RESET ALL` | A `SET` follows the command, inside a `Query`'s text or as a hidden `Execute` | One command per such `RESET`. A later error's position in that text shifts | The name in the pool's key would make clients with distinct names replace each other's connections |

The `DO` block first ran in every reset, which doubled or tripled a saturated pool's server time. It now runs if the last
owner sent a `DO` or anything that needs a probe, or if the database has ever had a routine in C, in another language, or with
the word `EXECUTE` or `PREPARE`. That does not depend on which statement reaches the routine, but it lags with the catalog.

Not fixed: temporary buffers that undetected SQL has allocated are found only by the connection's next probe. A
`DEALLOCATE ALL` in undetected SQL also removes the reset's statements, so the connection's next client ends with `26000`.
That follows from the code, and has no test.

## Prepared statements

Connections share a statement by its text, parameter types and settings. Preparing it again after DDL can change its
result, which the client would decode by the old types. So a repeated `Parse` has the original parameter types, and its
description is compared before the statement runs. That is one extra round trip per statement and connection.

A `Parse` also gives literals their values. For a query or DML with a string literal, `TimeZone` and the four other such
settings that `ParameterStatus` reports become part of the description, at no cost to the server. A repeated `Parse` runs
between two `SET LOCAL`s of each that differs, which takes a second round trip to read the current values.

- I first read nine settings by a hidden query with each such `Parse` (50 µs). Two of 100 random seeds failed: after any
  `Execute` the server treats the batch as a transaction block, and refuses `DISCARD ALL`. The query now runs only behind
  the client's own `Execute`, if that may have changed a setting. `CALL` and `CREATE` are left out for the same reason,
  and `lc_monetary`, `timezone_abbreviations`, `array_nulls` and `xmloption` because they are not reported.
- The probe's settings miss `SET LOCAL`, which had let one session's `Parse` change another's result. So could a `Bind`
  after an invalidation. A session that changes any of the nine therefore stops sharing the statements with literals that it has.

## Logins

Relaying a client's SCRAM exchange opens one connection and no more, because the `ClientKey` can be recovered only with the
verifier. So the proxy reads the verifier at each login, and then logs in with the recovered key. Asking the server first,
without a password, shows what `pg_hba.conf` requires.

## No stale answers before routing

| Option | Verdict |
|---|---|
| Poll the ownership | A handoff takes milliseconds, so any interval gives stale reads |
| Hold a lock that a handoff needs | A paused proxy blocks the cutover |
| A check inside the client's transaction | Takes a snapshot before `SET TRANSACTION`, breaks `VACUUM`, and needs a function that exists only during a split |
| One read on the proxy's own connection that starts after the statement has arrived, shared by all that wait | Chosen |

The argument is above `OwnershipGuard`. It makes a *message* current as of its arrival, so a procedure that runs across a
cutover reads the total table as it lags. Until the fence exists, a lease of 100 ms replaces the read, and the first handoff
waits that long. Deciding which statements reach the table needs a catalog that is certainly current, so all are refused.

## Wrong guesses

A seeded test sends random batches to a server and to the proxy, with another client taking the only connection in between.
It found the first two.

- A duplicate `Parse` raised `42P05` in the proxy. The server reports a failed transaction or a syntax error first.
- Applying a `Parse` or `Close` when it is sent, and reversing it on an error, is wrong if a later batch has relied on it.
  Such a batch now waits for the outcome.
- A fast client's next query arrived while the reply's write was returning. It kept its connection and skipped the probe.
- A `lastval` failed with two sequential clients, because the second took the first's idle connection. Hence reservations.
  Holding every writer's connection for a second instead would have let one call starve a saturated pool.
- Reading every string of a function as SQL pinned the callers of `RAISE 'Set ...'` and of `'UPDATE t' || ' SET '`.
- A custom setting that has been reset reads as `''`. Replaying that ended the session on a backend that had loaded the
  extension, where `''` is no number.
- The reset prepared its `SELECT`s before its `BEGIN ISOLATION LEVEL`, which fails under any other default level.
- pgbench prepares synchronously, so with more clients than connections it waits for itself. An overflow connection that
  closed after each use gave 47 transactions/s in the first 4 s, and one that stays gave 3,400.
