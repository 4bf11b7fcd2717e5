# Five migrations committed on the source and not on the shards

- **Found by:** a model that tested the operator's commands.

| SQL | Symptom and cause | Fix |
|---|---|---|
| A virtual column is dropped and added with another expression | The shards kept the old one, because columns are matched by name | They drop and add it too |
| `SET GENERATED`, `DROP IDENTITY` | The shards had no statement for either | They run them |
| A column's sequence is renamed | A new default named a sequence that the shards lack, and was skipped | Refused after a cutover |
| Two enum values are added before the first | Each named the other as its neighbour | The first goes before the shard's first value |
| A function is dropped and created with another parameter name | `CREATE OR REPLACE` fails on the shards with 42P13, and the streams can wait | The shards rename the old function, create the new one, replace what calls it like any other difference, and drop the old one last. `DROP ... CASCADE` would have taken the constraints of every shard in the database |

- **Tests:** `TestWriteSideFollowsIdentityChangesAndLeadingEnumValues`, `TestWriteSideFollowsAReplacedVirtualColumn`,
  `TestMigrationAfterACutoverReplacesNoUniqueIndexAndRenamesNoSequence`, `TestWriteSideFollowsAFunctionWithAnotherParameterNameOrResult`.
- **Cost:** None.
