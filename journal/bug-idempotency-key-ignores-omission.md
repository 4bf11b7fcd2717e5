# An idempotency key takes an omitted column for null

- **Found by:** a model that read the code while it tested the clients.
- **Symptom:** On PostgreSQL, a PUT omits a column with a default. A second PUT with the same key sets it to null, and gets
  the first result instead of 400. It changes nothing.
- **Cause:** `NewKeyedRequestID` leaves the omitted columns out of the fingerprint.
- **Verdict:** open, with no attempt in code. The client computes the fingerprint, and released clients compute it without
  the omissions. Including them would refuse a true repeat of such a client's write.
