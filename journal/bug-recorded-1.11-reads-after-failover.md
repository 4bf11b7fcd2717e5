# Plain SQL reads of a sink go backward after its failover

- **Verdict:** Open. No fix was built.
- **Found by:** a model that reviewed the code.
- **Symptom:** A promoted asynchronous standby shows older rows until the stream has repeated them.
- **Open:** PostgreSQL runs none of tablesplit's code for a `SELECT`. A row security policy would, but the owner and
  `BYPASSRLS` roles skip it, and it would change what the user's own policies and `pg_dump` do. A view in the table's
  place would break the user's DDL. A synchronous standby prevents it, and row API reads are refused meanwhile.
