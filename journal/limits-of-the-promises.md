# Where the documents promise less than the requirements

A model that wrote none of the code listed 18 such limits (N), and two contradictions that touch them (C). Another model
judged each from the code, the documents and this journal. Only the rollback of N10 was run for this entry.

*Consistent* means that the requirements' promise holds as written. *Inherent* means that no system could keep it under
that fault. *Open* means that tablesplit falls short.

| Id | Limit | Verdict | Reason |
|---|---|---|---|
| N1 | A sink may skip versions, and a client may insert a deleted key again | Consistent | The promise is the final value. A new insert is a new write |
| N2 | Lost disks of a majority, a forced recovery or a restore lose writes | Inherent | The write side's copies are gone |
| N2 | The sinks are then repaired backward | Open | The alternative leaves the copies different for good. [The lost writes](bugs/recorded-1.18-restored-write-side.md) have their own entry |
| N3 | A write without a response may be applied later | Consistent | It was not acknowledged. See [late writes](bugs/recorded-1.14-late-write.md) |
| N3 | A repeat is recognized for at least 5 minutes | Consistent | Each acknowledged write still reaches each copy once. Receipts without an expiry would grow without bound |
| N3 | A saved write's repeat is applied again after a forced recovery | Fixed | [Receipts are copied first](bugs/recorded-1.2-receipts-copied-last.md) |
| N3 | After a forced recovery, writes are on one disk, and two cut-off nodes keep serving | Inherent | The operator has overruled a majority, which cannot learn of that while it is cut off |
| N4 | Order holds per row and sink, and paging is no snapshot | Consistent | The promise is about one row in one sink |
| N4 | A search shows old rows during a repair | Consistent | They lag, are marked incomplete, and are never older than the index has shown |
| N5 | No bound on lag for a paused sink or after a fault | Consistent | The bound is for healthy nodes |
| N5 | None under overload | Open | It would need the sinks to slow the application's writes, which plain SQL does not allow. [`import` does slow down](bugs/import-outruns-sinks.md) |
| N6 | A failover adds to a handoff's stall, and a side without a majority stops | Inherent | Taking writes elsewhere could give two write sides |
| N6 | A failed cutover leaves some shards moved | Consistent | Each key still has one write side |
| N7 | Time bounds were missed on saturated machines and on OpenSearch, and the full size was not verified | Open | Most were [not run again](bugs/recorded-not-rerun.md), for lack of machines. See also [OpenSearch](bugs/recorded-3.3-saturated-opensearch.md) and [slow followers](bugs/recorded-3.10-slow-follower.md) |
| N8 | A group, or a restarted table, waits for its peers | Inherent | [A restarted node cannot tell that its disk is current](bugs/recorded-3.7-restart-beside-a-dead-node.md). Nothing is lost |
| N9 | A node exits on damage in a blob rewrite | Fixed | [It rebuilds itself](bugs/recorded-2.11-damaged-blob-rewrite.md) |
| N9 | Two damaged replicas stop a group, a node with repeated damage exits, and `memory` is no hard limit | Consistent | Each is a crash, which may cost time |
| N10, C5 | A rollback needs a total table that is current, and ends at `finish` | Consistent | Otherwise it would drop acknowledged writes. `finish` is the operator's choice, and the README now says so |
| N10 | On PostgreSQL it needs the controller | Open | It fails without effect. A restored shard is confirmed from the controller's record of handoffs, so [an unrecorded one could give two write sides](bugs/rollback-needs-controller.md) |
| N11 | An asynchronous standby loses the last writes | Inherent | PostgreSQL acknowledges them itself. A synchronous standby keeps the promise |
| N12 | A wrong `confirm_ownership()` gives two write sides | Inherent | It is the operator's override for a side that is gone |
| N12 | A backup from before the first cutover has no fence | Open | See [its entry](bugs/recorded-1.9-backup-without-fence.md) |
| N13 | Plain SQL reads of a sink go backward after its failover | Open | [No code of tablesplit runs for a `SELECT`](bugs/recorded-1.11-reads-after-failover.md) |
| N13 | A read without `check_key` may be old | Consistent | It reads a sink, which may lag. [With the check](bugs/check-key-old-snapshot.md) it is current |
| N14 | Held rows and stopped streams wait for the operator | Inherent | A table cannot hold both of two conflicting rows, and choosing one would lose the other |
| N14 | The other sinks wait while the slot rewinds for a resumed one | Open | [One slot serves one reader](bugs/slot-rewind-delays-other-sinks.md) |
| N14 | Text that is not valid Unicode blocks its sinks | Open | See [its entry](bugs/win1252-byte-stops-reader.md) |
| N15 | Versions of plain SQL rows are hashes | Consistent | The sinks order changes by log position. Only the ETag is unordered |
| N16 | A cutover gives up constraints across shards, and transactions arrive row by row | Consistent | The promises are about rows, and the cutover needs the operator's consent |
| N16 | A slot's creation can crash PostgreSQL 18 | Fixed | See [its entry](bugs/recorded-2.5-slot-creation-crash.md) |
| N17 | Direct queries of OpenSearch see internal documents, and long terms are cut | Consistent | The sink is the search API, and the requirements set no length for ranges and sorts |
| N17 | A silent node, a full disk or an edit by hand delays or fails reads | Consistent | Each is a fault, which may cost time |
| N18 | A restarted server waits for its confirmation | Inherent | It cannot tell a restart from a restore, which could give two write sides |
| N18 | `migrate` blocks statements, and can refill the index | Consistent | The requirements cover no change of the schema |
| C7 | "Shards reopen on their old side within 2 s" | Corrected | The sentence was wrong about N6. The runbook now says that a shard reopens or completes its move |
