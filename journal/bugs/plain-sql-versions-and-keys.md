# Plain SQL gives unordered versions, and can change a key

- **Found by:** a model that listed the promises, as two contradictions between documents.
- **Verdict:** Neither stronger promise can be kept beside the others. This is by reasoning, with no attempt in code.

## Versions

The API said that any two versions can be compared. On the write side, a row from plain SQL had a hash instead, and now has
[an opaque ETag](../opaque-etags.md). An ordered version has to be assigned at one of four times.

| When | Why not |
|---|---|
| In the write | That takes a trigger or a column, and the source is promised neither. The row's `xmin` is no substitute: a transaction with a lower id can update the row later |
| In the commit, by the server | `pg_xact_commit_timestamp` needs a restart with `track_commit_timestamp`, follows the clock, and is lost when the row is frozen. A page's LSN needs a superuser, and changes with the page's other rows, so `If-Match` would fail |
| When the reader decodes it | A linearizable read of a new value would wait for a splitter, and fail while the stream is stopped |
| At the first read | The read would be a write to the log, which a fence refuses, and reads are promised to continue throughout a handoff |

`If-Match` needs only equality, and a sink's versions only rise.

## Keys

The README said that a row's key cannot change. Before the cutover, SQL can change it. Refusing that takes a trigger, or
revoking the application's privileges, and the source is promised to serve as it did. The log has such an update as a
delete of the old key and an insert of the new one, so every promise about a row holds for each key.
`TestShardKeyMovesOnlyBeforeCutover` shows that the copies converge, and that a shard refuses the update.
