# A setting with a computed name, and setseed, did not reach the shards

- **Found by:** a model that tested the proxy as a pooler (`computed-setting-keeps-old-tenant`), and a model that tested the
  proxy's routing (`setseed-does-not-reach-shard`).
- **Symptom:** After `set_config('app.' || name, ...)` the shards kept the previous tenant. `ORDER BY random()` by key
  ignored the seed.
- **Cause:** Such state pinned the source's connection, and statements still went to others. No query lists custom settings.
- **Fix:** After a computed name the probe asks for each name that a function, view, policy, default or check sets or reads.
  A statement that may read any other name, or calls `random` after `setseed`, runs on the connection that has the state. A
  read gets there through the total tables. A write gets `TS005`, which `queries` reports.
- **Cost:** Those reads wait like a read across shards.
- **Test:** `TestStatementsRunWithTheirSessionsState`.

A model that tested the fix found that it refused each write after PostGraphile's `set_config(el->>0, el->>1, true) FROM
json_array_elements($1)`, which had been right. A local call whose arguments use only listed immutable functions is now
repeated on each side, whatever its names. An `UPDATE` after `setseed` no longer counts a column's default as its own call.
