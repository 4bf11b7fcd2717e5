# A write that timed out can be applied after the same client's later one

- **Found by:** a checked run; see [abandoned requests](abandoned-requests.md).
- **Verdict:** Open. No fix is possible within the protocol.
- **Reason:** A gateway can pause after it has checked that its client still waits. The client's next write, through
  another gateway, carries nothing that relates it to the first, and a deadline would need clocks that agree. The first
  write's outcome was reported as unknown, so the history stays linearizable. `If-Match` excludes the case.
- **Considered:** Reserving the Go client's session for the next write of the same key. That would order only one
  client's writes without idempotency keys, and would end what happens today: the session's next write to any key of the
  shard cancels the late one.
