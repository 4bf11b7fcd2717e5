# An `Execute` apart from its `Bind` lost settings, rows or freshness

- **Found by:** Models that tested the proxy with the messages of pg8000, asyncpg, JDBC and postgres.js.
- **Symptom:** A function's role or settings did not reach the shards (`flush-after-bind-drops-role`, `set-config-in-portal-is-not-replayed`),
  and `set_config($1)` failed there (`flush-after-bind-breaks-set-config`). A result ended after its first batch
  (`suspended-portal-truncates-result`). `REPEATABLE READ` missed earlier commits (`fetch-size-reads-stale-rows`,
  `flush-after-bind-reads-stale-rows`).
- **Cause:** A portal remembered only its side. The router's own queries replaced the unnamed portal. Any portal kept its part until
  the end, and with it a snapshot from before the wait for the total tables.
- **Fix:** A portal keeps its statement until it has run to its end. The router uses a named portal while the client has an unnamed
  one. The portal of a logged command keeps no part once it has run, and a kept part waits for the total tables before its snapshot.
  A `Flush` no longer divides the messages of a statement.
- **Cost:** Two `Close` messages for a query of the router beside an unnamed portal.
- **Test:** `go test ./test/proxy -run 'CommitsApply/(portal|interleaved)'`.
