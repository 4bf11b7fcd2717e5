# Headers over the limit were accepted

- **Found by:** a model that tested the clients.
- **Symptom:** A header of 18,000 bytes got 200 instead of 431.
- **Cause:** net/http allows 4 KiB more than its setting.
- **Fix:** The setting is that much lower.
- **Test:** `TestIncompleteAndOversizedRequestsAreRefused`.
- **Cost:** None.
