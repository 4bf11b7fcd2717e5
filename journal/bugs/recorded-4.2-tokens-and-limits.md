# Tokens and limits had not been checked again

- **Found by:** a model that compiled the recorded faults. One that tested the clients and connectors then checked
  tokens on 20 commands and 15 nodes, and 13 oversized requests.
- **Symptom:** Beside the node token and the large search, which have their own entries, it left two leads, and tests
  reproduced both. A token that was revoked during a handshake kept its connection. `?password=a;b` in a URL passed the
  check for passwords.
- **Cause:** The connection was registered after its authentication. `url.Query` drops a pair that it cannot parse.
- **Fix:** The token is checked again after the registration, and the raw query is searched too.
- **Test:** `TestTokenThatIsRevokedDuringItsHandshakeServesNoCall`, `TestURLWithAnySpellingOfAPasswordIsRefused`.
- **Cost:** One more hash for each connection.

Verdict: fixed. That a read token may call `routing.lags` is right: it returns only lags, which `status` shows to the
same token.
