# A write that timed out was applied after the same client's later one

- **Found by:** a checked run; see [abandoned requests](../abandoned-requests.md).
- **Verdict:** Fixed for the writes of one Go client or one gateway. No fix is possible across gateways.
- **Cause:** A node can pause after it has checked that its client still waits. Only a later request of the same session
  superseded the write, and the row's next write could use another session.
- **Fix:** The client remembers the rows of each write and batch with an unknown outcome, for at least 5 minutes. Before it
  writes such a row again, it sends a write that changes nothing under the abandoned request id. Its receipt answers
  the late request.
- **Second fix:** A write with an idempotency key had the same bytes as its repeat, which must be applied, so it could not be
  cancelled. It now also carries a session's id, `Write.Attempt`. The cancellation names that id, and a store refuses an
  attempt whose session has a receipt at or above it.
- **Test:** `TestAbandonedWriteIsNotAppliedAfterALaterWriteOfItsRow`, `TestAbandonedKeyedWriteIsCancelledAndStaysRepeatable`,
  and `CancelledAttemptIsRefusedOnEitherSide` of the stores' conformance suite.
- **Cost:** A mutex per write. With an idempotency key, about 36 more bytes and one more lookup of a receipt. After an
  unknown outcome, one more round trip for the next write of that row, unless it is a repeat.
- **Rejected**, by reasoning: Sending the keyed write again before the row's next one needs no change in the stores, but
  would apply it minutes late, over other clients' writes. Cancelling the key itself would fail the repeat that the
  documents advise.
- **Left:**
  - An HTTP client's next write through another gateway. Take two runs in which gateway 1 is paused while it holds write A,
    and gateway 2 applies write B. In one, A's client has timed out, its close is lost, and it has sent B. In the other, it
    still waits, and another client has sent B. Every node gets the same messages in both, and in the second A must be
    applied. Only a field that relates the two requests tells them apart, and `If-Match` is such a field. A deadline would
    need clocks that agree. `TestKnownBugAbandonedWriteIsAppliedAfterAWriteOfAnotherClient` shows it.
  - A node that is paused for longer than a receipt is kept.
