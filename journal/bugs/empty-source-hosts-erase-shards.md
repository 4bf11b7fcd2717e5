# An empty total table took every shard back, and the repair erased all rows

- **Found by:** a model that tested upgrades, membership and restores.
- **Symptom:** After a cutover, the source and controller nodes started first, with empty disks. GET returned 404, and
  `start` left 0 rows in every copy.
- **Cause:** An empty controller is at cluster version 1 for a moment. The total table elected a leader then, could not
  build the restart command, and dropped its doubt. It so counted as confirmed, and `chooseOwner` preferred any
  confirmed owner to a higher epoch.
- **Fix of the trigger:** A group without a history elects no leader at version 1, unless a node of the first release
  answers (`node/survey.go`). A leader that cannot build the command keeps its doubt, and commits it once the version
  rises.
- **Fix of the outcome:** `split/recovery/guard.go` does not rely on a table knowing that it went back. A confirmed
  owner wins over a higher epoch only if a jump in a log shows that an earlier recovery gave that history up. A write
  side skips above the epoch of a sink only if its other table is not ahead. The supervisor suspends an owner whose
  other table is in a later epoch. A log that has lost positions without any restart command is compared before it
  jumps.
- **Tests:** `TestEmptySourceAndControllerWaitForTheShards`, `TestRestartCommandIsCommittedOnceTheClusterVersionHasIt`,
  and `guard_test.go`, which restores a table without a restart command.
- **Cost:** The tables of a new cluster wait until the controller has set the version: up to 1.5 s if a configured node
  is absent.
