# `CLOSE ALL` and `SET CONSTRAINTS` reached the wrong sides

- **Found by:** A model that replayed other proxies' bug reports.
- **Symptom:** `CLOSE ALL` left a shard's cursor open, and `pg_cursors` did not list it (`close-all-leaves-shard-cursor`). After
  `SET CONSTRAINTS` for an unsplit table, a keyed read got 42704 (`set-constraints-of-unsplit-table`).
- **Cause:** The first two ran only on the source. The last was replayed with all of its names on each side.
- **Fix:** `CLOSE ALL` runs on each part, and a read of `pg_cursors` where the cursors that it asks for are. One that lists the cursors
  of several sides gets `TS005`. `SET CONSTRAINTS` runs on the source, and in a shards' database for the names that it has.
- **Cost:** A round trip for each part.
- **Test:** `go test ./test/proxy -run 'CommitsApply/(cursors_share|CONSTRAINTS)'`.
