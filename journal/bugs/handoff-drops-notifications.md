# A listener lost notifications while its own write met a handoff

- **Found by:** A model that tested the proxy as a pooler.
- **Symptom:** 314 to 484 of about 20,000 notifications never arrived, without an error.
- **Cause:** The replies of a failed attempt were discarded, and the notifications among them.
- **Fix:** A notification that arrives during an attempt is kept apart, and precedes the next `ReadyForQuery`.
- **Cost:** None.
- **Test:** `go test ./test/proxy -run CommitsApply/drops_no_notification`.
