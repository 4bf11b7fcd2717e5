# Plain SQL reads of a sink go backward after its failover

- **Verdict:** A [limit](../../docs/guarantees.md#limits) for direct connections. No fix is possible while the sink is a plain table.
- **Found by:** a model that reviewed the code.
- **Symptom:** A promoted asynchronous standby shows older rows until the stream has repeated them.
- **Cause:** The restored server has the same bytes whether or not a newer row was shown, and no tablesplit process need
  be running. So the database itself would have to refuse every `SELECT` after a start. PostgreSQL has three ways to run
  code before one, and each was tried on PostgreSQL 18.
- **A forced row security policy:** A superuser and a `BYPASSRLS` role got the old row. A lookup of a missing key
  returned no row and no error, which shows a delete. `COPY FROM` and the owner's `pg_dump` failed.
- **A view in the table's place:** It refused the read, but `ADD COLUMN`, `ON CONFLICT ON CONSTRAINT` and `GROUP BY` the
  primary key failed.
- **A login trigger:** Only a superuser may create one, and it would close the whole database.
- **What prevents it:** A synchronous standby. Row API reads are refused until the sink has caught up.
- **Test:** `postgresql/sink-read-goes-backward.py` in `test/knownbugs`.
