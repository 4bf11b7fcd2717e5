# A shard uses an old reference row before the commit is acknowledged

[The version on the shards](../proxy-consistency.md#reference-tables) closed this for joins. These cases remain, each only
until the writer gets its reply.

| Case | Attempt | Result |
|---|---|---|
| An insert refers to the new row, and gets `23503` | Every write on a shard waited for an unconfirmed version | Right, but a stopped stream then stopped every write. Reverted |
| A procedure or `DO` block has its own `COMMIT` | The statement runs in the extended protocol, and the version advances before its `Sync` | The routine has committed by then: 791 of 5,040 pairs of reads went backward |
| `COPY (UPDATE ... RETURNING) TO STDOUT` without `BEGIN` | The version advances at the client's `CopyDone` | That covers only `COPY FROM STDIN`: 984 of 3,916 pairs went backward |
| One Query with several statements, among them `LOCK` or `DECLARE` | Its statements run one by one, like those of any other | That is no transaction block, so they failed with `25P01`. Such a text runs whole again |

Advancing the version before the statement does not help. A reader that finds no lock on the table yet confirms it at once.

`go test ./test/proxy -run DifferentSides/known` shows the first two.
