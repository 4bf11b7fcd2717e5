# The final review

A model that wrote none of the code judged the tests, CI and product code from 14ffe96e to b2c4830e.

## Method

- Each changed test was read for strictness, and for ways to fail on an overloaded machine.
- The cluster tests ran on three shared cores beside a busy loop. Every few seconds a script sent `SIGSTOP` to a random
  quarter of the test's processes of one name, and `SIGCONT` after 0.5 to 3 s.
- 29 query texts ran through the proxy after a cutover and on an unsplit database, and their results were compared.
- The code's assumptions were checked by reading, and the doubtful ones on PostgreSQL 18. Nothing ran on 16 or 17.

## Tests

No test became weaker. `TestGatewayThatMissesTheUpgradeIsRefused` now repeats a request after a bare 504, and still
needs the refusal. The new load test and the slow OpenSearch answer both fail with their fixes reverted. The proxy's new
cases were not run without their fixes.

| Test | Passed | Conditions |
|---|---|---|
| `TestTransactionsOnDifferentSides` | 13 of 14 | Pauses; three versions, the last two runs without the busy loop. The failure is the first defect below |
| `TestRoutingRules` | 3 of 3 | Pauses |
| `TestCycleUnderLoadHasOnlyTheInjectedAnomalies` | 4 of 4 | Pauses |
| The new load test and the partition lock test | 20 of 20 each | `-race`, busy loop |
| The hedging tests in `routing` | 320 of 320 | Busy loop, 20 with `-race` |

## Defects

| Defect | Evidence | Result |
|---|---|---|
| A splitter that stalls for 2 s in a cutover's checks fails the command with 25P03 | One run with pauses | The checks are repeated. Only the retry function has a test |
| An explicit id stops waiting for its generator at `PREPARE TRANSACTION`, which clears `pg_locks.pid`. Two sides then store the id | Reproduced, with a control | The wait compares `virtualtransaction` alone |
| That fix left a race: `PREPARE TRANSACTION` moves the locks one by one, so grouping by `pid` separates the table's from the sequence's | 6 of 23,518 reads on a plain server | Grouped by `virtualtransaction`. No test |
| A text with `LOCK` or `DECLARE`, and a reference write or an opaque function, fails with 25P01, because a split text is no transaction block | The comparison | Such a text stays whole, and its commit is not announced |
| A split text commits the part before a syntax error | The comparison | Left open, and [fixed later](bugs/text-of-several-statements-skips-routing.md) |
| The reply to `COMMIT` precedes the end of the transaction's advisory locks, and a test assumed the opposite | Another proxy saw the lock in 24 of 300 rounds | The test waits. The order remains |
| One failed connection fails a commit of a reference table | Reading | The announcement is retried |
| A late catch-up replaces a confirmed reference version, and a test's join then waits for a paused stream | Reading | The version stays |
| A test took a null `wait_event_type` for the end of a lock wait | Reading | It reads `pg_locks` |

## Not read

Of the older code, about half of each package was read, without a further finding. These parts were not:

- `proxy`: `route`, `sqltext`, `pgwire`, `upstream`, authentication, prepared statements and type translation.
- `capture`: the multiplexer, feeds, pager, progress, heartbeat and rewind.
- `apply`: held rows, conflict resolution, chunks and lost writes.
- `fence`: the row and statement triggers, and the rules.

The sources of pgx and pglogrepl were not opened, and PostgreSQL's only for the locks of prepared transactions.
