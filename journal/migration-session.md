# A migration's indexes and its session

**Problem.** Indexes are built after the file's other statements, in another session. After `SET search_path` an index
went to another table, a forced `IF NOT EXISTS` hid a taken name, and a dump's `SET lock_timeout = 0` stalled writes for
the 8 s of a reader. Each has a script that compares with an unsplit database.

| Option | Verdict |
|---|---|
| Refuse `SET` | Dumps and migration tools emit it |
| Store the session's settings in the metadata | An `abort` drops the metadata while the builds continue |
| Store the server's text of each index | A predicate may use an enum value that is not committed yet, and a corrected index is built without running the other statements again |
| **Repeat the file's `SET` statements, and check the result** | Needs no state |

The check is what makes the choice safe. Step 1 records each index's table and settings at its position, and is rolled
back unless the repetition finds the same. That also catches a `SET` in a `DO` block, a temporary table and a renamed one.

A taken name is accepted only if the statement, run on an empty copy, prints the same definition, so an interrupted
migration still continues. The timeouts are set again before each statement. With the same header the longest write took
0.33 s, on a busy machine.

`RESET ALL` after the file was rejected: the fence keeps its transaction's state in parameters.
