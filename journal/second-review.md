# The second review

A model that wrote none of the code judged the tests changed since the first release (16ef26f), the new code of the
built-in stores and the protocol, and the caveats in `README.md` and `docs/`.

## Changed and deleted tests

121 files were compared with the first release, including the checkers in `bench`, `workload` and `history`.

| Test | Verdict |
|---|---|
| Codec truncation | **Too lenient; tightened.** A prefix may decode, because fields are appended, but must now encode to the same bytes |
| Simulation: a reset after a decided abort | **Too lenient; tightened.** Only a rebuild's reset is exempt. That of `finish` was too |
| Handoff retries in `test/generated` | Accepted, as a new test. It repeats aborted handoffs, so it proves nothing about those. The operator tests do not repeat them |
| Downgrade | As strict: the exit, the refused heartbeats, the node shown as down, and the exact message |
| PostgreSQL restore and fence tests with `PrepareHandoff` | Accepted: there is no fence before the first cutover. `TestRestoredDumpFromBeforeStartLeavesOneWriteSide` remains |
| `log_not_quiet` on PostgreSQL | Accepted: it needs a record from the tail. The built-in store's check is unchanged |
| Versions of preloaded rows on PostgreSQL | Accepted: they are hashes by design. The contents are still compared |
| Chain of the stored log | Stricter: it checks every link |
| `TestIdleReaderOnlyChecksCursors` | Accepted: R13 needs the reads, and the test bounds their kind and number |
| Snapshot tests at version 1 | The same assertions. `restore_test.go` covers version 2 |
| `TestTwoNodes` | Stricter: `realtime=false` strengthens a precondition |
| Deleted tests | Each has a successor, or tested code that admission control replaced |
| Checkers | As strict. The p99 and search checks are stricter, and a forced recovery excuses only the keys concerned |

## Defects

Each test failed before its fix.

| Defect | Fix | Test |
|---|---|---|
| After `finish`, a total table restored from before the cutover took writes beside the shards | Only a finished *shard* skips the comparison | `TestRestartedTotalTableOfAFinishedSplitWaitsForTheShard` |
| A replica that voided receipts and got them again in one batch dropped some, so a retry could apply twice | They are kept however entries are batched | `TestReceiptsCopiedAfterAGapAreKeptHoweverEntriesAreBatched` |
| A search replica that crashed as it installed a restore could then take an older state, and skip entries | A donor must have reached the applied index | `TestRestoreTakesNoStateFromBeforeTheAppliedIndex` |
| A controller restored in a stopped cluster kept an outdated verify, and allowed a cutover | Splitters keep the verify's revision on disk | `TestControllerRestoredInAStoppedClusterVoidsItsVerify` |
| A second split issued a text column's sequence values again | Its runs of digits are searched | `TestSequencesStayUniqueInASecondSplit` |
| The log rate and retention margin counted the positions of a jump | They are left out | `TestLogRateIgnoresThePositionsOfAJump` |
| A slow copy could be rejected below the floor without end | See below | `TestFloorsAreHeldUntilASlowCopyIsComplete` |

The last was a livelock. A rejection held the floor for 8 times `tombstone_age`. At 1 s that is less than the copier's longest backoff of 10 s,
so the floor moved again before each retry. Doubling the hold has no good moment to reset it. Collecting nothing during any copy lets tombstones grow for
days in the usual case too. So a rejection now holds the floor until the sink is copied. `TestFloorsAreHeldAfterALateChunk` completes its copy first for that reason.

Nothing was found in row deltas (with restores, migrations, collection, repairs and chunks), their use of Pebble's merger, a restoring replica's acknowledgements,
log jumps, verification behind the copy, direct reads, the search segments' query path or the client poller.

## Left

- A finished shard that is restored from a backup serves without a comparison, even if the total table has taken it back since.

## Caveats

Those that could be prevented under default settings are [removed](preventable-caveats.md).

The others are outside tablesplit's control, or follow from an operator's explicit choice: a PostgreSQL backup or standby from before the first cutover has no fence;
plain SQL can read a sink that has failed over, or span keys during a partial cutover; a forced recovery loses writes; a client with an old schema replaces whole rows.

## Later changes

Another model, which wrote none of them, judged the tests and checkers changed after 2871fd0, and four earlier changes.

| Test | Verdict |
|---|---|
| `TestRunningTasksYieldToABacklogAndResume` | **Too lenient; tightened.** It took its bound from the product's constant, and left one second unmeasured. It now has the documented 6% and no gap. The weaker behaviour is by design: under a lasting backlog, bulk work stays at 2% of a core for only 2 s, and then gets 6% per slot |
| Migrations that `test/generated` leaves out | **Tightened.** The refusals are documented, but no test asserted them. `TestSQLMigrationsInEveryPhase` now does, for a year above 9999, a year BC and a domain with a constraint |
| `external_faults` | Accepted. It extends only how long a command is repeated, by a stated time. Each failure is still a missed time bound, and no history check changes. With `--ignore-time-bounds` such a run says nothing about recovery time |
| `TestFloorsAreHeldAfterALateChunk` | As strict: the same bound on both sides, and the new test covers the incomplete copy |
| `TestRepeatAfterMigrationReturnsTheFirstResult`, and the runbook's `migrateColumns` | Accepted. They no longer reuse a dropped column's name, which `migrate` refuses. `TestMigrationRefusesTheNameOfADroppedColumn` asserts that |
| Codec truncation, and `TestCompareHashesValuesFromManyBlobFiles` | As strict: they cover the column hashes |
| The two deleted histogram tests | `TestQuantilesAreTightUpperBounds` moved with the shared type, and keeps the tighter bound of 1% |
| `TestWriteLatencyIgnoresOldSlices`, and `bench`'s judge | The same assertions and bounds |
| The runbook's procedures, the rehearsal, the sequence and lag tests | Only additions |
| Paths after the move of the packages | As strict. The access test's pattern still matches each file with an RPC method |

### A stream that did not run, without a problem

In 16 of 800 runs `bench` printed `cutover is retried after: not every stream runs: []`. No cutover was refused: the
final status check records its retries under the last step. The controller balances the shards' readers once their load has been
higher for 15 s. A new reader has no error and has not read its sinks' cursors yet, so `status` had `streaming: false` and no problem.
Polling `status` every 3 ms showed that state once in a run without faults, 100 ms after a `balance readers` event. `status` now names the stream.
`bench` still counts such a retry as a missed time bound.

### PostgreSQL

The capture, feedback, TOAST and fence code was read against pgx's receive path, pglogrepl's messages, and an older version of
PostgreSQL's `syncrep.c`. Excerpts confirmed where a slot resumes, what a shutdown waits for, and how an unchanged TOAST value is sent.
The server's other behaviour was judged without its source.

One wrong result was found by reading. The reader skipped an update without its TOAST values if the row has changed again.
With `synchronous_commit = off` that later change is visible before it is flushed, and a page that ends at a marker is delivered without a commit
that would flush it. A crash of the server then leaves the sinks without either update. The reader now commits after each such skip.
