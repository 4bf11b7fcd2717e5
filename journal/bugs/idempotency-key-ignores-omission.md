# An idempotency key took an omitted column for null

- **Found by:** a model that read the code while it tested the clients.
- **Symptom:** On PostgreSQL, a PUT omitted a column with a default. A second PUT with the same key set it to null, and got
  the first result instead of 400. It changed nothing.
- **Cause:** `NewKeyedRequestID` leaves the omitted columns out of the fingerprint.
- **Fix:** The store XORs a 24-bit hash of the columns that the write names into the receipt's fingerprint. It compares
  those bits only if both the receipt and the request have the hash, so a repeat by or after a released client still
  matches. A dropped column that the body names no longer counts as omitted, so no migration changes the hash.
- **Rejected:** Another fingerprint in the client, which would refuse a true repeat of a released client's write.
- **Test:** `TestIdempotencyKeyTellsAnOmittedColumnFromNull`, `TestRepeatIsRecognizedBetweenClientsOfDifferentReleases`.
- **Cost:** One hash per write with a key. A released client's put, and any delete, is compared by 39 bits instead of 63.
