# Tests that the bug fixes had weakened

A model that wrote none of the fixes read the 30 test files that had lost lines, and found three weaker. Each got the
change that it proposed.

| Test | Had lost | Restored by |
|---|---|---|
| `test/generated`, migrations | The product's steps under `array_nulls = off` | Resetting the settings at the script's end |
| `test/generated`, `check` and `cutover` | Settings other than the defaults | Giving every database the source's |
| Simulated recoveries | The restart of cluster version 2 | `TestSchedulesWithRestartsOfVersion2` |

The last test's first seeds had bit 31 set by mistake, which adds the operator's commands to the forced recoveries. No
test ran that combination. Seed 6442450947 and others failed with "the log of shard/0 is held after the abort", and
that seed fails in the same way on d7954b1. See [its causes](bugs/restore-during-command.md).
