# No connection succeeded after a power loss on a starved machine

- **Found by:** a sweep of random faults; see [the fourth check](../fourth-check.md).
- **Symptom:** In `random-power-loss` 4059, connections timed out for 150 s.
- **Cause:** A handshake had 2 s. Once one took longer, every caller abandoned it and dialed again, and the abandoned
  ones kept the rest slow.
- **Fix:** Each dial gets twice the duration of the one before, up to 16 s. The TCP connect keeps its 2 s, so a healed
  partition is noticed as soon as before.
- **Verdict:** The mechanism is fixed. The seed was not rerun at its load average of 137.
- **Test:** `TestServerWithSlowHandshakesIsReachedInAFewAttempts`.
- **Cost:** None.
