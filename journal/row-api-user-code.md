# One transaction for each row API write that runs the user's code

**Problem.** [Six scripts](bugs/row-api-user-code.md) showed that a trigger could tell a lane's group from plain SQL: by the
other requests' rows, the shared transaction id, the planner settings, the isolation level, or a caught `lock_timeout`.

| Question | Options | Choice |
|---|---|---|
| Other requests | One statement each still shares the transaction id and `now()` | One transaction each, outside the lane, in order per shard key |
| Lock waits | `lock_timeout` is caught by `WHEN OTHERS`. `statement_timeout` also ends slow work. An endless wait takes one of a shard's three connections | Another session cancels a statement that waits for a lock, and the transaction is rolled back even if a handler catches that |
| Planner settings | `RESET` returns to the startup parameters, which are tablesplit's | A brief plain session reads the defaults every 10 s |
| Isolation | Above `read committed` the snapshot would precede the locks, and any other marker would fail the update of `log_head` | The session takes the locks before `BEGIN`, and the transaction inherits them |

**Numbers.** Inserts through `Source.Write` for 3 s, from goroutines with one shard key each, on 3 cores of a shared
machine, with PostgreSQL 18 on tmpfs. Two alternating runs of each, so they are rough. On a disk each write also pays an fsync.

| Writes a second | Before | After |
|---|---|---|
| No trigger, 200 clients | 15,700 and 16,700 | 17,100 and 16,200 |
| A trigger that counts as user code, 200 clients | 13,700 and 16,600 | 950 and 840 |
| The same, 4 clients | 376 and 373 | 986 and 1,147, without the lane's 10 ms interval |

**What I got wrong.**

- The measured trigger only set `updated_at`, the commonest kind. It reads nothing, so it is now recognized by its whole
  text and keeps group commit: 10,400 a second, beside 12,100 without it in the same run.
- The triggers of `prepare` counted as the user's. A model that tested the change found it.
- Above `read committed` every attempt held the commit lock, also while it waited for the application. That model measured
  53 writes of other accounts in 12 s, against 1,039 before. Now an attempt that holds it waits 50 ms at most, and a request
  that has met a lock tries without it. A slow trigger still delays the store's other row API writes at those levels.
- A cancellation waited 2 s for its batch's lock and got the wrong kind of error. An existing test showed it.
