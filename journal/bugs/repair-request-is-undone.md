# A requested repair could be undone before it began

Found by the model that fixed [the partition mirror](dropped-partition-is-accepted.md), when that script failed again on a
loaded machine: the drop was noticed, and the sinks were never repaired.

**Cause.** `drop_slot()` sets `start_lsn` to NULL. A reader's `SET start_lsn = greatest(start_lsn, $1)` that waited for
that row lock then ran on the new row. Its guard was an uncorrelated `EXISTS`, which the server does not evaluate again,
and `greatest` ignores NULL. With a shared slot, which outlives one log, the log continued as if nothing had happened.
Every caller of `drop_slot()` was affected, `resume_stream()` and migrations included.

**Fix.** The statement also requires `start_lsn IS NOT NULL` of the row itself. It costs nothing.

**Test.** `TestAdvanceThatWaitsForTheRequestOfARepairDoesNotUndoIt`.
