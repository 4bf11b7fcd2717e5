# A slow follower falls behind without bound

- **Found by:** a run with a throttled disk; see [liveness](../liveness.md).
- **Verdict:** Fixed where there is a spare node.
- **Rejected:** A bound on the backlog would hold all writes to the rate of the slowest disk. Treating the whole node as
  dead would move all its replicas for one hot shard.
- **Fix:** Placement replaces a group's only lagging voter if its backlog has not shrunk in `replace_after`. If two lag,
  the load or the leader is the cause, and a new replica would add to it. The record is in the controller leader's
  memory, so a new leader waits that long again.
- **Open:** A leader whose link is slow keeps its replica, because only followers are judged. `cluster drain` moves it.
- **Tests:** `TestFollowerThatStaysSlowIsReplaced`, `TestOnlyAVoterThatLosesGroundIsSlow` and
  `TestSlowReplicaMovesToASpareNodeAndDoesNotReturn`.
