# The code read against its libraries, and the unsafe defaults

A model that had not written the code read it beside the sources of etcd raft 3.7.0, Pebble 2.1.7 and opensearch-go 4.8.3, and tested its
assumptions on PostgreSQL 18 and OpenSearch 3.5. It then went through every caveat in the docs.

## A PostgreSQL server that has lost a handoff
A failover to an asynchronous standby, or a restore, can bring back a source that still owns a shard. Plain SQL then writes to both sides,
and no tablesplit process is involved that could notice. A synchronous standby does not close the hole: a WAL sender streams a `Release` before the standby has it.

| Option | Outcome |
|---|---|
| A warning in `check` | Not a fix |
| Deliver a `Release` only after every standby has it | Does nothing for a restore, and a dead standby blocks handoffs |
| A splitter compares the epochs periodically | Both sides accept writes until it has |
| Ownership is valid for one timeline | A restored copy of the data directory keeps its timeline |
| An unlogged table as the mark of a confirmed start | Survives in a copy made after a clean shutdown |
| **Ownership is valid for one `pg_postmaster_start_time()`** | Chosen. It is R12 again, and costs one comparison in the trigger |

The price is availability: a restarted owner waits for the shard's other server. With both killed in `postgresql-faults.yaml`, on 8 cores,
the source's writes waited over 10 s for the shards' crash recovery, where they had waited 5 s for its own. One run each.

Comparing epochs was not enough in four cases, each of which has a test in `restart_test.go`.

- The lost `Release` may still be in a reader's queue. If the other table has a fence, it forgets the fence and its cursor, and the restarted owner expires its own fence.
- A new owner can come back with an earlier, aborted fence, and `DeliverRelease` accepts any fence. The old owner now keeps the position of the fence that it released.
- A copy of the data directory has the slot, so the log had no gap and the sinks skipped the reused positions. A cursor above the sequence now drops the slot.
  A crash-consistent copy's sequence is up to 32 values ahead, so a loss of fewer changes than that was left to `verify`, until [lost commits](lost-commits.md).
- A sink that went back was not noticed while the owner's log was idle. The confirmation advances that log.

## Other findings
Each PostgreSQL test was also run on the previous commit, and failed there.

| Where | Assumption | Fact |
|---|---|---|
| PostgreSQL | A missing publication is an error | Version 18 skips it with a warning, and every version skips a table that was removed from it. Changes were lost while the cursors advanced |
| PostgreSQL | The log never shows two rows with one key | It does with a deferrable primary key. From reading; such a table is refused |
| PostgreSQL | A WAL sender answers within 20 s | While it skips a large transaction it answers every `wal_sender_timeout` / 2, by default 30 s. From reading; the test checks only that the session's setting applies |
| PostgreSQL | Only `statement_timeout` and its kin end a long statement | Version 17 added `transaction_timeout` |
| PostgreSQL | A server error means a rollback | After `FATAL` or `PANIC` a commit may be durable. Not tested |
| pgx | A URL reaches the primary, over TLS | The defaults accept a standby, any certificate, and plaintext |
| Shards | A warning about triggers, foreign keys and policies is enough | Writes skipped them after a cutover, and a grant on a shard showed every tenant's rows |
| opensearch-go | `CACert` works with any `http.Transport` | It dereferences a nil `TLSClientConfig`, so `ca_file` crashed the node |
| opensearch-go | A request's deadline marks a silent node | Only `RequestTimeout` does |
| OpenSearch | Status 404 without an error type is a missing document | A proxy sends that too |
| OpenSearch | `indices_all` covers delete-by-query | Its scroll is a cluster permission. From the security plugin's source, which was not available to run |
| Pebble | `Get` reads bloom filters | Not in L6, where every chunk is |
| Pebble | A failed flush ends the node before it is retried | The retry could follow a failed `fsync` with a successful one |
| Pebble | An iterator keeps its error until `Close` | Each seek clears it |
| etcd raft | | No mismatch was found |

Not fixed then, but [later](opensearch.md#a-primary-that-is-cut-off): an OpenSearch primary that is cut off answers with old data until it is demoted. A write before each read would prove it current only if both
went through one node, which a load balancer does not promise. Asking the cluster manager for the primary fails in the same way when the manager is the one cut off.

## Speed on PostgreSQL
All on one 8-core AMD EPYC VM with 64 shards on 2 servers. The copy is `scripts/compare-postgresql.sh` with 2 million rows and 10,000 writes/s.

`perf` shows the machine saturated, and mostly not by the copy. With no copy running, 10,000 writes/s take 2.0 cores on the source, where the triggers add about half,
1.3 on the shards and 1.0 in tablesplit. The first touch of fresh memory is 17% of a copy's CPU time. The shards' servers had over 600 sessions.

| Change | Why |
|---|---|
| `compute_shard` is `STABLE`, and the triggers call it through PL/pgSQL | As `IMMUTABLE` it could not be inlined, and was parsed and planned for each statement |
| Chunks use pooled blocks of 64 KiB | Buffers doubled, and kept only their last half for reuse |
| Chunks for one shard wait in the process, and metadata is read through the pool in use | Fewer sessions |
| Stores share their connection attempts during an outage | A recovering server forks for each |
| 3 lanes on the total table instead of 8 | Each transaction holds the commit lock through its fsync |

The first four were not measured apart. Median and range of three alternating runs, with only `internal/postgres` differing:

| | Before | After | Logical replication |
|---|---|---|---|
| Copy, rows/s | 59k (56k to 60k) | 61k (58k to 70k) | 74k (61k to 104k), serving 7.0k to 8.3k writes/s |
| Row API at 15,000 writes/s before the split: p50, ms | 26 (23 to 27) | 14 (13 to 14) | |
| The same: p99, ms | 57 (51 to 59) | 40 (33 to 42) | |
| The same: the source's cores | 2.1 | 1.6 (1.5 to 1.6) | |
| `bench`, 500,000 rows and 4,000 row API writes/s: start to ready, rows/s | 29k (25k to 29k) | 51k (45k to 53k) | |
| The same: write p99 until ready, ms | 236 (185 to 324) | 167 (165 to 209) | |

Wrong guess: single runs had shown 72k and then 96k rows/s for these changes. That was the VM: one build ranged from 47k to 107k within 40 minutes.
Under plain SQL the copy's gain is within the noise, and the target of twice the native rate is missed. Ranges of 32 MiB (107k, 47k, 55k, against 96k, 50k, 63k)
and pages every 200 ms (54k, 54k) showed no gain, and were not kept.

Write p50 and p99 in ms by lane count, single runs:

| Writes/s | 8 | 4 | 3 | 2 | 1 |
|---|---|---|---|---|---|
| 4,000 | 23, 45 | 14, 32 | | 13, 31 | 13, 29 |
| 15,000 | 42, 88 | 29, 78 | | 29, 90 | 610, 1,466 |
| 22,000 | 62, 134 | | 31, 77 | 210, 485 | |

What is left is per commit: the trigger's upsert for each plain SQL row, and after a cutover one transaction per shard and 10 ms, each of which wakes 32 WAL senders.
On 8 cores a cutover at 4,000 row API writes/s overloaded the shards' servers, and writes stalled for 7 to 12 s in each of three runs.

## The second reading
Another model that had not written the code read `internal/postgres`, `pgroute` and `internal/opensearch` in full, and every page of the docs except the measured figures.
It opened `asyncClose` of pgx 5.14.1, pglogrepl's status and message code, PostgreSQL's `sequence.c` and `syncrep.c`, and OpenSearch's `TransportShardBulkAction` and `ReplicationOperation`.
Those server sources were of other versions than the servers tested, and the rest of the servers' behaviour was recalled, so each finding was reproduced: its test failed before its fix.

No mismatch was found in the jump's arithmetic or in the seal. The mistakes were in what starts them, and around them.

| Where | Assumption | Fact | Test |
|---|---|---|---|
| PostgreSQL | The triggers leave the application's session alone | Their `nextval` replaced `lastval()`, so an insert's id was a log position | `TestTriggersKeepLastval` |
| PostgreSQL | A restore starts the server | `pg_restore` does not, so the source was a second write side. Its functions also named the old database's slot | `TestRestoredDumpFromBeforeCutoverLeavesOneWriteSide` |
| PostgreSQL | A source that is not installed owns every shard | Not if it is a backup from before `start` | `TestRestoredDumpFromBeforeStartLeavesOneWriteSide` |
| PostgreSQL, pgx | A visible receipt is on the synchronous standby | A cancelled wait leaves the commit visible, and pgx cancels at a timeout. The retry was acknowledged | `TestRetryWaitsForTheSynchronousStandby` |
| PostgreSQL | Nothing publishes the metadata | `FOR ALL TABLES` does, and every marker then failed | `TestSplitBesidePublicationOfAllTables` |
| PostgreSQL | Every role may execute a new function | Not after `ALTER DEFAULT PRIVILEGES`. All plain SQL writes failed | `TestOwnerNeedsNoSuperuser` |
| PostgreSQL | A `NOT VALID` check is not in force | It is for new rows, so a shard accepted rows that the total table rejects | `TestCutoverIsRefusedWhileAnUnvalidatedCheckWouldBeSkipped` |
| PostgreSQL | A sequence fills the primary key's first column, which is a number | A second split issued another column's values again, and `start` failed on a text key | `TestSequencesStayUniqueInASecondSplit` |
| pgroute | `fmt.Sprint` gives a key's value | Not for a pointer or a type with a `String` method. A read on the wrong shard found no rows | `TestRouterNeverReadsTheWrongShard` |
| pgroute | The former write side answers | If it was down, so was the shard | `TestRouterNeedsOnlyTheWriteSide` |
| OpenSearch | A marker with a higher term implies every committed row | A restored index has a higher term and older rows | `TestIndexThatIsOlderThanTheStateIsCopiedAgain` |
| OpenSearch | A version conflict means that a newer document is safe | Replication retries let a later request overtake it, so a failover can lose both rows. The test deletes the document instead | `TestAbsenceWaitsForUncommittedBatch` |
| `export` | `--output` names a file or a device | A symbolic link's target was overwritten in place, with its permissions | `TestOutputThroughSymbolicLinkIsAtomicAndPrivate` |

Ownership is now valid for one *incarnation*: the server's start time and the file path of the position sequence, which has the database's OID.

Only `nextval` sets `lastval()`, so the triggers call it on a scratch sequence and then `setval`. That and the incarnation cost about 7% of plain SQL's peak rate.
Three alternating runs on an 8-core VM, with the fence installed and no stream:

| | Before | After |
|---|---|---|
| pgbench, 16 clients, 20 updated rows each, transactions/s | 3,783, 3,525, 3,625 | 3,372, 3,376, 3,397 |
| One update of 200,000 rows, s | 6.6, 5.9, 6.5 | 7.6, 7.1, 8.1 |

It left four cases, all from reading, which the third reading fixed.

## The third reading
A third model took those four, reviewed the 13 fixes, and then tried what an ordinary production database has. Each finding was reproduced before its fix, on PostgreSQL 18.6 or OpenSearch 3.5.

### A commit that the synchronous standby lacks
A cancelled wait leaves a commit visible, and a WAL sender streams a commit before the standby has it. So reads, scans and the stream could all show what a failover then lost.

| Option | Outcome |
|---|---|
| Compare the row with `pg_stat_replication.flush_lsn` | Needs another privilege, the quorum rule, and a commit LSN that a row does not have |
| Skip the wait for rows older than the last barrier | Absent rows and unversioned imports have no age. Not built |
| `synchronized_standby_slots` | From version 17, off by default, and only for the stream |
| **A barrier: a commit after the read, shared by concurrent readers** | Chosen. It also proves that the primary still has its standby, which is R11 |

Without a synchronous standby there is no barrier. With one on the same 8-core VM, 500 sequential HTTP reads had a median of 2.2 and 2.3 ms, against 0.7 and 0.8 ms without.
The second reading's test had expected a write to succeed after `pg_cancel_backend`. That was the bug's other half: the server reports success with only a warning.

### Unlimited WAL
Only the server can limit the slot of a splitter that has stopped, and `ALTER SYSTEM` is the operator's. So `max_slot_wal_keep_size = -1` refuses `start`, and also a new slot, as on a promoted standby.
Resetting it under an existing slot does not halt the stream, because that would make the WAL grow.

### OpenSearch after a failover or a restore
An unreplicated state is harmless until something acts on it. Every such action now follows an acknowledged write of the state, even an unchanged one. That adds a write per chunk and per comparison.

| Option for a restore | Outcome, on paper except for the last |
|---|---|
| Read the marker before each write | A request can wait in the server throughout the restore |
| Advance the marker by a script, only from the committed value | A paused writer has an older value, and a restored state hides the loss |
| The primary term | A restore after a deletion can repeat it |
| **Compare the primary's `history_uuid` in every read** | Chosen. One more request per read, 1.8 ms on an idle node, and it covers a restore of the state too |

The tests restore by cloning. With a real snapshot, the id changed in a restore over a closed index and after a deletion, and not in a merge or a reopening.
It cannot see a restore of every node's data directory: the cluster is then exactly what it once was, and search nodes have no state to compare it with. The docs ask for `rebuild search`.

### Other findings
| Where | Assumption | Fact | Test |
|---|---|---|---|
| Repair | A unique violation in a sink is the user's | After a gap a stale row can hold the value. The stream halted, and the repair waited for the stream | `TestStaleRowsDoNotBlockTheirRepair` |
| Shards | `pg_get_expr` means the same everywhere | Under the source's `DateStyle`, `IntervalStyle`, `TimeZone`, `extra_float_digits` and string syntax, five defaults changed: 4 March became 3 April. Domains lost `NOT NULL` and their collation | `TestShardsGetTheSameDefaultsUnderAnySettings` |
| Shards | A unique index is a unique constraint | `ON CONFLICT ON CONSTRAINT` and `DEFERRABLE` need the constraint, and a copied exclusion index took its constraint's name | `TestShardsKeepUniqueConstraints` |
| Shards | The source's collation is the shard's | A shard in an ICU database had no index for its scans | `TestShardWithAnotherCollationGetsScanIndex` |
| Cutover | The shards have the source's definition | Not after a migration: a default, a check, `NOT NULL`, a unique index or a policy | `TestCutoverIsRefusedUntilTheShardsHaveEachMigration` |
| DDL | Rows change only through the log or a rewrite | A renamed enum value and a child table change them too | `TestUnloggedAlterationHalts`, `TestInheritanceHaltsUntilRemoved` |
| DDL | `resume_stream()` may accept any definition | It accepted a disabled fence, which left two write sides | `TestResumeRestoresTheFence` |
| Types | A time is finite | `infinity` in a key failed the copy and the triggers. Elsewhere it was exported as the year 294277, and made an OpenSearch document unreadable | `TestInfiniteTimeInKey`, `TestInfiniteTimesAreExported`, `TestSearchEqualsScan` |
| Types | A binary value is valid in any database | Not an OID | `TestCheckRefusesValuesThatAreValidInOneDatabase` |
| Row API | A row is stored under its key | `varchar(n)`, `timestamp(p)` and triggers change it, and the write was acknowledged | `TestRowAPIRefusesKeyThatTheTableChanges` |
| Sessions | Startup parameters arrive | A pooler can drop them. PgBouncer 1.18 refuses them by default | `TestPoolerIsRefused` |
| Second reading | 0 will do for a `lastval()` that cannot be read | It is a wrong id. The call now fails | `TestOwnerNeedsNoSuperuser` |
| Second reading | A sequence at the limit is the only sign of an earlier cutover | One that ends below the limit never gets there, as after widening a `serial`. It is refused | `TestCheckRefusesSequenceThatEndsBelowTheShards` |
| Second reading | The caller spells a UUID in lower case | Another spelling read the wrong shard, and found no row | `TestRouterAcceptsAnySpellingOfTheKey` |

The shards' sequences also lost their increment, and a key column's changed collation went unnoticed. Those two were found by reading, and tested only with their fixes.
COPY, upserts, `MERGE`, savepoints, prepared transactions, `session_replication_role` and an application behind PgBouncer needed no change.

The definitions were compared in the fence's step, within its 800 ms, and `status` and `--dry-run` called such a cutover safe. They are now compared before it.
With the longer comparison still in that step, `bench` on 64 shards and 8 cores took 0.97, 0.60 and 0.35 s for the first cutover, against 0.33, 0.49 and 0.78 s before: within the noise.

A stale row still halts the stream, with the index's name, if the conflict is between NULLs under `NULLS NOT DISTINCT`, or mutual between two stale shards in the total table.

The triggers gained one comparison per row. With streams to 2 shards on the 8-core VM, pgbench with 16 clients and 20 updated rows each ran 2,665, 3,023 and 3,249 transactions/s before,
and alternately 2,660, 2,905 and 2,966 after: 0 to 9% less, in a series that itself drifted by 20%. The row API's check of its keys was not measured.
