# PostgreSQL servers that come back without their last commits

Three cases were notes under "Limits". Each has a test in `restore_test.go` that failed before its fix. Writing them found a fourth.

## A restore that keeps the slot
The check was "a cursor above the position sequence". After crash recovery the sequence is up to 32 values ahead, and only the shard's other table was asked.
One lost change stayed in every sink, and so did any number that only the search index had.

| Option | Outcome |
|---|---|
| Repair after every start | Reads the whole table after each crash |
| Compare cursors with the last marker | Plain SQL changes follow it, so this is the same under load |
| The highest position in `row_version` | A full scan, and a lost commit can have a lower value than a surviving one |
| Ask every sink before confirming | An outage of the search index would block writes |
| **Jump over a range of positions at each start, and let the decoder report a cursor inside it** | Chosen |

Only the decoder knows the last surviving position. The jump is a page of its own, which `Page.IsJump` recognizes, because the reader would otherwise carry a sink
from the middle of a page to its end. A crash that loses nothing still costs no repair.

The fourth case: one backup restored twice skipped 2^34 positions both times, and so issued the same positions again. The sinks dropped those changes.
The jump's length is now random, and a skip ends above the cursor that caused it.

Wrong guess: that any online backup reproduces the first case. A checkpoint writes the sequence's exact value, so the test needs a write after it.

## A handoff that both servers lose
The tables agree, so there is one write side. But the search index is in a later epoch, and ignored every change from then on.

| Option | Outcome |
|---|---|
| Keep the epochs in the controller | A rollback must work without it, and a record after the `Release` can be missing |
| Block writes until the sinks have been asked | Not needed for one write side |
| **Splitters compare the sinks with the tables, and the owner moves to its next epoch above theirs** | Chosen. The sinks rejoin and are repaired |

If no sink had the handoff either, nothing is inconsistent, and nothing reports it. Left: a sink that answers the stream but neither the periodic comparison
nor the one before the next handoff would miss the changes in between, until `verify`.

## A sink that fails over
What it showed is unknown, but is at most the owner's head at the confirmation. That version is stored with the state, and reads are refused until the
checkpoint has passed it and no repair is pending. Raising the floor instead needed no column, but could not tell this repair from one after an ordinary gap,
during which stored rows are still shown. The price: a restarted sink serves no row API reads while its owner is down.

## Versions 16 and 17
The package's tests passed on 16.14 and 17.10 without a change, and so did the new ones. `postgresql-faults.yaml` and `check/postgresql-random.yaml`
had no anomaly in one run each on 16, 17 and 18.
