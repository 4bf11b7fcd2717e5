# A column shows other values while it is dropped (open)

**Found by** a model that checked recorded histories. The causes are inferred by reading, and no fix was attempted.

| Script in `test/knownbugs` | Symptom | Likely cause |
|---|---|---|
| `dropped-column-shows-default.py` | On PostgreSQL, 191 of 1,032 reads of a shard had the column's default instead of the written value | The stream continues before the shard is altered, and fills the missing cell |
| `search-shows-null-during-drop.py` | Hits of a filter on the column show it as null | `node/dropped_columns.go` clears the cell, but does not mark it absent |
