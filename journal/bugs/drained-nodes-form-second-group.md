# Drained nodes with empty disks formed a second total table

- **Found by:** a model that tested recovery.
- **Symptom:** The second table confirmed itself against the real shards, which became the write side while the real
  table still took writes. Those writes were repaired away.
- **Cause:** An empty node creates a replica for each of its `initial_groups`. Three such replicas hear only from each
  other, and elected a leader before the controller deleted them.
- **Fix:** A replica with doubt campaigns only after its node has asked the other nodes of its role
  (`node/campaign_gate.go`, `node/survey.go`). It does not while one of them has a later replica, or while a member that
  the controller lists is silent. An empty controller needs an answer from every controller node that the configuration
  or any running node knows. The controller then deletes the leaderless replicas, as before.
- **Rejected:** A cluster id. An empty node has none, and would have to ask the same nodes for it.
- **Old disks:** Without a controller, a replica with a history waits while two other nodes of its role are silent. For the
  controller's own group that would block every start beside two stopped, drained nodes, so there only answers count.
- **Tests:** `TestDrainedNodesWithEmptyDisksFormNoGroup`, `TestOldDiskWithoutAControllerWaitsWhileItsGroupMayHaveMoved`.
- **Cost:** One round of status requests, of at most 1 s, before the first election after a majority has restarted. A
  new cluster needs every configured controller node once.
