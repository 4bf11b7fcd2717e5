# An added node with an empty disk was ready before it had a replica

- **Found by:** a model that tested recovery.
- **Symptom:** `/readyz` was 200 for about 0.2 s, so a script replaced all three disks of the total table.
- **Cause:** `checkReady` looked only at open replicas. A node outside `initial_groups` gets its replica with the next
  heartbeat of the leader.
- **Fix:** It fails while the controller's state lists the node as a member of a group of which it has no replica.
- **Test:** `TestMovedGroupWithoutReplicasIsUnreadyUntilItIsRecovered`.
- **Cost:** None.
