# A restarted replica delayed writes by up to 4.6 s

- **Found by:** one of three runs on separate machines at 40,000 writes/s; see [scaling](../scaling.md).
- **Verdict:** Changed, and not measured again on separate machines.
- **Cause:** Probably the backlog in the leader's network queue, which nodes on one machine do not have.
- **Fix:** Entries that were committed over 0.4 s ago pass the leader's admission as urgent work, at 32 MiB/s or more.
  They bypass it while the other replicas are no majority. The Raft loop cannot wait, so a refused message is tried
  again at the next proposal or tick.
- **Test:** `TestCatchUpYieldsToSlowRequestsUnlessCommitsNeedIt`.
