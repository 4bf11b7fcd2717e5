# PostgreSQL altered acknowledged values

- **Found by:** a model that tested the clients.
- **Symptom:** Arrays, `money`, `time`, ranges and others were rounded, shifted or truncated, and a value for an
  identity column was discarded.
- **Cause:** Only scalar timestamps and decimals were checked.
- **Fix:** The server tests each scalar of such a type, at any depth, in the write's first round trip.
- **Test:** `TestRowAPIRefusesAValueThatAnyTypeWouldAlter`, `TestRowAPIRefusesToChangeAnIdentityColumn`.
- **Cost:** One query per such column and group. Writes that relied on rounding now get 400.
