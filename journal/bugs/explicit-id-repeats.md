# An explicit id repeats on another shard

A key that a sequence fills is not relaxed, so the proxy [enforces it](../proxy-consistency.md#unique-values). Three ways led
past that. A relaxed key is different: a computed value such as `'a' || 3` may repeat there. In every case the total table
holds back the second row, reads across shards get `TS002`, and `rollback` is refused and names the constraint.

## A value that is generated and uncommitted: fixed

Generated values take no advisory lock, and no lookup sees their rows.

| Option | Verdict |
|---|---|
| Refuse every issued value | Forbids deleting a row and inserting it under another shard key |
| Wait for the server's open transactions | Waits for the client's own, and for any report |
| Wait for those that have locked the sequence, as `nextval` does until the transaction ends | Clients that call `nextval` on the source and then insert would wait for each other |
| Wait for those that have locked both the sequence and the table | Chosen. It includes the source's sequence during a partial cutover |

The wait polls `pg_locks`, by one read at a time for all sessions. I first left it out of the deadlock detector, and took a
cycle through it for rare. Nine clients that mixed generated, explicit and bulk ids met one within a second, and stalled until
`wait_timeout`. The waiting session is now a node of the detector's graph, and is the one to get `40P01`. The cycle
can be one that a single server lacks, since the proxy cannot tell which open insert has which value.

A model that tested this found that during a canary an upsert of an existing row waited 7.9 s for an unrelated insert, because
every id from before the split is the source's. A value that the total table has is committed, and now needs no wait.

## A named shard key: fixed

The planner dropped a statement's written values, and its refusal of computed ones, when the client named the key. It now keeps
both. `COPY FROM` into such a column is refused: checking it needs a parser of three formats and a buffer for all rows.

## A value that a sequence reaches later: not fixed

The proxy refuses only the next 2^32 values of a shard's sequence that is in use.

- **Attempt:** I refused the whole unissued part of its range. The test's duplicate was then refused. But so were 67 of 200
  inserts with random 53-bit ids, which one server accepts, with two of four sequences in use. `queries` could not name them
  beforehand. That is too much for a collision that needs billions of rows.
- **Wrong guess:** I expected time-based 63-bit ids to be refused too. The shards' ranges lie between 2^52 and 2^53, so those
  pass, and only about one random 63-bit id in 2,000 falls into a range.
- The attempt also leaves a sequence that has issued nothing yet, and the source's. Refusing the source's next values would refuse
  every small id of a fixture, and its index does get the row, so only an insert before that is missed.
- A fix needs the issuing shard to know the other shards' explicit values, which is a write on two sides.
- The proxy also cannot see a value that a trigger or a function writes, or tell which shard has generated an uncommitted UUID.
- A lookup by a duplicate id finds one row. Asking the source for held rows first, as for a relaxed key, would fail every
  statement by id while any row of the table is held.
- **Test:** `go test ./test/proxy -run DifferentSides/known`.
