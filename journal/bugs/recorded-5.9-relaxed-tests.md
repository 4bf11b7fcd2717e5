# Five commits that relaxed a test (5.9), and PostgreSQL 16 (5.11)

A model read the five diffs. **Verdict:** none hides a failure of the product, so none was reverted.

| Commit | Change | Reason |
|---|---|---|
| 6fba6cb | A search need not find a write that a forced recovery may have lost | Only writes within the declared loss are exempt, and the copies must still agree |
| cc3c49b | The rebuild test writes fewer, larger rows, and its timeout restarts at each range | It asserts the same bytes, ranges and rows |
| 46dc9b1 | An old node's refusal is checked by its effects | It checks more: the exit, the status and the message |
| 1df61e5 | The limit on rows read rose from 5 to 8 times the table | The count now includes the index |
| f71d796 | A fake disk delays each range, not each offset | It delays more reads |

**PostgreSQL 16.14.** At af6ea0f, the tests of `backend/postgres` and `test/routers` passed or skipped, except
`TestVacuumFullIsNotTakenForARewriteAfterEveryRowWasUpdated`: only version 18 has `NOT NULL` in `pg_constraint`. The
README lists that case. Three seeds of `test/generated` could not run, because that build has no ICU. Version 17 was not run.
