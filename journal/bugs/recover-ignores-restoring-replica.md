# A forced recovery lost writes that a reachable, restoring replica held

- **Found by:** a model that tested recovery, by reading.
- **Symptom:** None on processes. In a test, the leader and a restoring replica acknowledged a write, the leader was
  lost, and the recovery from the third replica lacked it.
- **Cause:** A partial replica cannot be the survivor, and its log was erased with it.
- **Fix:** The survivor fetches the later entries of each reachable log of its history, with their attachments, and
  commits them with the new generation (`log_tail.go`).
- **Left:** Entries after a gap that only the lost replica could fill, and those beyond 1 GiB.
- **Test:** `TestForcedRecoveryKeepsTheWritesOfAReachablePartialReplica`.
- **Cost:** One request per live member in a forced recovery.
