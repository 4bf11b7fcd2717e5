# A cancel request that hit a connection's reset ended the session

- **Found by:** a model that tested the proxy as a pooler (`cancel-ends-session`).
- **Symptom:** About 1 in 5,000 cancel requests, and 1 in 100 with large settings, gave `57014` and a disconnect.
- **Cause:** The reset precedes the statement in one packet, and its failure leaves the connection in no session's state.
- **Fix:** The request waits until the server has answered the reset, or until that is 250 ms old.
- **Cost:** A cancel request can take 250 ms longer. A Flush after the reset would be exact, but cost 60 µs of the server's
  time and 25 µs of the proxy's for each change of owner.
- **Test:** `TestCancelWaitsForTheReset`.
- **Open:** A reset that takes over 250 ms can still be hit.
