# Three suspected faults of the repair and the row store

- **Found by:** a model that tested the core, by reading. None has been shown.

| Suspect | Verdict |
|---|---|
| A key that changes between every read and vote fails its range's repair | Not run. By reading, the error is transient and the range is repeated |
| A restore from summaries that is killed between rounds, with deltas and tombstone collection | Not examined |
| Overflow receipts across a gap, a restart and a rotation | Not examined |
