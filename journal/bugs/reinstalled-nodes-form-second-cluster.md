# Drained nodes with empty disks formed a second cluster

- **Found by:** a model that tested upgrades, membership and restores.
- **Symptom:** A restarted gateway adopted a second, empty controller, returned 404 for existing rows, and acknowledged
  writes that the real table never got.
- **Cause, fix and cost:** See [the second total table](drained-nodes-form-second-group.md), which another model
  found independently.
- **Test:** `TestDrainedNodesWithEmptyDisksFormNoGroup`.
