# A slow follower falls behind without bound

- **Found by:** a run with a throttled disk; see [liveness](../liveness.md).
- **Verdict:** Open, with no new attempt.
- **Reason:** As measured there, a bound would hold all writes to the rate of the slowest disk. Replacing such a
  follower needs a spare node and a new policy. Its `/readyz` fails, and `cluster drain` replaces it.
- **Test:** `TestKnownBugSlowFollowerStaysAVoterWithoutABound`.
