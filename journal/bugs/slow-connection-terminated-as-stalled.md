# A slow connection was ended as a stalled one

- **Found by:** a model that reviewed the fixes to handoffs.
- **Symptom:** A stream never got past a row of 12 MB at 2 MB/s.
- **Cause:** The unreleased [fix for lost gateways](lost-gateway-keeps-locks.md) ended every session that had waited
  3 s in a pipeline. The server shows no progress while a message arrives.
- **Fix:** The session must also block the application, the row API or a handoff.
- **Test:** `TestSessionThatIsCutOffInAPipelineLosesItsLocks`.
- **Cost:** None.
