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
  A crash-consistent copy's sequence is up to 32 values ahead, so a loss of fewer changes than that is left to `verify`.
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

Not fixed: an OpenSearch primary that is cut off answers with old data until it is demoted. A write before each read would prove it current only if both
went through one node, which a load balancer does not promise. Asking the cluster manager for the primary fails in the same way when the manager is the one cut off.
