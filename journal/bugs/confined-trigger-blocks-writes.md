# A trigger that stayed on its shard blocked every write

- **Found by:** a model that tested the [proof for triggers](../table-code-proof.md). The release before it was right.
- **Symptom:** A trigger whose key passed through `max(id)`, `FOREACH` or a set-returning function failed `check`. After
  `--relax-constraints`, each write of its table got `TS005`.
- **Cause:** The proof lost the key, and took every failure for a certain use of other shards. A `NULL` among a key's
  alternatives had the same effect.
- **Fix:** A statement is certain only if no comparison in it can tie the table to the row. The rest is unknown, and runs after the
  consent. The proof also follows `min`, `max`, `nullif`, arrays, `FOREACH` and the rows that a function returns, so those triggers
  need no flag.
- **Cost:** After the consent, an unknown trigger that does reach another shard misses those rows, where it was refused.
- **Tests:** `go test ./internal/server/proxy/source -run Code`.
