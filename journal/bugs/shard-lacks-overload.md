# A keyed statement used an overload, operator or collation that its shard lacked

- **Found by:** a model that compared the proxy with an unsplit database, and one that tried public reports on it.
- **Symptom:** pg_trgm's `%`, a collation and a text search configuration got 42883 or 42704. A user's `log(int)` was silently
  replaced by the built-in function. With shards as schemas, an operator whose function reads the group blocked every cutover.
- **Cause:** The planner resolved a function by its name alone, and ignored the other kinds. The shards of a database shared one
  operator, which was bound to the first shard's function.
- **Fix:** The planner infers the arguments' possible types for a name with such an overload, and sends the statement to the source
  if the server may choose it. A write is refused only if that choice is certain, or a shard would replace it silently.
  A session whose `default_text_search_config` the shards lack stays on the source. `check` names an operator that only a
  trigger's body uses. An operator or cast that reads the group is no longer created for shards that are schemas.
- **Regression:** the first inference refused `round(price * $1, $2)` and `round(coalesce(x::numeric, 0), 2)` beside a user's
  `round(float8, int)`. A missing overload now counts only if it wins under the types that favor it most.
- **Options:** By name alone, intarray's `+` would have refused `SET balance = balance + 1`. Copying every overload to the shards
  would make `start` depend on extensions that no table uses. `debug_print_parse` gives the server's exact choice, but writes each
  statement to its log.
- **Cost:** none for a cached plan. A statement whose choice depends on a number's digits, or that names a text search configuration
  while the shards lack some, is planned at each execution.
- **Rows of an extension's table,** such as `spatial_ref_sys`, were missing in the same way. `check` and the cutover now compare
  those that `pg_dump` would save. They are not copied, because tablesplit's role rarely may write that table.
- **Tests:** `go test ./internal/server/proxy/source -run Overload`, `go test ./test/proxy -run RandomSpellings`,
  `go test ./internal/backend/postgres -run ExtensionsTable`.
