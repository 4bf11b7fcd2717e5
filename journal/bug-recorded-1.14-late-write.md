# A write that timed out was applied after the same client's later one

- **Found by:** a checked run; see [abandoned requests](abandoned-requests.md).
- **Verdict:** Fixed for the writes of one Go client or one gateway that have no idempotency key. Open otherwise.
- **Cause:** A node can pause after it has checked that its client still waits. Only a later request of the same session
  superseded the write, and the row's next write could use another session.
- **Fix:** The client remembers the rows of each write and batch with an unknown outcome, for at least 5 minutes. Before it
  writes such a row again, it sends a write that changes nothing under the abandoned request id. Its receipt answers
  the late request. The stores are unchanged.
- **Test:** `TestAbandonedWriteIsNotAppliedAfterALaterWriteOfItsRow`.
- **Cost:** A mutex per write. After an unknown outcome, one more round trip for the next write of that row.
- **Left:**
  - A write with an idempotency key is not cancelled. A store cannot tell the late request from the repeat that the
    documents advise, which has the same bytes and must be applied. Repeating it before the row's next write excludes the
    case. `TestKnownBugAbandonedKeyedWriteIsAppliedAfterALaterWrite` shows it.
  - An HTTP client's next write through another gateway carries nothing that relates it to the first. A deadline would
    need clocks that agree. `If-Match` excludes the case.
  - A node that is paused for longer than a receipt is kept.
