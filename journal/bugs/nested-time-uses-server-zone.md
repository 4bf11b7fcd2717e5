# A nested time took the server's zone

- **Found by:** a model that tested the clients.
- **Symptom:** A time without an offset was UTC in a `timestamptz`, and local time in an array or a range.
- **Cause:** The check ran in UTC, and the write in the session's zone.
- **Fix:** Such a time is refused unless both zones give the same instant.
- **Test:** `TestRowAPIRefusesAValueThatAnyTypeWouldAlter`.
- **Cost:** On a server that is not in UTC, such times need an offset.
