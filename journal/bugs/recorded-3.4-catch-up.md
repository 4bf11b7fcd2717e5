# A restarted replica delayed writes by up to 4.6 s

- **Found by:** one of three runs on separate machines at 40,000 writes/s; see [scaling](../scaling.md).
- **Verdict:** Open, with no attempt.
- **Reason:** The suspected cause is that the backlog fills the leader's network queue, which nodes on one machine do
  not have. Pacing the catch-up would change the write path with no way to measure it.
