# `cluster recover` ignored a replica that had moved

- **Found by:** a model that tested the built-in store. Only the name of its find was kept, so the case here is a
  reconstruction.
- **Symptom:** Without a controller, the command did not find the replicas on added nodes, and could choose a survivor
  with a shorter log.
- **Cause:** It asked only the nodes in its routes, which are then the initial members.
- **Fix:** It asks every configured node with the role of the group.
- **Test:** `TestRecoveryWithoutAControllerFindsAMovedReplica`.
- **Cost:** A silent node of that role delays the plan by up to 3 s.
