# The proxy committed DDL that the shards could not follow

- **Found by:** models that tested the operator's commands and several ORMs (proxy-trigger-skips-shards,
  proxy-policy-skips-shards, dropped-subpartition-rows-return, proxy-attach-hides-rows, renamed-enum-blocks-migrations,
  proxy-reused-child-column-stops-streams, proxy-ddl-during-shard-dump-stops-streams, dropped-foreign-key-stops-inserts,
  refused-do-block-is-applied, unique-index-on-parent-refused).
- **Symptom:** A trigger or a policy committed with a warning, and never reached the shards. Dropped rows came back, and
  streams stopped. A unique index that holds across shards was refused.
- **Cause:** The proxy had a shorter list of checks than `migrate`, whose own ran after the commit.
- **Fix:** Both run `checkChange` before the commit, and the list is gone. It also refuses a partition that is attached
  with rows or renamed, and the loss of the foreign key that gives a child its shard key. A block that names the group and
  has a `COMMIT` is refused before it runs. [The design](../ddl-by-effect.md) has the options.
- **Cost:** The checks' catalog queries, while the transaction holds its lock.
- **Tests:** `TestDDLChangesEveryWriteSideOrNone`, `TestRandomDDLGetsTheRepliesOfAnUnsplitDatabase`.
