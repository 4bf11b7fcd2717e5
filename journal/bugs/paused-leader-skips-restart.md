# A leader that outlived both followers committed no restart command

- **Found by:** a model that tested recovery, by reading.
- **Symptom:** None on processes. In a test, a leader that had not noticed their absence went on without a jump,
  although they could have lost commits of a later term.
- **Cause:** A leader ignored the probes of recovering members, because it cannot tell two restarts in turn from two at
  once.
- **Fix:** The recovering replicas can: each hears from the other. They say so in their probes, the last of which
  precedes any acknowledgement, and the leader steps down.
- **Rejected:** Counting probes on the leader, and forgetting one when its sender follows again. The second probe can
  arrive after that.
- **Test:** `TestLeaderThatOutlivesTheRestartOfBothFollowersCommitsTheRestartCommand`.
- **Cost:** Cluster version 3, and an election where both followers restart within 500 ms.
