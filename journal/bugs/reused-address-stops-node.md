# A node exited on the Raft messages for its address's former owner

- **Found by:** a model that tested upgrades, membership and restores.
- **Symptom:** "node source-2 has a replica of shard/0 but lacks the role shard", at every start.
- **Cause:** A packet named only its sender, so the node took it for an invitation.
- **Fix:** From cluster version 3 a packet names its recipient, and other nodes drop it. At any version, a node refuses
  an invitation to a group of a role that it lacks.
- **Tests:** `TestNodeAtAnotherNodesFormerAddressKeepsRunning`, `TestPacketForAnotherNodeIsDropped`.
- **Cost:** 28 bytes per replication packet.
