# The repeat of a rejected write was applied

- **Found by:** a model that tested the clients.
- **Symptom:** A write got 400 from a constraint. Its repeat with the same idempotency key was applied once the
  constraint allowed it.
- **Cause:** The rollback also discarded the receipt.
- **Fix:** A second transaction logs a receipt with `OutcomeRejected` before the client is answered. It needs cluster
  version 3.
- **Test:** `TestRepeatOfARejectedWriteIsRejected`.
- **Cost:** One more commit for such a write. A corrected write needs a new key.
